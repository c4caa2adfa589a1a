#include "daemon/status/robot_metrics.h"

#include <algorithm>
#include <map>

#include "base/duration_math.h"
#include "core/connection/path_name.h"

namespace mpdgram::daemon {
namespace {

/// A robot's byte counters are exported for this long after its last packet. If it returns later,
/// they continue from the same values.
constexpr Duration kUsageExportDuration = std::chrono::minutes{10};

/// What a gateway knows about one enrolled robot that has been here. After a replacement of the
/// robot's key, several workers contribute.
struct RobotRow {
  const PeerReport* peer = nullptr;  ///< Null if the robot is not here, or has left in order.
  std::map<std::string_view, PathUsage> usage;
  bool has_recent_usage = false;
};
using RobotRows = std::map<std::string_view, RobotRow>;

void add_usage(const LinkUsage& usage, bool is_recent, RobotRow& row) {
  row.has_recent_usage = row.has_recent_usage || is_recent;
  for (const PathUsage& path : usage.paths) {
    PathUsage& sum = row.usage[path.name];
    sum.bytes_sent += path.bytes_sent;
    sum.bytes_received += path.bytes_received;
  }
}

bool is_enrolled_robot(const StatusReport& report, std::string_view name) {
  const auto peer = report.gateway->enrolled_peers->find_by_name(name);
  return peer && report.gateway->enrolled_peers->get_peer(*peer).role == PeerRole::robot;
}

RobotRows build_rows(const StatusReport& report) {
  RobotRows rows;
  // The peers are in order of health, so the best one of a name remains.
  for (const PeerReport& peer : report.peers) {
    if (peer.health != Health::closed && is_enrolled_robot(report, peer.snapshot->name)) {
      rows[peer.snapshot->name].peer = &peer;
    }
  }
  for (const auto& snapshot : report.snapshots) {
    for (const LinkUsage& usage : snapshot->link_usage) {
      if (is_enrolled_robot(report, usage.robot_name)) {
        add_usage(usage, snapshot->time < usage.change_time + kUsageExportDuration,
                  rows[usage.robot_name]);
      }
    }
  }
  return rows;
}

/// Returns whether each path of a connected robot has a subflow that is not faulty.
std::map<std::string_view, bool> list_usable_paths(const RobotRow& row) {
  std::map<std::string_view, bool> paths;
  const auto add_path = [&](std::string_view name, bool is_usable) {
    paths[row.usage.contains(name) ? name : kOtherPathName] |= is_usable;
  };
  for (const PathStatistics& path : row.peer->snapshot->connection.paths) {
    if (!path.name.empty()) {
      add_path(path.name, !is_faulty(path));
    }
  }
  for (const std::string& name : row.peer->snapshot->removed_paths) {
    add_path(name, false);
  }
  for (const std::string& entry : row.peer->snapshot->unjoined_paths) {
    add_path(connection::get_unjoined_path_name(entry), false);
  }
  return paths;
}

Labels make_labels(std::string_view robot) { return {{"robot", std::string{robot}}}; }

Labels make_labels(std::string_view robot, const char* label, std::string_view value) {
  return {{"robot", std::string{robot}}, {label, std::string{value}}};
}

void add_state_families(FamilyList& list, const RobotRows& rows) {
  const auto add_family = [&](std::string_view name, std::string_view help, auto add_samples) {
    list.add_family(name, help);
    for (const auto& [robot, row] : rows) {
      if (row.peer != nullptr) {
        add_samples(robot, row);
      }
    }
  };
  add_family("robot_health", "0: down, 1: degraded, 2: ok. Absent if the robot is not here.",
             [&](std::string_view robot, const RobotRow& row) {
               list.add_sample(static_cast<int>(row.peer->health), make_labels(robot));
             });
  add_family("robot_online", "1 while the robot is connected here and is heard, and else absent.",
             [&](std::string_view robot, const RobotRow& row) {
               const PeerSnapshot& peer = *row.peer->snapshot;
               if (peer.state.is_connected && peer.connection.is_reachable) {
                 list.add_sample(1, make_labels(robot));
               }
             });
  add_family("robot_miss_ratio", "The recent share of datagrams missed, refused or unconfirmed.",
             [&](std::string_view robot, const RobotRow& row) {
               list.add_sample(get_miss_ratio(*row.peer), make_labels(robot));
             });
  add_family("robot_driven", "1 while the operator holds the robot's lease.",
             [&](std::string_view robot, const RobotRow& row) {
               if (const std::string& name = row.peer->snapshot->operator_name; !name.empty()) {
                 list.add_sample(1, make_labels(robot, "operator", name));
               }
             });
  add_family("robot_weight", "The weight while it is above 1, and else absent.",
             [&](std::string_view robot, const RobotRow& row) {
               const PeerSnapshot& peer = *row.peer->snapshot;
               if (peer.state.is_connected && peer.connection.weight > 1) {
                 list.add_sample(peer.connection.weight, make_labels(robot));
               }
             });
  add_family("robot_path_usable", "1 unless the path is faulty or was removed.",
             [&](std::string_view robot, const RobotRow& row) {
               for (const auto& [path, is_usable] : list_usable_paths(row)) {
                 list.add_sample(is_usable, make_labels(robot, "path", path));
               }
             });
}

void add_usage_families(FamilyList& list, const RobotRows& rows) {
  const auto add_family = [&](std::string_view name, std::string_view help, auto member) {
    list.add_family(name, help);
    for (const auto& [robot, row] : rows) {
      if (!row.has_recent_usage) {
        continue;
      }
      for (const auto& [path, usage] : row.usage) {
        list.add_sample(usage.*member, make_labels(robot, "path", path));
      }
    }
  };
  add_family("robot_uplink_bytes_total", "IP bytes from the robot.", &PathUsage::bytes_received);
  add_family("robot_downlink_bytes_total", "IP bytes to the robot.", &PathUsage::bytes_sent);
}

}  // namespace

void add_own_link_families(FamilyList& list, const StatusReport& report) {
  const ConnectionStatistics& connection = report.peers.front().snapshot->connection;
  list.add_family("send_rate_bytes_per_second", "The sustainable payload rate.")
      .add_sample(connection.send_rate.bits_per_second / 8);

  // While a path rejoins it can have two subflows, and a series must not appear twice.
  std::map<std::string, const PathStatistics*> paths_by_name;
  for (const PathStatistics& path : connection.paths) {
    paths_by_name.emplace(connection::sanitize_path_name(path.name), &path);
  }
  const auto add_gauge = [&](std::string_view name, std::string_view help, auto get_value) {
    list.add_family(name, help);
    for (const auto& [path_name, path] : paths_by_name) {
      list.add_sample(std::invoke(get_value, *path), {{"path", path_name}});
    }
  };
  add_gauge("path_usable", "1 unless the path is faulty.",
            [](const PathStatistics& path) { return !is_faulty(path); });
  add_gauge("path_rtt_seconds", "Smoothed round-trip time.",
            [](const PathStatistics& path) { return to_seconds(path.smoothed_rtt); });
  add_gauge("path_loss_ratio", "Uplink packet loss.", &PathStatistics::loss_ratio);

  const auto add_counter = [&](std::string_view name, std::string_view help, auto member) {
    list.add_family(name, help);
    for (const PathUsage& path : report.snapshots.front()->link_usage.front().paths) {
      list.add_sample(path.*member, {{"path", path.name}});
    }
  };
  add_counter("path_sent_bytes_total", "IP bytes sent.", &PathUsage::bytes_sent);
  add_counter("path_received_bytes_total", "IP bytes received.", &PathUsage::bytes_received);
}

void add_fleet_families(FamilyList& list, const StatusReport& report) {
  const RobotRows rows = build_rows(report);
  list.add_family("enrolled_robots", "Robots in the robots file.")
      .add_sample(report.gateway->enrolled_peers->get_robot_count());
  list.add_family("robot_revoked", "1 if the robot was here in the past hour, and is revoked.");
  for (const std::string& robot : report.recent_robots) {
    if (!report.gateway->enrolled_peers->find_by_name(robot)) {
      list.add_sample(1, make_labels(robot));
    }
  }
  list.add_family("robot_close_age_seconds", "Time since the robot closed its connection itself.");
  for (const auto& [robot, close_time] : report.close_times) {
    if (is_enrolled_robot(report, robot)) {
      list.add_sample(std::max(to_seconds(report.time - close_time), 0.0), make_labels(robot));
    }
  }
  add_state_families(list, rows);
  add_usage_families(list, rows);
}

void add_enrollment_family(FamilyList& list, const gateway::PeerDirectory& peers) {
  list.add_family("robot_enrolled", "1 for each robot in the robots file.");
  for (std::size_t index = 0; index < peers.size(); ++index) {
    const auto id = static_cast<PeerId>(index);
    if (const Peer& peer = peers.get_peer(id);
        peers.is_authorized(id) && peer.role == PeerRole::robot) {
      list.add_sample(1, make_labels(peer.name));
    }
  }
}

}  // namespace mpdgram::daemon
