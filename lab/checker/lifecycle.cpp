#include "lab/checker/lifecycle.h"

#include <algorithm>

namespace mpdgram::checker {

Duration measure_outside(TimeSpan span, std::vector<TimeSpan> excluded_spans) {
  std::ranges::sort(excluded_spans, {}, &TimeSpan::begin);
  excluded_spans.push_back({span.end, span.end});
  Duration length{};
  history::TrueTime position = span.begin;
  for (const TimeSpan& excluded : excluded_spans) {
    if (const history::TrueTime stop = std::min(excluded.begin, span.end); position < stop) {
      length += stop - position;
    }
    position = std::max(position, excluded.end);
  }
  return length;
}

Lifecycle::Lifecycle(std::span<const history::RecordStream* const> streams) {
  std::map<history::ProcessId, history::TrueTime> last_sample_times;
  for (const history::RecordStream* stream : streams) {
    stream->visit_records([&](const history::Record& record) {
      if (const auto* lifecycle = std::get_if<history::LifecycleRecord>(&record.detail)) {
        apply_transition(record.time, *lifecycle);
      } else if (std::holds_alternative<history::TrafficStartRecord>(record.detail)) {
        traffic_start_ = std::min(record.time, traffic_start_.value_or(history::kEndOfTime));
      } else if (std::holds_alternative<history::StatisticsRecord>(record.detail)) {
        last_sample_times[stream->get_process()] = record.time;
      }
    });
  }
  for (const auto& [process, last_sample_time] : last_sample_times) {
    ProcessLifetime& lifetime = lifetimes_[process];
    const bool is_paused =
        !lifetime.pauses.empty() && lifetime.pauses.back().end == history::kEndOfTime;
    if (lifetime.get_end_time() == history::kEndOfTime && !is_paused) {
      lifetime.kill_time = last_sample_time;
      crashed_.push_back(process);
    }
  }
}

void Lifecycle::apply_transition(history::TrueTime time, const history::LifecycleRecord& record) {
  ProcessLifetime& lifetime = lifetimes_[record.process];
  switch (record.transition) {
    case history::Transition::killed:
      lifetime.kill_time = std::min(lifetime.kill_time, time);
      break;
    case history::Transition::finished:
      lifetime.finish_time = time;
      break;
    case history::Transition::paused:
      lifetime.pauses.push_back({time, history::kEndOfTime});
      break;
    case history::Transition::resumed:
      if (!lifetime.pauses.empty()) {
        lifetime.pauses.back().end = time;
      }
      break;
    case history::Transition::stalled:
      lifetime.stalls.push_back({time, time + record.stall_duration});
      break;
    case history::Transition::draining:
      break;
  }
}

const ProcessLifetime& Lifecycle::get_lifetime(history::ProcessId process) const {
  static const ProcessLifetime unrecorded_lifetime;
  const auto entry = lifetimes_.find(process);
  return entry == lifetimes_.end() ? unrecorded_lifetime : entry->second;
}

Duration Lifecycle::measure_running_time(history::ProcessId process, TimeSpan span) const {
  const ProcessLifetime& lifetime = get_lifetime(process);
  span.end = std::min(span.end, lifetime.get_end_time());
  if (span.end == history::kEndOfTime) {
    // Without an end, the process is only known to have run until its last pause.
    span.end = lifetime.pauses.empty() ? span.begin : lifetime.pauses.back().begin;
  }
  std::vector<TimeSpan> interruptions = lifetime.pauses;
  interruptions.insert(interruptions.end(), lifetime.stalls.begin(), lifetime.stalls.end());
  return measure_outside(span, std::move(interruptions));
}

history::ProcessId Lifecycle::find_incarnation(history::ProcessRole role, std::uint32_t index,
                                               history::TrueTime time) const {
  history::ProcessId process{role, index, 0};
  while (get_lifetime(process).get_end_time() < time &&
         lifetimes_.contains({role, index, process.incarnation + 1})) {
    ++process.incarnation;
  }
  return process;
}

}  // namespace mpdgram::checker
