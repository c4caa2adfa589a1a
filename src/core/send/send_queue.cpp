#include "core/send/send_queue.h"

#include "core/wire/transfer_options.h"

namespace mpdgram::transfer {

void SendQueue::push_batch(const QueuedBatch& description, Batch payloads, PayloadPool& pool) {
  const auto level = static_cast<std::size_t>(description.priority);
  levels_[level].batches.push_back(description);
  for (const Payload payload : payloads) {
    levels_[level].payloads.push_back(pool.copy_payload(payload));
    for (std::size_t& bytes : std::span{bytes_}.subspan(level)) {
      bytes += payload.size() + wire::kDataPacketOverhead;
    }
  }
}

QueuedBatch* SendQueue::find_batch(Priority priority) {
  auto& batches = levels_[static_cast<std::size_t>(priority)].batches;
  return batches.empty() ? nullptr : &batches.front();
}

PayloadPool::Handle SendQueue::pop_payload(Priority priority) {
  const auto level = static_cast<std::size_t>(priority);
  PayloadPool::Handle payload = levels_[level].payloads.pop_front();
  for (std::size_t& bytes : std::span{bytes_}.subspan(level)) {
    bytes -= payload->get_payload().size() + wire::kDataPacketOverhead;
  }
  QueuedBatch& batch = levels_[level].batches.front();
  ++batch.next_send_id;
  if (--batch.remaining_count == 0) {
    levels_[level].batches.pop_front();
  }
  return payload;
}

}  // namespace mpdgram::transfer
