#include "lab/emulation/bottleneck.h"

#include <algorithm>
#include <cmath>

namespace mpdgram::emulation {
namespace {

constexpr std::size_t kBackgroundPacketSize = 1400;
constexpr Duration kBulkBaseRtt = std::chrono::milliseconds{50};
/// A schedule shows no changes until the start of traffic is known, so it is read repeatedly.
constexpr Duration kScheduleCheckInterval = std::chrono::milliseconds{50};

}  // namespace

Bottleneck::Bottleneck(const BottleneckConfig& config, Direction direction, double share,
                       const TrafficPeriod& period, TimePoint origin, RandomStream random)
    : config_(config),
      direction_(direction),
      share_(share),
      period_(period),
      current_time_(origin),
      random_(random),
      cross_traffic_time_(direction == Direction::up ? origin : kNever),
      bulk_update_time_(cross_traffic_time_) {}

std::optional<Duration> Bottleneck::admit_packet(Packet& packet) {
  const std::scoped_lock lock{mutex_};
  run_background_traffic(packet.time);
  const Duration queue_delay = queue_.get_delay(current_time_);
  const auto departure = enqueue_packet(current_time_, packet.get_wire_size());
  if (!departure) {
    return std::nullopt;
  }
  packet.entry_lateness += current_time_ - packet.time;
  packet.time = *departure;
  return queue_delay;
}

void Bottleneck::advance_time(TimePoint now) {
  const std::scoped_lock lock{mutex_};
  run_background_traffic(now);
}

void Bottleneck::add_utilization(TimePoint now, BottleneckUsage& usage) {
  const std::scoped_lock lock{mutex_};
  run_background_traffic(now);
  usage.carried_bytes += carried_bytes_;
  usage.capacity_bytes += integrate_rate([this](TimePoint time) { return get_rate(time); },
                                         period_.get_measurement_start(),
                                         std::min(now + queue_.get_delay(now), period_.get_end()));
}

Segment<double> Bottleneck::get_rate(TimePoint time) const {
  const auto rate = period_.find_segment(config_.bits_per_second[direction_], time);
  return {rate.value * share_, rate.end};
}

std::optional<TimePoint> Bottleneck::enqueue_packet(TimePoint now, std::size_t size) {
  const auto departure = queue_.enqueue_packet(now, size, config_.queue_bytes * share_,
                                               [this](TimePoint time) { return get_rate(time); });
  if (departure && period_.is_measured(*departure)) {
    carried_bytes_ += size;
  }
  return departure;
}

void Bottleneck::run_background_traffic(TimePoint now) {
  current_time_ = std::max(current_time_, now);
  while (true) {
    const TimePoint feedback_time = bulk_feedback_.empty() ? kNever : bulk_feedback_.front().time;
    const TimePoint next_time = std::min({cross_traffic_time_, bulk_update_time_, feedback_time});
    if (next_time > current_time_) {
      return;
    }
    if (next_time == cross_traffic_time_) {
      send_cross_traffic();
    } else if (next_time == bulk_update_time_) {
      update_bulk_flow_count();
    } else {
      handle_bulk_feedback(bulk_feedback_.pop_front());
    }
  }
}

void Bottleneck::send_cross_traffic() {
  const TimePoint now = cross_traffic_time_;
  if (is_cross_packet_due_) {
    enqueue_packet(now, kBackgroundPacketSize);
  }
  // The process is memoryless, so an interval that passes `limit` is drawn again from there.
  const auto rate = period_.find_segment(config_.cross_traffic_bits_per_second, now);
  const TimePoint limit = std::min(rate.end, now + kScheduleCheckInterval);
  const double interval_bits = random_.draw_exponential(kBackgroundPacketSize * kBitsPerByte);
  const double bits_per_second = rate.value * share_;
  is_cross_packet_due_ = interval_bits < bits_per_second * to_seconds(limit - now);
  cross_traffic_time_ =
      is_cross_packet_due_ ? now + from_seconds(interval_bits / bits_per_second) : limit;
}

void Bottleneck::update_bulk_flow_count() {
  const TimePoint now = bulk_update_time_;
  const auto count = period_.find_segment(config_.bulk_flow_count, now);
  bulk_update_time_ = std::min(count.end, now + kScheduleCheckInterval);
  const std::uint32_t previous_count = active_bulk_flow_count_;
  active_bulk_flow_count_ = static_cast<std::uint32_t>(std::ceil(count.value * share_));
  bulk_flows_.resize(std::max<std::size_t>(bulk_flows_.size(), active_bulk_flow_count_));
  for (std::uint32_t index = previous_count; index < active_bulk_flow_count_; ++index) {
    bulk_flows_[index] = {.packets_in_flight = bulk_flows_[index].packets_in_flight};
    fill_bulk_window(now, index);
  }
}

void Bottleneck::handle_bulk_feedback(const BulkFeedback& feedback) {
  BulkFlow& flow = bulk_flows_[feedback.flow_index];
  --flow.packets_in_flight;
  if (feedback.send_time >= flow.recovery_start) {
    if (feedback.is_loss) {
      flow.window = flow.slow_start_threshold = std::max(flow.window / 2, 1.0);
      flow.recovery_start = feedback.time;
    } else {
      flow.window += flow.window < flow.slow_start_threshold ? 1 : 1 / flow.window;
    }
  }
  if (feedback.flow_index < active_bulk_flow_count_) {
    fill_bulk_window(feedback.time, feedback.flow_index);
  }
}

void Bottleneck::fill_bulk_window(TimePoint now, std::uint32_t flow_index) {
  BulkFlow& flow = bulk_flows_[flow_index];
  for (; flow.packets_in_flight + 1 <= flow.window; ++flow.packets_in_flight) {
    // A loss shows when the packets behind it are acknowledged, so it has the queue's delay too.
    const bool is_loss = !enqueue_packet(now, kBackgroundPacketSize);
    bulk_feedback_.push_back(
        {now + queue_.get_delay(now) + kBulkBaseRtt, now, flow_index, is_loss});
  }
}

}  // namespace mpdgram::emulation
