#include "lab/checker/lifecycle.h"

#include <algorithm>

namespace mpdgram::lab {

Duration measure_outside(TimeSpan span, std::vector<TimeSpan> excluded_spans) {
  std::ranges::sort(excluded_spans, {}, &TimeSpan::begin);
  excluded_spans.push_back({span.end, span.end});
  Duration length{};
  TrueTime position = span.begin;
  for (const TimeSpan& excluded : excluded_spans) {
    if (const TrueTime stop = std::min(excluded.begin, span.end); position < stop) {
      length += stop - position;
    }
    position = std::max(position, excluded.end);
  }
  return length;
}

Lifecycle::Lifecycle(std::span<const RecordStream* const> streams) {
  std::map<ProcessId, TrueTime> last_sample_times;
  for (const RecordStream* stream : streams) {
    stream->visit_records([&](const Record& record) {
      if (const auto* lifecycle = std::get_if<LifecycleRecord>(&record.detail)) {
        apply_transition(record.time, *lifecycle);
      } else if (std::holds_alternative<TrafficStartRecord>(record.detail)) {
        traffic_start_ = std::min(record.time, traffic_start_.value_or(kEndOfTime));
      } else if (std::holds_alternative<StatisticsRecord>(record.detail)) {
        last_sample_times[stream->get_process()] = record.time;
      }
    });
  }
  for (const auto& [process, last_sample_time] : last_sample_times) {
    ProcessLifetime& lifetime = lifetimes_[process];
    const bool is_paused = !lifetime.pauses.empty() && lifetime.pauses.back().end == kEndOfTime;
    if (lifetime.get_end_time() == kEndOfTime && !is_paused) {
      lifetime.kill_time = last_sample_time;
      crashed_.push_back(process);
    }
  }
}

void Lifecycle::apply_transition(TrueTime time, const LifecycleRecord& record) {
  ProcessLifetime& lifetime = lifetimes_[record.process];
  switch (record.transition) {
    case Transition::killed:
      lifetime.kill_time = std::min(lifetime.kill_time, time);
      break;
    case Transition::finished:
      lifetime.finish_time = time;
      break;
    case Transition::paused:
      lifetime.pauses.push_back({time, kEndOfTime});
      break;
    case Transition::resumed:
      if (!lifetime.pauses.empty()) {
        lifetime.pauses.back().end = time;
      }
      break;
    case Transition::draining:
      break;
  }
}

const ProcessLifetime& Lifecycle::get_lifetime(ProcessId process) const {
  static const ProcessLifetime unrecorded_lifetime;
  const auto entry = lifetimes_.find(process);
  return entry == lifetimes_.end() ? unrecorded_lifetime : entry->second;
}

Duration Lifecycle::measure_running_time(ProcessId process, TimeSpan span) const {
  const ProcessLifetime& lifetime = get_lifetime(process);
  span.end = std::min(span.end, lifetime.get_end_time());
  if (span.end == kEndOfTime) {
    // Without an end, the process is only known to have run until its last pause.
    span.end = lifetime.pauses.empty() ? span.begin : lifetime.pauses.back().begin;
  }
  return measure_outside(span, lifetime.pauses);
}

ProcessId Lifecycle::find_incarnation(ProcessRole role, std::uint32_t index, TrueTime time) const {
  ProcessId process{role, index, 0};
  while (get_lifetime(process).get_end_time() < time &&
         lifetimes_.contains({role, index, process.incarnation + 1})) {
    ++process.incarnation;
  }
  return process;
}

}  // namespace mpdgram::lab
