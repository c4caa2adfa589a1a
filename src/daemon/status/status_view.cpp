#include "daemon/status/status_view.h"

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "base/quote.h"
#include "daemon/common/logging.h"
#include "daemon/status/zone_report.h"

namespace mpdgram::daemon {
namespace {

using Json = nlohmann::ordered_json;
using Row = std::vector<std::string>;

/// Returns `object[key]`, a string or null, in a form that is safe on a terminal.
std::string get_text(const Json& object, const char* key) {
  return object.at(key).is_null() ? "-" : escape_text(object.at(key).get<std::string>());
}

double get_number(const Json& object, const char* key) { return object.at(key).get<double>(); }

std::string format_table(const std::vector<Row>& rows) {
  std::vector<std::size_t> widths(rows.front().size());
  for (const Row& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text = "\n";
  for (const Row& row : rows) {
    for (std::size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("{:<{}}  ", row[column], widths[column]);
    }
    text.erase(text.find_last_not_of(' ') + 1);
    text += '\n';
  }
  return text;
}

/// Returns counters as in "sent 12, refused (expired 3)", without the empty groups.
// NOLINTNEXTLINE(misc-no-recursion): the counters have two levels.
std::string format_counters(const Json& counters) {
  Row parts;
  for (const auto& [name, value] : counters.items()) {
    if (!value.is_object()) {
      parts.push_back(fmt::format("{} {}", escape_text(name), value.dump()));
    } else if (!value.empty()) {
      parts.push_back(fmt::format("{} ({})", name, format_counters(value)));
    }
  }
  return parts.empty() ? "none" : fmt::format("{}", fmt::join(parts, ", "));
}

std::string format_summary(const Json& status) {
  std::string text = get_text(status, "role");
  if (!status.at("public_key").is_null()) {
    text += " " + get_text(status, "public_key");
  }
  if (!status.at("listen").is_null()) {
    text += " on " + get_text(status, "listen");
  }
  text += fmt::format(", up {} s\n", get_number(status, "uptime_s"));
  for (const Json& problem : status.at("problems")) {
    text += fmt::format("PROBLEM: {}\n", escape_text(problem.get<std::string>()));
  }
  return text;
}

std::string format_membership(const Json& list, std::size_t max_name_count) {
  std::string text;
  if (list.value("version", std::uint64_t{0}) != 0) {
    text = fmt::format("gateway list: version {}\n", list.at("version").dump());
  }
  const auto append_names = [&](const char* key, std::string_view description) {
    const Row names = list.value(key, Row{});
    const auto shown_names = std::span{names}.first(std::min(names.size(), max_name_count));
    if (!names.empty()) {
      text += fmt::format("peers with {} ({}): {}{}\n", description, names.size(),
                          escape_text(fmt::format("{}", fmt::join(shown_names, ", "))),
                          shown_names.size() < names.size() ? ", ..." : "");
    }
  };
  append_names("peers_with_older_list", "an older gateway list");
  append_names("peers_with_newer_list", "a newer gateway list than this gateway's");
  append_names("peers_with_previous_key", "a previous key");
  return text;
}

std::string format_zones(const Json& status) {
  if (!status.contains("load")) {
    return {};
  }
  const Json& placement = status.at("placement");
  Row zones;
  for (const Json& zone : status.at("zones")) {
    const bool is_own = !placement.is_null() && placement.at("zone") == zone.at("zone") &&
                        placement.at("region") == zone.at("region");
    zones.push_back(fmt::format(
        "{} ({}{})", format_zone_name({get_text(zone, "region"), get_text(zone, "zone")}),
        zone.at("gateways").dump(), is_own ? ", with this one" : ""));
  }
  const auto format_loads = [&](const char* key) {
    Row parts;
    for (const auto& [resource, load] : status.at("load").items()) {
      parts.push_back(
          fmt::format("{} {:.0f}%", escape_text(resource), 100 * get_number(load, key)));
    }
    return fmt::format("{}", fmt::join(parts, ", "));
  };
  if (zones.empty()) {
    return fmt::format("load: {}\n", format_loads("ratio"));
  }
  return fmt::format("gateways by zone: {}\nload: {}; without another zone: {}\n",
                     fmt::join(zones, ", "), format_loads("ratio"),
                     format_loads("ratio_after_zone_loss"));
}

/// Many robots with the same fault on the same path point to a carrier instead of a robot.
std::string format_fleet_summary(const Json& peers) {
  Json health_counts = Json::object();
  std::map<std::string, std::size_t> fault_counts;
  std::map<std::string, std::size_t> version_counts;
  for (const Json& peer : peers) {
    const std::string health = get_text(peer, "health");
    health_counts[health] = health_counts.value(health, 0) + 1;
    if (const Json& connection = peer.at("connection"); connection.contains("peer_version")) {
      ++version_counts[get_text(connection, "peer_version") + " on"];
    }
    for (const Json& path : peer.at("paths")) {
      if (path.at("is_faulty").get<bool>()) {
        ++fault_counts[get_text(path, "name") + " " + get_text(path, "status")];
      }
    }
    for (const Json& name : peer.at("removed_paths")) {
      ++fault_counts[escape_text(name.get<std::string>()) + " removed"];
    }
  }
  return fmt::format("peers: {}\nfaulty paths: {}\npeer versions: {}\n",
                     format_counters(health_counts), format_counters(fault_counts),
                     format_counters(version_counts));
}

Row make_peer_row(const Json& peer) {
  const Json& recent = peer.at("recent");
  const auto format_rate = [&](const char* counter) {
    return fmt::format("{:.0f}", 1e3 * get_number(recent.at("datagrams"), counter) /
                                     std::max(1.0, get_number(recent, "duration_ms")));
  };
  const Json& paths = peer.at("paths");
  const auto usable_count = std::count_if(paths.begin(), paths.end(), [](const Json& path) {
    return !path.at("is_faulty").get<bool>();
  });
  const Json& connection = peer.at("connection");
  return {get_text(peer, "name"),
          get_text(peer, "health"),
          fmt::format("{}/{}", usable_count, paths.size() + peer.at("removed_paths").size()),
          format_rate("delivered"),
          format_rate("sent"),
          fmt::format("{:.1f}%", 100 * get_number(recent, "miss_ratio")),
          connection.is_null() ? "-" : get_text(connection, "profile"),
          get_text(peer, "operator"),
          escape_text(fmt::format("{}", fmt::join(peer.at("causes").get<Row>(), "; ")))};
}

std::string format_peers(std::span<const Json> peers, const std::string& peer_title) {
  std::vector<Row> rows{
      {peer_title, "HEALTH", "PATHS", "IN/S", "OUT/S", "MISSED", "PROFILE", "OPERATOR", "CAUSE"}};
  std::ranges::transform(peers, std::back_inserter(rows), make_peer_row);
  return format_table(rows);
}

std::string format_paths(std::span<const Json> peers, const std::string& peer_title) {
  std::vector<Row> rows{{peer_title, "PATH", "STATUS", "PRIORITY", "RTT", "QUEUE", "LOSS", "SENT",
                         "RECEIVED", "REMOTE"}};
  for (const Json& peer : peers) {
    for (const Json& path : peer.at("paths")) {
      rows.push_back({get_text(peer, "name"), get_text(path, "name"), get_text(path, "status"),
                      path.at("priority").dump(),
                      fmt::format("{:.1f} ms", get_number(path, "rtt_ms")),
                      fmt::format("{:.1f} ms", get_number(path, "queue_delay_ms")),
                      fmt::format("{:.1f}%", 100 * get_number(path, "loss_ratio")),
                      fmt::format("{:.2f} MB", get_number(path, "bytes_sent") / 1e6),
                      fmt::format("{:.2f} MB", get_number(path, "bytes_received") / 1e6),
                      get_text(path, "remote_address")});
    }
  }
  return format_table(rows);
}

/// Returns the robots of an operator, and their paths if `shows_paths`.
std::string format_robots(const Json& robots, bool shows_paths) {
  std::vector<Row> rows{
      {"ROBOT", "HEALTH", "LEASE", "OBSERVATION", "OPERATOR", "GATEWAY", "RTT", "RATE", "CAUSE"}};
  std::vector<Row> path_rows{{"ROBOT", "PATH", "STATUS", "RTT", "LOSS"}};
  for (const Json& robot : robots) {
    rows.push_back(
        {get_text(robot, "name"), get_text(robot, "health"), get_text(robot, "lease"),
         get_text(robot, "observation"), get_text(robot, "operator"), get_text(robot, "gateway"),
         fmt::format("{:.0f} + {:.0f} ms", get_number(robot, "robot_rtt_ms"),
                     get_number(robot, "operator_rtt_ms")),
         fmt::format("{:.1f} Mbit/s", get_number(robot, "send_rate_bits_per_second") / 1e6),
         escape_text(fmt::format("{}", fmt::join(robot.at("causes").get<Row>(), "; ")))});
    for (const Json& path : robot.at("paths")) {
      if (shows_paths || robot.at("lease") != "none") {
        path_rows.push_back({get_text(robot, "name"), get_text(path, "name"),
                             get_text(path, "status"),
                             fmt::format("{:.1f} ms", get_number(path, "rtt_ms")),
                             fmt::format("{:.1f}%", 100 * get_number(path, "loss_ratio"))});
      }
    }
  }
  return (rows.size() > 1 ? format_table(rows) : "") +
         (path_rows.size() > 1 ? format_table(path_rows) : "");
}

std::string format_pages(const Json& pages) {
  std::vector<Row> rows{
      {"PAGE", "ROLE", "ADDRESS", "HEALTH", "DRIVES", "OBSERVES", "RTT", "RATE LIMIT", "CAUSE"}};
  for (const Json& page : pages) {
    const Json& limit = page.at("rate_limit_bits_per_second");
    rows.push_back({get_text(page, "name"), get_text(page, "role"), get_text(page, "address"),
                    get_text(page, "health"), get_text(page, "driven_robot"),
                    page.at("observed_robots").dump(),
                    fmt::format("{:.1f} ms", get_number(page, "rtt_ms")),
                    limit.is_null() ? "-" : fmt::format("{:.1f} Mbit/s", limit.get<double>() / 1e6),
                    escape_text(fmt::format("{}", fmt::join(page.at("causes").get<Row>(), "; ")))});
  }
  return pages.empty() ? "no pages\n" : format_table(rows);
}

std::string format_clients(const Json& clients) {
  std::vector<Row> rows{{"CLIENT PID", "UID", "STATE", "SENT", "DELIVERED", "EXPIRED", "CHANNELS"}};
  for (const Json& client : clients) {
    rows.push_back({client.at("pid").dump(), client.at("uid").dump(), get_text(client, "state"),
                    client.at("sent").dump(), client.at("delivered").dump(),
                    client.at("expired").dump(), client.at("channels").dump()});
  }
  return clients.empty() ? "" : format_table(rows);
}

/// `channel_owner` and `datagram_owner` are objects with the keys "channels" and "datagrams".
std::string format_totals(const Json& datagram_owner, const Json& channel_owner) {
  return fmt::format(
      "\ndatagrams: {}\nUDP channels: {}\n",
      datagram_owner.is_null() ? "none" : format_counters(datagram_owner.at("datagrams")),
      format_counters(channel_owner.at("channels")));
}

std::string format_text(const Json& status, const StatusViewOptions& options) {
  const bool is_gateway = status.at("role") == "gateway";
  const bool is_fleet_view = is_gateway && options.robot_name.empty();
  const std::string peer_title = is_gateway ? "ROBOT" : "GATEWAY";
  const std::span<const Json> all_peers{status.at("peers").get_ref<const Json::array_t&>()};
  const auto peers = all_peers.first(std::min(all_peers.size(), options.max_peer_count));

  std::string text = format_summary(status);
  text += format_membership(status.at("gateway_list"), options.max_peer_count);
  if (status.contains("pages")) {
    return text + format_pages(status.at("pages")) +
           fmt::format("\ndatagrams: {}\npages: {}\n", format_counters(status.at("datagrams")),
                       format_counters(status.at("channels")));
  }
  if (status.contains("robots")) {
    text += format_robots(status.at("robots"), options.shows_paths || !options.robot_name.empty());
    if (!options.robot_name.empty()) {
      return text;
    }
  }
  if (is_fleet_view) {
    text += format_zones(status) + format_fleet_summary(status.at("peers"));
  }
  text += format_peers(peers, peer_title);
  if (peers.size() < all_peers.size()) {
    text += fmt::format("({} more; --all lists them)\n", all_peers.size() - peers.size());
  }
  if (options.shows_paths || !is_fleet_view) {
    text += format_paths(peers, peer_title);
  }
  if (!options.robot_name.empty()) {
    return text + format_totals(all_peers.front().at("connection"), all_peers.front());
  }
  return text + format_clients(status.at("clients")) + format_totals(status, status) +
         fmt::format("resets: {}\n", format_counters(status.at("resets")));
}

}  // namespace

Result<std::string> format_status(std::string_view document, const StatusViewOptions& options) {
  try {
    Json status = Json::parse(document);
    if (!options.robot_name.empty()) {
      const bool is_operator = status.contains("robots");
      auto& peers = status.at(is_operator ? "robots" : "peers").get_ref<Json::array_t&>();
      std::erase_if(peers, [&](const Json& peer) { return peer.at("name") != options.robot_name; });
      if (peers.empty()) {
        return make_error("robot {} {}", quote_text(options.robot_name),
                          is_operator ? "is neither driven nor observed by this daemon"
                                      : "has had no connection to this daemon in the last minute");
      }
    }
    return options.is_json ? status.dump(-1, ' ', true) + '\n' : format_text(status, options);
  } catch (const Json::exception& error) {
    return make_error("the daemon sent an invalid status document: {}", error.what());
  }
}

}  // namespace mpdgram::daemon
