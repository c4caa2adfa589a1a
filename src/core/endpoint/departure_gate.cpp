#include "core/endpoint/departure_gate.h"

namespace mpdgram::endpoint {
namespace {

using namespace std::chrono_literals;

/// Of a waiting datagram's lifetime: the link's own queue, and the receiver's time to read it.
constexpr Duration kDrainMargin = 40ms;
/// A queue of this length is short even if the round trip leaves no time.
constexpr Duration kMinQueueBudget = 10ms;
/// A periodic source's next long batch keeps the gate closed from the first time before it is due,
/// which covers a switch, until the second time after.
constexpr Duration kSwitchDuration = 250ms;
constexpr Duration kPeriodTolerance = 30ms;

}  // namespace

bool DepartureGate::record_offer(TimePoint now, Batch batch, Duration lifetime) {
  min_lifetime_ = std::min(min_lifetime_, lifetime);
  if (lifetime <= std::max(min_lifetime_, kDefaultLifetime)) {
    return false;  // The batch does not outlive the datagrams that may have to wait for it.
  }
  std::size_t byte_count = 0;
  for (const Payload payload : batch) {
    byte_count += send::count_packet_bytes(payload.size());
  }
  if (!is_queue_long(now, byte_count)) {
    return false;
  }
  if (!std::exchange(has_long_queue_, true)) {
    long_batch_interval_ = now - std::exchange(long_batch_time_, now);
  }
  return true;
}

void DepartureGate::update_state(TimePoint now) {
  if (has_long_queue_ && !is_queue_long(now, 0)) {
    has_long_queue_ = false;
    long_queue_end_time_ = now;
  }
}

bool DepartureGate::is_open(TimePoint now) const {
  const Duration time_to_next_batch = long_batch_interval_ - (now - long_batch_time_);
  return !has_long_queue_ &&
         (now - long_queue_end_time_ < kPeriodTolerance || time_to_next_batch > kSwitchDuration ||
          time_to_next_batch < -kPeriodTolerance);
}

bool DepartureGate::is_queue_long(TimePoint now, std::size_t additional_bytes) const {
  // The datagrams that pass the queue may take half of the link.
  const Duration budget = (min_lifetime_ - connection_.get_rtt_range().max - kDrainMargin) / 2;
  return connection_.get_transfer().estimate_queue_time(now, additional_bytes) >
         std::max(budget, kMinQueueBudget);
}

}  // namespace mpdgram::endpoint
