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

#include "base/batch_buffer.h"
#include "base/peer_name.h"
#include "base/software_version.h"
#include "core/wire/base_schemas.h"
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

/// For RelayedLoss. It multiplies under overload, so it has its own subchannel,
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

/// Identifies the datagrams of a stream that keep their order. Each has its own subchannel of
/// kControlChannel, so that it waits neither for other substreams nor for control messages.
using SubstreamId = std::uint16_t;
/// Subchannels that differ by a multiple of this are one substream.
inline constexpr std::uint16_t kSubchannelCount = 256;

[[nodiscard]] constexpr SubstreamId get_substream_id(ChannelId channel,
                                                     std::uint16_t subchannel = 0) {
  return 1 + channel + kControlChannel * (subchannel % kSubchannelCount);
}

[[nodiscard]] constexpr ChannelId get_substream_channel(SubstreamId substream) {
  return (substream - 1) % kControlChannel;
}

/// Bounds the sum of the indices of all substreams to 62 bits.
inline constexpr std::uint64_t kMaxStreamIndex = std::uint64_t{1} << 46U;

/// The position of an application datagram in its stream. Only the source writes it.
struct StreamHeader {
  ChannelId channel = 0;
  std::uint16_t subchannel = 0;
  std::uint64_t index = 0;  ///< Counts the datagrams of the substream from 0.
  /// The predecessors below this index took another route, and may arrive later. The others have
  /// arrived before this datagram, or are lost.
  std::uint64_t awaited_end = 0;
  bool starts_batch = true;
  bool ends_batch = true;
  Priority priority = Priority::normal;  ///< The application's, which an observer's leg may lower.
  wire::UnknownFields unknown_fields;

  [[nodiscard]] SubstreamId get_substream() const { return get_substream_id(channel, subchannel); }
  [[nodiscard]] bool is_valid() const {
    return channel != kControlChannel && index < kMaxStreamIndex && awaited_end <= index;
  }
  using Fields = wire::FieldList<
      wire::Field<1, &StreamHeader::channel>, wire::Field<2, &StreamHeader::subchannel>,
      wire::Field<3, &StreamHeader::index>, wire::Field<4, &StreamHeader::awaited_end>,
      wire::Field<5, &StreamHeader::starts_batch>, wire::Field<6, &StreamHeader::ends_batch>,
      wire::Field<7, &StreamHeader::priority>>;
};

/// Reveals the losses at the tail of a substream, and tells a new subscriber where it starts.
struct SubstreamProgress {
  SubstreamId substream = 0;
  std::uint64_t expired_end = 0;      ///< The deadlines of all lower indices have passed.
  std::uint32_t unexpired_count = 0;  ///< Of the datagrams from that index.
  /// While a robot's lease is held, either the first index since the holder has subscribed to the
  /// channel, or the flag that it has not.
  std::optional<std::uint64_t> holder_start;
  bool is_unread = false;
  wire::UnknownFields unknown_fields;

  [[nodiscard]] std::uint64_t get_end() const { return expired_end + unexpired_count; }
  [[nodiscard]] bool is_valid() const { return substream > 0 && expired_end <= kMaxStreamIndex; }
  using Fields = wire::FieldList<wire::Field<1, &SubstreamProgress::substream>,
                                 wire::Field<2, &SubstreamProgress::expired_end>,
                                 wire::Field<3, &SubstreamProgress::unexpired_count>,
                                 wire::Field<4, &SubstreamProgress::holder_start>,
                                 wire::Field<5, &SubstreamProgress::is_unread>>;
};

/// Limits the size of a request or a status. If a stream has more substreams, they take turns.
inline constexpr std::size_t kMaxProgressCount = 64;

/// A random identifier of one takeover of one robot.
enum class LeaseId : std::uint64_t {};

/// Returns the sequence number that outcomes and logs have for a command. Lease IDs are random, so
/// no two takeovers share one. It stays within the 53 bits that every JSON parser reads exactly.
[[nodiscard]] constexpr SequenceNumber get_command_sequence(LeaseId lease_id,
                                                            std::uint64_t number) {
  return static_cast<std::uint64_t>(lease_id) % (std::uint64_t{1} << 52U) + number;
}
/// Lets the operator that has `lease_id` recognize it, and reveals it to nobody else.
[[nodiscard]] std::uint64_t get_lease_id_digest(LeaseId lease_id);
/// A random identifier of one run of a robot's process.
enum class InstanceId : std::uint64_t {};
[[nodiscard]] std::uint64_t get_instance_digest(InstanceId instance);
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

/// Names the takeover whose commands a request counts. It has only digests, because a gateway
/// forwards it also to a robot that may not learn the IDs.
struct CommandSummary {
  std::uint64_t lease_id_digest = 0;
  std::uint64_t instance_digest = 0;  ///< Of the instance for which the first command was meant.
  Milliseconds remaining_lifetime{};  ///< Until the latest deadline of its commands.
  bool is_closure = false;            ///< No further command follows. The robot confirms that.
  wire::UnknownFields unknown_fields;

  using Fields = wire::FieldList<wire::Field<1, &CommandSummary::lease_id_digest>,
                                 wire::Field<2, &CommandSummary::instance_digest>,
                                 wire::Field<3, &CommandSummary::remaining_lifetime>,
                                 wire::Field<4, &CommandSummary::is_closure>>;
};

/// What an operator knows of both directions of its takeover.
struct OperatorState {
  /// The deadlines of this many of the lease's first commands have passed.
  std::uint64_t expired_command_count = 0;
  /// The connection of the robot whose end the operator has not learned, or 0.
  Epoch robot_epoch = 0;
  /// An observer increments it for a new reader, and whenever a reader needs a keyframe.
  std::uint32_t reader_version = 0;
  bool has_queued_commands = false;  ///< The request may have passed the end of a batch.
  bool is_searching = false;  ///< The robot may be at a gateway that the operator cannot reach.
  std::vector<SubstreamProgress> progress;  ///< Of the commands.
  std::optional<CommandSummary> summary;    ///< From the first `acquire` on.
  wire::UnknownFields unknown_fields;

  using Fields = wire::FieldList<
      wire::Field<1, &OperatorState::expired_command_count>,
      wire::Field<2, &OperatorState::robot_epoch>, wire::Field<3, &OperatorState::reader_version>,
      wire::Field<4, &OperatorState::has_queued_commands>,
      wire::Field<5, &OperatorState::is_searching>, wire::Field<8, &OperatorState::progress>,
      wire::Field<9, &OperatorState::summary>>;
};

/// An operator's subscription to one robot. It is idempotent, and repeated.
struct LeaseRequest {
  LeaseId lease_id{};
  LeaseAction action = LeaseAction::query;
  /// From the latest status. `acquire` has no effect unless both are still the robot's.
  InstanceId instance{};
  std::uint32_t term = 0;
  bool is_supervisor = false;       ///< Set by the gateway.
  std::uint64_t command_count = 0;  ///< The commands accepted under `lease_id`.
  bool is_command_route = false;    ///< Further commands may follow through this gateway.
  Milliseconds operator_rtt{};      ///< The round-trip time between the operator and this gateway.
  TakeoverHealth health;
  /// The most that the operator's applications can take, or 0 for no limit. The gateway lowers it
  /// to its send rate towards the operator.
  SendRate operator_rate;
  /// To a gateway, the robot's name. To a robot, the operator's, as authenticated by the gateway.
  std::string_view name;
  /// The channels that the operator's applications read.
  std::vector<ChannelId> read_channels;
  Milliseconds gateway_age{};  ///< Set by the gateway to the request's age bound there.
  OperatorState state;
  wire::Capabilities capabilities = wire::get_own_capabilities();  ///< The operator's.
  bool is_observing = false;  ///< It reads `read_channels` also while it does not hold the lease.
  std::vector<ChannelId> command_channels;   ///< On which an observer reads the holder's commands.
  std::vector<ChannelId> observed_channels;  ///< Set by the gateway to those of all its observers.
  /// Set by the gateway if a datagram of its applications may follow on the robot's connection.
  bool has_application_datagrams = false;
  wire::UnknownFields unknown_fields;

  [[nodiscard]] bool is_valid() const { return name.empty() || is_peer_name(name); }
  using Fields = wire::FieldList<
      wire::Field<1, &LeaseRequest::lease_id>, wire::Field<2, &LeaseRequest::action>,
      wire::Field<3, &LeaseRequest::instance>, wire::Field<4, &LeaseRequest::term>,
      wire::Field<5, &LeaseRequest::is_supervisor>, wire::Field<6, &LeaseRequest::command_count>,
      wire::Field<7, &LeaseRequest::is_command_route>, wire::Field<9, &LeaseRequest::operator_rtt>,
      wire::Field<10, &LeaseRequest::health>, wire::Field<11, &LeaseRequest::operator_rate>,
      wire::Field<12, &LeaseRequest::name>, wire::Field<13, &LeaseRequest::read_channels>,
      wire::Field<14, &LeaseRequest::gateway_age>, wire::Field<15, &LeaseRequest::state>,
      wire::Field<16, &LeaseRequest::capabilities>, wire::Field<17, &LeaseRequest::is_observing>,
      wire::Field<18, &LeaseRequest::command_channels>,
      wire::Field<19, &LeaseRequest::observed_channels>,
      wire::Field<65, &LeaseRequest::has_application_datagrams>>;
};

enum class LeaseEndReason : std::uint8_t { unknown, released, expired, preempted };
constexpr wire::EnumRange<LeaseEndReason> get_enum_range(LeaseEndReason /*value*/) {
  return {.last = LeaseEndReason::preempted, .fallback = LeaseEndReason::unknown};
}

/// What a robot knows of the commands of one lease, for their observers.
struct LeaseProgress {
  std::uint32_t term = 0;
  std::uint64_t lease_id_digest = 0;
  std::vector<SubstreamProgress> progress;
  /// The lease is of the previous process, and no request has said which commands that one has had.
  /// Afterwards, SubstreamProgress::holder_start is the first index that it cannot have had.
  bool has_unknown_start = false;
  wire::UnknownFields unknown_fields;

  using Fields = wire::FieldList<
      wire::Field<1, &LeaseProgress::term>, wire::Field<2, &LeaseProgress::lease_id_digest>,
      wire::Field<3, &LeaseProgress::progress>, wire::Field<4, &LeaseProgress::has_unknown_start>>;
};

/// A robot's answer to every LeaseRequest. It also starts each connection of a leased or observed
/// robot. It describes the latest lease, even if that has ended.
struct LeaseStatus {
  [[nodiscard]] bool is_held() const { return remaining_time.count() > 0; }

  RobotIdentity identity;
  /// A robot with the same key has just displaced this one from a gateway.
  bool has_duplicate = false;
  /// The connection from which only planned moves have led to the current one.
  Epoch first_epoch = 0;
  std::uint32_t term = 0;  ///< Counts the acquisitions of the instance's lease.
  LeaseId lease_id{};      ///< 0 after a release, and for every other operator.
  Milliseconds remaining_time{};
  bool is_supervisor = false;
  /// How many of the holder's commands are in gaps.
  std::uint64_t missed_command_count = 0;
  /// The shortest lifetime of the robot's channels.
  Milliseconds uplink_lifetime{};
  std::string_view operator_name;  ///< Empty if the robot knows of no lease.
  /// The channels on which the gateway's applications may send during a lease.
  std::vector<ChannelId> exempt_channels;
  /// What the robot's leg has added to the latest request's age bound. The gateway adds the
  /// `gateway_age` of each recipient's request.
  Milliseconds request_age{};
  /// The channels whose datagrams have a StreamHeader because a gateway has observers of them.
  std::vector<ChannelId> observed_channels;
  std::vector<SubstreamProgress> progress;  ///< Of the robot's datagrams.
  /// Set by the gateway, for an observer of commands, to that of the holder's latest request.
  /// `lease_progress` replaces it.
  std::vector<SubstreamProgress> command_progress;
  /// By how much the sequence numbers that the applications see are ahead of the connection's.
  std::uint32_t sequence_excess = 0;
  wire::Capabilities capabilities = wire::get_own_capabilities();  ///< The robot's.
  /// How many times the lease has ended in this instance. Its holder may renew it after an expiry.
  std::uint32_t end_count = 0;
  LeaseEndReason end_reason = LeaseEndReason::unknown;  ///< Of the latest of those.
  std::optional<LinkQuality> link_quality;  ///< Twice a second, and when a path fails or returns.
  /// Set by the gateway in place of `lease_id`, for another key with the name `operator_name`.
  std::uint64_t lease_id_digest = 0;
  /// Of the latest lease, and of recent ones in turn.
  std::vector<LeaseProgress> lease_progress;
  /// The digest of the closure that this status confirms, or 0. Release 0.5.0 has neither this
  /// nor `lease_progress`.
  std::optional<std::uint64_t> closed_lease_digest;
  wire::UnknownFields unknown_fields;

  [[nodiscard]] bool is_valid() const {
    return operator_name.empty() || is_peer_name(operator_name);
  }
  using Fields = wire::FieldList<
      wire::Field<1, &LeaseStatus::identity>, wire::Field<2, &LeaseStatus::has_duplicate>,
      wire::Field<4, &LeaseStatus::term>, wire::Field<5, &LeaseStatus::lease_id>,
      wire::Field<6, &LeaseStatus::remaining_time>, wire::Field<7, &LeaseStatus::is_supervisor>,
      wire::Field<8, &LeaseStatus::missed_command_count>,
      wire::Field<9, &LeaseStatus::uplink_lifetime>, wire::Field<10, &LeaseStatus::operator_name>,
      wire::Field<11, &LeaseStatus::exempt_channels>, wire::Field<12, &LeaseStatus::request_age>,
      wire::Field<13, &LeaseStatus::observed_channels>, wire::Field<15, &LeaseStatus::capabilities>,
      wire::Field<16, &LeaseStatus::end_count>, wire::Field<17, &LeaseStatus::end_reason>,
      wire::Field<18, &LeaseStatus::first_epoch>, wire::Field<19, &LeaseStatus::progress>,
      wire::Field<20, &LeaseStatus::command_progress>,
      wire::Field<21, &LeaseStatus::sequence_excess>, wire::Field<24, &LeaseStatus::link_quality>,
      wire::Field<25, &LeaseStatus::lease_progress>,
      wire::Field<26, &LeaseStatus::closed_lease_digest>,
      wire::Field<64, &LeaseStatus::lease_id_digest>>;
};

/// An application datagram from an operator, through a gateway, to a robot. A lease is a stream.
struct Command {
  LeaseId lease_id{};
  std::uint64_t number = 0;  ///< Counts the lease's commands from 0, for outcomes and logs.
  StreamHeader header;
  Payload payload;
  wire::UnknownFields unknown_fields;

  [[nodiscard]] bool is_valid() const { return payload.size() <= kMaxMessageSize; }
  using Fields =
      wire::FieldList<wire::Field<1, &Command::lease_id>, wire::Field<2, &Command::number>,
                      wire::Field<3, &Command::header>, wire::Field<4, &Command::payload>>;
};

/// Identifies one process of one robot. A gateway derives it, so no robot can use another's.
enum class StreamId : std::uint64_t {};
[[nodiscard]] StreamId get_stream_id(std::string_view robot_name, InstanceId instance);

/// An application datagram of a robot or of its driver, from a gateway to a subscriber. All
/// subscribers get the same bytes. The robot sends `header` as the datagram's relay header.
struct RelayedDatagram {
  StreamId stream{};
  StreamHeader header;
  Payload payload;
  /// For a command, one more than the LeaseStatus::term of its lease. Otherwise 0.
  std::uint64_t command_term = 0;

  [[nodiscard]] bool is_valid() const { return payload.size() <= kMaxMessageSize; }
  using Fields = wire::FieldList<
      wire::Field<1, &RelayedDatagram::stream>, wire::Field<2, &RelayedDatagram::header>,
      wire::Field<3, &RelayedDatagram::payload>, wire::Field<4, &RelayedDatagram::command_term>>;
};

/// A robot's control message, from a gateway to an operator.
struct RelayedMessage {
  Epoch epoch = 0;  ///< Of the robot's connection.
  Payload message;
  std::string_view robot_name;

  using Fields = wire::FieldList<wire::Field<1, &RelayedMessage::epoch>,
                                 wire::Field<2, &RelayedMessage::message>,
                                 wire::Field<3, &RelayedMessage::robot_name>>;
};

/// Tells an operator that the robot's connection to this gateway has ended, or that no datagram of
/// it follows because the robot has moved.
struct RelayedReset {
  Epoch epoch = 0;
  Reset reset;
  std::string_view robot_name;

  using Fields =
      wire::FieldList<wire::Field<1, &RelayedReset::epoch>, wire::Field<2, &RelayedReset::reset>,
                      wire::Field<3, &RelayedReset::robot_name>>;
};

/// What a gateway did with a LeaseRequest, in the order of the request's progress.
enum class RequestProgress : std::uint8_t {
  not_operator,
  unknown_robot,
  not_permitted,  ///< The sender may not observe the robot, or may do nothing else.
  elsewhere,      ///< The robot is not here, and the request is parked until it arrives.
  idle_standby,   ///< The robot has a standby connection here, or has just connected.
  standby,        ///< The robot is about to move here, because its gateway is silent.
  robot_silent,
  forwarded
};
constexpr wire::EnumRange<RequestProgress> get_enum_range(RequestProgress /*value*/) {
  return {.last = RequestProgress::forwarded};
}

/// A gateway's answer to a LeaseRequest. The robot's status is the only answer to the holder, and
/// to an observer's repeated request.
struct GatewayAnswer {
  RequestProgress progress = RequestProgress::forwarded;
  bool is_supervisor = false;  ///< The role of the request's sender.
  std::string_view robot_name;
  bool is_outside_grant = false;  ///< With `not_permitted`: the sender may not even observe.

  using Fields = wire::FieldList<
      wire::Field<1, &GatewayAnswer::progress>, wire::Field<2, &GatewayAnswer::is_supervisor>,
      wire::Field<3, &GatewayAnswer::robot_name>, wire::Field<4, &GatewayAnswer::is_outside_grant>>;
};

/// Tells an operator of datagrams that a gateway or the robot has refused or discarded.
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

/// From a gateway to a robot. It only takes a sequence number. See LeaseStatus::sequence_excess.
struct Padding {
  using Fields = wire::FieldList<>;
};

/// From an operator to a gateway that has announced wire::kGrantCapability. It is repeated.
struct GrantRenewal {
  std::uint64_t version = 0;  ///< Counts the operator's credentials.
  Payload credential;

  using Fields = wire::FieldList<wire::Field<1, &GrantRenewal::version>,
                                 wire::Field<2, &GrantRenewal::credential>>;
};

/// The answer to a GrantRenewal. After an error, the previous grant stays.
struct GrantAnswer {
  std::uint64_t version = 0;
  GrantError error = GrantError::none;

  using Fields =
      wire::FieldList<wire::Field<1, &GrantAnswer::version>, wire::Field<2, &GrantAnswer::error>>;
};

/// The index of the alternative is the message's type: append new types at the end.
using ControlMessage = std::variant<Unsupported, LeaseRequest, LeaseStatus, Command, RelayedMessage,
                                    RelayedReset, GatewayAnswer, RelayedDatagram, DropReport,
                                    RelayedLoss, Padding, GrantRenewal, GrantAnswer>;

using EncodedMessage = std::vector<std::byte>;

[[nodiscard]] EncodedMessage encode_control_message(const ControlMessage& message);
void append_control_message(const ControlMessage& message, BatchBuffer& batch);
/// The result refers to `bytes`. For a message that cannot be decoded, returns the answer to send.
[[nodiscard]] Result<ControlMessage, Unsupported> decode_control_message(Payload bytes);

/// Appends `payload` with `header` as its relay header. See SendOptions::has_relay_header.
void append_stream_datagram(const StreamHeader& header, Payload payload, BatchBuffer& batch);
[[nodiscard]] std::optional<StreamHeader> decode_stream_header(Payload relay_header);

/// Returns the cause and the remedy of an `answer` from the peer `peer_name`.
[[nodiscard]] std::string describe_unsupported(const Unsupported& answer,
                                               std::string_view peer_name);

}  // namespace mpdgram::takeover
