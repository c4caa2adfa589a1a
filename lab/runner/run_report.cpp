#include "lab/runner/run_report.h"

#include <set>

#include "base/duration_math.h"
#include "base/error.h"
#include "lab/checker/analysis.h"
#include "lab/runner/attempt.h"
#include "lab/runner/host_report.h"
#include "lab/runner/merged_run.h"
#include "lab/runner/run_settings.h"
#include "runtime/log/file_search.h"

namespace mpdgram::runner {
namespace {

using Json = nlohmann::ordered_json;

/// A run is invalid if stalled applications skipped more than this share of their offers.
constexpr double kMaxSkippedRatio = 0.01;
constexpr std::size_t kMaxListedCount = 8;

std::uint64_t get_run_id(const HostArchive& archive) {
  return summarize_attempt(archive.attempts.at(0)).run_id;
}

/// Returns one archive per host that has any, in order of host index.
Result<std::vector<HostArchive>> read_archives(std::span<const std::filesystem::path> paths) {
  const auto files = log::find_files(paths, kArchiveExtension);
  if (!files) {
    return tl::unexpected{files.error()};
  }
  if (files->empty()) {
    return make_error("found no host archives (*{}) in the given paths", kArchiveExtension);
  }
  std::vector<HostArchive> archives;
  std::set<std::size_t> host_indices;
  for (const auto& file : *files) {
    auto archive = read_host_archive(file);
    if (!archive) {
      return tl::unexpected{archive.error()};
    }
    if (!archives.empty() && get_run_id(*archive) != get_run_id(archives.front())) {
      return make_error("{} and {} are from different runs", files->front(), file);
    }
    if (host_indices.insert(archive->host_index).second) {
      archives.push_back(std::move(*archive));
    }
  }
  std::ranges::sort(archives, {}, &HostArchive::host_index);
  return archives;
}

std::vector<std::string> find_invalid_reasons(const Json& report, const MergedRun& run,
                                              const RecordedSettings& settings) {
  std::vector<std::string> reasons;
  if (!is_valid(run.emulator.health)) {
    reasons.emplace_back("the emulator was overloaded");
  }
  if (run.complete_emulator_count < settings.emulator_count) {
    reasons.emplace_back("an emulator was interrupted");
  }
  if (report.at("skipped_offers").get<double>() >
      kMaxSkippedRatio * report.at("offered").get<double>()) {
    reasons.emplace_back("stalled applications skipped over 1% of their traffic");
  }
  if (!run.process_failures.empty()) {
    reasons.emplace_back("a process failed");
  }
  std::ranges::move(describe_starved_hosts(report.at("host_details")), std::back_inserter(reasons));
  return reasons;
}

void add_run_conditions(Json& report, const MergedRun& run, const RecordedSettings& settings) {
  const std::vector<std::string> invalid_reasons = find_invalid_reasons(report, run, settings);
  report["valid"] = invalid_reasons.empty();
  report["invalid_reasons"] = invalid_reasons;
  report["emulator"] = nlohmann::json(run.emulator.health);
  report["hosts"] = settings.host_count;
  report["bottleneck_slices"] = settings.emulator_count;
  report["clock_error_ms"] = to_milliseconds(run.clock_error);
  report["traffic_start_unix_s"] = run.traffic_start_wall_time;
  report["external_faults"] = run.external_faults;
  report["process_failures"] = run.process_failures;
}

}  // namespace

Result<Json> check_run(const std::filesystem::path& scenario_path,
                       std::span<const std::filesystem::path> paths) {
  const auto archives = read_archives(paths);
  const auto settings = archives.and_then(
      [&](const auto& all) { return restore_settings(all.front().settings, scenario_path); });
  if (!settings) {
    return tl::unexpected{settings.error()};
  }
  for (std::size_t index = 0; index < settings->host_count; ++index) {
    if (index == archives->size() || (*archives)[index].host_index != index) {
      return make_error(
          "{} of {} host archives are missing, the first from host {}; a host that was killed "
          "writes its archive when its command is run again",
          settings->host_count - archives->size(), settings->host_count, index);
    }
  }
  const MergedRun run = merge_archives(*archives);
  const checker::ReportOptions options{
      .mode = "run", .policy = settings->policy, .clock_error = run.clock_error};
  const auto analysis = checker::analyze_history(settings->scenario, run.history, options);
  if (!analysis) {
    return tl::unexpected{analysis.error()};
  }
  Json report = describe_analysis(settings->scenario, *analysis, run.emulator.network, options);
  report["host_details"] = describe_hosts(run.hosts, analysis->fleet.robots);
  add_run_conditions(report, run, *settings);
  return report;
}

std::string format_run_conditions(const Json& report) {
  const auto health = nlohmann::json(report.at("emulator")).get<emulator::EmulatorHealth>();
  std::string text = fmt::format(
      "emulator      {} packets, {} of them late (by up to {:.1f} ms); {} socket drops\n",
      health.forwarded_packet_count, health.late_packet_count, health.max_lateness_ms,
      health.socket_drop_count);
  if (const int host_count = report.at("hosts"); host_count > 1) {
    text += fmt::format("hosts         {}; times between two hosts are within {:.2f} ms\n",
                        host_count, report.at("clock_error_ms").get<double>());
    text += format_worst_hosts(report.at("host_details"));
  }
  if (const int slice_count = report.at("bottleneck_slices");
      slice_count > 1 && !report.at("bottlenecks").empty()) {
    text += fmt::format("slices        each fleet-wide bottleneck was {} proportional queues\n",
                        slice_count);
  }
  for (const auto& [key, label] :
       {std::pair{"external_faults", "from outside"}, std::pair{"process_failures", "FAILURE"},
        std::pair{"invalid_reasons", "INVALID RUN"}}) {
    const auto descriptions = report.at(key).get<std::vector<std::string>>();
    for (std::size_t index = 0; index < std::min(descriptions.size(), kMaxListedCount); ++index) {
      text += fmt::format("{:14}{}\n", label, descriptions[index]);
    }
    if (descriptions.size() > kMaxListedCount) {
      text += fmt::format("{:14}and {} more\n", label, descriptions.size() - kMaxListedCount);
    }
  }
  return text;
}

bool has_process_failures(const Json& report) { return !report.at("process_failures").empty(); }

}  // namespace mpdgram::runner
