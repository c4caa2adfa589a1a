#include "daemon/channels/burst_assembler.h"

#include <algorithm>

namespace mpdgram::daemon {
namespace {

/// How long after its latest burst an application is expected to write frames. It covers the
/// interval between the keyframes of a stream whose other frames fit in one datagram.
constexpr Duration kFramedTimeout = 3s;
/// A sender that is preempted within a frame usually continues within this time.
constexpr Duration kMaxRemainderGap = 3ms;
/// Ends the refusal of a continuous stream.
constexpr Duration kMaxFrameDuration = 12ms;

}  // namespace

void BurstAssembler::append_datagram(TimePoint arrival_time, const SocketAddress& source,
                                     Payload payload) {
  bytes_.erase(bytes_.begin(),
               bytes_.begin() + static_cast<std::ptrdiff_t>(std::exchange(popped_size_, 0)));
  bytes_.insert(bytes_.end(), payload.begin(), payload.end());
  datagram_sizes_.push_back(payload.size());
  hold_time_ = kDistantPast;

  const Entry& previous = bursts_.empty() ? popped_ : bursts_.back();
  const bool is_adjacent = is_enabled_ && source == previous.source &&
                           std::chrono::abs(arrival_time - previous.last_arrival_time) <= kMaxGap;
  if (is_adjacent) {
    frame_time_ = arrival_time;
  }
  if (!is_adjacent || bursts_.empty() || previous.datagram_count == kIngressBatchSize ||
      arrival_time > previous.capture_time + kMaxDuration) {
    bursts_.push_back({.capture_time = arrival_time, .source = source});
  }
  bursts_.back().last_arrival_time = arrival_time;
  ++bursts_.back().datagram_count;
}

TimePoint BurstAssembler::get_completion_time() const {
  const Entry& burst = bursts_.front();
  if (bursts_.size() > 1 || !is_framed(burst.capture_time)) {
    return kDistantPast;
  }
  return std::max(hold_time_,
                  std::min(burst.last_arrival_time + kMaxGap, burst.capture_time + kMaxDuration));
}

BurstAssembler::Burst BurstAssembler::pop_burst() {
  const Entry previous = std::exchange(popped_, bursts_.pop_front());
  batch_.clear();
  while (batch_.size() < popped_.datagram_count) {
    batch_.push_back(Payload{bytes_}.subspan(popped_size_, datagram_sizes_.pop_front()));
    popped_size_ += batch_.back().size();
  }
  const bool follows_refusal =
      popped_.source == previous.source &&
      popped_.capture_time <= std::min(previous.last_arrival_time + kMaxRemainderGap,
                                       refused_frame_time_ + kMaxFrameDuration);
  if (!follows_refusal) {
    refused_frame_time_ = kDistantPast;
  }
  return {batch_, popped_.capture_time, follows_refusal};
}

void BurstAssembler::handle_refusal() {
  if (is_framed(popped_.capture_time)) {
    refused_frame_time_ = popped_.capture_time;
  }
}

bool BurstAssembler::is_framed(TimePoint time) const { return time < frame_time_ + kFramedTimeout; }

}  // namespace mpdgram::daemon
