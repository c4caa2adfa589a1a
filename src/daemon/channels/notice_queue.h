#pragma once

#include <vector>

#include "base/gap_accumulator.h"
#include "daemon/channels/channel_header.h"

namespace mpdgram::daemon {

/// The notices of one channel that wait for space in the application's socket, in their order.
class NoticeQueue {
 public:
  /// Merges gaps by connection, and refusals by reason. The payload must have static storage.
  void add_notice(const Notice& notice);
  void record_send(const Delivery& delivery) { latest_send_ = {delivery.epoch, delivery.sequence}; }
  /// These two need a notice in the queue.
  [[nodiscard]] Notice get_first_notice() const;
  void remove_first_notice();

  [[nodiscard]] bool is_empty() const { return entries_.empty(); }
  /// Returns true if the first notice is one of many gaps, as after a stall or a restart.
  [[nodiscard]] bool has_backlog() const;
  /// Returns true if no datagram may overtake the notices: a change of the connection is among
  /// them, or too many gaps are.
  [[nodiscard]] bool is_urgent() const;

 private:
  struct Entry : Notice {
    GapAccumulator gaps;  ///< Not empty if `record` is a gap.
  };

  std::vector<Entry> entries_;
  std::pair<Epoch, SequenceNumber> latest_send_{};
};

[[nodiscard]] constexpr bool is_state_change(RecordType type) {
  return type != RecordType::gap && type != RecordType::refused;
}

}  // namespace mpdgram::daemon
