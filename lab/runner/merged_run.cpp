#include "lab/runner/merged_run.h"

#include <deque>
#include <set>

#include <fmt/format.h>

#include "lab/runner/attempt.h"
#include "runtime/io/parallel.h"

namespace mpdgram::runner {
namespace {

struct AttemptState {
  const HostArchive& archive;
  AttemptSummary summary;
  ClockMapping clock{summary.clock_samples};
  std::set<history::ProcessId> endpoints{};
  history::TrueTime end_time{};  ///< Of the last record, on the host's own clock.
};

struct UnpackTask {
  const ArchivedHistory& history;
  AttemptState& attempt;
  history::Recorder& recorder;
  history::TrueTime end_time{};

  void unpack_records() {
    unpack_history(history.records, attempt.archive.time_resolution, [&](history::Record record) {
      if (!std::holds_alternative<history::TrafficStartRecord>(record.detail)) {
        end_time = std::max(end_time, record.time);
      }
      record.time = attempt.clock.to_reference_time(record.time);
      recorder.append_record(record);
    });
  }
};

/// Nobody could record the kill of a whole host. Its last record is the best estimate of the time.
void record_host_kill(const AttemptState& attempt, MergedRun& run) {
  history::Recorder& recorder = run.history.add_recorder({history::ProcessRole::harness});
  const history::TrueTime time = attempt.clock.to_reference_time(attempt.end_time);
  for (const history::ProcessId& endpoint : attempt.endpoints) {
    recorder.append_record(
        {time, history::kNoRobot, history::LifecycleRecord{endpoint, history::Transition::killed}});
  }
  run.external_faults.push_back(fmt::format("host {} was killed", attempt.archive.host_index));
}

void merge_summary(const AttemptState& attempt, MergedRun& run) {
  const AttemptSummary& summary = attempt.summary;
  HostSummary& host = run.hosts.at(attempt.archive.host_index);
  host.placement = summary.placement;
  host.load.merge_with(summary.load);
  std::ranges::copy(summary.process_failures, std::back_inserter(run.process_failures));
  std::ranges::copy(summary.external_faults, std::back_inserter(run.external_faults));
  for (const emulator::EmulatorResult& result : summary.emulator_results) {
    merge_statistics(run.emulator.network, result.network);
    merge_health(run.emulator.health, result.health);
    merge_health(host.emulator_health, result.health);
    run.complete_emulator_count += attempt.archive.attempts.size() == 1 ? 1 : 0;
  }
  if (!summary.is_complete) {
    record_host_kill(attempt, run);
  }
}

/// Returns the sum of the two largest errors, because each of two hosts may have one of them.
Duration get_clock_error(const std::deque<AttemptState>& attempts) {
  if (attempts.size() == 1) {
    return {};
  }
  std::vector<Duration> errors;
  errors.reserve(attempts.size());
  for (const AttemptState& attempt : attempts) {
    errors.push_back(attempt.clock.get_max_error(attempt.end_time));
  }
  std::ranges::sort(errors, std::greater{});
  return errors[0] + errors[1] + attempts.front().archive.time_resolution;
}

}  // namespace

MergedRun merge_archives(std::span<const HostArchive> archives) {
  MergedRun run;
  run.hosts.resize(archives.size());
  std::deque<AttemptState> attempts;
  std::vector<UnpackTask> tasks;
  for (const HostArchive& archive : archives) {
    const std::size_t first_index = attempts.size();
    for (const nlohmann::json& entries : archive.attempts) {
      attempts.push_back({archive, summarize_attempt(entries)});
    }
    for (const ArchivedHistory& history : archive.histories) {
      tasks.push_back({history, attempts.at(first_index + history.attempt_index.value_or(0)),
                       run.history.add_recorder(history.process)});
    }
  }
  run_in_parallel(tasks.size(), [&](std::size_t index) { tasks[index].unpack_records(); });
  for (const UnpackTask& task : tasks) {
    task.attempt.end_time = std::max(task.attempt.end_time, task.end_time);
    if (task.history.attempt_index && task.history.process.role != history::ProcessRole::harness) {
      task.attempt.endpoints.insert(task.history.process);
    }
  }
  for (const AttemptState& attempt : attempts) {
    merge_summary(attempt, run);
  }
  run.clock_error = get_clock_error(attempts);
  run.traffic_start_wall_time = attempts.front().summary.traffic_start_wall_time;
  return run;
}

}  // namespace mpdgram::runner
