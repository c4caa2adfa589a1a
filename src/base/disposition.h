#pragma once

#include <cstdint>

#include "base/log_record.h"
#include "mpdgram/statistics.h"

namespace mpdgram {

/// What became of a datagram that a forwarding receiver took.
enum class Disposition : std::uint8_t {
  delivered,   ///< An application got it.
  dropped,     ///< No application got it. The log records a gap.
  unknown,     ///< Neither can be proved. The log records nothing, and it counts as missed.
  unobserved,  ///< Sent to another host without any error. Like `unknown`, but not missed.
  unread,      ///< No application reads its channel. Like `dropped`, but it is not missed.
};

/// `unobserved` counts as handed to the application. Otherwise one lost datagram would be a miss
/// ratio of 100%.
inline void count_disposition(Disposition disposition, DatagramCounters& counters) {
  if (disposition == Disposition::delivered || disposition == Disposition::unobserved) {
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
};

}  // namespace mpdgram
