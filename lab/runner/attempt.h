#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "lab/runner/clock_mapping.h"
#include "lab/runner/host_load.h"
#include "lab/runner/run_plan.h"

namespace mpdgram::runner {

/// What an attempt recorded apart from its histories.
struct AttemptSummary {
  std::uint64_t run_id = 0;
  HostPlacement placement;
  /// When the traffic starts, in seconds since 1970 on this host's wall clock. 0: not known.
  double traffic_start_wall_time = 0;
  /// If false, the supervisor was killed, and its processes with it.
  bool is_complete = false;
  std::vector<ClockSample> clock_samples;
  HostLoad load;
  /// Descriptions of processes that crashed or hung.
  std::vector<std::string> process_failures;
  /// Descriptions of kills and pauses that the scenario does not contain.
  std::vector<std::string> external_faults;
  /// One element if an emulator ran to the end.
  std::vector<emulator::EmulatorResult> emulator_results;
};

/// Merges the entries of Attempt::read_entries.
[[nodiscard]] AttemptSummary summarize_attempt(const nlohmann::json& entries);

struct HistoryFile {
  std::filesystem::path path;
  history::ProcessId process;
};

/// The working directory of one start of the command on one host. A host that is killed and rejoins
/// the run has several. Whatever is recorded here survives the kill of every process.
class Attempt {
 public:
  explicit Attempt(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Creates the directory. Call it before the other functions that write.
  void record_start(std::uint64_t run_id, const HostPlacement& placement) const;
  void record_traffic_start(std::chrono::system_clock::time_point wall_time) const;
  void record_clock_sample(const ClockSample& sample) const;
  void record_load(const HostLoad& load) const;
  void record_process_failure(const std::string& description) const;
  void record_external_fault(const std::string& description) const;
  void record_emulator_result(const emulator::EmulatorResult& result) const;
  void record_completion() const;
  /// Returns an array of all that the functions above have recorded.
  [[nodiscard]] nlohmann::json read_entries() const;

  /// `file_index` distinguishes several recorders of `process`.
  [[nodiscard]] std::unique_ptr<history::Recorder> create_recorder(history::ProcessId process,
                                                                   std::size_t file_index) const;
  [[nodiscard]] std::vector<HistoryFile> list_history_files() const;

 private:
  void append_entry(const nlohmann::json& entry) const;

  std::filesystem::path directory_;
};

/// Returns the directory that holds this host's attempts until they are archived.
[[nodiscard]] std::filesystem::path get_working_directory(const RunOptions& options);
[[nodiscard]] Attempt get_attempt(const RunOptions& options, std::size_t attempt_index);
/// Returns the attempts that have recorded their start, in order.
[[nodiscard]] std::vector<Attempt> list_attempts(const RunOptions& options);

}  // namespace mpdgram::runner
