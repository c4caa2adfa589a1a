#include "transfer/peer_clock.h"

#include "wire/truncated_number.h"

namespace mpdgram::transfer {
namespace {

/// Keeps the arithmetic on PeerTime from overflowing, whatever timestamps a peer sends.
constexpr Duration kMaxOffset = Duration::max() / 16;

std::int64_t count_ticks(TimePoint time) {
  return std::chrono::floor<wire::TimestampTicks>(time.time_since_epoch()).count();
}

}  // namespace

wire::Timestamp make_timestamp(TimePoint time) {
  return wire::Timestamp{static_cast<std::uint32_t>(count_ticks(time))};
}

TimePoint expand_timestamp(wire::Timestamp timestamp, TimePoint reference) {
  return TimePoint{wire::TimestampTicks{
      wire::expand_number<32>(static_cast<std::uint32_t>(timestamp), count_ticks(reference))}};
}

PeerTime PeerClock::expand_peer_timestamp(TimePoint now, wire::Timestamp timestamp) {
  const PeerTime time = expand_timestamp(timestamp, now + offset_.value_or(Duration::zero()));
  if (!offset_) {
    offset_ = time - now;
  }
  return time;
}

void PeerClock::add_sample(TimePoint now, PeerTime time) {
  if (!has_sample() || time > get_lower_bound(now)) {
    sample_time_ = now;
    offset_ = std::min(time - now, kMaxOffset);
  }
}

PeerTime PeerClock::get_lower_bound(TimePoint local_time) const {
  return local_time + offset_.value_or(Duration::zero()) -
         scale_duration(std::chrono::abs(local_time - sample_time_), kMaxDrift);
}

}  // namespace mpdgram::transfer
