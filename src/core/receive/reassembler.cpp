#include "core/receive/reassembler.h"

#include <cstring>

namespace mpdgram::receive {

Reassembler::Progress Reassembler::add_fragment(const wire::Fragment& fragment, Payload payload,
                                                std::optional<SequenceNumber> sequence,
                                                TimePoint deadline) {
  const MessageNumber number = fragment.message_number;
  auto entry = messages_.find(number);
  if (entry == messages_.end()) {
    if (!has_space()) {
      return {.sequence = sequence, .drop_reason = DropReason::buffer_full};
    }
    entry =
        messages_.emplace(number, Message{fragment.message_size, fragment.message_size, deadline})
            .first;
    by_deadline_.emplace(deadline, number);
  } else if (entry->second.missing_size == 0 || (sequence && entry->second.sequence)) {
    return {.sequence = sequence, .drop_reason = DropReason::malformed};
  }
  Message& message = entry->second;
  if (sequence) {
    message.sequence = sequence;
    by_sequence_.emplace(*sequence, number);
  }
  if (!message.drop_reason) {
    message.drop_reason = store_fragment(message, fragment, payload);
  }
  if (message.drop_reason) {
    // The entry remains, so that the other fragments are not stored.
    message.fragments.clear();
    set_memory_size(message, kFragmentCost);
    return {.sequence = message.sequence, .drop_reason = message.drop_reason};
  }
  if (message.missing_size > 0) {
    return {.sequence = message.sequence};
  }
  by_deadline_.erase({message.deadline, number});
  return {.sequence = message.sequence, .payload = join_fragments(message)};
}

bool Reassembler::has_space() const {
  const std::size_t size = size_ + kFragmentCost;
  return size <= kCapacity && endpoint_size_ + size <= kEndpointCapacity;
}

std::optional<DropReason> Reassembler::store_fragment(Message& message,
                                                      const wire::Fragment& fragment,
                                                      Payload payload) {
  const std::size_t end = fragment.offset + payload.size();
  if (fragment.message_size != message.size ||
      message.size > kMaxMessageSize + wire::kMaxRelayHeaderSize || end > message.size ||
      payload.size() < (end == message.size ? 1 : wire::kMinFragmentSize)) {
    return DropReason::malformed;
  }
  const auto next = message.fragments.lower_bound(end);
  if (next != message.fragments.begin()) {
    const auto& [offset, previous] = *std::prev(next);
    if (offset + previous->get_payload().size() > fragment.offset) {
      return DropReason::malformed;
    }
  }
  if (!has_space()) {
    return DropReason::buffer_full;
  }
  message.fragments.emplace_hint(next, fragment.offset, pool_.copy_payload(payload));
  message.missing_size -= payload.size();
  set_memory_size(message, message.memory_size + kFragmentCost);
  return std::nullopt;
}

PayloadPool::Handle Reassembler::join_fragments(Message& message) {
  PayloadPool::Handle payload = pool_.allocate_buffer(message.size);
  for (const auto& [offset, fragment] : std::exchange(message.fragments, {})) {
    const Payload bytes = fragment->get_payload();
    std::memcpy(&payload->get_bytes()[offset], bytes.data(), bytes.size());
  }
  set_memory_size(message, std::min(message.memory_size, message.size + kFragmentCost));
  return payload;
}

void Reassembler::set_memory_size(Message& message, std::size_t size) {
  size_ = size_ - message.memory_size + size;
  endpoint_size_ = endpoint_size_ - message.memory_size + size;
  message.memory_size = size;
}

void Reassembler::discard_expired(TimePoint now) {
  while (!by_deadline_.empty() && by_deadline_.begin()->first < now) {
    discard_message(by_deadline_.begin()->second);
  }
}

void Reassembler::discard_message(MessageNumber number) {
  const auto node = messages_.extract(number);
  Message& message = node.mapped();
  set_memory_size(message, 0);
  by_deadline_.erase({message.deadline, number});
  if (message.sequence) {
    by_sequence_.erase({*message.sequence, number});
  }
}

}  // namespace mpdgram::receive
