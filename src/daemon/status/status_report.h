#pragma once

// Turns the workers' snapshots into a diagnosis, for `mpdgram status` and the metrics.

#include <array>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "core/endpoint/incident_detector.h"
#include "core/gateway/peer_directory.h"
#include "daemon/status/snapshot.h"
#include "daemon/status/zone_report.h"

namespace mpdgram::daemon {

enum class DaemonRole : std::uint8_t { gateway, robot, operator_station, console };

struct DaemonIdentity {
  DaemonRole role = DaemonRole::gateway;
  std::optional<PublicKey> public_key;  ///< A console has none.
  std::optional<SocketAddress> listen_address;
};

/// The current failures of the main thread's file operations. An empty string means success.
struct FileErrors {
  std::string reload;
  std::string saved_ports;
};

/// Joins the `errors` of several files, so that none hides another. Empty ones are omitted.
[[nodiscard]] std::string join_errors(std::vector<std::string> errors);

/// What a gateway's settings and files say.
struct GatewayDescription {
  gateway::SharedPeerDirectory enrolled_peers;
  ZoneLayout layout;
  ResourceAmounts capacity{};
};

/// In the order in which an operator needs to see them. The metric robot_health exports the values.
enum class Health : std::uint8_t {
  down,      ///< Silent, or without a connection that it should have.
  degraded,  ///< Connected, but with a faulty path or more than 1% of datagrams missing.
  ok,
  closed,  ///< Left this gateway in an orderly way.
};
inline constexpr std::size_t kHealthCount = 4;

struct PeerReport {
  std::shared_ptr<const PeerSnapshot> snapshot;
  Duration recent_duration{};  ///< The interval that the `recent` members count.
  DatagramCounters recent_datagrams;
  ChannelCounters recent_channels;
  DatagramCounters recent_reported;  ///< Of PeerSnapshot::reported.
  OutcomeCounters recent_outcomes;
  /// On a gateway: the datagrams that arrived on channels without a reader, which is no fault.
  std::uint64_t recent_unread_count = 0;
  Health health = Health::ok;
  std::vector<std::string> causes;  ///< Why `health` is not `ok`.
};

struct StatusReport {
  DaemonIdentity identity;
  TimePoint time;
  Duration uptime{};
  std::size_t worker_count = 0;
  std::size_t active_thread_count = 0;  ///< Of the threads that run those workers.
  Duration snapshot_age{};              ///< Of the worker that published least recently.
  FileErrors file_errors;
  Statistics totals;
  ChannelCounters channel_totals;
  std::vector<std::string> problems;  ///< Faults of the daemon or its host.
  std::vector<PeerReport> peers;      ///< By health, then by miss ratio, then by name.
  std::vector<ClientSnapshot> clients;
  std::vector<std::shared_ptr<const Snapshot>> snapshots;  ///< The latest of each worker.
  std::optional<GatewayDescription> gateway;
  ResourceAmounts load{};                        ///< The recent one.
  std::map<std::string, TimePoint> close_times;  ///< For a gateway's metrics. See CloseHistory.
  std::vector<std::string> recent_robots;        ///< Likewise.
};

[[nodiscard]] StatusReport build_status_report(
    TimePoint now, const DaemonIdentity& identity, std::span<const SnapshotWindow> windows,
    const FileErrors& file_errors, const std::optional<GatewayDescription>& gateway = {});

/// Returns the share of the recent datagrams of both directions that were refused, unconfirmed or
/// missed.
[[nodiscard]] double get_miss_ratio(const PeerReport& peer);
/// Returns true if `peer` confirmed deliveries earlier in its connection, but few of the recent
/// ones.
[[nodiscard]] bool has_stopped_confirming(const PeerReport& peer);
using endpoint::get_two_way_status;
/// Returns true if `path` cannot carry its share of the traffic in both directions.
[[nodiscard]] bool is_faulty(const PathStatistics& path);
/// Returns since when and why `peer` has no connection.
[[nodiscard]] std::string describe_disconnection(TimePoint now, const PeerSnapshot& peer);
/// Returns the status and its cause if `path` cannot carry the datagrams, or else an empty string.
[[nodiscard]] std::string describe_outage(const PathStatistics& path);

[[nodiscard]] std::string_view to_string(DaemonRole role);
[[nodiscard]] std::string_view to_string(Health health);

}  // namespace mpdgram::daemon
