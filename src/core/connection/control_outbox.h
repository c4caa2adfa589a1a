#pragma once

#include <vector>

#include "core/connection/control_message.h"
#include "core/subflow/retransmission_timer.h"

namespace mpdgram::connection {

/// The control messages that the peer has not confirmed (RFC 9897 section 3.2.1). It holds at most
/// one per subject, and has no retry limit.
class ControlOutbox {
 public:
  struct Entry {
    ControlMessage message;
    /// The message's MP_SEQ, from a counter that is separate from the datagrams'.
    std::uint64_t sequence = 0;
    subflow::RetransmissionTimer timer;
  };

  explicit ControlOutbox(std::uint64_t initial_sequence) : next_sequence_(initial_sequence) {}

  void queue_message(const ControlMessage& message);
  /// Removes the messages whose MP_SEQ `confirm` repeats.
  void handle_confirm(const wire::MpConfirm& confirm);
  /// Makes every message due, because a new subflow can carry it.
  void restart_timers();

  /// Returns a message to transmit now, or null. The caller records the transmission in its timer.
  [[nodiscard]] Entry* find_due_entry(TimePoint now);
  [[nodiscard]] bool is_unconfirmed(Subject subject) const;
  [[nodiscard]] TimePoint get_next_timeout() const;

 private:
  std::vector<Entry> entries_;
  std::uint64_t next_sequence_;
};

}  // namespace mpdgram::connection
