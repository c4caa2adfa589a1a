#pragma once

#include <algorithm>
#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>

#include "base/logged_send_id.h"
#include "runtime/log/commit_codec.h"
#include "runtime/log/role.h"

namespace mpdgram::reconcile {

using log::Role;

inline constexpr std::array kRoles{Role::robot, Role::gateway};

[[nodiscard]] constexpr Role get_peer_role(Role role) {
  return role == Role::robot ? Role::gateway : Role::robot;
}

/// Returns the end that sent the datagrams of a record of `kind` in the log of `writer`.
[[nodiscard]] constexpr Role get_sender(Role writer, RangeKind kind) {
  return kind == RangeKind::delivered || kind == RangeKind::forwarded || kind == RangeKind::gap
             ? get_peer_role(writer)
             : writer;
}

template <typename Value>
struct PerRole {
  Value robot{};
  Value gateway{};
  Value& operator[](Role role) { return role == Role::robot ? robot : gateway; }
  const Value& operator[](Role role) const { return role == Role::robot ? robot : gateway; }
};

/// The sequence numbers from `first` up to, and not including, `end`. Empty by default.
struct SequenceInterval {
  SequenceNumber first = log::kSequenceLimit;
  SequenceNumber end = 0;

  [[nodiscard]] bool empty() const { return first >= end; }
  void extend_to(const SequenceInterval& other) {
    first = std::min(first, other.first);
    end = std::max(end, other.end);
  }
};

/// The time of a commit, in the resolution of the output.
using LogTime = std::chrono::sys_seconds;

[[nodiscard]] inline LogTime get_log_time(const log::Commit& commit) {
  return std::chrono::floor<LogTime::duration>(commit.time);
}

/// Equal in the logs of both ends. The order keeps the connections of one gateway together.
struct ConnectionKey {
  PublicKey gateway_key;
  PublicKey robot_key;
  Epoch epoch = 0;
  ConnectionId connection_id{};
  friend auto operator<=>(const ConnectionKey&, const ConnectionKey&) = default;

  [[nodiscard]] const PublicKey& get_key(Role role) const {
    return role == Role::robot ? robot_key : gateway_key;
  }
};

[[nodiscard]] inline ConnectionKey make_connection_key(const ConnectionOpenedRecord& record) {
  return {record.gateway_key, record.robot_key, record.epoch, record.connection_id};
}

/// What the logs of both ends say about a transmitted datagram.
enum class Resolution : std::uint8_t {
  // The sender's outcome is unknown.
  delivered,      ///< The receiver logged the delivery.
  forwarded,      ///< The receiver logged that it sent the datagram to a plain UDP socket.
  not_delivered,  ///< The receiver logged a gap.
  indeterminate,  ///< The receiver logged nothing.
  // The sender was told `delivered`.
  confirmed,   ///< The receiver logged the delivery.
  unverified,  ///< That part of the receiver's log is not among the inputs.
  // That part of the sender's log is not among the inputs.
  received,  ///< The receiver logged the delivery.
  // Contradictions. In the last two, a `forwarded` record counts like a delivery.
  acknowledged_but_missing,
  acknowledged_but_in_gap,
  delivered_twice,
  delivered_and_in_gap,
};
inline constexpr std::size_t kResolutionCount = 11;
inline constexpr Resolution kFirstContradiction = Resolution::acknowledged_but_missing;

/// The resolution of `count` consecutive datagrams. With a `count` of 0, it is that of any datagram
/// from `first_sequence` on, which a crashed sender may have sent after its last commit.
struct ResolvedRange {
  Resolution resolution = Resolution::indeterminate;
  SequenceNumber first_sequence = 0;
  std::uint64_t count = 0;
  /// Nothing if the sender's log has no record of the transmission, or see SendIdTranslator.
  std::optional<SendId> first_send_id;
  /// When the sender logged the first datagram, by its own wall clock.
  std::optional<LogTime> log_time;
};

struct Finding {
  ConnectionKey connection;
  /// The name that each end has in the other's log, or else its public key.
  PerRole<std::string> names;
  Role sender = Role::robot;
  ResolvedRange range;
  std::optional<DaemonSendId> first_client_send;  ///< If a local client has sent the range.
};

}  // namespace mpdgram::reconcile
