#include "core/send/overtaking_guard.h"

#include "core/send/placement.h"

namespace mpdgram::send {
namespace {

/// The receiver's wait ends this long before a deadline.
constexpr Duration kReleaseMargin = 10ms;
/// A predicted offer may be this much later.
constexpr Duration kMaxOfferError = 4ms;
/// For this long after urgent batches have changed paths, the next one may take any path.
constexpr Duration kPathSwitchMemory = 1s;

}  // namespace

void OvertakingGuard::handle_admission(TimePoint now, const QueuedBatch& batch,
                                       const ShortestLifetime& shortest) {
  if (batch.deadline - now <=
      std::min(shortest.remaining_time + kReleaseMargin, kMaxUrgentLifetime)) {
    urgent_frames_.handle_offer(now, 1);
    urgent_offer_time_ = now;
    urgent_deadline_ = batch.deadline;
  }
}

void OvertakingGuard::handle_packet_sent(TimePoint now, const QueuedBatch& batch,
                                         const path::PathEstimate& path) {
  latest_slot_ = path.slot;
  latest_arrival_time_ = now + path.earliest_delay + 2 * path.jitter;
  latest_link_time_ = path.link_time;
  if (batch.deadline == urgent_deadline_ && std::exchange(urgent_slot_, path.slot) != path.slot) {
    urgent_switch_time_ = now;
  }
}

Duration OvertakingGuard::compute_predecessor_wait(TimePoint now, const QueuedBatch& batch,
                                                   const path::PathEstimate& path) const {
  const Duration spacing = std::min(path.link_time, latest_link_time_) / 2;
  const TimePoint arrival_time = latest_arrival_time_ + spacing;
  if (path.slot == latest_slot_ ||
      now + path.earliest_delay + 2 * path.jitter >= arrival_time - spacing / 2 ||
      arrival_time > batch.deadline) {
    return 0s;
  }
  // A wait delays the arrival only once the link's backlog has ended.
  return arrival_time - now - (path.base_delay + path.link_time + 2 * path.jitter);
}

Duration OvertakingGuard::compute_successor_wait(TimePoint now, const QueuedBatch& batch,
                                                 const path::PathEstimate& path,
                                                 const ShortestLifetime& shortest) const {
  if (now - urgent_offer_time_ > 2 * urgent_frames_.get_period() ||
      (path.slot == urgent_slot_ && now - urgent_switch_time_ > kPathSwitchMemory)) {
    return 0s;
  }
  const auto offer_time = urgent_frames_.predict_frame(
      std::max(now - kMaxOfferError + 1ns, urgent_offer_time_ + kMaxOfferError));
  const Duration delay = path.predicted_delay + 3 * path.jitter;
  const Duration max_wait = shortest.remaining_time - shortest.relay_delay - kReleaseMargin;
  if (!offer_time || now + delay <= *offer_time + max_wait ||
      path.base_delay > urgent_frames_.get_period() + max_wait ||
      now - urgent_offer_time_ < kMaxOfferError ||
      *offer_time + kMaxOfferError + delay - path.link_time +
              path.get_link_time(batch.remaining_bytes) >
          batch.deadline) {
    return 0s;
  }
  return *offer_time + kMaxOfferError - now;
}

}  // namespace mpdgram::send
