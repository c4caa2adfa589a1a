#pragma once

#include <optional>
#include <vector>

#include <absl/functional/function_ref.h>

#include "base/deadline_queue.h"
#include "mpdgram/statistics.h"

namespace mpdgram::robot {

struct HeldBatch {
  SendId first_send_id{};
  SendOptions options;  ///< Has a capture time.
  std::vector<std::vector<std::byte>> payloads;
  std::size_t byte_count = 0;  ///< Of its packets.
};

/// The batches that a robot has accepted while it changes gateways, and not yet given to a session.
class HoldQueue {
 public:
  /// Beyond this many packets, the oldest batch is due.
  static constexpr std::size_t kCapacity = kMaxBatchSize;
  using ReleaseTimeGetter = absl::FunctionRef<TimePoint(ChannelId)>;

  void push_batch(TimePoint now, SendId first_send_id, Batch batch, SendOptions options);
  /// Returns the next batch to release so that none with a deadline up to `horizon` remains. The
  /// batches of one channel keep their order.
  [[nodiscard]] std::optional<HeldBatch> pop_due_batch(TimePoint horizon) {
    return batches_.pop_due(horizon, kCapacity);
  }
  /// Returns the oldest batch on a channel whose release time is `now` or earlier.
  [[nodiscard]] std::optional<HeldBatch> pop_released_batch(TimePoint now,
                                                            ReleaseTimeGetter get_release_time);
  /// Returns kNever if the queue is empty.
  [[nodiscard]] TimePoint find_earliest_release_time(ReleaseTimeGetter get_release_time) const;

  /// Returns true if `batch` fits, and if it and the batches that it passes can be transmitted
  /// by their deadlines, from `start_time` on and at `rate`.
  [[nodiscard]] bool can_admit(TimePoint now, Batch batch, const SendOptions& options,
                               TimePoint start_time, SendRate rate) const;

  [[nodiscard]] bool empty() const { return batches_.empty(); }
  [[nodiscard]] TimePoint get_earliest_deadline() const { return batches_.get_earliest_deadline(); }

 private:
  DeadlineQueue<HeldBatch> batches_;
};

}  // namespace mpdgram::robot
