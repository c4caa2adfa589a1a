#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "mpdgram/address.h"
#include "mpdgram/datagram.h"

namespace mpdgram {

/// A connection is established, and send is possible.
struct Connected {
  friend bool operator==(const Connected&, const Connected&) = default;
};

enum class ResetReason : std::uint8_t {
  closed,          ///< This end closed the connection.
  closed_by_peer,  ///< The peer closed the connection.
  timeout,         ///< The peer was silent on every path for the connection timeout.
  gateway_failed,  ///< The gateway was silent while another gateway answered.
  peer_restarted,  ///< The peer no longer has the connection's state.
  superseded,      ///< The robot has a connection with a newer epoch.
  drained,         ///< The gateway is shutting down, or had too many robots.
  revoked,         ///< The robot's or the gateway's key is no longer authorized.
  protocol_error,  ///< An authenticated packet violated the protocol.
  daemon_lost,     ///< For a Client: its daemon crashed, or detached it.
};
inline constexpr std::size_t kResetReasonCount = 10;

/// The last event of a connection. Every datagram sent on it has had its OutcomeReport.
struct Reset {
  ResetReason reason = ResetReason::closed;
  /// The robot had already moved to another gateway, so its traffic was not interrupted.
  bool is_planned_move = false;
  friend bool operator==(const Reset&, const Reset&) = default;
};

enum class RejectionReason : std::uint8_t {
  unauthorized,
  full,
  draining,
  unsupported_version,
  duplicate_key,  ///< Another running process with this key is connected to the gateway.
};

/// A gateway rejected the robot's handshake. The robot tries the other gateways, and retries later.
struct Rejected {
  RejectionReason reason = RejectionReason::unauthorized;
  friend bool operator==(const Rejected&, const Rejected&) = default;
};

/// The peer became silent on every path, or was heard again. The connection still exists.
struct Reachability {
  bool is_reachable = false;
  friend bool operator==(const Reachability&, const Reachability&) = default;
};

/// The `count` datagrams from `first_sequence` were lost or late, and will never be delivered.
struct Gap {
  SequenceNumber first_sequence = 0;
  std::uint64_t count = 0;
  friend bool operator==(const Gap&, const Gap&) = default;
};

enum class Outcome : std::uint8_t {
  delivered,  ///< The receiving application took the datagram, and its log record is durable.
  refused,    ///< No byte of the datagram was transmitted.
  unknown,    ///< The datagram was transmitted, and its delivery was not confirmed.
};

/// The one outcome of each of the `count` accepted datagrams from `first_send_id`. The event has
/// epoch 0 if the datagrams were refused after they timed out waiting for a connection.
struct OutcomeReport {
  SendId first_send_id = 0;
  std::uint64_t count = 0;
  Outcome outcome = Outcome::unknown;
  SequenceNumber first_sequence = 0;                      ///< Unless `outcome` is refused.
  RefusalReason refusal_reason = RefusalReason::expired;  ///< If `outcome` is refused.
  SendToken first_token = 0;                              ///< See SendOptions::token.
  /// If `outcome` is unknown: a daemon has sent the datagrams to a plain UDP socket before their
  /// deadline, and has logged that durably. Such a socket cannot confirm that they were read.
  bool is_forwarded = false;
  friend bool operator==(const OutcomeReport&, const OutcomeReport&) = default;
};

/// Follows every would_block refusal, once a new datagram of that priority would no longer get it.
/// It comes after 1 s at the latest, and before the connection's Reset, so a send may fail again.
struct Writable {
  friend bool operator==(const Writable&, const Writable&) = default;
};

/// The path state that both ends agree on. Reported after Connected and after each change.
struct PathTable {
  struct Subflow {
    std::uint16_t subflow_id = 0;
    std::uint8_t address_id = 0;  ///< The robot's Address ID.
    std::uint8_t priority = 0;    ///< The MP_PRIO value.
    friend auto operator<=>(const Subflow&, const Subflow&) = default;
  };
  struct Address {
    std::uint8_t address_id = 0;
    SocketAddress address;
    friend auto operator<=>(const Address&, const Address&) = default;
  };
  std::vector<Subflow> subflows;           ///< The open subflows, sorted.
  std::vector<Address> gateway_addresses;  ///< The addresses advertised with MP_ADDADDR, sorted.
  friend bool operator==(const PathTable&, const PathTable&) = default;
};

/// The holder of a robot's lease has changed. Only a Client gets this event.
struct LeaseChange {
  std::string operator_name;  ///< Empty if nobody holds the lease.
  friend bool operator==(const LeaseChange&, const LeaseChange&) = default;
};

/// The `count` datagrams from `first_send_id` were probably lost or late. A hint comes about one
/// round trip after the transmission, and at most once per datagram. It is not an outcome: it can
/// be wrong, and each datagram still has its OutcomeReport, before or after the hint.
struct LossHint {
  SendId first_send_id = 0;
  std::uint64_t count = 0;
  SequenceNumber first_sequence = 0;
  SendToken first_token = 0;  ///< See SendOptions::token.
  friend bool operator==(const LossHint&, const LossHint&) = default;
};

/// For a robot: the channels that an application of the gateway, or of the operator who holds the
/// lease, reads. A gateway daemon reports them after Connected and after each change. Until the
/// first report, any channel may have a reader.
struct ReadChannels {
  std::vector<ChannelId> channels;  ///< Sorted.
  /// Those of them that may have a reader which needs a keyframe and cannot request it. Sorted.
  std::vector<ChannelId> new_channels;
  friend bool operator==(const ReadChannels&, const ReadChannels&) = default;
};

/// Whether a path carries this end's datagrams, and if not, why. On a gateway, `lossy` and `slow`
/// also apply if the robot reports them of the uplink.
enum class PathStatus : std::uint8_t {
  active,
  link_down,     ///< The interface is absent or down, or has no address.
  no_route,      ///< The interface has no route to the gateway.
  joining,       ///< The subflow's handshake or address validation is not complete.
  disabled,      ///< The path has priority 0.
  standby,       ///< A path with a higher priority or a lower delay is preferred.
  suspect,       ///< Feedback is overdue.
  failed,        ///< Nothing was acknowledged for several round trips.
  lossy,         ///< The path loses more packets than another one.
  slow,          ///< The predicted delay is too close to the deadline.
  socket_error,  ///< The path's socket cannot be opened.
};
inline constexpr std::size_t kPathStatusCount = 11;

enum class AccessState : std::uint8_t {
  none,
  pending,  ///< Requested or interrupted. The daemon is looking for the robot, or waits for it.
  active,
};

/// For a Client of an operator daemon: that daemon's lease or observation of the robot has changed.
struct AccessChange {
  AccessState lease = AccessState::none;
  AccessState observation = AccessState::none;
  /// Why one of the two has ended or cannot start. Empty if the change was requested.
  std::string error;
  friend bool operator==(const AccessChange&, const AccessChange&) = default;
};

/// For a Client of an operator daemon, twice a second: the state of a driven or observed robot's
/// links.
struct LinkQuality {
  struct Path {
    std::string name;
    PathStatus status = PathStatus::joining;
    Duration rtt{};
    double loss_ratio = 0;
    friend bool operator==(const Path&, const Path&) = default;
  };
  std::vector<Path> paths;            ///< The robot's, as it reports them.
  std::uint64_t bits_per_second = 0;  ///< The robot's SendRate.
  Duration robot_rtt{};               ///< Between the robot and its gateway.
  Duration operator_rtt{};            ///< Between that gateway and this daemon.
  friend bool operator==(const LinkQuality&, const LinkQuality&) = default;
};

using EventDetail =
    std::variant<Connected, Reset, Rejected, Reachability, Gap, OutcomeReport, Writable, PathTable,
                 LeaseChange, LossHint, ReadChannels, AccessChange, LinkQuality>;

/// A notification about the connection with `epoch` to `peer`.
struct Event {
  PeerId peer{};
  Epoch epoch = 0;
  EventDetail detail;
  friend bool operator==(const Event&, const Event&) = default;
};

[[nodiscard]] std::string_view to_string(ResetReason reason);
[[nodiscard]] std::string_view to_string(RejectionReason reason);
[[nodiscard]] std::string_view to_string(Outcome outcome);
[[nodiscard]] std::string_view to_string(AccessState state);

}  // namespace mpdgram
