#include "core/robot/hold_queue.h"

#include "core/send/send_queue.h"

namespace mpdgram::robot {
namespace {

struct BatchSize {
  std::size_t packet_count = 0;
  std::size_t byte_count = 0;
};

BatchSize measure_batch(Batch batch) {
  BatchSize size;
  for (const Payload payload : batch) {
    size.packet_count += send::count_packets(payload.size());
    size.byte_count += send::count_packet_bytes(payload.size());
  }
  return size;
}

}  // namespace

void HoldQueue::push_batch(TimePoint now, SendId first_send_id, Batch batch, SendOptions options) {
  options.capture_time = options.capture_time.value_or(now);
  const BatchSize size = measure_batch(batch);
  HeldBatch held{.first_send_id = first_send_id, .options = options, .byte_count = size.byte_count};
  for (const Payload payload : batch) {
    held.payloads.emplace_back(payload.begin(), payload.end());
  }
  batches_.push_back({.value = std::move(held),
                      .channel = make_channel_key(options),
                      .deadline = *options.capture_time + options.lifetime,
                      .size = size.packet_count});
}

std::optional<HeldBatch> HoldQueue::pop_released_batch(TimePoint now,
                                                       ReleaseTimeGetter get_release_time) {
  const auto index = batches_.find_first(
      [&](const auto& entry) { return get_release_time(entry.value.options.channel) <= now; });
  return index ? std::optional{batches_.extract(*index)} : std::nullopt;
}

TimePoint HoldQueue::find_earliest_release_time(ReleaseTimeGetter get_release_time) const {
  TimePoint time = kNever;
  for (std::size_t index = 0; index < batches_.size(); ++index) {
    time = std::min(time, get_release_time(batches_[index].value.options.channel));
  }
  return time;
}

bool HoldQueue::can_admit(TimePoint now, Batch batch, const SendOptions& options,
                          TimePoint start_time, SendRate rate) const {
  const BatchSize size = measure_batch(batch);
  if (batches_.get_total_size() + size.packet_count > kCapacity) {
    return false;
  }
  // The send queue's order: by priority, and then by deadline.
  std::vector<std::tuple<Priority, TimePoint, std::size_t>> schedule{
      {options.priority, options.capture_time.value_or(now) + options.lifetime, size.byte_count}};
  for (std::size_t index = 0; index < batches_.size(); ++index) {
    const auto& entry = batches_[index];
    const auto [priority, deadline, byte_count] = schedule.front();
    const bool is_predecessor = entry.channel == make_channel_key(options);
    if (is_predecessor || entry.deadline > start_time) {
      schedule.emplace_back(
          std::min(entry.value.options.priority, is_predecessor ? priority : Priority::low),
          std::min(entry.deadline, is_predecessor ? deadline : kNever), entry.value.byte_count);
    }
  }
  const auto offer = schedule.front();
  std::ranges::sort(schedule);
  const auto is_on_time = [&](std::size_t byte_count, TimePoint deadline) {
    return deadline >= start_time &&
           (rate.bits_per_second == 0 ||
            8 * static_cast<double>(byte_count) <=
                to_seconds(deadline - start_time) * static_cast<double>(rate.bits_per_second));
  };
  std::size_t total_count = 0;
  return std::ranges::all_of(schedule, [&](const auto& entry) {
    const auto [priority, deadline, byte_count] = entry;
    total_count += byte_count;
    // Refusing one packet cannot save a batch that seems to be late without it too, and `rate` is
    // too imprecise to blame a small one.
    return std::pair{priority, deadline} < std::pair{std::get<0>(offer), std::get<1>(offer)} ||
           is_on_time(total_count, deadline) ||
           (size.packet_count == 1 && entry > offer &&
            (size.byte_count <= send::kMaxSmallBatchBytes ||
             !is_on_time(total_count - size.byte_count, deadline)));
  });
}

}  // namespace mpdgram::robot
