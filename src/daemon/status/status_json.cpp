#include "daemon/status/status_json.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/duration_math.h"
#include "base/software_version.h"
#include "daemon/status/membership_report.h"

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;
using Json = nlohmann::ordered_json;

/// Returns `duration` in milliseconds, with three decimals.
double describe_milliseconds(Duration duration) {
  return to_milliseconds(duration - duration % 1us);
}

/// Returns the non-zero `counts` by the name of their reason.
template <typename Reason, typename Counts>
Json convert_reasons(const Counts& counts) {
  Json result = Json::object();
  for (std::size_t index = 0; index < counts.size(); ++index) {
    if (counts[index] > 0) {
      result[std::string{to_string(static_cast<Reason>(index))}] = counts[index];
    }
  }
  return result;
}

/// Returns a visitor of base/statistics_table.h that adds each statistic to `object`.
auto make_statistic_writer(Json& object) {
  return [&object](const Statistic& statistic, std::uint64_t value) {
    object[std::string{statistic.name}] = value;
  };
}

Json convert_counters(const DatagramCounters& counters) {
  Json object;
  visit_datagram_statistics(make_statistic_writer(object), counters);
  object["refused"] = convert_reasons<RefusalReason>(counters.refused);
  object["dropped"] = convert_reasons<DropReason>(counters.dropped);
  return object;
}

Json convert_counters(const ChannelCounters& counters) {
  return {{"received", counters.received},
          {"forwarded", counters.forwarded},
          {"dropped", convert_reasons<ChannelDropReason>(counters.dropped)}};
}

Json convert_path(const PathStatistics& path) {
  Json object{{"name", path.name},
              {"status", to_string(get_two_way_status(path))},
              {"is_faulty", is_faulty(path)},
              {"remote_address", to_string(path.remote_address)},
              {"priority", path.priority},
              {"rtt_ms", describe_milliseconds(path.smoothed_rtt)},
              {"min_rtt_ms", describe_milliseconds(path.min_rtt)},
              {"queue_delay_ms", describe_milliseconds(path.queue_delay)},
              {"receive_silence_ms", describe_milliseconds(path.receive_silence)},
              {"loss_ratio", path.loss_ratio},
              {"has_shared_bottleneck", path.has_shared_bottleneck},
              {"max_payload_size", path.max_payload_size}};
  visit_path_statistics(make_statistic_writer(object), path);
  return object;
}

Json convert_connection(const ConnectionStatistics& connection) {
  return {{"epoch", connection.epoch},
          {"profile", to_string(connection.profile)},
          {"weight", connection.weight},
          {"gateway_list_version", connection.gateway_list_version},
          {"uses_previous_key", connection.uses_previous_key},
          {"peer_version", connection.peer_version},
          {"max_payload_size", connection.max_payload_size},
          {"send_rate_bits_per_second", connection.send_rate.bits_per_second},
          {"is_application_limited", connection.send_rate.is_application_limited},
          {"datagrams", convert_counters(connection.datagrams)}};
}

Json convert_peer(const PeerReport& peer) {
  const PeerSnapshot& snapshot = *peer.snapshot;
  Json paths = Json::array();
  for (const PathStatistics& path : snapshot.connection.paths) {
    paths.push_back(convert_path(path));
  }
  return {{"name", snapshot.name},
          {"health", to_string(peer.health)},
          {"causes", peer.causes},
          {"operator", snapshot.operator_name.empty() ? Json{} : Json(snapshot.operator_name)},
          {"connection",
           snapshot.state.is_connected ? convert_connection(snapshot.connection) : Json{}},
          {"channels", convert_counters(snapshot.channels)},
          {"recent",
           {{"duration_ms", peer.recent_duration / 1ms},
            {"miss_ratio", get_miss_ratio(peer)},
            {"refused_by_peer", convert_reasons<RefusalReason>(peer.recent_reported.refused)},
            {"datagrams", convert_counters(peer.recent_datagrams)}}},
          {"paths", std::move(paths)},
          {"removed_paths", snapshot.removed_paths}};
}

Json convert_robot(const RobotSnapshot& robot) {
  const auto convert_name = [](const std::string& name) {
    return name.empty() ? Json{} : Json(name);
  };
  const LinkQuality quality = robot.link_quality.value_or(LinkQuality{});
  std::vector<std::string> causes = robot.diagnosis.causes;
  Json paths = Json::array();
  for (const auto& [name, status, rtt, loss_ratio] : quality.paths) {
    const bool is_path_faulty = is_faulty({.status = status});
    if (is_path_faulty) {
      causes.push_back(fmt::format("path {} {}", name, to_string(status)));
    }
    paths.push_back({{"name", name},
                     {"status", to_string(status)},
                     {"is_faulty", is_path_faulty},
                     {"rtt_ms", describe_milliseconds(rtt)},
                     {"loss_ratio", loss_ratio}});
  }
  const Health health = causes.empty() ? Health::ok : Health::degraded;
  return {{"name", robot.name},
          {"health", to_string(robot.diagnosis.is_down ? Health::down : health)},
          {"causes", causes},
          {"lease", to_string(robot.access.lease)},
          {"observation", to_string(robot.access.observation)},
          {"operator", convert_name(robot.operator_name)},
          {"gateway", convert_name(robot.gateway_name)},
          {"send_rate_bits_per_second", quality.bits_per_second},
          {"robot_rtt_ms", describe_milliseconds(quality.robot_rtt)},
          {"operator_rtt_ms", describe_milliseconds(quality.operator_rtt)},
          {"paths", std::move(paths)}};
}

Json convert_clients(const std::vector<ClientSnapshot>& clients) {
  Json entries = Json::array();
  for (const ClientSnapshot& client : clients) {
    entries.push_back({{"pid", client.process_id},
                       {"uid", client.user_id},
                       {"channels", client.channels},
                       {"state", client.is_stalled ? "stalled" : "ok"},
                       {"sent", client.sent},
                       {"delivered", client.delivered},
                       {"expired", client.expired}});
  }
  return entries;
}

Json convert_pages(const StatusReport& report) {
  Json entries = Json::array();
  for (const auto& snapshot : report.snapshots) {
    for (const PageSnapshot& page : snapshot->pages) {
      entries.push_back(
          {{"name", page.name},
           {"role", page.role},
           {"address", to_string(page.address)},
           {"health", to_string(page.causes.empty() ? Health::ok : Health::degraded)},
           {"causes", page.causes},
           {"driven_robot", page.driven_robot_name.empty() ? Json{} : Json(page.driven_robot_name)},
           {"observed_robots", page.observed_count},
           {"rtt_ms", describe_milliseconds(page.rtt)},
           {"rate_limit_bits_per_second", page.rate_limit == 0 ? Json{} : Json(page.rate_limit)},
           {"channels", convert_counters(page.channels)}});
    }
  }
  return entries;
}

Json convert_membership(const StatusReport& report) {
  const MembershipReport membership = build_membership_report(report);
  return {{"version", report.totals.gateway_list_version},
          {"peers_with_older_list", membership.peers_with_older_list},
          {"peers_with_newer_list", membership.peers_with_newer_list},
          {"peers_with_previous_key", membership.peers_with_previous_key}};
}

void add_gateway_members(const StatusReport& report, Json& document) {
  const ZoneLayout& layout = report.gateway->layout;
  const auto& placement = layout.placement;
  document["placement"] = placement ? Json{{"zone", placement->zone},
                                           {"region", placement->region},
                                           {"weight", placement->weight}}
                                    : Json{};
  Json& zones = document["zones"] = Json::array();
  for (const ZoneSummary& zone : layout.zones) {
    zones.push_back({{"zone", zone.name},
                     {"region", zone.region},
                     {"gateways", zone.gateway_count},
                     {"weight", zone.weight}});
  }
  for (std::size_t index = 0; index < kResourceCount; ++index) {
    const double ratio = report.load[index] / report.gateway->capacity[index];
    document["load"][std::string{to_string(static_cast<Resource>(index))}] = {
        {"ratio", ratio}, {"ratio_after_zone_loss", ratio * layout.failover_factor}};
  }
}

}  // namespace

std::string format_status_json(const StatusReport& report) {
  Json peers = Json::array();
  for (const PeerReport& peer : report.peers) {
    peers.push_back(convert_peer(peer));
  }
  const Statistics& totals = report.totals;
  const auto& listen_address = report.identity.listen_address;
  const auto& public_key = report.identity.public_key;
  Json document{{"role", to_string(report.identity.role)},
                {"public_key", public_key ? Json(to_string(*public_key)) : Json{}},
                {"listen", listen_address ? Json(to_string(*listen_address)) : Json{}},
                {"version", format_version(get_software_version())},
                {"uptime_s", report.uptime / 1s},
                {"workers", report.worker_count},
                {"active_threads", report.active_thread_count},
                {"problems", report.problems},
                {"gateway_list", convert_membership(report)},
                {"log",
                 {{"delay_ms", describe_milliseconds(totals.log_delay)},
                  {"failed_commits", totals.log_failed_commits},
                  {"error", totals.log_error}}},
                {"resets", convert_reasons<ResetReason>(totals.resets)},
                {"datagrams", convert_counters(totals.datagrams)},
                {"channels", convert_counters(report.channel_totals)},
                {"clients", convert_clients(report.clients)},
                {"peers", std::move(peers)}};
  if (report.identity.role == DaemonRole::operator_station) {
    Json& robots = document["robots"] = Json::array();
    std::ranges::transform(report.snapshots.front()->robots, std::back_inserter(robots),
                           convert_robot);
  } else if (report.identity.role == DaemonRole::console) {
    document["pages"] = convert_pages(report);
  }
  visit_endpoint_statistics(make_statistic_writer(document), totals);
  if (report.gateway) {
    add_gateway_members(report, document);
  }
  // A path name comes from the robot, and may be invalid UTF-8.
  return document.dump(-1, ' ', true, Json::error_handler_t::replace);
}

}  // namespace mpdgram::daemon
