#pragma once

#include <optional>
#include <vector>

#include "base/deadline_queue.h"

namespace mpdgram::robot {

struct HeldBatch {
  SendId first_send_id{};
  SendOptions options;  ///< Has a capture time.
  std::vector<std::vector<std::byte>> payloads;
};

/// The batches that a robot has accepted while it changes gateways, and not yet given to a session.
class HoldQueue {
 public:
  /// Beyond this many packets, the oldest batch is due.
  static constexpr std::size_t kCapacity = kMaxBatchSize;

  /// The batch is due `transmission_time` before its deadline.
  void push_batch(TimePoint now, SendId first_send_id, Batch batch, SendOptions options,
                  Duration transmission_time = {});
  /// Returns the next batch to release so that none with a deadline up to `horizon` remains. The
  /// batches of one channel keep their order.
  [[nodiscard]] std::optional<HeldBatch> pop_due_batch(TimePoint horizon) {
    return batches_.pop_due(horizon, kCapacity);
  }

  [[nodiscard]] bool empty() const { return batches_.empty(); }
  [[nodiscard]] TimePoint get_earliest_deadline() const { return batches_.get_earliest_deadline(); }

 private:
  DeadlineQueue<HeldBatch> batches_;
};

}  // namespace mpdgram::robot
