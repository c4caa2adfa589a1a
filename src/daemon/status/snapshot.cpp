#include "daemon/status/snapshot.h"

#include <algorithm>
#include <functional>

#include <absl/container/flat_hash_map.h>

#include "core/connection/path_name.h"
#include "core/subflow/feature_negotiation.h"
#include "daemon/common/logging.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

template <typename Operation>
void combine_counters(ChannelCounters& target, const ChannelCounters& source, Operation operation) {
  target.received = operation(target.received, source.received);
  target.forwarded = operation(target.forwarded, source.forwarded);
  target.relayed = operation(target.relayed, source.relayed);
  std::ranges::transform(target.dropped, source.dropped, target.dropped.begin(), operation);
}

std::vector<std::string> list_removed_paths(const PeerSnapshot& previous,
                                            const PeerSnapshot& peer) {
  const std::vector<PathStatistics>& paths = peer.connection.paths;
  std::vector<std::string> names;
  const auto add_if_absent = [&](const std::string& name) {
    if (std::ranges::count(paths, name, &PathStatistics::name) == 0 &&
        std::ranges::count(names, name) == 0) {
      names.push_back(name);
    }
  };
  const auto add_unless_replaced = [&](const std::string& name) {
    if (names.size() + paths.size() <
        previous.connection.paths.size() + previous.removed_paths.size()) {
      add_if_absent(name);
    }
  };
  for (const std::string& entry : peer.unjoined_paths) {
    // A link that is down, such as Wi-Fi out of range, is normal unless this connection used it.
    if (!entry.starts_with(connection::kLinkDownPrefix)) {
      add_if_absent(entry);
    }
  }
  std::ranges::for_each(previous.connection.paths, add_unless_replaced, &PathStatistics::name);
  std::ranges::for_each(previous.removed_paths, add_unless_replaced);
  return names;
}

}  // namespace

SnapshotHistory::SnapshotHistory(Snapshot first)
    : next_baseline_(std::make_shared<const Snapshot>(std::move(first))),
      window_{next_baseline_, next_baseline_} {}

void SnapshotHistory::add_snapshot(Snapshot snapshot) {
  track_removed_paths(*window_.latest, snapshot);
  for (const PeerSnapshot& peer : snapshot.peers) {
    const auto is_reported = [&](const PeerSnapshot& previous) {
      return previous.connection.has_duplicate_peer && previous.name == peer.name;
    };
    if (peer.connection.has_duplicate_peer &&
        std::ranges::none_of(window_.latest->peers, is_reported)) {
      log_message(LogLevel::error, "{}: {}", peer.name, kDuplicatePeerText);
    }
  }
  if (snapshot.totals.clock_steps > window_.latest->totals.clock_steps) {
    log_message(LogLevel::warning, "{}", kClockStepText);
  }
  window_.latest = std::make_shared<const Snapshot>(std::move(snapshot));
  if (window_.latest->time >= next_baseline_->time + kBaselineInterval) {
    window_.baseline = std::exchange(next_baseline_, window_.latest);
  }
}

void track_removed_paths(const Snapshot& previous, Snapshot& latest) {
  absl::flat_hash_map<std::pair<std::string_view, Epoch>, const PeerSnapshot*> connections;
  connections.reserve(previous.peers.size());
  for (const PeerSnapshot& peer : previous.peers) {
    connections[{peer.name, peer.state.epoch}] = &peer;
  }
  for (PeerSnapshot& peer : latest.peers) {
    const auto entry = connections.find({peer.name, peer.state.epoch});
    if (peer.state.is_connected) {
      peer.removed_paths =
          list_removed_paths(entry != connections.end() ? *entry->second : peer, peer);
    }
  }
}

std::string describe_rejection(RejectionReason reason, GrantError grant_error) {
  if (reason == RejectionReason::unauthorized && grant_error != GrantError::none) {
    return fmt::format("unauthorized: {}", describe_grant_error(grant_error));
  }
  if (reason == RejectionReason::unsupported_version) {
    return "unsupported_version: " + subflow::describe_wire_version();
  }
  if (reason == RejectionReason::duplicate_key) {
    return "duplicate_key: another running process uses this key; give each process its own key";
  }
  return reason == RejectionReason::unauthorized
             ? "unauthorized: the gateway does not list this key, or its own public key differs"
             : std::string{to_string(reason)};
}

void ConnectionSnapshot::handle_event(const Event& event, std::string_view peer_name) {
  if (std::holds_alternative<Connected>(event.detail)) {
    log_message(LogLevel::info, "{}: connected, epoch {}", peer_name, event.epoch);
    epoch = event.epoch;
    is_connected = true;
    change_time = io::read_host_time();
    rejection_reason.reset();
    outcomes = {};
  } else if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    if (event.epoch == epoch && report->first_token != 0 && report->outcome != Outcome::refused) {
      const bool is_confirmed = report->outcome == Outcome::delivered || report->is_forwarded;
      (is_confirmed ? outcomes.delivered : outcomes.unknown) += report->count;
    }
  } else if (const auto* reset = std::get_if<Reset>(&event.detail)) {
    log_message(LogLevel::info, "{}: connection reset ({}), epoch {}", peer_name,
                to_string(reset->reason), event.epoch);
    reset_reason = reset->reason;
    if (event.epoch == epoch) {
      is_connected = false;
      change_time = io::read_host_time();
    }
  } else if (const auto* rejected = std::get_if<Rejected>(&event.detail)) {
    log_message(LogLevel::warning, "{}: handshake rejected ({})", peer_name,
                describe_rejection(rejected->reason, grant_error));
    rejection_reason = rejected->reason;
  } else if (const auto* reachability = std::get_if<Reachability>(&event.detail)) {
    log_message(reachability->is_reachable ? LogLevel::info : LogLevel::warning, "{}: {}",
                peer_name, reachability->is_reachable ? "reachable again" : "silent on every path");
  }
}

PeerSnapshot extract_gateway_snapshot(Statistics& statistics, std::string name,
                                      const ConnectionSnapshot& state) {
  PeerSnapshot snapshot{.name = std::move(name), .state = state};
  for (ConnectionStatistics& connection : std::exchange(statistics.connections, {})) {
    if (connection.epoch == state.epoch) {
      snapshot.connection = std::move(connection);
    }
  }
  std::ranges::move(std::exchange(statistics.unconnected_paths, {}),
                    std::back_inserter(snapshot.connection.paths));
  return snapshot;
}

void add_totals(Statistics& sum, const Statistics& part) {
  mpdgram::add_counters(sum.datagrams, part.datagrams);
  std::ranges::transform(sum.resets, part.resets, sum.resets.begin(), std::plus{});
  visit_endpoint_statistics(
      [](const Statistic& statistic, std::uint64_t& total, std::uint64_t value) {
        total = statistic.kind == Statistic::Kind::maximum ? std::max(total, value) : total + value;
      },
      sum, part);
  sum.log_delay = std::max(sum.log_delay, part.log_delay);
  if (sum.log_error.empty()) {
    sum.log_error = part.log_error;
  }
  if (sum.state_error.empty()) {
    sum.state_error = part.state_error;
  }
}

void add_counters(ChannelCounters& sum, const ChannelCounters& part) {
  combine_counters(sum, part, std::plus{});
}

void subtract_counters(ChannelCounters& later, const ChannelCounters& earlier) {
  combine_counters(later, earlier, subtract_saturating);
}

}  // namespace mpdgram::daemon
