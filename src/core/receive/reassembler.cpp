#include "core/receive/reassembler.h"

namespace mpdgram::receive {

Result<PayloadPool::Handle, DropReason> Reassembler::add_fragment(SequenceNumber sequence,
                                                                  const wire::Fragment& fragment,
                                                                  Payload payload) {
  const std::size_t size = fragment.message_size;
  const std::size_t end = fragment.offset + payload.size();
  if (size > kMaxMessageSize || end > size ||
      payload.size() < (end == size ? 1 : wire::kMinFragmentSize)) {
    return tl::unexpected{DropReason::malformed};
  }
  auto entry = messages_.find(sequence);
  if (entry == messages_.end()) {
    if (total_size_ + size > kCapacity) {
      return tl::unexpected{DropReason::buffer_full};
    }
    total_size_ += size;
    entry = messages_.emplace(sequence, Message{size, size, pool_.allocate_buffer(size)}).first;
  }
  Message& message = entry->second;
  if (message.size != size || !message.add_range(fragment.offset, end)) {
    return tl::unexpected{DropReason::malformed};
  }
  std::copy(payload.begin(), payload.end(),
            message.payload->get_bytes().subspan(fragment.offset).begin());
  message.missing_size -= payload.size();
  return message.missing_size == 0 ? std::move(message.payload) : nullptr;
}

bool Reassembler::Message::add_range(std::uint32_t begin, std::uint32_t end) {
  const auto next = range_begins.upper_bound(begin);
  if (next != range_begins.end() && next->second < end) {
    return false;
  }
  range_begins.emplace_hint(next, end, begin);
  return true;
}

void Reassembler::discard_before(SequenceNumber end) {
  while (!messages_.empty() && messages_.begin()->first < end) {
    total_size_ -= messages_.extract(messages_.begin()).mapped().size;
  }
}

}  // namespace mpdgram::receive
