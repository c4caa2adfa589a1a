#pragma once

// The messages between a local client and one worker of a daemon. A PeerId in them is the worker's,
// a SendId is the client's, and times are host times.

#include <string>
#include <variant>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "core/wire/capabilities.h"
#include "core/wire/fields.h"
#include "mpdgram/events.h"
#include "mpdgram/result.h"
#include "mpdgram/statistics.h"
#include "runtime/ipc/claim_table.h"

namespace mpdgram::ipc {

/// Messages gain fields and types without a new version; see docs/reference/protocol.md.
inline constexpr std::uint32_t kProtocolVersion = 3;

/// Follows the header of an AttachResponse.
struct DaemonDescription {
  wire::Capabilities capabilities = wire::get_own_capabilities();

  using Fields = wire::FieldList<wire::Field<1, &DaemonDescription::capabilities>>;
};

/// A client's first message, which it sends once.
struct Subscription {
  std::vector<ChannelId> channels;
  std::vector<std::string> robots;
  wire::Capabilities capabilities = wire::get_own_capabilities();

  using Fields = wire::FieldList<wire::Field<1, &Subscription::channels>,
                                 wire::Field<2, &Subscription::robots>,
                                 wire::Field<3, &Subscription::capabilities>>;
};

/// The conversion of a priority that may be invalid. Such a request gets a refusal.
struct AsUncheckedPriority {
  using Encoded = std::uint8_t;

  static Encoded to_encoded(Priority priority) { return static_cast<Encoded>(priority); }
  static void from_encoded(Encoded value, Priority& priority) { priority = Priority{value}; }
};

/// SendOptions with a definite capture time, so that the time in the socket counts as age.
struct BatchOptions {
  ChannelId channel = 0;
  Priority priority = Priority::normal;
  Duration lifetime{};
  TimePoint capture_time;
  std::uint16_t subchannel = 0;

  using Fields = wire::FieldList<wire::Field<1, &BatchOptions::channel>,
                                 wire::Field<2, &BatchOptions::priority, AsUncheckedPriority>,
                                 wire::Field<3, &BatchOptions::lifetime>,
                                 wire::Field<4, &BatchOptions::capture_time>,
                                 wire::Field<5, &BatchOptions::subchannel>>;
};

struct SendRequest {
  static constexpr std::size_t kInlinePayloadCount = 16;

  PeerId peer{};
  SendId first_send_id{};
  BatchOptions options;
  absl::InlinedVector<Payload, kInlinePayloadCount> payloads;

  using Fields = wire::FieldList<
      wire::Field<1, &SendRequest::peer>, wire::Field<2, &SendRequest::first_send_id>,
      wire::Field<3, &SendRequest::options>, wire::Field<4, &SendRequest::payloads>>;
};

/// Has the parameters of Client::request_rate_share.
struct RateRequest {
  PeerId peer{};
  std::uint64_t max_bits_per_second = 0;

  using Fields = wire::FieldList<wire::Field<1, &RateRequest::peer>,
                                 wire::Field<2, &RateRequest::max_bits_per_second>>;
};

enum class AccessAction : std::uint8_t { acquire_lease, release_lease, observe, unobserve };
constexpr wire::EnumRange<AccessAction> get_enum_range(AccessAction /*value*/) {
  return {.last = AccessAction::unobserve};
}

/// For an operator daemon. It is answered with a ControlReply.
struct AccessRequest {
  AccessAction action{};
  std::string robot_name;
  TimePoint deadline;  ///< When the client stops waiting. A later request starts nothing.

  using Fields = wire::FieldList<wire::Field<1, &AccessRequest::action>,
                                 wire::Field<2, &AccessRequest::robot_name>,
                                 wire::Field<3, &AccessRequest::deadline>>;
};

/// For a robot daemon. It is answered with a ControlReply.
struct PathHint {
  std::string path_name;
  std::optional<std::uint32_t> priority;
  std::optional<bool> is_available;
  std::optional<std::uint64_t> queued_bytes;
  TimePoint expiry;

  using Fields =
      wire::FieldList<wire::Field<1, &PathHint::path_name>, wire::Field<2, &PathHint::priority>,
                      wire::Field<3, &PathHint::is_available>,
                      wire::Field<4, &PathHint::queued_bytes>, wire::Field<5, &PathHint::expiry>>;
};

/// The index of the alternative is the message's type: append new types at the end.
using ClientMessage = std::variant<Subscription, SendRequest, RateRequest, AccessRequest, PathHint>;

/// Follows the events that describe the connections at the time of the Subscription.
struct SubscriptionReply {
  using Fields = wire::FieldList<>;
};

struct SendReply {
  SendId first_send_id{};
  std::uint64_t count = 0;
  bool is_accepted = false;
  RefusalReason refusal_reason = RefusalReason::would_block;

  using Fields =
      wire::FieldList<wire::Field<1, &SendReply::first_send_id>, wire::Field<2, &SendReply::count>,
                      wire::Field<3, &SendReply::is_accepted>,
                      wire::Field<4, &SendReply::refusal_reason>>;
};

struct RateReply {
  RateRequest request;
  SendRate rate;

  using Fields =
      wire::FieldList<wire::Field<1, &RateReply::request>, wire::Field<2, &RateReply::rate>>;
};

struct ControlReply {
  std::optional<Error> error;

  using Fields = wire::FieldList<wire::Field<1, &ControlReply::error>>;
};

/// Precedes the first other message about `peer`. A robot daemon repeats it before the Connected or
/// Rejected of another gateway. Existing connections keep their identity.
struct PeerIdentity {
  PeerId peer{};
  Peer identity;

  using Fields =
      wire::FieldList<wire::Field<1, &PeerIdentity::peer>, wire::Field<2, &PeerIdentity::identity>>;
};

struct BatchPosition {
  Priority priority = Priority::normal;
  bool starts_batch = true;
  bool ends_batch = true;

  using Fields = wire::FieldList<wire::Field<1, &BatchPosition::priority>,
                                 wire::Field<2, &BatchPosition::starts_batch>,
                                 wire::Field<3, &BatchPosition::ends_batch>>;
};

struct DatagramSource {
  PeerId peer{};
  Epoch epoch{};
  SequenceNumber sequence{};
  ChannelId channel = 0;
  BatchPosition position;

  using Fields =
      wire::FieldList<wire::Field<1, &DatagramSource::peer>, wire::Field<2, &DatagramSource::epoch>,
                      wire::Field<3, &DatagramSource::sequence>,
                      wire::Field<4, &DatagramSource::channel>,
                      wire::Field<5, &DatagramSource::position>>;
};

/// A datagram, which the client may return from receive only after it has taken the claim.
struct DatagramOffer {
  ClaimNumber claim = 0;
  DatagramSource source;
  TimePoint capture_time;  ///< At or before the true capture time.
  TimePoint deadline;      ///< At or before the true deadline.
  Payload payload;

  using Fields =
      wire::FieldList<wire::Field<1, &DatagramOffer::claim>, wire::Field<2, &DatagramOffer::source>,
                      wire::Field<3, &DatagramOffer::capture_time>,
                      wire::Field<4, &DatagramOffer::deadline>,
                      wire::Field<5, &DatagramOffer::payload>>;
};

/// Append new types at the end, also to EventDetail. A client skips a type that it does not know.
using DaemonMessage = std::variant<SubscriptionReply, SendReply, RateReply, PeerIdentity,
                                   DatagramOffer, Event, ControlReply>;

/// Returns true if the client that gets `report` is owed a Writable event.
[[nodiscard]] inline bool reports_would_block(const OutcomeReport& report) {
  return report.outcome == Outcome::refused && report.refusal_reason == RefusalReason::would_block;
}

}  // namespace mpdgram::ipc
