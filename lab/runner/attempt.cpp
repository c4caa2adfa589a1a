#include "lab/runner/attempt.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <fstream>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "lab/history/history_file.h"
#include "runtime/log/durable_file.h"

namespace mpdgram::runner {
namespace {

/// One JSON object per line.
constexpr const char* kEntryFileName = "entries.jsonl";

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(HostPlacement, name, robots, gateways, emulated_robots)

AttemptSummary summarize_attempt(const nlohmann::json& entries) {
  AttemptSummary summary;
  for (const nlohmann::json& entry : entries) {
    summary.run_id = entry.value("run_id", summary.run_id);
    summary.traffic_start_wall_time = entry.value("traffic_start", summary.traffic_start_wall_time);
    summary.is_complete = entry.value("is_complete", summary.is_complete);
    if (entry.contains("clock")) {
      const auto [time, offset, error] = entry["clock"].get<std::array<Duration::rep, 3>>();
      summary.clock_samples.push_back({Duration{time}, Duration{offset}, Duration{error}});
    } else if (entry.contains("placement")) {
      entry["placement"].get_to(summary.placement);
    } else if (entry.contains("load")) {
      summary.load.merge_with(entry["load"].get<HostLoad>());
    } else if (entry.contains("process_failure")) {
      summary.process_failures.push_back(entry["process_failure"]);
    } else if (entry.contains("external_fault")) {
      summary.external_faults.push_back(entry["external_fault"]);
    } else if (entry.contains("network")) {
      summary.emulator_results.push_back({entry["network"].get<emulation::NetworkStatistics>(),
                                          entry.at("health").get<emulator::EmulatorHealth>()});
    }
  }
  return summary;
}

void Attempt::record_start(std::uint64_t run_id, const HostPlacement& placement) const {
  create_directories(directory_);
  append_entry({{"run_id", run_id}, {"placement", placement}});
}

void Attempt::record_traffic_start(std::chrono::system_clock::time_point wall_time) const {
  const std::chrono::duration<double> seconds = wall_time.time_since_epoch();
  append_entry({{"traffic_start", seconds.count()}});
}

void Attempt::record_clock_sample(const ClockSample& sample) const {
  append_entry(
      {{"clock", {sample.local_time.count(), sample.offset.count(), sample.error.count()}}});
}

void Attempt::record_load(const HostLoad& load) const { append_entry({{"load", load}}); }

void Attempt::record_process_failure(const std::string& description) const {
  append_entry({{"process_failure", description}});
}

void Attempt::record_external_fault(const std::string& description) const {
  append_entry({{"external_fault", description}});
}

void Attempt::record_emulator_result(const emulator::EmulatorResult& result) const {
  append_entry({{"network", result.network}, {"health", result.health}});
}

void Attempt::record_completion() const { append_entry({{"is_complete", true}}); }

nlohmann::json Attempt::read_entries() const {
  auto entries = nlohmann::json::array();
  std::ifstream file{directory_ / kEntryFileName};
  // A last line without a line feed was cut off by a kill.
  for (std::string line; std::getline(file, line) && !file.eof();) {
    entries.push_back(nlohmann::json::parse(line));
  }
  return entries;
}

std::unique_ptr<history::Recorder> Attempt::create_recorder(history::ProcessId process,
                                                            std::size_t file_index) const {
  const std::string name =
      fmt::format("{}-{}-{}-{}{}", static_cast<unsigned>(process.role), process.index,
                  process.incarnation, file_index, history::kHistoryFileExtension);
  return get_or_throw(history::create_history_file(directory_ / name, process));
}

std::vector<HistoryFile> Attempt::list_history_files() const {
  std::vector<HistoryFile> files;
  for (const auto& entry : std::filesystem::directory_iterator{directory_}) {
    unsigned role = 0;
    history::ProcessId process;
    if (std::sscanf(entry.path().stem().c_str(), "%u-%u-%u", &role, &process.index,
                    &process.incarnation) == 3) {
      process.role = static_cast<history::ProcessRole>(role);
      files.push_back({entry.path(), process});
    }
  }
  std::ranges::sort(files, {}, &HistoryFile::path);
  return files;
}

// One write with O_APPEND keeps the entries of the supervisor and the emulator from interleaving.
void Attempt::append_entry(const nlohmann::json& entry) const {
  const auto path = directory_ / kEntryFileName;
  const auto file = get_or_throw(log::open_file(path, O_WRONLY | O_CREAT | O_APPEND));
  const std::string line = entry.dump() + '\n';
  if (::write(file.get(), line.data(), line.size()) != std::ssize(line)) {
    throw std::system_error{errno, std::generic_category(), "cannot write " + path.string()};
  }
}

std::filesystem::path get_working_directory(const RunOptions& options) {
  return options.output_directory / fmt::format("host-{}.partial", options.host_index);
}

Attempt get_attempt(const RunOptions& options, std::size_t attempt_index) {
  return Attempt{get_working_directory(options) / std::to_string(attempt_index)};
}

std::vector<Attempt> list_attempts(const RunOptions& options) {
  std::vector<Attempt> attempts;
  while (!get_attempt(options, attempts.size()).read_entries().empty()) {
    attempts.push_back(get_attempt(options, attempts.size()));
  }
  return attempts;
}

}  // namespace mpdgram::runner
