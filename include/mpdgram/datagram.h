#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "mpdgram/clock.h"
#include "mpdgram/ordinal.h"
#include "mpdgram/peer.h"
#include "mpdgram/result.h"

namespace mpdgram {

/// Numbers a robot's connections in increasing order, across restarts and gateways.
using Epoch = Ordinal<struct EpochTag>;
/// Numbers the transmitted datagrams of one direction of a connection, consecutively from 0.
using SequenceNumber = Ordinal<struct SequenceNumberTag>;
/// Stands for a sequence number that is not known. No datagram has it.
inline constexpr SequenceNumber kNoSequence = ~std::uint64_t{0};
/// Numbers the datagrams passed to send, refused ones too, consecutively from 0. A robot has one
/// counter, and a gateway has one per robot. Counters continue across reconnects.
using SendId = Ordinal<struct SendIdTag>;
using SendToken = std::uint64_t;
/// An application-defined label. All channels of a connection share one sequence.
using ChannelId = std::uint8_t;
/// Carries the daemons' own messages. No application receives it: its datagrams are in a Gap.
inline constexpr ChannelId kReservedChannel = 255;

using Payload = std::span<const std::byte>;
/// Datagrams that are admitted together or not at all, such as the slices of a video frame.
using Batch = std::span<const Payload>;

/// No packet carries more. ConnectionStatistics::max_payload_size has the current limit.
inline constexpr std::size_t kMaxPayloadSize = 1400;
/// The largest payload: 256 KiB, and 64 bytes for the header of a relay. A payload that exceeds one
/// packet is a message. It travels in fragments, and is one datagram in every other respect.
inline constexpr std::size_t kMaxMessageSize = 256 * 1024 + 64;
/// The most datagrams in one batch, and the most bytes in all of their payloads.
inline constexpr std::size_t kMaxBatchSize = 1024;
inline constexpr std::size_t kMaxBatchBytes = std::size_t{2} << 20U;
inline constexpr Duration kDefaultLifetime = std::chrono::milliseconds{150};
inline constexpr Duration kMinLifetime = std::chrono::milliseconds{1};
inline constexpr Duration kMaxLifetime = std::chrono::seconds{2};

enum class Priority : std::uint8_t { high, normal, low };
inline constexpr std::size_t kPriorityCount = 3;

struct SendOptions {
  ChannelId channel = 0;
  Priority priority = Priority::normal;
  /// The datagram is never delivered later than `lifetime` after `capture_time`.
  Duration lifetime = kDefaultLifetime;
  /// When the datagram's age starts, on the endpoint's clock. Default: the time of the call.
  std::optional<TimePoint> capture_time;
  /// A value of the caller's that OutcomeReport and LossHint return, or 0 for none. The datagrams
  /// of a batch have consecutive tokens from this one, which must not wrap around. It is not sent.
  SendToken token = 0;
  /// A channel keeps the order of its send calls, whatever their priorities. A caller that tunnels
  /// independent streams through one channel gives each a subchannel, and only those keep their
  /// order. It is not sent.
  std::uint16_t subchannel = 0;
  /// For the daemons: each payload starts with a size byte and that many further bytes, at most 63,
  /// which only a gateway's relay receives.
  bool has_relay_header = false;
};

/// Returns the token of the datagram at `index` in a batch or range that starts with `first_token`.
[[nodiscard]] constexpr SendToken advance_token(SendToken first_token, std::uint64_t index) {
  return first_token == 0 ? 0 : first_token + index;
}

/// Why no byte of a datagram was transmitted.
enum class RefusalReason : std::uint8_t {
  would_block,       ///< The paths or the peer lack the capacity. A Writable event follows.
  not_connected,     ///< There is no connection to the peer.
  no_usable_path,    ///< Every path is down, silent or has priority 0.
  paths_too_slow,    ///< On no path could the receiver prove the datagram to be on time.
  expired,           ///< It could no longer arrive in time, or yielded to overload or a priority.
  too_large,         ///< A payload exceeds kMaxMessageSize, or the batch kMaxBatchBytes.
  invalid_argument,  ///< The batch size, peer or a member of SendOptions is invalid.
  not_lease_holder,  ///< For a Client: the robot's lease does not let this daemon command it.
};
inline constexpr std::size_t kRefusalReasonCount = 8;

/// The outcome of a send call that was refused at once. No OutcomeReport follows.
struct Refusal {
  RefusalReason reason = RefusalReason::would_block;
  SendId first_send_id = 0;
  friend bool operator==(const Refusal&, const Refusal&) = default;
};

/// The SendId of the first datagram of an accepted batch; the others follow consecutively.
using SendResult = Result<SendId, Refusal>;

/// A received datagram.
struct Datagram {
  PeerId peer{};
  Epoch epoch = 0;
  SequenceNumber sequence = 0;
  ChannelId channel = 0;
  /// An upper bound on the time from capture to the receive call.
  Duration age_bound{};
  /// A lower bound on the time from the receive call to the deadline. Never negative.
  Duration remaining_lifetime{};
  /// Valid until the next call of receive on the same endpoint.
  Payload payload;
  Priority priority = Priority::normal;
  /// Whether the datagram was the first and the last of its batch. Other datagrams of the same
  /// `priority` never come between those two.
  bool starts_batch = true;
  bool ends_batch = true;
};

[[nodiscard]] std::string_view to_string(Priority priority);
[[nodiscard]] std::string_view to_string(RefusalReason reason);
[[nodiscard]] Result<Priority> parse_priority(std::string_view name);

}  // namespace mpdgram
