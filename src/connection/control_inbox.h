#pragma once

#include <boost/container/flat_map.hpp>

#include "base/path_slot.h"
#include "connection/control_message.h"

namespace mpdgram::connection {

/// Orders the peer's control messages and collects their confirmations (RFC 9897 section 3.2.1).
class ControlInbox {
 public:
  /// Records a message about `subject` with the MP_SEQ `sequence`. Returns false if it is a
  /// retransmission or outdated, and must not be applied.
  [[nodiscard]] bool accept_message(Subject subject, std::uint64_t sequence);

  /// Queues the confirmation of `option`, which arrived with the MP_SEQ `sequence` on `slot`.
  void queue_confirmation(PathSlot slot, std::uint64_t sequence, const wire::Option& option);
  [[nodiscard]] bool has_confirmations() const { return !pending_.options.empty(); }
  /// Returns the slot on which the latest message arrived.
  [[nodiscard]] PathSlot get_arrival_slot() const { return arrival_slot_; }
  /// Writes the queued confirmations as one MP_CONFIRM, and forgets them.
  void write_confirmations(wire::ByteWriter& writer);

 private:
  boost::container::flat_map<Subject, std::uint64_t> latest_sequences_;
  wire::MpConfirm pending_;
  PathSlot arrival_slot_ = 0;
};

}  // namespace mpdgram::connection
