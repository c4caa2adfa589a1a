#pragma once

// The messages of an operator's takeover. They are ordinary datagrams on kControlChannel, so the
// transport authenticates them, and any of them may be lost. docs/internals/takeover.md has the
// exchange. A gateway forwards the messages that have `unknown_fields`.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>
#include <vector>

#include "base/peer_name.h"
#include "base/software_version.h"
#include "core/wire/capabilities.h"
#include "core/wire/fields.h"
#include "mpdgram/events.h"
#include "takeover/health.h"

namespace mpdgram::takeover {

/// Reserved for the messages that the daemons exchange with each other.
inline constexpr ChannelId kControlChannel = 255;

/// For the messages that carry no application datagram.
inline constexpr SendOptions kControlSendOptions{.channel = kControlChannel,
                                                 .priority = Priority::high,
                                                 .lifetime = std::chrono::milliseconds{500}};

/// For RelayedGap and RelayedLoss. They multiply under overload, so they have their own subchannel,
/// and that of the lease messages stays sparse.
inline constexpr SendOptions kNoticeSendOptions{.channel = kControlChannel,
                                                .priority = kControlSendOptions.priority,
                                                .lifetime = kControlSendOptions.lifetime,
                                                .subchannel = 65535};

/// Returns kControlSendOptions with `lifetime`, within its limits. A distant operator gives its
/// requests a longer one, and the answers take theirs.
[[nodiscard]] constexpr SendOptions make_control_options(Duration lifetime) {
  SendOptions options = kControlSendOptions;
  options.lifetime = std::clamp(lifetime, kControlSendOptions.lifetime, kMaxLifetime);
  return options;
}

/// The send tokens from this one are the takeover's. The daemons' applications have lower ones.
inline constexpr SendToken kFirstTakeoverToken = SendToken{3} << 62U;

/// Returns the SendOptions::subchannel, on both legs, of an application's commands on `channel` and
/// `subchannel`. They thus wait neither for other commands nor for control messages.
[[nodiscard]] constexpr std::uint16_t get_command_subchannel(ChannelId channel,
                                                             std::uint16_t subchannel = 0) {
  return 1 + channel + kControlChannel * (subchannel % 256);
}

/// A random identifier of one run of `mpdgram operator`.
enum class SessionId : std::uint64_t {};

/// Returns the sequence number that outcomes and logs have for a command. Sessions are random, so
/// no two takeovers share one. It stays within the 53 bits that every JSON parser reads exactly.
[[nodiscard]] constexpr SequenceNumber get_command_sequence(SessionId session,
                                                            std::uint64_t number) {
  return static_cast<std::uint64_t>(session) % (std::uint64_t{1} << 52U) + number;
}
/// A random identifier of one run of a robot's process.
enum class InstanceId : std::uint64_t {};
/// Identifies a state directory's location on one host, from its boot to its shutdown.
enum class InstallationId : std::uint64_t {};

/// Distinguishes robots that have the same key or name. Neither part is stored in a file, so a
/// copy of a robot's disk has another identity.
struct RobotIdentity {
  InstanceId instance{};
  InstallationId installation{};
  wire::UnknownFields unknown_fields;

  using Fields = wire::FieldList<wire::Field<1, &RobotIdentity::instance>,
                                 wire::Field<2, &RobotIdentity::installation>>;
};

/// The answer to a message that the receiver cannot decode.
struct Unsupported {
  std::uint64_t type = 0;  ///< Of that message.
  wire::DecodeError error;
  SoftwareVersion software_version = get_software_version();  ///< Of the sender of this answer.
  wire::UnknownFields unknown_fields;

  using Fields =
      wire::FieldList<wire::Field<1, &Unsupported::type>, wire::Field<2, &Unsupported::error>,
                      wire::Field<3, &Unsupported::software_version>>;
};

/// An operator that has once held the lease sends only `renew` and `release`.
enum class LeaseAction : std::uint8_t { query, acquire, release, renew };
constexpr wire::EnumRange<LeaseAction> get_enum_range(LeaseAction /*value*/) {
  return {.last = LeaseAction::renew};
}

/// What an operator knows of both directions of its takeover.
struct OperatorState {
  /// The deadlines of this many of the session's first commands have passed.
  std::uint64_t expired_command_count = 0;
  /// The oldest connection of the robot whose end the operator has not learned, or 0.
  Epoch robot_epoch = 0;
  std::uint32_t reader_version = 0;  ///< Counts the additions to the read channels.
  bool has_queued_commands = false;  ///< The request may have passed the end of a batch.
  bool is_searching = false;  ///< The operator has lost the robot's gateway, and not all others.
  /// Answers LeaseStatus::awaits_readiness: no long batch is on its way, and none will follow.
  bool is_ready_for_move = false;
  bool has_exempt_channels = true;  ///< False if the robot's latest status has named none.
  wire::UnknownFields unknown_fields;

  using Fields = wire::FieldList<wire::Field<1, &OperatorState::expired_command_count>,
                                 wire::Field<2, &OperatorState::robot_epoch>,
                                 wire::Field<3, &OperatorState::reader_version>,
                                 wire::Field<4, &OperatorState::has_queued_commands>,
                                 wire::Field<5, &OperatorState::is_searching>,
                                 wire::Field<6, &OperatorState::is_ready_for_move>,
                                 wire::Field<7, &OperatorState::has_exempt_channels>>;
};

/// Idempotent, and repeated by the operator.
struct LeaseRequest {
  SessionId session{};
  LeaseAction action = LeaseAction::query;
  /// From the latest status. `acquire` has no effect unless both are still the robot's.
  InstanceId instance{};
  std::uint32_t term = 0;
  bool is_supervisor = false;       ///< Set by the gateway.
  std::uint64_t command_count = 0;  ///< The commands that the session has accepted.
  bool is_command_route = false;    ///< Further commands may follow through this gateway.
  /// Asks for a BarrierAnswer. Such a request has overtaken none of the `command_count` commands.
  bool is_barrier = false;
  Milliseconds operator_rtt{};  ///< The round-trip time between the operator and this gateway.
  TakeoverHealth health;
  SendRate operator_rate;  ///< Set by the gateway to its send rate towards the operator.
  /// To a gateway, the robot's name. To a robot, the operator's, as authenticated by the gateway.
  std::string_view name;
  /// The channels that the operator's applications read.
  std::vector<ChannelId> read_channels;
  Milliseconds gateway_age{};  ///< Set by the gateway to the request's age bound there.
  OperatorState state;
  wire::Capabilities capabilities = wire::get_own_capabilities();  ///< The operator's.
  wire::UnknownFields unknown_fields;

  [[nodiscard]] bool is_valid() const { return name.empty() || is_peer_name(name); }
  using Fields = wire::FieldList<
      wire::Field<1, &LeaseRequest::session>, wire::Field<2, &LeaseRequest::action>,
      wire::Field<3, &LeaseRequest::instance>, wire::Field<4, &LeaseRequest::term>,
      wire::Field<5, &LeaseRequest::is_supervisor>, wire::Field<6, &LeaseRequest::command_count>,
      wire::Field<7, &LeaseRequest::is_command_route>, wire::Field<8, &LeaseRequest::is_barrier>,
      wire::Field<9, &LeaseRequest::operator_rtt>, wire::Field<10, &LeaseRequest::health>,
      wire::Field<11, &LeaseRequest::operator_rate>, wire::Field<12, &LeaseRequest::name>,
      wire::Field<13, &LeaseRequest::read_channels>, wire::Field<14, &LeaseRequest::gateway_age>,
      wire::Field<15, &LeaseRequest::state>, wire::Field<16, &LeaseRequest::capabilities>>;
};

enum class LeaseEndReason : std::uint8_t { unknown, released, expired, preempted };
constexpr wire::EnumRange<LeaseEndReason> get_enum_range(LeaseEndReason /*value*/) {
  return {.last = LeaseEndReason::preempted, .fallback = LeaseEndReason::unknown};
}

/// A robot's answer to every LeaseRequest. It also starts each connection of a leased robot.
/// It describes the latest grant, even if that has ended.
struct LeaseStatus {
  [[nodiscard]] bool is_held() const { return remaining_time.count() > 0; }

  RobotIdentity identity;
  /// A robot with the same key has just displaced this one from a gateway.
  bool has_duplicate = false;
  /// In a planned move, the connection that the robot is leaving. Otherwise 0.
  Epoch previous_epoch = 0;
  std::uint32_t term = 0;  ///< How many times the instance has granted the lease.
  SessionId session{};     ///< 0 after a release, and for every other session.
  Milliseconds remaining_time{};
  bool is_supervisor = false;
  /// How many commands have not arrived of those that the holder has sent during the lease.
  std::uint64_t missed_command_count = 0;
  /// The shortest lifetime of the robot's channels.
  Milliseconds uplink_lifetime{};
  std::string_view operator_name;  ///< Empty if the robot knows of no grant.
  /// The channels on which the gateway's applications may send during a lease.
  std::vector<ChannelId> exempt_channels;
  /// What the robot's leg has added to the latest request's age bound. The gateway adds the
  /// `gateway_age` of each recipient's request.
  Milliseconds request_age{};
  /// Set by the gateway to that of the recipient's latest request.
  std::uint32_t reader_version = 0;
  /// The robot prepares a planned move, in which a datagram on an exempt channel could not wait
  /// for a long batch of commands.
  bool awaits_readiness = false;
  wire::Capabilities capabilities = wire::get_own_capabilities();  ///< The robot's.
  /// How many times the lease has ended in this instance. Its holder may renew it after an expiry.
  std::uint32_t end_count = 0;
  LeaseEndReason end_reason = LeaseEndReason::unknown;  ///< Of the latest of those.
  wire::UnknownFields unknown_fields;

  [[nodiscard]] bool is_valid() const {
    return operator_name.empty() || is_peer_name(operator_name);
  }
  using Fields = wire::FieldList<
      wire::Field<1, &LeaseStatus::identity>, wire::Field<2, &LeaseStatus::has_duplicate>,
      wire::Field<3, &LeaseStatus::previous_epoch>, wire::Field<4, &LeaseStatus::term>,
      wire::Field<5, &LeaseStatus::session>, wire::Field<6, &LeaseStatus::remaining_time>,
      wire::Field<7, &LeaseStatus::is_supervisor>,
      wire::Field<8, &LeaseStatus::missed_command_count>,
      wire::Field<9, &LeaseStatus::uplink_lifetime>, wire::Field<10, &LeaseStatus::operator_name>,
      wire::Field<11, &LeaseStatus::exempt_channels>, wire::Field<12, &LeaseStatus::request_age>,
      wire::Field<13, &LeaseStatus::reader_version>,
      wire::Field<14, &LeaseStatus::awaits_readiness>, wire::Field<15, &LeaseStatus::capabilities>,
      wire::Field<16, &LeaseStatus::end_count>, wire::Field<17, &LeaseStatus::end_reason>>;
};

/// Rounded down, and limited to its maximum.
using CommandInterval = std::chrono::duration<std::uint8_t, std::milli>;

/// An application datagram from an operator, through a gateway, to a robot.
struct Command {
  SessionId session{};
  std::uint64_t number = 0;  ///< Counts the session's commands from 0.
  ChannelId channel = 0;
  Payload payload;
  std::uint16_t subchannel = 0;
  /// One more than the number of the previous command with the same get_command_subchannel, or 0.
  std::uint64_t predecessor_end = 0;
  bool starts_batch = true;
  bool ends_batch = true;
  /// The time between the acceptance of the predecessor and of this command.
  CommandInterval interval{};
  wire::UnknownFields unknown_fields;

  [[nodiscard]] bool is_valid() const { return payload.size() <= kMaxMessageSize; }
  using Fields =
      wire::FieldList<wire::Field<1, &Command::session>, wire::Field<2, &Command::number>,
                      wire::Field<3, &Command::channel>, wire::Field<4, &Command::payload>,
                      wire::Field<5, &Command::subchannel>,
                      wire::Field<6, &Command::predecessor_end>,
                      wire::Field<7, &Command::starts_batch>, wire::Field<8, &Command::ends_batch>,
                      wire::Field<9, &Command::interval>>;
};

/// The robot's stream has one order, so a long message would delay all that follows it. It leaves a
/// placeholder there instead, and follows in the background.
enum class RelayedPart : std::uint8_t { datagram, placeholder, deferred };
constexpr wire::EnumRange<RelayedPart> get_enum_range(RelayedPart /*value*/) {
  return {.last = RelayedPart::deferred};
}

/// A robot's datagram, from a gateway to an operator.
struct RelayedDatagram {
  Epoch epoch = 0;
  SequenceNumber sequence = 0;
  /// How many earlier datagrams of the connection were on channels that the operator does not
  /// read, modulo 2^32. They are no losses.
  std::uint32_t skipped_count = 0;
  ChannelId channel = 0;
  Priority priority = Priority::normal;
  Payload payload;
  RelayedPart part = RelayedPart::datagram;
  bool starts_batch = true;
  bool ends_batch = true;
  /// A placeholder stands for this many consecutive datagrams of one batch.
  std::uint16_t count = 1;

  [[nodiscard]] bool is_valid() const { return payload.size() <= kMaxMessageSize; }
  using Fields = wire::FieldList<
      wire::Field<1, &RelayedDatagram::epoch>, wire::Field<2, &RelayedDatagram::sequence>,
      wire::Field<3, &RelayedDatagram::skipped_count>, wire::Field<4, &RelayedDatagram::channel>,
      wire::Field<5, &RelayedDatagram::priority>, wire::Field<6, &RelayedDatagram::payload>,
      wire::Field<7, &RelayedDatagram::part>, wire::Field<8, &RelayedDatagram::starts_batch>,
      wire::Field<9, &RelayedDatagram::ends_batch>, wire::Field<10, &RelayedDatagram::count>>;
};

/// Tells an operator that the robot's connection to this gateway has ended, or that no datagram of
/// it follows because the robot has moved.
struct RelayedReset {
  Epoch epoch = 0;
  Reset reset;
  /// The `sequence` and the `skipped_count` that a further RelayedDatagram would have.
  SequenceNumber end_sequence = 0;
  std::uint32_t skipped_count = 0;

  using Fields =
      wire::FieldList<wire::Field<1, &RelayedReset::epoch>, wire::Field<2, &RelayedReset::reset>,
                      wire::Field<3, &RelayedReset::end_sequence>,
                      wire::Field<4, &RelayedReset::skipped_count>>;
};

/// What a gateway did with a LeaseRequest, in the order of the request's progress.
enum class RequestProgress : std::uint8_t {
  not_operator,
  unknown_robot,
  standby,
  robot_silent,
  forwarded
};
constexpr wire::EnumRange<RequestProgress> get_enum_range(RequestProgress /*value*/) {
  return {.last = RequestProgress::forwarded};
}

/// A gateway's answer to a LeaseRequest. The holder gets only `standby`, and none is sent for a
/// known robot that is elsewhere.
struct GatewayAnswer {
  RequestProgress progress = RequestProgress::forwarded;
  bool is_supervisor = false;  ///< The role of the request's sender.

  using Fields = wire::FieldList<wire::Field<1, &GatewayAnswer::progress>,
                                 wire::Field<2, &GatewayAnswer::is_supervisor>>;
};

/// Tells a robot that its gateway did not receive or could not forward datagrams of the lease's
/// holder. The robot would find that from the commands' numbers, but this gives the gap a
/// sequence number before the next command.
struct RelayedGap {
  using Fields = wire::FieldList<>;
};

/// Tells an operator of datagrams that a gateway or the robot has refused or discarded. With
/// MissCause::lost, it counts the unknown outcomes of those on the operator's channels instead.
struct DropReport {
  Direction direction = Direction::commands;
  MissCause cause = MissCause::lost;
  std::uint32_t count = 0;
  wire::UnknownFields unknown_fields;

  using Fields =
      wire::FieldList<wire::Field<1, &DropReport::direction>, wire::Field<2, &DropReport::cause>,
                      wire::Field<3, &DropReport::count>>;
};

/// Tells a robot or an operator that its datagrams were refused or probably lost on the second leg.
struct RelayedLoss {
  Epoch epoch = 0;
  SequenceNumber first_sequence = 0;
  std::uint32_t count = 0;

  using Fields = wire::FieldList<wire::Field<1, &RelayedLoss::epoch>,
                                 wire::Field<2, &RelayedLoss::first_sequence>,
                                 wire::Field<3, &RelayedLoss::count>>;
};

/// Answers a barrier: the gateway has transmitted or dropped all that it has
/// received of the first `command_count` commands.
struct BarrierAnswer {
  std::uint64_t command_count = 0;

  using Fields = wire::FieldList<wire::Field<1, &BarrierAnswer::command_count>>;
};

/// The index of the alternative is the message's type: append new types at the end.
using ControlMessage =
    std::variant<Unsupported, LeaseRequest, LeaseStatus, Command, RelayedDatagram, RelayedReset,
                 GatewayAnswer, RelayedGap, DropReport, RelayedLoss, BarrierAnswer>;

using EncodedMessage = std::vector<std::byte>;

[[nodiscard]] EncodedMessage encode_control_message(const ControlMessage& message);
/// The result refers to `bytes`. For a message that cannot be decoded, returns the answer to send.
[[nodiscard]] Result<ControlMessage, Unsupported> decode_control_message(Payload bytes);

/// Returns the decoded `bytes` if they are a `Message`.
template <typename Message>
[[nodiscard]] std::optional<Message> decode_message_as(Payload bytes) {
  const auto message = decode_control_message(bytes);
  const Message* const match = message ? std::get_if<Message>(&*message) : nullptr;
  return match != nullptr ? std::optional{*match} : std::nullopt;
}

/// Returns the cause and the remedy of an `answer` from the peer `peer_name`.
[[nodiscard]] std::string describe_unsupported(const Unsupported& answer,
                                               std::string_view peer_name);

}  // namespace mpdgram::takeover
