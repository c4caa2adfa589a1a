#pragma once

#include <list>
#include <optional>
#include <vector>

#include "mpdgram/datagram.h"

namespace mpdgram::robot {

struct HeldBatch {
  SendId first_send_id{};
  SendOptions options;  ///< Has a capture time.
  /// The deadline of the first datagram, which leaves the others their time on the link.
  TimePoint deadline;
  std::vector<std::vector<std::byte>> payloads;
};

/// The batches that a robot has accepted while it changes gateways, and not yet given to a session.
class HoldQueue {
 public:
  /// Beyond this many packets, the oldest batch is due.
  static constexpr std::size_t kCapacity = kMaxBatchSize;

  void push_batch(TimePoint now, SendId first_send_id, Batch batch, SendOptions options,
                  Duration transmission_time = {});
  /// Returns the next batch to release so that none with a deadline up to `horizon` remains. The
  /// batches of one channel keep their order.
  [[nodiscard]] std::optional<HeldBatch> pop_due_batch(TimePoint horizon);

  [[nodiscard]] bool empty() const { return batches_.empty(); }
  /// The queue must not be empty.
  [[nodiscard]] TimePoint get_earliest_deadline() const;

 private:
  std::list<HeldBatch> batches_;
  std::size_t packet_count_ = 0;
};

}  // namespace mpdgram::robot
