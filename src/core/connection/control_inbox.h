#pragma once

#include <boost/container/flat_map.hpp>

#include "core/connection/control_message.h"

namespace mpdgram::connection {

/// Orders the peer's control messages and collects their confirmations (RFC 9897 section 3.2.1).
class ControlInbox {
 public:
  /// Records a message about `subject` with the MP_SEQ `sequence`. Returns false if it is a
  /// retransmission or outdated, and must not be applied.
  [[nodiscard]] bool accept_message(Subject subject, std::uint64_t sequence);

  /// Queues the confirmation of `option`, which arrived with the MP_SEQ `sequence`.
  void queue_confirmation(std::uint64_t sequence, const wire::Option& option);
  /// Queues `answer` to the message with the MP_SEQ `sequence`, which ends its retransmission.
  void queue_rejection(std::uint64_t sequence, wire::UnsupportedMessage answer);
  [[nodiscard]] bool has_confirmations() const { return !pending_.options.empty(); }
  /// Returns true if the latest message was not new, which suggests a lost confirmation.
  [[nodiscard]] bool is_peer_retransmitting() const { return is_peer_retransmitting_; }
  /// Writes the queued confirmations as one MP_CONFIRM, and forgets them.
  void write_confirmations(wire::ByteWriter& writer);

 private:
  template <typename WriteOption>
  void queue_group(std::uint64_t sequence, WriteOption write_option);

  boost::container::flat_map<Subject, std::uint64_t> latest_sequences_;
  wire::MpConfirm pending_;
  bool is_peer_retransmitting_ = false;
};

}  // namespace mpdgram::connection
