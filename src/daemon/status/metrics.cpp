// No label value in this file comes from a peer or a file. robot_metrics.cpp has the others.

#include "daemon/status/metrics.h"

#include <prometheus/text_serializer.h>

#include "base/duration_math.h"
#include "base/software_version.h"
#include "daemon/status/family_list.h"
#include "daemon/status/membership_report.h"
#include "daemon/status/robot_metrics.h"

namespace mpdgram::daemon {
namespace {

void add_datagram_families(FamilyList& list, const StatusReport& report) {
  const DatagramCounters& datagrams = report.totals.datagrams;
  visit_datagram_statistics(list.make_statistic_writer("datagrams_"), datagrams);
  list.add_family("datagrams_refused_total", "Datagrams offered but never transmitted.")
      .add_samples<RefusalReason>("reason", datagrams.refused);
  list.add_family("packets_dropped_total", "Received packets that were discarded.")
      .add_samples<DropReason>("reason", datagrams.dropped);
  list.add_family("channel_received_total", "Datagrams read from UDP applications.")
      .add_sample(report.channel_totals.received);
  list.add_family("channel_forwarded_total", "Datagrams sent to UDP applications.")
      .add_sample(report.channel_totals.forwarded);
  list.add_family("channel_dropped_total", "Datagrams discarded by the UDP channels.")
      .add_samples<ChannelDropReason>("reason", report.channel_totals.dropped);
}

void add_peer_families(FamilyList& list, const StatusReport& report) {
  std::array<std::size_t, kHealthCount> peer_counts{};
  std::array<std::size_t, kPathStatusCount> path_counts{};
  std::size_t bottleneck_count = 0;
  std::size_t lease_count = 0;
  for (const PeerReport& peer : report.peers) {
    ++peer_counts[static_cast<std::size_t>(peer.health)];
    lease_count += peer.snapshot->operator_name.empty() ? 0 : 1;
    for (const PathStatistics& path : peer.snapshot->connection.paths) {
      ++path_counts[static_cast<std::size_t>(get_two_way_status(path))];
      bottleneck_count += path.has_shared_bottleneck ? 1 : 0;
    }
  }
  list.add_family("peers", "Peers by health.").add_samples<Health>("health", peer_counts);
  list.add_family("paths", "Paths by status.").add_samples<PathStatus>("status", path_counts);
  list.add_family("shared_bottleneck_paths", "Paths that share a congested queue.")
      .add_sample(bottleneck_count);
  list.add_family("operator_leases", "Robots that an operator holds.").add_sample(lease_count);
  list.add_family("connection_resets_total", "Connections that ended.")
      .add_samples<ResetReason>("reason", report.totals.resets);
}

void add_membership_families(FamilyList& list, const StatusReport& report) {
  const MembershipReport membership = build_membership_report(report);
  list.add_family("outdated_gateway_list_peers", "Peers with an older gateway list.")
      .add_sample(membership.peers_with_older_list.size());
  list.add_family("newer_gateway_list_peers", "Peers with a newer gateway list.")
      .add_sample(membership.peers_with_newer_list.size());
  list.add_family("conflicting_gateway_list_peers", "Peers with another list of the same version.")
      .add_sample(membership.conflict_count);
  list.add_family("previous_key_peers", "Peers that know this gateway only by a previous key.")
      .add_sample(membership.peers_with_previous_key.size());
}

void add_host_families(FamilyList& list, const StatusReport& report) {
  const Statistics& totals = report.totals;
  list.add_family("info", "The role of the daemon.")
      .add_sample(1, {{"role", std::string{to_string(report.identity.role)}},
                      {"version", format_version(get_software_version())}});
  visit_endpoint_statistics(list.make_statistic_writer(""), totals);
  list.add_family("log_delay_seconds", "How long the oldest log record has waited for the disk.")
      .add_sample(to_seconds(totals.log_delay));
  list.add_family("reload_failed", "1 if the robots, operators or gateways file is not in use.")
      .add_sample(!report.file_errors.reload.empty());
  list.add_family("snapshot_age_seconds", "Time since the slowest worker published statistics.")
      .add_sample(to_seconds(report.snapshot_age));
}

void add_gateway_families(FamilyList& list, const StatusReport& report) {
  DatagramCounters robot_datagrams;
  std::uint64_t lost_count = 0;
  for (const auto& snapshot : report.snapshots) {
    mpdgram::add_counters(robot_datagrams, snapshot->robot_datagrams);
    lost_count += snapshot->lost_datagram_count;
  }
  list.add_family("commands_sent_total", "Datagrams sent to robots.")
      .add_sample(robot_datagrams.sent);
  list.add_family("commands_refused_total", "Datagrams for connected robots that were refused.")
      .add_samples<RefusalReason>("reason", robot_datagrams.refused);
  list.add_family("commands_lost_total", "Datagrams for robots that were probably lost or late.")
      .add_sample(lost_count);
  list.add_family("stopped_confirming_peers", "Peers that have ceased to confirm deliveries.")
      .add_sample(std::ranges::count_if(report.peers, has_stopped_confirming));
}

void add_service_family(FamilyList& list, wire::ServiceNotice states) {
  list.add_family("service_working", "1 if a service works for most robots, and 0 if it fails.");
  const auto add_service = [&](wire::ServiceSet service, std::string name) {
    if (((states.working | states.failing) & service) != 0) {
      list.add_sample((states.failing & service) == 0, {{"service", std::move(name)}});
    }
  };
  add_service(wire::kLogService, "log");
  add_service(wire::kUplinkService, "uplink");
  add_service(wire::kDownlinkService, "downlink");
  for (unsigned index = 0; index < wire::kChannelServiceCount; ++index) {
    add_service(1U << index, fmt::format("channel_{}", index));
  }
}

}  // namespace

std::string format_metrics(const StatusReport& report) {
  FamilyList list;
  add_host_families(list, report);
  add_peer_families(list, report);
  add_membership_families(list, report);
  add_datagram_families(list, report);
  if (report.identity.role == DaemonRole::robot) {
    add_own_link_families(list, report);
  } else if (report.identity.role == DaemonRole::gateway) {
    add_gateway_families(list, report);
    add_service_family(list, report.snapshots.front()->service_states);
    add_fleet_families(list, report);
  }
  return prometheus::TextSerializer{}.Serialize(list.take_families());
}

}  // namespace mpdgram::daemon
