#include "core/robot/local_paths.h"

namespace mpdgram::robot {

void apply_path(TimePoint now, endpoint::Session& session, PathId path_id, const LocalPath& path) {
  if (const auto addresses = get_gateway_addresses(path, session.get_peer()); !addresses.empty()) {
    session.get_connection().set_path(now, {path_id,
                                            path.name,
                                            {addresses.begin(), addresses.end()},
                                            path.priority,
                                            path.is_metered,
                                            path.is_relayed,
                                            path.mtu});
  } else {
    session.probe_peer(now);
    session.get_connection().remove_path(now, path_id);
  }
}

PathStatistics make_unconnected_statistics(const LocalPath& path, bool has_connection) {
  PathStatus status = PathStatus::no_route;
  if (!path.socket_error.empty()) {
    status = PathStatus::socket_error;
  } else if (path.link_state == LinkState::down) {
    status = PathStatus::link_down;
  } else if (path.link_state == LinkState::up && !has_connection) {
    status = PathStatus::joining;
  }
  return {.name = path.name,
          .status = status,
          .priority = path.priority,
          .socket_error = path.socket_error};
}

}  // namespace mpdgram::robot
