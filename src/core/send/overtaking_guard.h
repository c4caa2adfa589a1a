#pragma once

#include "core/send/frame_predictor.h"
#include "core/send/scheduler.h"
#include "core/send/send_queue.h"

namespace mpdgram::send {

/// Delays packets so that the receiver discards none that a later one overtakes on a faster path.
///
/// Without a reorder buffer, a packet waits until it would arrive after its predecessor. With one,
/// only a datagram with a short lifetime ends the receiver's wait early. It cannot wait itself, so
/// a packet that it would overtake waits for it instead, and takes a later sequence number.
class OvertakingGuard {
 public:
  /// `shortest` already includes the admitted `batch`.
  void handle_admission(TimePoint now, const QueuedBatch& batch, const ShortestLifetime& shortest);
  void handle_packet_sent(TimePoint now, const QueuedBatch& batch, const path::PathEstimate& path);

  /// Returns for how long a packet of `batch` must wait to arrive on `path` after its predecessor.
  /// Returns 0 if it has no time for that.
  [[nodiscard]] Duration compute_predecessor_wait(TimePoint now, const QueuedBatch& batch,
                                                  const path::PathEstimate& path) const;
  /// Returns for how long it must wait for the next periodic batch with the `shortest` lifetime,
  /// which would overtake it on another path than `path`. Returns 0 if no wait prevents that.
  [[nodiscard]] Duration compute_successor_wait(TimePoint now, const QueuedBatch& batch,
                                                const path::PathEstimate& path,
                                                const ShortestLifetime& shortest) const;

 private:
  /// The latest packet's path, its link time, and its mean arrival time.
  PathSlot latest_slot_ = 0;
  Duration latest_link_time_{};
  TimePoint latest_arrival_time_ = kDistantPast;
  /// Of the urgent batches, which have about the shortest lifetime: their offers, the latest one's
  /// time and deadline, its path, and when one last took another path than its predecessor.
  FramePredictor urgent_frames_;
  TimePoint urgent_offer_time_ = kDistantPast;
  TimePoint urgent_deadline_ = kDistantPast;
  PathSlot urgent_slot_ = 0;
  TimePoint urgent_switch_time_ = kDistantPast;
};

}  // namespace mpdgram::send
