#include "lab/checker/connection_metrics.h"

#include <algorithm>

namespace mpdgram::checker {
namespace {

/// A reset this soon after a gateway resumed is still attributed to its pause.
constexpr Duration kPauseAttributionMargin = std::chrono::milliseconds{500};

/// Returns the spans in which both ends had reported a path table, and their latest ones differed.
std::vector<TimeSpan> find_disagreements(const ConnectionHistory& connection) {
  std::map<history::TrueTime, PerRole<std::optional<std::uint64_t>>> changes;
  for (const history::ProcessRole role : kEndpointRoles) {
    for (const PathTableChange& change : connection[role].path_tables) {
      changes[change.time][role] = change.digest;
    }
  }
  std::vector<TimeSpan> spans;
  PerRole<std::optional<std::uint64_t>> digests;
  for (const auto& [time, change] : changes) {
    digests = {change.robot ? change.robot : digests.robot,
               change.gateway ? change.gateway : digests.gateway};
    const bool was_different = !spans.empty() && spans.back().end == history::kEndOfTime;
    const bool is_different = digests.robot && digests.gateway && digests.robot != digests.gateway;
    if (is_different && !was_different) {
      spans.push_back({time, history::kEndOfTime});
    } else if (was_different && !is_different) {
      spans.back().end = time;
    }
  }
  return spans;
}

Duration measure_disagreement(const ConnectionHistory& connection, const Lifecycle& lifecycle,
                              std::vector<TimeSpan> excluded_spans) {
  for (const history::ProcessRole role : kEndpointRoles) {
    const ConnectionEnd& end = connection[role];
    if (!end.process) {
      return {};
    }
    const ProcessLifetime& lifetime = lifecycle.get_lifetime(*end.process);
    excluded_spans.insert(excluded_spans.end(), lifetime.pauses.begin(), lifetime.pauses.end());
    excluded_spans.push_back(
        {std::min(end.reset_time, lifetime.get_end_time()), history::kEndOfTime});
  }
  Duration longest{};
  for (const TimeSpan& span : find_disagreements(connection)) {
    longest = std::max(longest, measure_outside(span, excluded_spans));
  }
  return longest;
}

/// Returns the time of the kill or pause of `gateway` that ended the connection at `robot_end`.
std::optional<history::TrueTime> find_failure_time(const ConnectionEnd& robot_end,
                                                   const ProcessLifetime& gateway) {
  const TimeSpan connected_span{robot_end.connect_time, robot_end.reset_time};
  for (const TimeSpan& pause : gateway.pauses) {
    if (connected_span.contains(pause.begin) &&
        robot_end.reset_time - kPauseAttributionMargin <= pause.end) {
      return pause.begin;
    }
  }
  if (!gateway.is_finished() && connected_span.contains(gateway.kill_time)) {
    return gateway.kill_time;
  }
  return std::nullopt;
}

/// Returns when the first datagram of `robot` in an epoch after `epoch` was delivered. Without one,
/// the outage lasted at least until the last offer.
history::TrueTime find_recovery_time(const RobotHistory& history, history::ProcessId robot,
                                     Epoch epoch) {
  history::TrueTime recovery_time = history::kEndOfTime;
  for (const Delivery& delivery : history.deliveries) {
    if (delivery.record.datagram.sender == robot && delivery.record.connection.epoch > epoch) {
      recovery_time = std::min(recovery_time, delivery.call_time);
    }
  }
  if (recovery_time != history::kEndOfTime) {
    return recovery_time;
  }
  const auto sender = history.senders.find(robot);
  const bool has_offers = sender != history.senders.end() && !sender->second.offers.empty();
  return has_offers ? sender->second.offers.back().time : history::TrueTime::min();
}

ConnectionMetrics measure_failover(const RobotHistory& history, const history::ConnectionKey& key,
                                   const Lifecycle& lifecycle) {
  const ConnectionEnd& end = history.connections.at(key).robot;
  const history::ProcessId gateway =
      find_process(history, key, history::ProcessRole::gateway, lifecycle);
  const auto failure_time = find_failure_time(end, lifecycle.get_lifetime(gateway));
  if (!end.process || !failure_time) {
    return {};
  }
  const auto measure_until = [&](history::TrueTime time) {
    return lifecycle.measure_running_time(*end.process, {*failure_time, time});
  };
  return {.max_reset_notice = measure_until(end.reset_time),
          .max_reconnect = measure_until(find_recovery_time(history, *end.process, key.epoch))};
}

}  // namespace

void ConnectionMetrics::merge_with(const ConnectionMetrics& other) {
  max_path_disagreement = std::max(max_path_disagreement, other.max_path_disagreement);
  max_reset_notice = std::max(max_reset_notice, other.max_reset_notice);
  max_reconnect = std::max(max_reconnect, other.max_reconnect);
  for (const auto& [gateway, count] : other.gateway_connections) {
    gateway_connections[gateway] += count;
  }
  for (const history::ProcessRole role : kEndpointRoles) {
    for (const auto& [reason, count] : other.resets[role]) {
      resets[role][reason] += count;
    }
  }
}

ConnectionMetrics measure_connections(const RobotHistory& history, const Lifecycle& lifecycle,
                                      const std::vector<TimeSpan>& outages) {
  ConnectionMetrics total;
  for (const auto& [key, connection] : history.connections) {
    ConnectionMetrics metrics = measure_failover(history, key, lifecycle);
    metrics.max_path_disagreement = measure_disagreement(connection, lifecycle, outages);
    if (connection.gateway.process) {
      metrics.gateway_connections[key.gateway] = 1;
    }
    for (const history::ProcessRole role : kEndpointRoles) {
      if (connection[role].reset_time != history::kEndOfTime) {
        metrics.resets[role][connection[role].reset_reason] = 1;
      }
    }
    total.merge_with(metrics);
  }
  return total;
}

}  // namespace mpdgram::checker
