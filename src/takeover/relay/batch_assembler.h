#pragma once

#include <array>
#include <functional>

#include "takeover/host.h"
#include "takeover/relay/relay_message.h"

namespace mpdgram::takeover {

/// Collects what arrives of each batch of one peer, such as a video frame, so that the next leg
/// admits all of it or nothing. A connection never interleaves two batches of one priority.
class BatchAssembler {
 public:
  /// Receives a batch without a token, and its deliveries without their payloads.
  using BatchSink = std::function<void(RelayBatch, std::span<const Delivery>)>;

  explicit BatchAssembler(BatchSink forward_batch) : forward_batch_(std::move(forward_batch)) {}

  /// `message` is what the next leg sends for `delivery`.
  void add_datagram(const Delivery& delivery, SubstreamId substream, const ControlMessage& message);
  /// Call it before add_datagram. Returns how much later the incomplete batch of `priority` ends on
  /// a next leg with `rate` than if each of its datagrams had been forwarded at its arrival.
  [[nodiscard]] Duration update_added_delay(TimePoint now, Priority priority, SendRate rate);
  /// Forwards the batches that have probably lost their ends, judging by `event`.
  void handle_event(const Event& event);
  /// Forwards the incomplete batches that have spent half of their lifetime, because their ends may
  /// never be sent, or come too late for the next leg. With kNever, forwards all.
  void flush_overdue_batches(TimePoint now);

 private:
  struct IncompleteBatch {
    SubstreamId substream = 0;
    std::vector<Delivery> deliveries;
    RelayBatch batch;
    TimePoint start_time;  ///< Set only by update_added_delay.
  };

  void flush_batch(IncompleteBatch& incomplete);

  BatchSink forward_batch_;
  std::array<IncompleteBatch, kPriorityCount> batches_;  ///< By Priority.
};

}  // namespace mpdgram::takeover
