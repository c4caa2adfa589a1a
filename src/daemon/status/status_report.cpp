#include "daemon/status/status_report.h"

#include <algorithm>
#include <numeric>
#include <set>

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/duration_math.h"
#include "core/subflow/feature_negotiation.h"
#include "daemon/status/membership_report.h"

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;
using Messages = std::vector<std::string>;

/// The share of datagrams that a healthy connection may miss.
constexpr double kMaxHealthyMissRatio = 0.01;
constexpr Duration kMaxHealthyLogDelay = 1s;
constexpr Duration kMaxHealthySnapshotAge = 1s;
/// The payload that fits IPv6's minimum MTU of 1,280 bytes. A smaller MTU is a misconfiguration.
constexpr std::size_t kMinHealthyPayloadLimit = 1164;

template <typename Counts>
std::uint64_t sum_counts(const Counts& counts) {
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

double get_ratio(std::uint64_t count, std::uint64_t other_count) {
  return count == 0 ? 0 : static_cast<double>(count) / static_cast<double>(count + other_count);
}

/// Returns the non-zero `counts`, as in " (would_block 12, expired 3)", or an empty string.
template <typename Reason, typename Counts>
std::string format_reasons(const Counts& counts) {
  Messages parts;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] > 0) {
      parts.push_back(fmt::format("{} {}", to_string(static_cast<Reason>(index)), counts[index]));
    }
  }
  return parts.empty() ? "" : fmt::format(" ({})", fmt::join(parts, ", "));
}

void diagnose_paths(std::span<const PathStatistics> paths, Messages& causes) {
  for (const PathStatistics& path : paths) {
    if (path.receive_silence > endpoint::kMaxPathSilence) {
      causes.push_back(fmt::format("path {} failed (nothing received for {} s)", path.name,
                                   path.receive_silence / 1s));
    } else if (path.status == PathStatus::lossy) {
      causes.push_back(fmt::format("path {} lossy ({:.1f}%)", path.name, 100 * path.loss_ratio));
    } else if (path.status == PathStatus::slow) {
      causes.push_back(fmt::format("path {} slow (RTT {} ms)", path.name, path.smoothed_rtt / 1ms));
    } else if (const auto outage = describe_outage(path); !outage.empty()) {
      causes.push_back(fmt::format("path {} {}", path.name, outage));
    }
    if (path.max_payload_size > 0 && path.max_payload_size < kMinHealthyPayloadLimit) {
      causes.push_back(fmt::format("path {} has a small MTU (payloads over {} bytes are split)",
                                   path.name, path.max_payload_size));
    }
    if (path.has_shared_bottleneck) {
      causes.push_back(fmt::format("path {} shares a congested bottleneck (queue {} ms)", path.name,
                                   path.queue_delay / 1ms));
    }
  }
}

void diagnose_datagrams(const PeerReport& peer, Messages& causes) {
  const DatagramCounters& recent = peer.recent_datagrams;
  const std::uint64_t arrival_count = recent.delivered + peer.recent_unread_count;
  const auto report_ratio = [&](double ratio, std::string_view text, const std::string& reasons) {
    if (ratio > kMaxHealthyMissRatio) {
      causes.push_back(fmt::format("{:.1f}% {}{}", 100 * ratio, text, reasons));
    }
  };
  report_ratio(get_ratio(recent.missed, arrival_count), "of incoming datagrams missed",
               format_reasons<DropReason>(recent.dropped));
  const auto& peer_refusals = peer.recent_reported.refused;
  report_ratio(get_ratio(sum_counts(peer_refusals), arrival_count + recent.missed),
               "of incoming datagrams refused by their sender",
               format_reasons<RefusalReason>(peer_refusals));
  report_ratio(get_ratio(sum_counts(recent.refused), recent.sent), "of outgoing datagrams refused",
               format_reasons<RefusalReason>(recent.refused));
  report_ratio(get_ratio(recent.unknown, recent.acknowledged + recent.forwarded),
               "of outgoing datagrams unconfirmed", "");
}

void diagnose_channels(DaemonRole role, const PeerReport& peer, Messages& causes) {
  ChannelCounters channels = peer.recent_channels;
  if (role == DaemonRole::gateway) {
    // A channel without a reader may be a camera that nobody watches.
    channels.dropped[static_cast<std::size_t>(ChannelDropReason::unconfigured_channel)] = 0;
    // If an operator receives the datagrams, no local application needs to.
    if (!peer.snapshot->operator_name.empty()) {
      channels.dropped[static_cast<std::size_t>(ChannelDropReason::port_unreachable)] = 0;
    }
  }
  // Excluding other senders is the purpose of a lease, and no fault.
  channels.dropped[static_cast<std::size_t>(ChannelDropReason::not_lease_holder)] = 0;
  // PeerSnapshot::takeover has the causes of these drops.
  channels.dropped[static_cast<std::size_t>(ChannelDropReason::relay_refused)] = 0;
  if (sum_counts(channels.dropped) > 0) {
    causes.push_back("UDP channels dropped datagrams" +
                     format_reasons<ChannelDropReason>(channels.dropped));
  }
}

void diagnose_peer(TimePoint now, TimePoint window_start_time, DaemonRole role, PeerReport& peer) {
  const PeerSnapshot& snapshot = *peer.snapshot;
  if (!snapshot.state.is_connected) {
    const bool is_orderly = role == DaemonRole::gateway &&
                            snapshot.state.reset_reason != ResetReason::timeout &&
                            snapshot.state.reset_reason != ResetReason::protocol_error;
    peer.health = is_orderly ? Health::closed : Health::down;
    peer.causes.push_back(describe_disconnection(now, snapshot));
  } else if (!snapshot.connection.is_reachable) {
    peer.health = Health::down;
    peer.causes.emplace_back("silent on every path");
  } else if (snapshot.state.reset_reason == ResetReason::timeout &&
             snapshot.state.change_time > window_start_time) {
    // The counters of the new connection lack the outage.
    peer.causes.push_back(fmt::format("reconnected {} s ago (reset: timeout)",
                                      (now - snapshot.state.change_time) / 1s));
  }
  if (snapshot.takeover.is_down) {
    peer.health = Health::down;
  }
  std::ranges::copy(snapshot.takeover.causes, std::back_inserter(peer.causes));
  if (snapshot.connection.has_duplicate_peer) {
    peer.causes.emplace_back(kDuplicatePeerText);
  }
  diagnose_paths(snapshot.connection.paths, peer.causes);
  for (const std::string& name : snapshot.removed_paths) {
    peer.causes.push_back(
        fmt::format("path {} removed (its interface is down, or it cannot rejoin)", name));
  }
  diagnose_datagrams(peer, peer.causes);
  diagnose_channels(role, peer, peer.causes);
  if (peer.health == Health::ok && !peer.causes.empty()) {
    peer.health = Health::degraded;
  }
}

void append_peers(TimePoint now, const SnapshotWindow& window, StatusReport& report) {
  absl::flat_hash_map<std::string_view, const PeerSnapshot*> baselines;
  // A robot's only peer is renamed when the robot moves to another gateway.
  const auto get_key = [&](const PeerSnapshot& peer) {
    return report.identity.role == DaemonRole::robot ? std::string_view{} : peer.name;
  };
  for (const PeerSnapshot& baseline : window.baseline->peers) {
    baselines[get_key(baseline)] = &baseline;
  }
  for (const PeerSnapshot& snapshot : window.latest->peers) {
    PeerReport peer{.snapshot = {window.latest, &snapshot},
                    .recent_duration = window.latest->time -
                                       std::max(window.baseline->time, snapshot.state.change_time),
                    .recent_datagrams = snapshot.connection.datagrams,
                    .recent_channels = snapshot.channels,
                    .recent_reported = snapshot.reported,
                    .recent_outcomes = snapshot.state.outcomes};
    if (const PeerSnapshot* const baseline = baselines[get_key(snapshot)]) {
      subtract_counters(peer.recent_channels, baseline->channels);
      if (baseline->state.epoch == snapshot.state.epoch) {
        subtract_counters(peer.recent_datagrams, baseline->connection.datagrams);
        subtract_counters(peer.recent_reported, baseline->reported);
        peer.recent_outcomes.delivered -= baseline->state.outcomes.delivered;
        peer.recent_outcomes.unknown -= baseline->state.outcomes.unknown;
      }
    }
    if (report.identity.role == DaemonRole::gateway) {
      peer.recent_unread_count =
          peer.recent_channels.relayed +
          peer.recent_channels
              .dropped[static_cast<std::size_t>(ChannelDropReason::unconfigured_channel)];
    }
    diagnose_peer(now, window.baseline->time, report.identity.role, peer);
    report.peers.push_back(std::move(peer));
  }
}

void add_load(const SnapshotWindow& window, ResourceAmounts& load) {
  const Snapshot& latest = *window.latest;
  // The start of a process would dominate a shorter window.
  const Duration length =
      std::max(latest.time - window.baseline->time, SnapshotHistory::kBaselineInterval);
  load[static_cast<std::size_t>(Resource::cpu)] +=
      to_seconds(latest.cpu_time - window.baseline->cpu_time) / to_seconds(length);
  load[static_cast<std::size_t>(Resource::connections)] +=
      static_cast<double>(std::ranges::count_if(
          latest.peers, [](const PeerSnapshot& peer) { return peer.state.is_connected; }));
}

void diagnose_capacity(StatusReport& report) {
  if (!report.gateway || !report.gateway->layout.critical_zone) {
    return;
  }
  const ZoneLayout& layout = report.gateway->layout;
  for (std::size_t index = 0; index < kResourceCount; ++index) {
    const double ratio =
        layout.failover_factor * report.load[index] / report.gateway->capacity[index];
    if (ratio > kMaxFailoverLoadRatio) {
      report.problems.push_back(
          fmt::format("capacity: if zone {} is lost, this gateway needs about {:.0f}% of its {}",
                      format_zone_name(*layout.critical_zone), 100 * ratio,
                      to_string(static_cast<Resource>(index))));
    }
  }
}

void diagnose_daemon(const Statistics& baseline, std::uint64_t discard_count,
                     StatusReport& report) {
  const auto report_if = [&]<typename Value>(bool condition, std::string_view format,
                                             const Value& value) {
    if (condition) {
      report.problems.push_back(fmt::format(fmt::runtime(format), value));
    }
  };
  const Statistics& totals = report.totals;
  report_if(!totals.log_error.empty(), "disk: cannot write the log, so outcomes are unknown: {}",
            totals.log_error);
  report_if(totals.log_delay > kMaxHealthyLogDelay,
            "disk: the log is {} s behind, which delays outcomes", totals.log_delay / 1s);
  report_if(!totals.state_error.empty(), "disk: cannot write a file other than the log: {}",
            totals.state_error);
  report_if(!report.file_errors.saved_ports.empty(), "disk: cannot save the channel ports: {}",
            report.file_errors.saved_ports);
  report_if(!report.file_errors.reload.empty(), "reload failed: {}", report.file_errors.reload);
  const std::size_t conflict_count = build_membership_report(report).conflict_count;
  report_if(conflict_count > 0,
            "{} peers have another gateway list with the same version; increase the version",
            conflict_count);
  report_if(report.snapshot_age > kMaxHealthySnapshotAge,
            "a worker is stalled, and its statistics are {} s old", report.snapshot_age / 1s);

  report_if(totals.clock_steps > baseline.clock_steps, "clock: {}", kClockStepText);
  report_if(totals.throttled_connections > 0,
            "overload: {} peers are throttled for lack of CPU time", totals.throttled_connections);
  const auto overflow_count = totals.socket_receive_drops - baseline.socket_receive_drops;
  report_if(totals.socket_receive_drops > baseline.socket_receive_drops,
            "overload: the kernel dropped {} packets at a full receive buffer", overflow_count);
  report_if(discard_count > 0,
            "overload: discarded {} packets that had waited too long for a worker", discard_count);
  DatagramCounters recent = totals.datagrams;
  subtract_counters(recent, baseline.datagrams);
  decltype(recent.dropped) rejections{};
  for (const DropReason reason :
       {DropReason::unauthorized_key, DropReason::unsupported_version, DropReason::gateway_full}) {
    rejections[static_cast<std::size_t>(reason)] = recent.dropped[static_cast<std::size_t>(reason)];
  }
  const bool has_version_mismatch =
      rejections[static_cast<std::size_t>(DropReason::unsupported_version)] > 0;
  report_if(sum_counts(rejections) > 0, "handshakes rejected{}",
            format_reasons<DropReason>(rejections) +
                (has_version_mismatch ? ": " + subflow::describe_wire_version() : ""));
}

}  // namespace

StatusReport build_status_report(TimePoint now, const DaemonIdentity& identity,
                                 std::span<const SnapshotWindow> windows,
                                 const FileErrors& file_errors,
                                 const std::optional<GatewayDescription>& gateway) {
  StatusReport report{.identity = identity,
                      .time = now,
                      .worker_count = windows.size(),
                      .file_errors = file_errors,
                      .gateway = gateway};
  Statistics baseline_totals;
  std::uint64_t discard_count = 0;
  std::set<std::thread::id> threads;
  for (const SnapshotWindow& window : windows) {
    threads.insert(window.latest->thread);
    report.snapshot_age = std::max(report.snapshot_age, now - window.latest->time);
    add_totals(report.totals, window.latest->totals);
    add_totals(baseline_totals, window.baseline->totals);
    discard_count +=
        window.latest->robot_totals.discard_count - window.baseline->robot_totals.discard_count;
    add_counters(report.channel_totals, window.latest->channel_totals);
    append_peers(now, window, report);
    add_load(window, report.load);
    report.clients = window.latest->clients;
    report.snapshots.push_back(window.latest);
  }
  report.active_thread_count = threads.size();
  std::ranges::sort(report.peers, {}, [](const PeerReport& peer) {
    const double miss_ratio = peer.health == Health::degraded ? get_miss_ratio(peer) : 0;
    return std::tuple{peer.health, -miss_ratio, std::string_view{peer.snapshot->name}};
  });
  diagnose_daemon(baseline_totals, discard_count, report);
  diagnose_capacity(report);
  return report;
}

std::string join_errors(std::vector<std::string> errors) {
  std::erase(errors, std::string{});
  return fmt::format("{}", fmt::join(errors, "; "));
}

double get_miss_ratio(const PeerReport& peer) {
  const DatagramCounters& recent = peer.recent_datagrams;
  return get_ratio(
      sum_counts(recent.refused) + sum_counts(peer.recent_reported.refused) + recent.unknown +
          recent.missed,
      recent.acknowledged + recent.forwarded + recent.delivered + peer.recent_unread_count);
}

bool has_stopped_confirming(const PeerReport& peer) {
  return peer.snapshot->state.is_connected && peer.snapshot->state.outcomes.delivered > 0 &&
         peer.recent_outcomes.unknown > peer.recent_outcomes.delivered;
}

bool is_faulty(const PathStatistics& path) {
  const PathStatus status = get_two_way_status(path);
  // `suspect` lasts a few round trips at most, and is usually a false alarm.
  return status != PathStatus::active && status != PathStatus::standby &&
         status != PathStatus::disabled && status != PathStatus::suspect;
}

std::string describe_disconnection(TimePoint now, const PeerSnapshot& peer) {
  const ConnectionSnapshot& state = peer.state;
  std::string text = fmt::format("not connected for {} s", (now - state.change_time) / 1s);
  if (state.rejection_reason) {
    return text + fmt::format(" (handshake rejected: {})",
                              describe_rejection(*state.rejection_reason, state.grant_error));
  }
  if (state.reset_reason) {
    return text + fmt::format(" (reset: {})", to_string(*state.reset_reason));
  }
  const bool can_send =
      std::ranges::count(peer.connection.paths, PathStatus::joining, &PathStatistics::status) > 0;
  return can_send ? text + " (no answer; check the gateway's address and firewall)" : text;
}

std::string describe_outage(const PathStatistics& path) {
  switch (get_two_way_status(path)) {
    case PathStatus::link_down:
      return "link_down (no interface, carrier or address, or a client's hint)";
    case PathStatus::no_route:
      return "no_route (or the gateway's name is unresolved)";
    case PathStatus::joining:
      return "joining (the handshake is incomplete)";
    case PathStatus::failed:
      return "failed";
    case PathStatus::socket_error:
      return fmt::format("socket_error ({})", path.socket_error);
    default:
      return {};
  }
}

std::string_view to_string(DaemonRole role) {
  constexpr std::array<std::string_view, 4> kNames{"gateway", "robot", "operator", "console"};
  return kNames[static_cast<std::size_t>(role)];
}

std::string_view to_string(Health health) {
  constexpr std::array<std::string_view, kHealthCount> kNames{"down", "degraded", "ok", "closed"};
  return kNames[static_cast<std::size_t>(health)];
}

}  // namespace mpdgram::daemon
