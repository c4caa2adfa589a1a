#include "core/send/channel_queue.h"

namespace mpdgram::send {
namespace {

/// A batch waits for this share of its remaining lifetime behind lower priorities of its channel.
constexpr int kPreemptionWaitDivisor = 3;

}  // namespace

QueuedBatch::QueuedBatch(TimePoint now, SendId first_send_id, Batch payloads,
                         const SendOptions& options)
    : next_send_id(first_send_id),
      next_token(options.token),
      deadline(options.capture_time.value_or(now) + options.lifetime),
      start_deadline(std::min(deadline, now + std::max(options.lifetime, kDefaultLifetime) / 2)),
      lifetime(options.lifetime),
      remaining_count(payloads.size()),
      channel(options.channel),
      priority(options.priority),
      is_relayed_stream(options.channel == kReservedChannel && options.subchannel != 0),
      has_relay_header(options.has_relay_header) {
  for (const Payload payload : payloads) {
    max_payload_size = std::clamp(payload.size(), max_payload_size, kMaxPayloadSize);
    remaining_bytes += count_packet_bytes(payload.size());
    packet_count += count_packets(payload.size());
  }
}

void ChannelQueue::push_batch(TimePoint now, const QueuedBatch& batch, Batch payloads,
                              PayloadPool& pool) {
  for (const Payload payload : payloads) {
    payloads_.push_back(pool.copy_payload(payload));
  }
  const TimePoint previous_time = empty() ? kDistantPast : batches_.back().effective_sort_time;
  batches_.push_back(batch);
  batches_.back().effective_sort_time = std::max(previous_time, batch.get_sort_time());

  RingQueue<TimePoint>& wait_ends = wait_ends_[static_cast<std::size_t>(batch.priority)];
  // A relay forwards batches whole. Those with earlier deadlines leave or expire in time.
  const TimePoint wait_end = batch.is_relayed_stream && previous_time <= batch.deadline
                                 ? batch.deadline
                                 : now + (batch.deadline - now) / kPreemptionWaitDivisor;
  for (std::size_t count = wait_ends.size(); count > 0 && wait_ends[count - 1] > wait_end;) {
    wait_ends[--count] = wait_end;
  }
  wait_ends.push_back(wait_end);
}

PayloadPool::Handle ChannelQueue::pop_payload() {
  QueuedBatch& batch = get_oldest_batch();
  PayloadPool::Handle payload = payloads_.pop_front();
  ++batch.next_send_id;
  batch.next_token = advance_token(batch.next_token, 1);
  batch.is_first_datagram = false;
  batch.offset = 0;
  if (--batch.remaining_count == 0) {
    wait_ends_[static_cast<std::size_t>(batch.priority)].pop_front();
    batches_.pop_front();
  }
  if (!empty()) {
    // After a hold, the next datagram follows at once and is no longer in the cache.
    prefetch_object(batches_.front());
    payloads_.front()->prefetch_storage();
  }
  return payload;
}

Priority ChannelQueue::get_priority() const {
  return static_cast<Priority>(std::ranges::find(wait_ends_, false, &RingQueue<TimePoint>::empty) -
                               wait_ends_.begin());
}

TimePoint ChannelQueue::get_preemption_time() const {
  TimePoint time = batches_.front().deadline;
  for (const RingQueue<TimePoint>& wait_ends :
       std::span{wait_ends_}.first(static_cast<std::size_t>(batches_.front().priority))) {
    time = wait_ends.empty() ? time : std::min(time, wait_ends.front());
  }
  return time;
}

}  // namespace mpdgram::send
