#include "core/send/fragmenter.h"

namespace mpdgram::send {

void Fragmenter::take_payload(SendQueue& queue, const QueuedBatch& batch, const path::Path& path,
                              Transmission& transmission) {
  transmission.option.predecessor_slots = predecessor_slots_;
  Payload& payload = transmission.payload;
  payload = queue.get_remaining_payload(batch.priority);
  if (partial_message_ || payload.size() > path.get_max_payload_size()) {
    PartialMessage message = std::exchange(partial_message_, std::nullopt)
                                 .value_or(PartialMessage{transmission.sequence, batch.priority});
    transmission.option.fragment = {batch.offset,
                                    static_cast<std::uint32_t>(batch.offset + payload.size()),
                                    message.slots.set(path.slot)};
    if (const std::size_t size = path.get_max_payload_size() - wire::kFragmentOverhead;
        size < payload.size()) {
      payload = payload.first(size);
      queue.advance_offset(batch.priority, size);
      message.latest_slot = path.slot;
      partial_message_ = message;
      return;
    }
  }
  transmitted_payload_ = queue.pop_payload(batch.priority);
  record_predecessor(path.slot);
}

void Fragmenter::record_predecessor(PathSlot slot) {
  std::shift_right(predecessor_slots_.begin(), predecessor_slots_.end(), 1);
  predecessor_slots_.front() = slot;
}

void Fragmenter::abandon_message() {
  if (const auto message = std::exchange(partial_message_, std::nullopt)) {
    record_predecessor(message->latest_slot);
  }
}

}  // namespace mpdgram::send
