#pragma once

#include <cstdint>

#include "base/log_record.h"
#include "mpdgram/statistics.h"

namespace mpdgram {

/// What became of a datagram that a forwarding receiver took.
enum class Disposition : std::uint8_t {
  delivered,  ///< An application got it.
  dropped,    ///< No application got it. The log records a gap.
  unknown,    ///< Neither can be proved. The log records nothing, and it counts as missed.
  forwarded,  ///< Sent in time to a plain UDP socket, which cannot confirm a read. It is logged.
  relayed,  ///< Sent on a second leg, where its outcome is unknown. Like `unknown`, but not missed.
  unread,   ///< No application reads its channel. Like `dropped`, but it is not missed.
};

/// Returns true if the receiver has done all that it can for the datagram.
[[nodiscard]] constexpr bool is_success(Disposition disposition) {
  return disposition == Disposition::delivered || disposition == Disposition::forwarded;
}

/// Returns the log record for a `disposition` other than `unknown` and `relayed`, which have none.
[[nodiscard]] constexpr RangeKind get_range_kind(Disposition disposition) {
  if (disposition == Disposition::forwarded) {
    return RangeKind::forwarded;
  }
  return disposition == Disposition::delivered ? RangeKind::delivered : RangeKind::gap;
}

/// `relayed` counts as handed to the application. Otherwise one lost datagram would be a miss
/// ratio of 100%.
inline void count_disposition(Disposition disposition, DatagramCounters& counters) {
  if (is_success(disposition) || disposition == Disposition::relayed) {
    ++counters.delivered;
  } else if (disposition != Disposition::unread) {
    ++counters.missed;
  }
}

/// Identifies a taken datagram, also after its connection has ended.
struct DeliveryId {
  ConnectionId connection_id{};
  SequenceNumber sequence = 0;
  ChannelId channel = 0;
};

/// A received datagram that has neither a log record nor an outcome until it is settled.
struct TakenDatagram {
  Datagram datagram;
  DeliveryId id;
  Payload relay_header;  ///< With its size byte, or empty. See SendOptions::has_relay_header.
};

}  // namespace mpdgram
