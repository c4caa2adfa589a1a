#pragma once

// The messages between a local client and one worker of a daemon. A PeerId in them is the worker's,
// a SendId is the client's, and times are host times.

#include <string>
#include <variant>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "mpdgram/events.h"
#include "mpdgram/statistics.h"
#include "runtime/ipc/claim_table.h"

namespace mpdgram::ipc {

/// Changes with the encoding of any message, the public types inside them included.
inline constexpr std::uint32_t kProtocolVersion = 2;

/// A client's first message, which it sends once.
struct Subscription {
  std::vector<ChannelId> channels;
  std::vector<std::string> robots;
};

/// SendOptions with a definite capture time, so that the time in the socket counts as age.
struct BatchOptions {
  ChannelId channel = 0;
  Priority priority = Priority::normal;
  Duration lifetime{};
  TimePoint capture_time;
  std::uint16_t subchannel = 0;
};

struct SendRequest {
  static constexpr std::size_t kInlinePayloadCount = 16;

  PeerId peer{};
  SendId first_send_id{};
  BatchOptions options;
  absl::InlinedVector<Payload, kInlinePayloadCount> payloads;
};

/// Has the parameters of Client::request_rate_share.
struct RateRequest {
  PeerId peer{};
  std::uint64_t max_bits_per_second = 0;
};

using ClientMessage = std::variant<Subscription, SendRequest, RateRequest>;

/// Follows the events that describe the connections at the time of the Subscription.
struct SubscriptionReply {};

struct SendReply {
  SendId first_send_id{};
  std::uint64_t count = 0;
  bool is_accepted = false;
  RefusalReason refusal_reason = RefusalReason::would_block;
};

struct RateReply {
  RateRequest request;
  SendRate rate;
};

/// Precedes the first other message about `peer`. A robot daemon repeats it before the Connected or
/// Rejected of another gateway. Existing connections keep their identity.
struct PeerIdentity {
  PeerId peer{};
  Peer identity;
};

struct BatchPosition {
  Priority priority = Priority::normal;
  bool starts_batch = true;
  bool ends_batch = true;
};

struct DatagramSource {
  PeerId peer{};
  Epoch epoch{};
  SequenceNumber sequence{};
  ChannelId channel = 0;
  BatchPosition position;
};

/// A datagram, which the client may return from receive only after it has taken the claim.
struct DatagramOffer {
  ClaimNumber claim = 0;
  DatagramSource source;
  TimePoint capture_time;  ///< At or before the true capture time.
  TimePoint deadline;      ///< At or before the true deadline.
  Payload payload;
};

using DaemonMessage =
    std::variant<SubscriptionReply, SendReply, RateReply, PeerIdentity, DatagramOffer, Event>;

/// Returns true if the client that gets `report` is owed a Writable event.
[[nodiscard]] inline bool reports_would_block(const OutcomeReport& report) {
  return report.outcome == Outcome::refused && report.refusal_reason == RefusalReason::would_block;
}

}  // namespace mpdgram::ipc
