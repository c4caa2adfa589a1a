// No label value in this file comes from a peer. robot_metrics.cpp has those.

#include "daemon/status/metrics.h"

#include <prometheus/text_serializer.h>

#include "base/duration_math.h"
#include "base/software_version.h"
#include "core/subflow/feature_negotiation.h"
#include "daemon/status/family_list.h"
#include "daemon/status/membership_report.h"
#include "daemon/status/robot_metrics.h"

namespace mpdgram::daemon {
namespace {

void add_datagram_families(FamilyList& list, const StatusReport& report) {
  ArrivalCounters arrivals;
  for (const auto& snapshot : report.snapshots) {
    arrivals.arrived += snapshot->arrivals.arrived;
    arrivals.missed += snapshot->arrivals.missed;
  }
  DatagramCounters datagrams = report.totals.datagrams;
  datagrams.missed = arrivals.missed;  // The endpoint also counts what the applications dropped.
  list.add_family("datagrams_arrived_total",
                  "Datagrams received on time, with or without a reader.")
      .add_sample(arrivals.arrived);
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
                      {"version", format_version(get_software_version())},
                      {"wire_version", std::to_string(subflow::kExtensionVersion)}});
  visit_endpoint_statistics(list.make_statistic_writer(""), totals);
  list.add_family("log_delay_seconds", "How long the oldest log record has waited for the disk.")
      .add_sample(to_seconds(totals.log_delay));
  list.add_family("log_failing", "1 from a failed commit of the log until a successful one.")
      .add_sample(!totals.log_error.empty());
  list.add_family("state_failing", "1 while a file other than the log cannot be written.")
      .add_sample(!totals.state_error.empty() || !report.file_errors.saved_ports.empty());
  list.add_family("reload_failed",
                  "1 if the robots, operators, issuers or gateways file is not in use.")
      .add_sample(!report.file_errors.reload.empty());
  list.add_family("snapshot_age_seconds", "Time since the slowest worker published statistics.")
      .add_sample(to_seconds(report.snapshot_age));
}

void add_gateway_families(FamilyList& list, const StatusReport& report) {
  RobotCounters totals;
  for (const auto& snapshot : report.snapshots) {
    mpdgram::add_counters(totals.local, {.refused = snapshot->operator_commands.refused});
    totals.reported.missed += snapshot->operator_commands.missed;
    mpdgram::add_counters(totals.local, snapshot->robot_totals.local);
    mpdgram::add_counters(totals.reported, snapshot->robot_totals.reported);
    totals.list_query_count += snapshot->robot_totals.list_query_count;
    totals.discard_count += snapshot->robot_totals.discard_count;
  }
  list.add_family("overload_discards_total", "Packets discarded because they had waited too long.")
      .add_sample(totals.discard_count);
  list.add_family("list_queries_total",
                  "Queries for the gateway list by robots that received the previous answer.")
      .add_sample(totals.list_query_count);
  list.add_family("commands_sent_total", "Datagrams sent to robots.").add_sample(totals.local.sent);
  list.add_family("commands_refused_total", "Datagrams for connected robots that were refused.")
      .add_samples<RefusalReason>("reason", totals.local.refused);
  list.add_family("commands_lost_total",
                  "Datagrams for robots that were lost or late on either leg.")
      .add_sample(totals.reported.missed);
  list.add_family("uplink_refused_total", "Datagrams that connected robots have refused to send.")
      .add_samples<RefusalReason>("reason", totals.reported.refused);
  list.add_family("stopped_confirming_peers", "Peers that have ceased to confirm deliveries.")
      .add_sample(std::ranges::count_if(report.peers, has_stopped_confirming));
}

void add_zone_families(FamilyList& list, const StatusReport& report) {
  const auto placement = report.gateway->layout.placement.value_or(membership::Placement{});
  list.add_family("zone_info", "This gateway's labels in the gateway list.")
      .add_sample(1, {{"zone", placement.zone}, {"region", placement.region}});
  list.add_family("load", "The cores and connections that the workers have used recently.")
      .add_samples<Resource>("resource", report.load);
  list.add_family("capacity", "The cores and connections that the workers can use.")
      .add_samples<Resource>("resource", report.gateway->capacity);
}

void add_page_families(FamilyList& list, const StatusReport& report) {
  std::array<std::size_t, kHealthCount> page_counts{};
  for (const auto& snapshot : report.snapshots) {
    for (const PageSnapshot& page : snapshot->pages) {
      ++page_counts[static_cast<std::size_t>(page.causes.empty() ? Health::ok : Health::degraded)];
    }
  }
  list.add_family("pages", "A console's pages by health.")
      .add_samples<Health>("health", page_counts);
}

/// Adds a sample for each of `services`, which is 1 if it is in `true_services`.
void add_service_samples(FamilyList& list, wire::ServiceSet services,
                         wire::ServiceSet true_services) {
  const auto add_service = [&](wire::ServiceSet service, std::string name) {
    if ((services & service) != 0) {
      list.add_sample((true_services & service) != 0, {{"service", std::move(name)}});
    }
  };
  add_service(wire::kLogService, "log");
  add_service(wire::kUplinkService, "uplink");
  add_service(wire::kDownlinkService, "downlink");
  for (unsigned index = 0; index < wire::kChannelServiceCount; ++index) {
    add_service(1U << index, fmt::format("channel_{}", index));
  }
}

void add_service_families(FamilyList& list, const gateway::ServiceStates& states) {
  list.add_family("service_working", "1 if a service works for most robots, and 0 if it fails.");
  add_service_samples(list, states.working | states.failing, ~states.failing);
  list.add_family("service_used", "1 while a robot uses the service.");
  add_service_samples(list, states.used, states.used);
  list.add_family("service_expected", "1 if the service is meant for all robots.");
  add_service_samples(list, states.expected, states.expected);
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
    add_zone_families(list, report);
    add_service_families(list, report.snapshots.front()->service_states);
    add_fleet_families(list, report);
  } else if (report.identity.role == DaemonRole::console) {
    add_page_families(list, report);
  }
  return prometheus::TextSerializer{}.Serialize(list.take_families());
}

std::string format_enrollment_metrics(const gateway::PeerDirectory& peers) {
  FamilyList list;
  add_enrollment_family(list, peers);
  return prometheus::TextSerializer{}.Serialize(list.take_families());
}

}  // namespace mpdgram::daemon
