#pragma once

#include <array>
#include <climits>
#include <span>

#include "bindings/preload/datagram.h"
#include "bindings/preload/receipt_batch.h"

namespace mpdgram::preload {

/// The messages that a receive call has filled, and not yet returned to the program. Their receipts
/// wait until then, because the process may be paused in between. Zeroed memory is an empty batch.
class MessageBatch {
 public:
  /// Copies `datagram` to `message`, which must follow the previous one in the program's array.
  void add_message(const Datagram& datagram, mmsghdr& message, int flags);
  [[nodiscard]] bool is_empty() const { return message_count_ == 0; }
  /// Returns true if the call must return now: a deadline is near, or no further datagram fits.
  [[nodiscard]] bool is_complete() const;
  /// Removes the messages that have expired since add_message, and moves the later ones forward
  /// through `buffer`. Returns the number of removed messages.
  std::size_t remove_expired_messages(Datagram& buffer, int flags, ReceiptBatch& receipts);
  /// Empties the batch. A datagram that the program has got only in part has no receipt: it was
  /// neither delivered nor is it a gap.
  void confirm_messages(ReceiptBatch& receipts);

 private:
  struct Slot {
    // As the program has passed them.
    socklen_t name_capacity;
    std::size_t control_capacity;
    std::size_t copied_size;
    TimePoint removal_time;
  };
  struct PendingSegment {
    Datagram::Segment segment;
    SocketName source;
    std::size_t message_index;
  };

  void restore_capacities(std::size_t index);
  void move_message(std::size_t source_index, std::size_t target_index, Datagram& buffer,
                    int flags);

  mmsghdr* messages_;
  std::size_t message_count_;
  std::size_t segment_count_;
  TimePoint end_time_;  ///< The earliest deadline, less kReadMargin.
  std::array<Slot, IOV_MAX> slots_;
  std::array<PendingSegment, IOV_MAX + Datagram::kMaxSegmentCount> segments_;
};

}  // namespace mpdgram::preload
