#pragma once

#include <optional>
#include <vector>

#include "core/connection/answer_monitor.h"
#include "core/connection/connection_state.h"
#include "core/connection/throttle_detector.h"

namespace mpdgram::connection {

/// A subflow that has received nothing for this long is removed. Until then it is probed.
inline constexpr Duration kSilentSubflowTimeout = std::chrono::seconds{20};

/// A robot's path manager: keeps one subflow on each local path, with the path's priority.
///
/// The robot alone decides which subflows exist, and the gateway follows. A join races the
/// gateway's addresses, and is repeated without limit. While a subflow is unresponsive, joins try
/// the other addresses. Only a join that has opened, and so is authenticated, replaces the subflow.
class PathManager {
 public:
  explicit PathManager(ConnectionState& state) : state_(state) {}

  /// Takes charge of the connection's first subflow.
  void adopt_path(TimePoint now, MultipathSubflow& path);
  void set_path(TimePoint now, const PathDescription& description);
  void remove_path(TimePoint now, PathId path_id);

  /// Removes failed subflows, starts the joins that are due and announces changed priorities.
  void update_subflows(TimePoint now);
  /// Implements Connection::find_responsive_address.
  [[nodiscard]] std::optional<SocketAddress> find_responsive_address(TimePoint now,
                                                                     PathId path_id) const;
  /// Counts datagrams that admission has refused, which the Transfer's counters omit.
  void count_blocked_datagrams(std::size_t count) { blocked_count_ += count; }
  [[nodiscard]] bool has_throttled_path() const { return !throttled_paths_.empty(); }
  [[nodiscard]] std::vector<PathId> take_throttled_paths() {
    return std::exchange(throttled_paths_, {});
  }
  /// Returns true if `path` is a join that is to replace an open subflow.
  [[nodiscard]] bool is_replacement(const MultipathSubflow& path) const;
  /// Appends an entry for each local path that has no subflow.
  void append_statistics(std::vector<PathStatistics>& statistics) const;

 private:
  struct LocalPath {
    PathDescription description;
    MultipathSubflow* join = nullptr;  ///< The subflow whose handshake is in progress.
    /// When the Response of `join` arrived. From then on the gateway may regard it as open.
    std::optional<TimePoint> response_time;
    TimePoint next_join_time = TimePoint::min();
    unsigned failed_join_count = 0;
    MultipathSubflow* subflow = nullptr;  ///< The subflow that has opened.
    AnswerMonitor answers;
    ThrottleDetector throttle_detector;
    TimePoint latest_responsive_time;
    /// Whether the remote address of `subflow` came from MP_ADDADDR.
    bool has_advertised_address = false;
  };

  std::vector<LocalPath>::iterator find_local_path(PathId path_id);
  [[nodiscard]] std::vector<SocketAddress> list_join_addresses(const LocalPath& local) const;
  [[nodiscard]] bool has_join_failed(TimePoint now, const LocalPath& local) const;
  [[nodiscard]] bool has_subflow_ended(TimePoint now, const LocalPath& local) const;
  [[nodiscard]] bool is_responsive(TimePoint now, const LocalPath& local) const;
  [[nodiscard]] static bool needs_join(TimePoint now, const LocalPath& local);
  /// Ends the joins' backoff when no subflow is responsive, since any path may return first.
  void update_reachability(TimePoint now);
  [[nodiscard]] unsigned get_doubling_count(const LocalPath& local) const;
  void update_join(TimePoint now, LocalPath& local);
  void update_subflow(TimePoint now, LocalPath& local);
  void check_throttling(TimePoint now, LocalPath& local);
  void join_path(TimePoint now, LocalPath& local);
  void defer_join(TimePoint now, LocalPath& local);
  /// Removes `subflow`, if it is not null, and sets it to null.
  void release_subflow(TimePoint now, MultipathSubflow*& subflow);
  [[nodiscard]] std::uint64_t allocate_subflow_number();

  ConnectionState& state_;
  std::vector<LocalPath> local_paths_;
  bool is_unreachable_ = false;
  std::uint64_t blocked_count_ = 0;
  std::vector<PathId> throttled_paths_;
  std::uint64_t latest_subflow_number_ = wire::kFirstSubflowId;
};

}  // namespace mpdgram::connection
