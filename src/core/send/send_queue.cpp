#include "core/send/send_queue.h"

namespace mpdgram::send {

void SendQueue::push_batch(const QueuedBatch& description, Batch payloads, PayloadPool& pool) {
  const auto level = static_cast<std::size_t>(description.priority);
  levels_[level].batches.push_back(description);
  for (const Payload payload : payloads) {
    levels_[level].payloads.push_back(pool.copy_payload(payload));
    for (std::size_t& bytes : std::span{bytes_}.subspan(level)) {
      bytes += count_packet_bytes(payload.size());
    }
  }
}

QueuedBatch* SendQueue::find_batch(Priority priority) {
  auto& batches = levels_[static_cast<std::size_t>(priority)].batches;
  return batches.empty() ? nullptr : &batches.front();
}

Payload SendQueue::get_remaining_payload(Priority priority) const {
  const Level& level = levels_[static_cast<std::size_t>(priority)];
  return level.payloads.front()->get_payload().subspan(level.batches.front().offset);
}

void SendQueue::advance_offset(Priority priority, std::size_t size) {
  const std::size_t remaining_size = get_remaining_payload(priority).size();
  subtract_bytes(priority,
                 count_packet_bytes(remaining_size) - count_packet_bytes(remaining_size - size));
  levels_[static_cast<std::size_t>(priority)].batches.front().offset += size;
}

PayloadPool::Handle SendQueue::pop_payload(Priority priority) {
  const auto level = static_cast<std::size_t>(priority);
  subtract_bytes(priority, count_packet_bytes(get_remaining_payload(priority).size()));
  QueuedBatch& batch = levels_[level].batches.front();
  ++batch.next_send_id;
  batch.next_token = advance_token(batch.next_token, 1);
  batch.is_first_datagram = false;
  batch.offset = 0;
  if (--batch.remaining_count == 0) {
    levels_[level].batches.pop_front();
  }
  return levels_[level].payloads.pop_front();
}

void SendQueue::subtract_bytes(Priority priority, std::size_t byte_count) {
  for (std::size_t& bytes : std::span{bytes_}.subspan(static_cast<std::size_t>(priority))) {
    bytes -= byte_count;
  }
}

}  // namespace mpdgram::send
