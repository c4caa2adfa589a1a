#pragma once

#include <optional>
#include <vector>

#include "core/connection/connection_state.h"

namespace mpdgram::connection {

/// A subflow that has received nothing for this long is replaced. Until then it is probed.
inline constexpr Duration kSilentSubflowTimeout = std::chrono::seconds{20};

/// A robot's path manager: keeps one subflow on each local path, with the path's priority.
///
/// The robot alone decides which subflows exist, and the gateway follows. A failed join is repeated
/// without limit, each time to the gateway's next address.
class PathManager {
 public:
  explicit PathManager(ConnectionState& state) : state_(state) {}

  /// Takes charge of the connection's first subflow.
  void adopt_path(TimePoint now, Path& path);
  void set_path(TimePoint now, const PathDescription& description);
  void remove_path(TimePoint now, PathId path_id);

  /// Removes failed subflows, starts the joins that are due and announces changed priorities.
  void update_subflows(TimePoint now);
  /// Appends an entry for each local path that has no subflow.
  void append_statistics(std::vector<PathStatistics>& statistics) const;

 private:
  struct LocalPath {
    PathDescription description;
    Path* subflow = nullptr;
    /// When the subflow's Response arrived. From then on the gateway may regard it as open.
    std::optional<TimePoint> response_time;
    TimePoint next_join_time = TimePoint::min();
    unsigned failed_join_count = 0;
    /// The index of the next join's destination in list_gateway_addresses, modulo their count.
    std::size_t address_index = 0;
  };

  std::vector<LocalPath>::iterator find_local_path(PathId path_id);
  [[nodiscard]] std::vector<SocketAddress> list_gateway_addresses(const LocalPath& local) const;
  [[nodiscard]] bool has_withdrawn_address(const LocalPath& local) const;
  [[nodiscard]] bool has_failed(TimePoint now, const LocalPath& local) const;
  void update_subflow(TimePoint now, LocalPath& local);
  void join_path(TimePoint now, LocalPath& local);
  void release_subflow(TimePoint now, LocalPath& local);
  [[nodiscard]] std::uint64_t allocate_subflow_number();

  ConnectionState& state_;
  std::vector<LocalPath> local_paths_;
  std::uint64_t latest_subflow_number_ = wire::kFirstSubflowId;
};

}  // namespace mpdgram::connection
