#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "mpdgram/address.h"
#include "mpdgram/datagram.h"
#include "mpdgram/events.h"
#include "mpdgram/policy.h"

namespace mpdgram {

/// Why a received packet, or the datagram in it, was discarded.
enum class DropReason : std::uint8_t {
  malformed,
  unknown_connection,
  unauthenticated,
  replayed,
  sequence_invalid,
  unauthorized_key,
  unsupported_version,
  stale_epoch,
  gateway_full,
  rate_limited,
  expired,      ///< The datagram's age bound exceeded its lifetime.
  after_gap,    ///< The datagram arrived after its gap was reported.
  buffer_full,  ///< The connection's receive buffer was full.
};
inline constexpr std::size_t kDropReasonCount = 13;

/// Counts of datagrams. Arrays are indexed by the value of the reason.
struct DatagramCounters {
  std::uint64_t sent = 0;
  std::uint64_t acknowledged = 0;  ///< Sent with the outcome `delivered`.
  std::uint64_t unknown = 0;       ///< Sent with the outcome `unknown`, unless `forwarded`.
  std::uint64_t delivered = 0;     ///< Handed to the local application.
  std::uint64_t missed = 0;        ///< Reported to the local application in a Gap.
  std::array<std::uint64_t, kRefusalReasonCount> refused{};
  std::array<std::uint64_t, kDropReasonCount> dropped{};
  std::uint64_t forwarded = 0;  ///< Sent with OutcomeReport::is_forwarded.
};

/// Byte counts include the IP and UDP headers.
struct PathStatistics {
  std::string name;  ///< The robot's name for the path.
  std::uint16_t subflow_id = 0;
  SocketAddress remote_address;
  PathStatus status = PathStatus::joining;
  std::uint8_t priority = kDefaultPathPriority;
  Duration smoothed_rtt{};
  Duration min_rtt{};
  Duration queue_delay{};  ///< In the sending direction.
  double loss_ratio = 0;   ///< In the sending direction, or in the one that `status` describes.
  std::uint64_t congestion_window_bytes = 0;  ///< Rate limit, or else capacity, times the RTT.
  std::uint64_t bytes_in_flight = 0;
  std::size_t max_payload_size = 0;
  /// Whether the path shares a congested queue with another path of the connection or gateway.
  bool has_shared_bottleneck = false;
  std::uint64_t datagrams_sent = 0;
  std::uint64_t packets_sent = 0;
  std::uint64_t packets_received = 0;
  std::uint64_t packets_lost = 0;
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
  /// Time since the latest packet arrived. `status` does not depend on it.
  Duration receive_silence{};
  std::string socket_error;  ///< The cause of PathStatus::socket_error.
};

/// The payload rate that an encoder should not exceed, over all channels of a connection.
struct SendRate {
  std::uint64_t bits_per_second = 0;
  /// If true, the application has not filled the paths, and their capacity may be higher.
  bool is_application_limited = true;
};

struct ConnectionStatistics {
  PeerId peer{};
  Epoch epoch = 0;
  Profile profile = Profile::resilient;
  std::uint8_t weight = 1;
  bool is_reachable = true;
  std::size_t max_payload_size = 0;
  SendRate send_rate;
  DatagramCounters datagrams;
  std::vector<PathStatistics> paths;
  std::uint64_t gateway_list_version = 0;  ///< Of the robot's list. 0: it has none.
  /// On a gateway: the robot connected to a previous key, and has not learned the current one.
  bool uses_previous_key = false;
  /// On a gateway: the robot's list has the version of this gateway's, but other content.
  bool has_conflicting_gateway_list = false;
  std::string peer_version;  ///< The peer's release of mpdgram, such as "0.2.0".
  /// Within the last 10 s, a second running process has used the peer's key.
  bool has_duplicate_peer = false;
};

struct Statistics {
  /// Totals since the endpoint was opened, closed connections included.
  DatagramCounters datagrams;
  std::uint64_t connections_established = 0;
  std::array<std::uint64_t, kResetReasonCount> resets{};
  /// Packets that the kernel dropped because a receive buffer was full. Not network loss.
  std::uint64_t socket_receive_drops = 0;
  std::uint64_t socket_send_errors = 0;
  /// How often a connection proved a jump between the two ends' clocks, as after a pause that a
  /// virtual machine's clock omits. Datagrams of that moment may have been delivered late.
  std::uint64_t clock_steps = 0;
  /// The peers that a gateway now holds below their demand, because it is short of CPU time.
  std::uint64_t throttled_connections = 0;
  /// How long the oldest log record has been waiting for the disk.
  Duration log_delay{};
  std::uint64_t log_failed_commits = 0;
  /// The cause of the latest failed commit. Empty once a commit succeeds.
  std::string log_error;
  std::vector<ConnectionStatistics> connections;
  /// A robot's paths that have no subflow, with the reason in `status`.
  std::vector<PathStatistics> unconnected_paths;
  /// Of the list that a gateway publishes, or that a robot has learned. 0: there is none.
  std::uint64_t gateway_list_version = 0;
  /// Why a file other than the log cannot be written, such as that of the epochs or the capture.
  /// Empty once the write succeeds. It affects no outcome.
  std::string state_error;
};

[[nodiscard]] std::string_view to_string(PathStatus status);
[[nodiscard]] std::string_view to_string(DropReason reason);

}  // namespace mpdgram
