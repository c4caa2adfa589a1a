#include "core/send/fragmenter.h"

namespace mpdgram::send {

void Fragmenter::take_payload(TimePoint now, ChannelQueue& channel, const path::Path& path,
                              path::OutgoingPacket& packet) {
  QueuedBatch& batch = channel.get_oldest_batch();
  wire::DatagramOption& option = *packet.options.datagram;
  // A packet that names its own path for an abandoned message proves that one's loss at once.
  std::ranges::transform(predecessor_slots_, option.predecessor_slots.begin(),
                         [&](std::optional<PathSlot> slot) { return slot.value_or(path.slot); });
  packet.record.send_id = batch.next_send_id;
  Payload& payload = packet.payload;
  payload = channel.get_remaining_payload();
  if (batch.offset > 0 || payload.size() > path.fit_payload_size(payload.size())) {
    if (batch.offset == 0) {
      batch.message_number = next_message_number_++;
      batch.message_slots.reset();
      outcomes_.record_first_fragment(batch.next_send_id);
    }
    option.fragment = {batch.offset, static_cast<std::uint32_t>(batch.offset + payload.size()),
                       batch.message_slots.set(path.slot), batch.message_number};
    if (const std::size_t size = path.get_max_payload_size() - wire::kFragmentOverhead;
        size < payload.size()) {
      payload = payload.first(size);
      packet.datagram_sequence = outcomes_.get_next_sequence();
      queue_.advance_offset(channel, size);
      return;
    }
  }
  packet.datagram_sequence =
      outcomes_.record_transmission(now, batch.next_send_id, batch.next_token);
  transmitted_payload_ = queue_.pop_payload(channel);
  record_predecessor(path.slot);
}

void Fragmenter::drop_batch(TimePoint now, ChannelQueue& channel, RefusalReason reason) {
  const QueuedBatch& batch = channel.get_oldest_batch();
  for (std::size_t count = batch.remaining_count; count > 0; --count) {
    if (batch.offset > 0) {
      outcomes_.report_loss(
          outcomes_.record_transmission(now, batch.next_send_id, batch.next_token), 1);
      record_predecessor(std::nullopt);
    } else {
      outcomes_.record_refusal(batch.next_send_id, reason, batch.next_token);
    }
    queue_.pop_payload(channel);
  }
}

void Fragmenter::record_predecessor(std::optional<PathSlot> slot) {
  std::shift_right(predecessor_slots_.begin(), predecessor_slots_.end(), 1);
  predecessor_slots_.front() = slot;
}

}  // namespace mpdgram::send
