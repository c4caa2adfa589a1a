#pragma once

// The suboptions of option 125: the path management that RFC 9897 has no option for.

#include <cstdint>
#include <optional>
#include <variant>

#include <boost/container/static_vector.hpp>

#include "base/channel_set.h"
#include "base/operator_presence.h"
#include "core/wire/fields.h"
#include "core/wire/options.h"
#include "core/wire/path_summary.h"
#include "core/wire/transfer_options.h"
#include "mpdgram/events.h"
#include "mpdgram/policy.h"
#include "mpdgram/statistics.h"

namespace mpdgram::wire {

/// On a join Request, the number that selects the subflow's keys. Before an MP_PRIO, the subflow
/// that the priority applies to instead of the carrying one.
struct SubflowNumber {
  std::uint64_t number = 0;  ///< 48 bits. The low 16 are the subflow identifier.

  [[nodiscard]] bool is_valid() const { return number <= kSequenceMask; }
  using Fields = FieldList<Field<1, &SubflowNumber::number>>;
  friend bool operator==(const SubflowNumber&, const SubflowNumber&) = default;
};

inline constexpr std::size_t kMaxPathNameSize = 64;

/// The robot's description of a subflow's path, on the Ack of the subflow's handshake.
struct PathInfo {
  std::uint8_t priority = kDefaultPathPriority;
  bool is_metered = false;
  boost::container::static_vector<char, kMaxPathNameSize> name;

  [[nodiscard]] bool is_valid() const { return priority <= kMaxPathPriority; }
  using Fields = FieldList<Field<1, &PathInfo::priority>, Field<2, &PathInfo::is_metered>,
                           Field<3, &PathInfo::name>>;
  friend bool operator==(const PathInfo&, const PathInfo&) = default;
};

/// Sent in a Sync to a new address of the robot, and echoed in the SyncAck.
struct AddressChallenge {
  std::uint64_t token = 0;

  using Fields = FieldList<Field<1, &AddressChallenge::token>>;
  friend bool operator==(const AddressChallenge&, const AddressChallenge&) = default;
};

enum class SettingKind : std::uint8_t { profile, weight, relay_delay };
constexpr EnumRange<SettingKind> get_enum_range(SettingKind /*value*/) {
  return {.last = SettingKind::relay_delay};
}
inline constexpr std::size_t kSettingKindCount = 3;
inline constexpr Duration kRelayDelayUnit = std::chrono::milliseconds{4};

/// A value that either end may set for both. The greatest `version` wins.
struct Setting {
  SettingKind kind = SettingKind::profile;
  std::uint32_t version = 0;
  std::uint8_t value = 0;

  [[nodiscard]] bool is_valid() const;
  using Fields =
      FieldList<Field<1, &Setting::kind>, Field<2, &Setting::version>, Field<3, &Setting::value>>;
  friend bool operator==(const Setting&, const Setting&) = default;
};

/// A robot must follow a `drain`. The other causes are migration offers. The robot makes an
/// offer by itself with the cause `fault`, after a ServiceNotice, and with the cause `distance`.
enum class MoveCause : std::uint8_t { drain, imbalance, overload, fault, distance, loss };
constexpr EnumRange<MoveCause> get_enum_range(MoveCause /*value*/) {
  return {.last = MoveCause::loss};
}

/// A share of lost datagrams and its standard error, in units of 1 / kScale.
struct alignas(4) LossEstimate {
  static constexpr double kScale = 10'000;

  std::uint16_t ratio = 0;
  std::uint16_t error = 0;

  /// Both arguments must be from 0 to 1.
  [[nodiscard]] static LossEstimate make(double ratio, double error) {
    return {static_cast<std::uint16_t>(ratio * kScale), static_cast<std::uint16_t>(error * kScale)};
  }
  [[nodiscard]] double get_ratio() const { return ratio / kScale; }
  [[nodiscard]] double get_error() const { return error / kScale; }
  using Fields = FieldList<Field<1, &LossEstimate::ratio>, Field<2, &LossEstimate::error>>;
  friend bool operator==(const LossEstimate&, const LossEstimate&) = default;
};

/// What another gateway compares with its own state, to decide on a migration offer.
struct GatewayCondition {
  /// The datagrams per second of all peers in both directions, and an allowance for each robot.
  std::uint32_t load = 0;
  std::uint32_t robot_load = 0;  ///< This robot's part of `load`.
  /// What most robots lose: a low estimate for the cause `loss`, and otherwise a high one.
  LossEstimate uplink_loss;
  LossEstimate downlink_loss;

  using Fields =
      FieldList<Field<1, &GatewayCondition::load>, Field<2, &GatewayCondition::robot_load>,
                Field<3, &GatewayCondition::uplink_loss>,
                Field<4, &GatewayCondition::downlink_loss>>;
  friend bool operator==(const GatewayCondition&, const GatewayCondition&) = default;
};

/// The gateway asks the robot to connect to another one.
struct MoveRequest {
  MoveCause cause = MoveCause::drain;
  GatewayCondition condition;

  [[nodiscard]] bool is_valid() const {
    return cause != MoveCause::fault && cause != MoveCause::distance;
  }
  using Fields = FieldList<Field<1, &MoveRequest::cause>, Field<2, &MoveRequest::condition>>;
  friend bool operator==(const MoveRequest&, const MoveRequest&) = default;
};

/// How far one end of a connection has come. It never goes back. The phases from `switching` on
/// concern the downlink, and are a sequence of their own.
enum class Phase : std::uint8_t {
  standby,    ///< The robot does not use the connection yet.
  active,     ///< The robot uses it.
  leaving,    ///< The robot has transmitted its last datagram on it.
  flushed,    ///< The gateway has settled or given up each of those datagrams.
  switching,  ///< The robot asks the gateway to accept no more datagrams for it.
  relaying,   ///< The gateway has transmitted the last datagram of its applications.
  finished,   ///< The gateway has transmitted its last datagram.
};
constexpr EnumRange<Phase> get_enum_range(Phase /*value*/) { return {.last = Phase::finished}; }

/// A datagram from the robot's new gateway waits at the robot for the end of the old downlink. It
/// can do so if it meets either bound. Zeros mean that it need not wait.
struct DownlinkHold {
  Timestamp end_time{};  ///< On the robot's clock, like the deadline that the datagram carries.
  Duration max_wait{};   ///< From the offer to the deadline. The wire has whole milliseconds.

  using Fields = FieldList<Field<1, &DownlinkHold::end_time>,
                           Field<2, &DownlinkHold::max_wait, InMilliseconds>>;
  friend bool operator==(const DownlinkHold&, const DownlinkHold&) = default;
};

struct PhaseNotice {
  [[nodiscard]] bool is_for_downlink() const { return phase >= Phase::switching; }

  Phase phase = Phase::standby;
  std::uint64_t sent_count = 0;  ///< 48 bits: how many datagrams the sender has transmitted.
  std::uint8_t slot_mask = 0;    ///< The slots on which some of them may be in flight.
  DownlinkHold hold;             ///< Zeros except with Phase::active.
  /// With Phase::flushed, its exceptions by MoveTiming::get_channel_bit: a stalled application may
  /// still read datagrams of these channels.
  std::uint16_t unsettled_mask = 0;
  ChannelSet unsettled_channels;  ///< The same exactly. If it is empty, the mask applies.

  [[nodiscard]] bool is_valid() const { return sent_count <= kSequenceMask; }
  using Fields =
      FieldList<Field<1, &PhaseNotice::phase>, Field<2, &PhaseNotice::sent_count>,
                Field<3, &PhaseNotice::slot_mask>, Field<4, &PhaseNotice::hold>,
                Field<5, &PhaseNotice::unsettled_mask>, Field<6, &PhaseNotice::unsettled_channels>>;
  friend bool operator==(const PhaseNotice&, const PhaseNotice&) = default;
};

/// Accompanies MP_CLOSE and MP_FAST_CLOSE.
struct CloseReason {
  ResetReason reason = ResetReason::closed;  ///< As the sender reports it to its application.

  [[nodiscard]] bool is_valid() const { return reason != ResetReason::daemon_lost; }
  using Fields = FieldList<Field<1, &CloseReason::reason>>;
  friend bool operator==(const CloseReason&, const CloseReason&) = default;
};

/// Identifies a gateway list. As an option, the sender's. All zeros: there is none.
struct GatewayListId {
  std::uint64_t version = 0;
  std::array<std::byte, 16> digest{};
  std::array<std::byte, 32> revoked_authority{};  ///< A public key, or zeros.

  using Fields = FieldList<Field<1, &GatewayListId::version>, Field<2, &GatewayListId::digest>,
                           Field<3, &GatewayListId::revoked_authority>>;
  friend bool operator==(const GatewayListId&, const GatewayListId&) = default;
};

/// In an MP_CONFIRM, replaces a message that arrived but could not be decoded.
struct UnsupportedMessage {
  std::uint64_t subtype = 0;

  using Fields = FieldList<Field<1, &UnsupportedMessage::subtype>>;
  friend bool operator==(const UnsupportedMessage&, const UnsupportedMessage&) = default;
};

/// What the robot is about to do with this connection.
enum class MoveIntent : std::uint8_t {
  none,
  activate,        ///< Its current gateway is silent.
  leave,           ///< The gateway answers with PathSummaries once its send queue allows the move.
  leave_urgently,  ///< The gateway also refuses the batches that would delay that answer.
};
constexpr EnumRange<MoveIntent> get_enum_range(MoveIntent /*value*/) {
  return {.last = MoveIntent::leave_urgently};
}

/// The value is the only field of its message.
template <>
struct Schema<MoveIntent> {
  using Fields = FieldList<Field<1, std::identity{}>>;
};

/// A set of the services that a gateway provides, one per bit.
using ServiceSet = std::uint32_t;
inline constexpr ServiceSet kLogService = 1U << 31U;
/// These two are only for the metrics. A GatewayCondition states the loss.
inline constexpr ServiceSet kUplinkService = 1U << 30U;
inline constexpr ServiceSet kDownlinkService = 1U << 29U;
/// The lower bits stand for the applications, by their channel modulo this number.
inline constexpr unsigned kChannelServiceCount = 29;
inline constexpr ServiceSet kChannelServices = (1U << kChannelServiceCount) - 1;

[[nodiscard]] constexpr ServiceSet get_channel_service(std::size_t channel) {
  return 1U << (channel % kChannelServiceCount);
}

/// Which of the services that the robot uses work at its gateway, and which fail.
struct ServiceNotice {
  ServiceSet working = 0;
  ServiceSet failing = 0;

  using Fields = FieldList<Field<1, &ServiceNotice::working>, Field<2, &ServiceNotice::failing>>;
  friend bool operator==(const ServiceNotice&, const ServiceNotice&) = default;
};

/// The channels that the applications behind the gateway read.
struct ReaderNotice {
  ChannelSet channels;
  ChannelSet new_channels;   ///< Those with a new reader since the previous notice.
  std::uint32_t number = 0;  ///< Counts the notices of a connection from 1.

  using Fields = FieldList<Field<1, &ReaderNotice::channels>, Field<2, &ReaderNotice::new_channels>,
                           Field<3, &ReaderNotice::number>>;
  friend bool operator==(const ReaderNotice&, const ReaderNotice&) = default;
};

/// A fault of a subflow's uplink.
struct UplinkFault {
  std::uint16_t subflow_id = 0;
  PathStatus status = PathStatus::slow;  ///< `slow`, `lossy` or `failed`.
  std::uint8_t loss_percent = 0;

  [[nodiscard]] bool is_valid() const {
    return (status == PathStatus::slow || status == PathStatus::lossy ||
            status == PathStatus::failed) &&
           loss_percent <= 100;
  }
  using Fields = FieldList<Field<1, &UplinkFault::subflow_id>, Field<2, &UplinkFault::status>,
                           Field<3, &UplinkFault::loss_percent>>;
  friend bool operator==(const UplinkFault&, const UplinkFault&) = default;
};

/// What only the robot can observe, for the gateway's status. The counts have 48 bits, and are of
/// the whole connection.
struct HealthReport {
  std::uint64_t missed_count = 0;  ///< Downlink datagrams that were lost or late.
  std::array<std::uint64_t, kRefusalReasonCount> refused_counts{};  ///< Uplink datagrams.
  boost::container::static_vector<UplinkFault, kMaxSubflows> faults;
  /// The names of the paths without a subflow, each followed by a line feed, as far as they fit.
  boost::container::static_vector<char, 96> unjoined_paths;

  [[nodiscard]] bool is_valid() const;
  using Fields =
      FieldList<Field<1, &HealthReport::missed_count>, Field<2, &HealthReport::refused_counts>,
                Field<3, &HealthReport::faults>, Field<4, &HealthReport::unjoined_paths>>;
  friend bool operator==(const HealthReport&, const HealthReport&) = default;
};

/// Tells a standby connection whether the robot's operator could follow it to this gateway. The
/// current connection gets only `observer_count`.
struct OperatorNotice {
  OperatorPresence presence = OperatorPresence::absent;
  Duration rtt{};  ///< Between the gateway and the operator. The wire has whole milliseconds.
  std::uint32_t observer_count = 0;  ///< Of the robot's observers whose requests arrive here.

  using Fields =
      FieldList<Field<1, &OperatorNotice::presence>, Field<2, &OperatorNotice::rtt, InMilliseconds>,
                Field<3, &OperatorNotice::observer_count>>;
  friend bool operator==(const OperatorNotice&, const OperatorNotice&) = default;
};

/// The index of each alternative is its subtype: append new ones at the end.
using ControlOption =
    std::variant<SubflowNumber, PathInfo, AddressChallenge, Setting, MoveRequest, CloseReason,
                 PhaseNotice, GatewayListId, OperatorNotice, UnsupportedMessage, MoveIntent,
                 ServiceNotice, ReaderNotice, PathSummaries, HealthReport>;

void encode_option(const ControlOption& option, ByteWriter& writer);
/// Returns nothing if `option` has another type or cannot be decoded.
[[nodiscard]] std::optional<ControlOption> decode_control_option(const Option& option);

}  // namespace mpdgram::wire
