#include "runtime/log/event_recorder.h"

#include <utility>

namespace mpdgram::log {
namespace {

constexpr RateLimit kRecordLimit{.events_per_second = 1, .burst_size = 20};
/// `suspect` is usually a false alarm. It counts after this silence, or in two successive samples.
constexpr Duration kSuspectSilence = std::chrono::milliseconds{100};
constexpr std::string_view kWorkingStatus = "up";
constexpr std::string_view kAbsentStatus = "removed";

std::string_view describe_status(const PathStatistics& path, bool was_suspect) {
  const bool is_false_alarm =
      path.status == PathStatus::suspect && !was_suspect && path.receive_silence < kSuspectSilence;
  const bool is_working =
      path.status == PathStatus::active || path.status == PathStatus::standby || is_false_alarm;
  return is_working ? kWorkingStatus : to_string(path.status);
}

/// While a subflow is being replaced, a gateway has two with the path's name. Returns the newer.
const PathStatistics* find_path(std::span<const PathStatistics> paths, std::string_view name) {
  const PathStatistics* result = nullptr;
  for (const PathStatistics& path : paths) {
    if (path.name == name && (result == nullptr || path.subflow_id > result->subflow_id)) {
      result = &path;
    }
  }
  return result;
}

}  // namespace

std::vector<EventRecord> EventRecorder::add_sample(TimePoint now,
                                                   const ConnectionStatistics& sample) {
  sample_paths(now, sample.paths);
  if (std::exchange(is_reachable_, sample.is_reachable) != sample.is_reachable) {
    add_record(EventKind::reachability, {}, is_reachable_ ? "reachable" : "unreachable", 1);
  }
  for (std::size_t index = 0; index < kDropReasonCount; ++index) {
    record_increase(now, EventKind::drop, to_string(static_cast<DropReason>(index)),
                    sample.datagrams.dropped[index], drops_[index]);
  }
  return std::exchange(records_, {});
}

void EventRecorder::sample_paths(TimePoint now, std::span<const PathStatistics> paths) {
  for (const PathStatistics& path : paths) {
    paths_.try_emplace(path.name);
  }
  for (auto& [name, history] : paths_) {
    const PathStatistics* path = find_path(paths, name);
    if (path != nullptr) {
      const bool was_suspect =
          std::exchange(history.was_suspect, path->status == PathStatus::suspect);
      record_status(now, name, describe_status(*path, was_suspect), history);
      if (std::exchange(history.subflow_id, path->subflow_id) != path->subflow_id) {
        history.lost_packets.value = 0;
      }
      record_increase(now, EventKind::loss, name, path->packets_lost, history.lost_packets);
    } else if (connection_id_ != ConnectionId{}) {
      record_status(now, name, kAbsentStatus, history);
    } else {
      history = {.sampled_status = kAbsentStatus};  // The path now belongs to a connection.
    }
  }
  std::erase_if(paths_, [](const auto& entry) {
    return entry.second.sampled_status == kAbsentStatus && entry.second.change_count == 0;
  });
}

void EventRecorder::record_status(TimePoint now, const std::string& name, std::string_view status,
                                  PathHistory& history) {
  if (std::exchange(history.sampled_status, status) != status) {
    ++history.change_count;
  }
  if (history.change_count > 0 && history.limiter.take_token(now, kRecordLimit)) {
    add_record(EventKind::path, name, status, std::exchange(history.change_count, 0));
  }
}

void EventRecorder::record_increase(TimePoint now, EventKind kind, std::string_view subject,
                                    std::uint64_t value, RecordedCount& recorded) {
  if (value > recorded.value && recorded.limiter.take_token(now, kRecordLimit)) {
    add_record(kind, subject, {}, value - std::exchange(recorded.value, value));
  }
}

void EventRecorder::add_record(EventKind kind, std::string_view subject, std::string_view detail,
                               std::uint64_t count) {
  records_.push_back({connection_id_, kind, std::string{subject}, std::string{detail}, count});
}

}  // namespace mpdgram::log
