#pragma once

#include <algorithm>
#include <set>

#include "core/connection/connection.h"
#include "core/robot/local_paths.h"

namespace mpdgram::robot {

/// The paths that should not carry a connection's first subflow, which nothing can replace. A
/// Response does not prove that a path works: a firewall may pass only a flow's first packet.
class SuspectPaths {
 public:
  /// `paths` must outlive the object.
  explicit SuspectPaths(const LocalPaths& paths) : paths_(paths) {}

  void clear() { path_ids_.clear(); }
  /// Suspects exactly the paths that have not worked for `connection` lately.
  void observe_connection(const connection::Connection& connection) {
    const connection::PathTimes times = connection.list_receive_times();
    clear();
    for (const auto& [path_id, path] : paths_) {
      const auto time = times.find(path_id);
      if (time == times.end() || time->second + kMaxSilence < connection.get_last_receive_time()) {
        add_path(path_id);
      }
    }
  }
  void add_path(PathId path_id) { path_ids_.insert(path_id); }

  [[nodiscard]] bool contains(PathId path_id) const { return path_ids_.contains(path_id); }
  /// Returns true if a path other than `path_id` is not suspect, and has an address of `gateway`.
  [[nodiscard]] bool has_alternative(PathId path_id, PeerId gateway) const {
    return std::ranges::any_of(paths_, [&](const LocalPaths::value_type& entry) {
      return entry.first != path_id && !contains(entry.first) &&
             find_gateway_address(entry.second, gateway);
    });
  }

 private:
  /// An idle path is probed every 5 s.
  static constexpr Duration kMaxSilence = std::chrono::seconds{6};

  const LocalPaths& paths_;
  std::set<PathId> path_ids_;
};

}  // namespace mpdgram::robot
