#pragma once

// What a worker publishes for `mpdgram status` and the metrics.

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/datagram_counters.h"
#include "base/grant_error.h"
#include "base/link_usage.h"
#include "base/robot_counters.h"
#include "core/gateway/service_states.h"
#include "daemon/ports/channel_counters.h"
#include "mpdgram/statistics.h"
#include "takeover/health.h"

namespace mpdgram::daemon {

inline constexpr std::string_view kDuplicatePeerText =
    "a second running process uses this peer's key; give each process its own key";
inline constexpr std::string_view kClockStepText =
    "this host's clock or a peer's has omitted some time, as that of a paused virtual machine "
    "does; datagrams of that moment may have been delivered late";

/// The outcomes of the applications' datagrams, without those of a takeover's control messages.
struct OutcomeCounters {
  std::uint64_t delivered = 0;
  std::uint64_t unknown = 0;
};

/// Counts incoming datagrams by what the network did, whatever the applications do with them.
struct ArrivalCounters {
  std::uint64_t arrived = 0;  ///< In time.
  std::uint64_t missed = 0;   ///< Lost or late.

  void handle_event(const Event& event) {
    if (const auto* gap = std::get_if<Gap>(&event.detail)) {
      missed += gap->count;
    }
  }
};

/// Follows one peer's connections through their events.
struct ConnectionSnapshot {
  Epoch epoch = 0;  ///< Of the latest connection.
  bool is_connected = false;
  TimePoint change_time;                            ///< When `is_connected` last changed.
  std::optional<ResetReason> reset_reason;          ///< Of the latest connection that ended.
  std::optional<RejectionReason> rejection_reason;  ///< Of the latest handshake since then.
  GrantError grant_error = GrantError::none;  ///< The caller sets it before each Rejected event.
  OutcomeCounters outcomes;                   ///< Of the latest connection.

  /// Updates the state, and logs `event` if it concerns the connection as a whole.
  void handle_event(const Event& event, std::string_view peer_name);
};

struct PeerSnapshot {
  std::string name;
  ConnectionSnapshot state;
  ConnectionStatistics connection;  ///< Without a connection, only `paths` has meaning.
  ChannelCounters channels;
  std::string operator_name;  ///< The holder of the robot's lease, if any.
  /// The names of the paths that the connection had earlier, or that the robot cannot join.
  std::vector<std::string> removed_paths;
  takeover::TakeoverDiagnosis takeover;
  DatagramCounters reported;    ///< On a gateway: see InternalGateway::get_reported_counters.
  bool has_newer_list = false;  ///< On a gateway: see InternalGateway::has_newer_list.
  std::vector<std::string> unjoined_paths;  ///< Likewise, list_unjoined_paths.
};

/// A robot that an operator drives or observes.
struct RobotSnapshot {
  std::string name;
  AccessChange access;
  std::string gateway_name;                 ///< Empty until the robot has answered.
  std::string operator_name;                ///< The holder of its lease, if any.
  std::optional<LinkQuality> link_quality;  ///< Empty while it is silent.
  takeover::TakeoverDiagnosis diagnosis;
};

/// A browser's page on a console.
struct PageSnapshot {
  std::string name;  ///< Of its grant, like `role`.
  std::string role;
  SocketAddress address;
  std::string driven_robot_name;  ///< Empty without one.
  std::size_t observed_count = 0;
  Duration rtt{};                ///< The least recent one of the last hop.
  std::uint64_t rate_limit = 0;  ///< Of that hop in bits per second, or 0 if none is known.
  ChannelCounters channels;
  std::vector<std::string> causes;  ///< Its faults.
};

struct Snapshot {
  TimePoint time;
  Statistics totals;  ///< The connections and paths are in `peers` instead.
  ChannelCounters channel_totals;
  std::vector<PeerSnapshot> peers;
  std::vector<ClientSnapshot> clients;  ///< Every worker has all of them.
  std::deque<LinkUsage> link_usage;     ///< A deque grows without moving its elements.
  ArrivalCounters arrivals;
  Duration cpu_time{};                ///< Of the worker, on all threads.
  std::thread::id thread;             ///< The one that ran the worker.
  std::vector<RobotSnapshot> robots;  ///< Only on an operator.
  std::vector<PageSnapshot> pages;    ///< Only on a console.
  // Only on a gateway:
  RobotCounters robot_totals;
  DatagramCounters operator_commands;     ///< Those `missed` or `refused` on the drivers' legs.
  gateway::ServiceStates service_states;  ///< Every worker has the same.
};

/// A worker's latest snapshot, and an earlier one from which to compute recent rates.
struct SnapshotWindow {
  std::shared_ptr<const Snapshot> baseline;
  std::shared_ptr<const Snapshot> latest;
};

/// Keeps the SnapshotWindow of one worker, on a thread other than the worker's.
class SnapshotHistory {
 public:
  /// A window spans between one and two of these intervals, if it gets a snapshot as often.
  static constexpr Duration kBaselineInterval = std::chrono::seconds{5};

  explicit SnapshotHistory(Snapshot first);

  void add_snapshot(Snapshot snapshot);
  [[nodiscard]] const SnapshotWindow& get_window() const { return window_; }

 private:
  std::shared_ptr<const Snapshot> next_baseline_;
  SnapshotWindow window_;
};

/// Returns the snapshot of a robot's or an operator's endpoint, and moves its connection and paths
/// out of `statistics`.
[[nodiscard]] PeerSnapshot extract_gateway_snapshot(Statistics& statistics, std::string name,
                                                    const ConnectionSnapshot& state);

/// Sets `removed_paths` of each peer in `latest` from its `unjoined_paths` and the snapshot before
/// it. A new path replaces a removed one, because a modem may return under another name.
void track_removed_paths(const Snapshot& previous, Snapshot& latest);

/// Adds the totals in `part` to `sum`, which also takes the worse state of the two logs.
void add_totals(Statistics& sum, const Statistics& part);
void add_counters(ChannelCounters& sum, const ChannelCounters& part);
void subtract_counters(ChannelCounters& later, const ChannelCounters& earlier);

/// Returns the name of `reason`, followed by its causes if it has several.
[[nodiscard]] std::string describe_rejection(RejectionReason reason,
                                             GrantError grant_error = GrantError::none);

}  // namespace mpdgram::daemon
