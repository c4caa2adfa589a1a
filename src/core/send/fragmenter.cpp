#include "core/send/fragmenter.h"

namespace mpdgram::send {

void Fragmenter::take_payload(TimePoint now, QueuedBatch& batch, const path::Path& path,
                              path::OutgoingPacket& packet) {
  wire::DatagramOption& option = *packet.options.datagram;
  // A packet that names its own path for an abandoned message proves that one's loss at once.
  std::ranges::transform(predecessor_slots_, option.predecessor_slots.begin(),
                         [&](std::optional<PathSlot> slot) { return slot.value_or(path.slot); });
  packet.record.send_id = batch.next_send_id;
  Payload& payload = packet.payload;
  payload = queue_.get_remaining_payload(batch);
  if (batch.has_partial_message() || payload.size() > path.get_max_payload_size()) {
    PartialMessage& message = batch.message;
    if (!batch.has_partial_message()) {
      message.number = next_message_number_++;
      outcomes_.record_first_fragment(batch.next_send_id);
    }
    option.fragment = {message.offset, static_cast<std::uint32_t>(message.offset + payload.size()),
                       message.slots.set(path.slot), message.number};
    if (const std::size_t size = path.get_max_payload_size() - wire::kFragmentOverhead;
        size < payload.size()) {
      payload = payload.first(size);
      packet.datagram_sequence = outcomes_.get_next_sequence();
      queue_.advance_offset(batch, size);
      return;
    }
  }
  packet.datagram_sequence =
      outcomes_.record_transmission(now, batch.next_send_id, batch.next_token);
  transmitted_payload_ = queue_.pop_payload(batch);
  record_predecessor(path.slot);
}

void Fragmenter::drop_batch(TimePoint now, QueuedBatch& batch, RefusalReason reason) {
  for (std::size_t count = batch.remaining_count; count > 0; --count) {
    if (batch.has_partial_message()) {
      outcomes_.report_loss(
          outcomes_.record_transmission(now, batch.next_send_id, batch.next_token), 1);
      record_predecessor(std::nullopt);
    } else {
      outcomes_.record_refusal(batch.next_send_id, reason, batch.next_token);
    }
    queue_.pop_payload(batch);
  }
}

void Fragmenter::record_predecessor(std::optional<PathSlot> slot) {
  std::shift_right(predecessor_slots_.begin(), predecessor_slots_.end(), 1);
  predecessor_slots_.front() = slot;
}

}  // namespace mpdgram::send
