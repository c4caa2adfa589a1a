#pragma once

#include <map>

#include "runtime/driver/socket_table.h"
#include "runtime/paths/path_discovery.h"
#include "runtime/paths/path_registry.h"

namespace mpdgram::runtime {

/// Gives each discovered path of a robot a PathId, a socket and one address per gateway.
class PathBinder {
 public:
  PathBinder(const endpoint::RobotCore& core, SocketTable& sockets, PathRegistry& registry)
      : core_(core), sockets_(sockets), registry_(registry) {}

  /// Replaces the paths with `discovered`. A path whose socket cannot be opened is down until a
  /// later call opens it, and the result is that failure.
  Result<void> update_paths(TimePoint now, const DiscoveredPaths& discovered);

 private:
  struct BoundPath {
    PathId path_id{};
    DiscoveredPath discovered;
    bool has_socket = false;
  };

  Result<void> open_socket(const PathBinding& binding, BoundPath& path);
  void publish_path(TimePoint now, const BoundPath& path);

  const endpoint::RobotCore& core_;
  SocketTable& sockets_;
  PathRegistry& registry_;
  std::map<PathBinding, BoundPath> paths_;
  std::uint32_t next_path_id_ = 0;
  TimePoint next_check_time_ = TimePoint::min();
};

}  // namespace mpdgram::runtime
