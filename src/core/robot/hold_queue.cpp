#include "core/robot/hold_queue.h"

#include "core/send/send_queue.h"

namespace mpdgram::robot {

void HoldQueue::push_batch(TimePoint now, SendId first_send_id, Batch batch, SendOptions options,
                           Duration transmission_time) {
  options.capture_time = options.capture_time.value_or(now);
  HeldBatch held{first_send_id, options};
  std::size_t packet_count = 0;
  for (const Payload payload : batch) {
    held.payloads.emplace_back(payload.begin(), payload.end());
    packet_count += send::count_packets(payload.size());
  }
  batches_.push_back({.value = std::move(held),
                      .channel = make_channel_key(options),
                      .deadline = *options.capture_time + options.lifetime - transmission_time,
                      .size = packet_count});
}

}  // namespace mpdgram::robot
