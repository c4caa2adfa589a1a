#include "lab/emulation/access_stage.h"

#include <algorithm>
#include <utility>

namespace mpdgram::emulation {

std::optional<Duration> AccessStage::admit_packet(Packet& packet, Modem& modem) {
  const Direction direction = packet.flow.direction;
  const bool is_retry = std::exchange(packet.is_deferred, false);
  if (is_retry) {
    --deferred_count_;
  } else {
    packet.serial = next_serial_++;
  }
  const TimePoint now = packet.time;
  const auto sample = conditions_.get_sample(now);
  const LinkParameters& parameters = sample.parameters;
  const bool has_failed = parameters.state != LinkState::up &&
                          parameters.failure_location != get_destination(direction);
  if (has_failed || packet.get_wire_size() > parameters.mtu_bytes) {
    return std::nullopt;
  }
  if (direction == Direction::down) {
    // In real time, a new packet can enter before the retries that are due.
    const auto retry_time = modem.defer_downlink(now, parameters.modem);
    if (retry_time || (!is_retry && deferred_count_ > 0)) {
      ++deferred_count_;
      packet.time = retry_time.value_or(now);
      packet.is_deferred = true;
      return std::nullopt;
    }
  }
  if (draw_loss(sample.loss_ratio, parameters.mean_loss_burst) ||
      !consume_tokens(packet, parameters)) {
    return std::nullopt;
  }

  // Packets that wait for the radio join the queue together, and then compete for its capacity.
  TimePoint ready_time = modem.request_transmission(direction, now, parameters.modem);
  ready_time = std::max(ready_time, conditions_.get_sample(ready_time).handover_end);
  const Duration backlog = queue_.get_delay(ready_time);
  auto departure = queue_.enqueue_packet(
      ready_time, packet.get_wire_size(), sample.get_queue_capacity(),
      [this](TimePoint time) { return conditions_.get_sample(time).bits_per_second; });
  if (!departure) {
    return std::nullopt;
  }
  // The rate may change while the packet waits.
  const Duration lead =
      parameters.shaper_burst_bytes > 0
          ? std::min(*departure - ready_time, conditions_.get_sample(*departure).get_shaper_lead())
          : 0s;
  *departure -= lead;
  const Duration queue_delay = ready_time - now + std::max<Duration>(backlog - lead, 0s);
  if (const auto failure_time = conditions_.find_failure(FailureLocation::path, now, *departure)) {
    queue_.discard_from(*failure_time);
    return std::nullopt;
  }
  packet.time = modem.complete_transmission(direction, *departure, parameters.modem);
  return queue_delay;
}

/// The Gilbert model: a two-state Markov chain that loses every packet in its bad state.
bool AccessStage::draw_loss(double loss_ratio, double mean_loss_burst) {
  double probability = loss_ratio;
  if (mean_loss_burst > 1 && loss_ratio > 0 && loss_ratio < 1) {
    const double loss_odds = loss_ratio / (1 - loss_ratio);
    // Bursts shorter than `loss_odds` cannot produce `loss_ratio`.
    const double burst = std::max(mean_loss_burst, loss_odds);
    probability = is_in_loss_burst_ ? 1 - 1 / burst : loss_odds / burst;
  }
  is_in_loss_burst_ = random_.draw_bernoulli(probability);
  return is_in_loss_burst_;
}

bool AccessStage::consume_tokens(const Packet& packet, const LinkParameters& parameters) {
  if (parameters.policer_bits_per_second == kUnlimitedRate) {
    return true;
  }
  const double bytes_per_second = parameters.policer_bits_per_second / kBitsPerByte;
  const Duration refill_time = std::max(policer_full_time_, packet.time) - packet.time;
  const double used_bytes = to_seconds(refill_time) * bytes_per_second + packet.get_wire_size();
  if (used_bytes > parameters.policer_burst_bytes) {
    return false;
  }
  policer_full_time_ = packet.time + from_seconds(used_bytes / bytes_per_second);
  return true;
}

}  // namespace mpdgram::emulation
