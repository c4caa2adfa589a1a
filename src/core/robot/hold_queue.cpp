#include "core/robot/hold_queue.h"

#include <algorithm>

#include "core/send/send_queue.h"

namespace mpdgram::robot {

void HoldQueue::push_batch(TimePoint now, SendId first_send_id, Batch batch, SendOptions options,
                           Duration transmission_time) {
  options.capture_time = options.capture_time.value_or(now);
  HeldBatch held{first_send_id, options,
                 *options.capture_time + options.lifetime - transmission_time};
  for (const Payload payload : batch) {
    held.payloads.emplace_back(payload.begin(), payload.end());
    packet_count_ += send::count_packets(payload.size());
  }
  batches_.push_back(std::move(held));
}

std::optional<HeldBatch> HoldQueue::pop_due_batch(TimePoint horizon) {
  const auto due = std::ranges::find_if(batches_, [&](const HeldBatch& batch) {
    return packet_count_ > kCapacity || batch.deadline <= horizon;
  });
  if (due == batches_.end()) {
    return std::nullopt;
  }
  const auto first = std::ranges::find_if(batches_, [&](const HeldBatch& batch) {
    return batch.options.channel == due->options.channel;
  });
  HeldBatch batch = std::move(*first);
  batches_.erase(first);
  for (const auto& payload : batch.payloads) {
    packet_count_ -= send::count_packets(payload.size());
  }
  return batch;
}

TimePoint HoldQueue::get_earliest_deadline() const {
  return std::ranges::min_element(batches_, {}, &HeldBatch::deadline)->deadline;
}

}  // namespace mpdgram::robot
