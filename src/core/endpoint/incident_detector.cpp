#include "core/endpoint/incident_detector.h"

#include <utility>

namespace mpdgram::endpoint {
namespace {

constexpr RateLimit kRecordLimit{.events_per_second = 1, .burst_size = 20};
/// `suspect` is usually a false alarm. It counts after the first of these times without any packet,
/// or when it has lasted for the second.
constexpr Duration kSuspectSilence = std::chrono::milliseconds{100};
constexpr Duration kSuspectDuration = std::chrono::milliseconds{200};

std::string_view describe_status(const PathStatistics& path, Duration suspect_duration) {
  const PathStatus status = get_two_way_status(path);
  const bool is_false_alarm = status == PathStatus::suspect &&
                              suspect_duration < kSuspectDuration &&
                              path.receive_silence < kSuspectSilence;
  const bool is_working =
      status == PathStatus::active || status == PathStatus::standby || is_false_alarm;
  return is_working ? kWorkingPathDetail : to_string(status);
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

void IncidentDetector::check_state(TimePoint now, const ConnectionStatistics& state) {
  for (const PathStatistics& path : state.paths) {
    paths_.try_emplace(path.name);
  }
  for (auto& [name, history] : paths_) {
    check_path(now, name, find_path(state.paths, name), history);
  }
  std::erase_if(paths_, [](const auto& entry) {
    return entry.second.status == kRemovedPathDetail && entry.second.change_count == 0;
  });
  if (std::exchange(is_reachable_, state.is_reachable) != state.is_reachable) {
    log_.add_event(now, {connection_id_, EventKind::reachability, "",
                         is_reachable_ ? "reachable" : "unreachable"});
  }
  for (std::size_t index = 0; index < kDropReasonCount; ++index) {
    if (const std::uint64_t count = state.datagrams.dropped[index]; count > 0) {
      record_increase(now, EventKind::drop, to_string(static_cast<DropReason>(index)), count,
                      drops_[index]);
    }
  }
}

void IncidentDetector::record_ended_outage(TimePoint now, const std::string& name,
                                           TimePoint start_time) {
  const auto entry = paths_.find(name);
  if (entry != paths_.end() && entry->second.status == kWorkingPathDetail &&
      entry->second.change_time <= start_time) {
    PathHistory& history = entry->second;
    history.suspect_time = start_time;
    const PathStatistics path{.subflow_id = history.subflow_id,
                              .status = PathStatus::suspect,
                              .receive_silence = std::min(now - start_time, kMaxPathSilence)};
    check_path(now, name, &path, history);
  }
}

void IncidentDetector::check_path(TimePoint now, const std::string& name,
                                  const PathStatistics* path, PathHistory& history) {
  const bool is_suspect = path != nullptr && path->status == PathStatus::suspect;
  const TimePoint outage_time = std::min(history.suspect_time, now);
  history.suspect_time = is_suspect ? outage_time : kNever;
  const std::string_view status =
      path == nullptr ? kRemovedPathDetail
                      : describe_status(*path, now - std::min(history.suspect_time, now));
  // An outage is certain only after kSuspectDuration, but began with the suspicion.
  const TimePoint change_time =
      history.status == kWorkingPathDetail && status != kWorkingPathDetail ? outage_time : now;
  if (std::exchange(history.status, status) != status) {
    ++history.change_count;
    history.change_time = now;
  }
  if (history.change_count > 0 && history.limiter.take_token(now, kRecordLimit)) {
    std::string detail{status};
    if (path != nullptr && !path->socket_error.empty()) {
      detail += " (" + path->socket_error + ")";
    }
    log_.add_event(change_time, {connection_id_, EventKind::path, name, std::move(detail),
                                 std::exchange(history.change_count, 0)});
  }
  if (path != nullptr) {
    if (std::exchange(history.subflow_id, path->subflow_id) != path->subflow_id) {
      history.lost_packets.value = 0;
    }
    record_increase(now, EventKind::loss, name, path->packets_lost, history.lost_packets);
  }
}

void IncidentDetector::record_increase(TimePoint now, EventKind kind, std::string_view subject,
                                       std::uint64_t value, RecordedCount& recorded) {
  if (value > recorded.value && recorded.limiter.take_token(now, kRecordLimit)) {
    log_.add_event(now, {connection_id_, kind, std::string{subject}, "",
                         value - std::exchange(recorded.value, value)});
  }
}

}  // namespace mpdgram::endpoint
