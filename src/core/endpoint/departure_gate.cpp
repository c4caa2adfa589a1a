#include "core/endpoint/departure_gate.h"

namespace mpdgram::endpoint {
namespace {

using namespace std::chrono_literals;

/// Of a waiting datagram's lifetime: the link's own queue, and the receiver's time to read it.
constexpr Duration kDrainMargin = 40ms;
/// A queue of this length is short even if the round trip leaves no time.
constexpr Duration kMinQueueBudget = 10ms;
/// A batch that has stayed in the queue for this long shows that its size makes the queue long.
constexpr Duration kSlowBatchTime = 100ms;
constexpr Duration kSlowBatchMemory = 5s;
/// A periodic source's next long batch keeps the gate closed from the first time before it is due,
/// which covers a switch, until the second time after.
constexpr Duration kSwitchDuration = 250ms;
constexpr Duration kPeriodTolerance = 30ms;
/// How far a batch may exceed the recent flush times during a move.
constexpr Duration kFlushTimeTolerance = 5ms;

}  // namespace

bool DepartureGate::admit_offer(TimePoint now, Batch batch, const SendOptions& options) {
  min_lifetime_ = std::min(min_lifetime_, options.lifetime);
  min_remaining_lifetime_.add_sample(now,
                                     options.capture_time.value_or(now) + options.lifetime - now);
  std::size_t byte_count = 0;
  for (const Payload payload : batch) {
    byte_count += send::count_packet_bytes(payload.size());
  }
  // Any other batch does not outlive the datagrams that may have to wait for it.
  const bool has_long_lifetime = options.lifetime > std::max(min_lifetime_, kDefaultLifetime);
  const bool was_slow =
      now < slow_batch_.time + kSlowBatchMemory && byte_count >= slow_batch_.byte_count;
  const bool is_long = has_long_lifetime && (was_slow || is_queue_long(now, byte_count));
  // Only commit_timing needs this costly estimate, and a robot never calls that.
  const connection::Transfer& transfer = connection_.get_transfer();
  const Duration flush_time =
      transfer.is_robot() ? 0s : transfer.estimate_flush_time(now, byte_count);
  // Refusing a small batch shortens the wait only if the queue consists of such batches.
  if (is_limited_ &&
      (is_long || (flush_time > flush_time_limit_ && options.priority != Priority::high)) &&
      (byte_count > send::kMaxSmallBatchBytes ||
       (!queued_batch_ && is_queue_long(now, byte_count)))) {
    return false;
  }
  if (has_long_lifetime && byte_count > send::count_packet_bytes(kMaxPayloadSize)) {
    queued_batch_ = {now, byte_count};
  }
  if (is_long && !std::exchange(has_long_queue_, true)) {
    long_batch_interval_ = now - std::exchange(long_batch_time_, now);
  }
  if (!has_long_queue_ && now - long_queue_end_time_ > kDefaultLifetime) {
    max_flush_time_.add_sample(now, flush_time);
  }
  return true;
}

void DepartureGate::set_limited(bool is_limited) {
  is_limited_ = is_limited;
  flush_time_limit_ = is_limited ? flush_time_limit_ : Duration::max();
}

wire::MoveTiming DepartureGate::commit_timing(TimePoint now) {
  const Duration flush_time = connection_.get_transfer().estimate_flush_time(now, 0);
  flush_time_limit_ = std::max(max_flush_time_.get_value(), flush_time) + kFlushTimeTolerance;
  return {.downlink_flush_time = flush_time_limit_,
          .min_downlink_lifetime = get_min_remaining_lifetime()};
}

Duration DepartureGate::get_min_remaining_lifetime() const {
  const Duration lifetime = min_remaining_lifetime_.get_value();
  return lifetime > 0s ? lifetime : kDefaultLifetime;
}

void DepartureGate::update_state(TimePoint now) {
  // A window or a short lifetime may keep even the last packet of a batch waiting for a round trip.
  if (queued_batch_ &&
      connection_.get_transfer().has_queued_batch([](const send::QueuedBatch& batch) {
        return batch.packet_count > 1 && batch.lifetime > kDefaultLifetime;
      })) {
    if (now > queued_batch_->time + kSlowBatchTime) {
      slow_batch_ = {now, queued_batch_->byte_count};
    }
    return;
  }
  queued_batch_.reset();
  if (has_long_queue_ && !is_queue_long(now, 0)) {
    has_long_queue_ = false;
    long_queue_end_time_ = now;
  }
}

bool DepartureGate::is_open(TimePoint now) const {
  const Duration time_to_next_batch = long_batch_interval_ - (now - long_batch_time_);
  return !has_long_queue_ &&
         (is_limited_ || now - long_queue_end_time_ < kPeriodTolerance ||
          time_to_next_batch > kSwitchDuration || time_to_next_batch < -kPeriodTolerance);
}

bool DepartureGate::is_queue_long(TimePoint now, std::size_t additional_bytes) const {
  // The datagrams that pass the queue may take half of the link.
  const Duration budget = (min_lifetime_ - connection_.get_rtt_range().max - kDrainMargin) / 2;
  return connection_.get_transfer().estimate_queue_time(now, additional_bytes) >
         std::max(budget, kMinQueueBudget);
}

}  // namespace mpdgram::endpoint
