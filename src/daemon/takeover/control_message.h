#pragma once

// The messages of an operator's takeover. They are ordinary datagrams on kControlChannel, so the
// transport authenticates them, and any of them may be lost. docs/operators.md has the exchange.

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>

#include "daemon/common/channel_ids.h"
#include "mpdgram/datagram.h"
#include "mpdgram/events.h"

namespace mpdgram::daemon {

/// For the messages that carry no application datagram.
inline constexpr SendOptions kControlSendOptions{.channel = kControlChannel,
                                                 .priority = Priority::high,
                                                 .lifetime = std::chrono::milliseconds{500}};

/// A random identifier of one run of `mpdgram operator`.
enum class SessionId : std::uint64_t {};

/// Acquires, renews or releases a robot's lease. Idempotent, and repeated by the operator.
struct LeaseRequest {
  SessionId session{};
  bool is_release = false;
  /// To a gateway, the robot's name. To a robot, the operator's, as authenticated by the gateway.
  std::string_view name;
};

/// A robot's answer to every LeaseRequest. It also starts each connection of a leased robot.
struct LeaseStatus {
  SessionId session{};
  std::chrono::milliseconds remaining_time{};
  std::string_view operator_name;  ///< Empty if nobody holds the lease.
};

/// An application datagram from an operator, through a gateway, to a robot.
struct Command {
  SessionId session{};
  ChannelId channel = 0;
  Priority priority = Priority::normal;
  Payload payload;
};

/// A payload that leaves no room for the header of RelayedDatagram is sent in two parts.
enum class Fragment : std::uint8_t { whole, first, second };

/// A robot's datagram, from a gateway to an operator.
struct RelayedDatagram {
  Epoch epoch = 0;
  SequenceNumber sequence = 0;
  ChannelId channel = 0;
  Fragment fragment = Fragment::whole;
  Payload payload;
};

/// Tells an operator that the robot's connection to this gateway has ended.
struct RelayedReset {
  Epoch epoch = 0;
  ResetReason reason = ResetReason::closed;
};

/// A gateway's answer to a LeaseRequest with a name that is not in its robots file.
struct UnknownRobot {};

/// Tells a robot that its gateway did not receive or could not forward datagrams of the lease's
/// holder. It stands for them in the sequence numbers, so its own loss is a gap too.
struct RelayedGap {};

/// The index of the alternative is the first byte of the encoding: append new types at the end.
using ControlMessage = std::variant<LeaseRequest, LeaseStatus, Command, RelayedDatagram,
                                    RelayedReset, UnknownRobot, RelayedGap>;

/// Holds any message, even around an oversized payload, which the transport then refuses.
using ControlBuffer = std::array<std::byte, kMaxPayloadSize + 32>;

/// Returns the part of `buffer` that holds `message`.
[[nodiscard]] Payload encode_control_message(const ControlMessage& message, ControlBuffer& buffer);
/// Returns the two fragments of `datagram`, which is whole, in `buffers`.
[[nodiscard]] std::array<Payload, 2> encode_fragments(const RelayedDatagram& datagram,
                                                      std::array<ControlBuffer, 2>& buffers);
/// The result refers to `bytes`. Returns nothing for a malformed message or an unknown type.
[[nodiscard]] std::optional<ControlMessage> decode_control_message(Payload bytes);

/// Returns the decoded `bytes` if they are a `Message`.
template <typename Message>
[[nodiscard]] std::optional<Message> decode_message_as(Payload bytes) {
  const auto message = decode_control_message(bytes);
  const Message* const match = message ? std::get_if<Message>(&*message) : nullptr;
  return match != nullptr ? std::optional{*match} : std::nullopt;
}

}  // namespace mpdgram::daemon
