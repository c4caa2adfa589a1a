#include "core/path/estimation/arrival_meter.h"

namespace mpdgram::estimation {
namespace {

/// Packets sent this close together queue behind each other at the slowest link.
constexpr Duration kMaxBurstSpacing = 200us;
/// Jitter inflates the spacing at the start of a burst, so a pair's gain grows with its position.
constexpr double kGainPerPosition = 1.0 / 128;
constexpr int kMaxPosition = 16;
constexpr Duration kBurstDecayTime = 500ms;
/// A longer spacing is a stall of the link, which says little about its rate.
constexpr Duration kMaxDispersion = 30ms;
constexpr Duration kMaxReorderTolerance = 40ms;
constexpr Duration kReorderToleranceTimeout = 30s;

}  // namespace

std::optional<Duration> ArrivalMeter::handle_arrival(const Arrival& arrival) {
  const bool starts_burst = arrival.send_time - latest_.send_time > kMaxBurstSpacing;
  if (has_arrivals() && arrival.number < latest_.number) {
    measure_reordering(arrival);
  } else {
    PeerTime due_time = arrival.send_time;
    if (has_arrivals() && arrival.number == latest_.number + 1) {
      measure_dispersion(arrival);
      if (latest_.heartbeat_interval > Duration::zero()) {
        due_time = std::clamp(latest_.send_time + latest_.heartbeat_interval,
                              due_time - latest_.heartbeat_interval, due_time);
      }
    }
    delay_.add_sample(arrival.time - due_time);
    latest_ = arrival;
  }
  const Duration delay = arrival.time - arrival.send_time;
  // The window spans send times, so the queue that one burst builds by itself does not count.
  recent_min_delay_.add_sample(arrival.send_time, delay);
  if (arrival.is_ack_eliciting && arrival.number >= ack_eliciting_number_) {
    ack_eliciting_number_ = arrival.number;
    ack_eliciting_time_ = arrival.time;
    excess_delay_ = delay - recent_min_delay_.get_value();
  }
  settled_delay_.add_sample(arrival.time, delay);
  base_delay_.add_sample(arrival.time, delay);
  queue_signature_.add_sample(
      arrival.time, recent_min_delay_.get_value() - base_delay_.get_value(),
      scale_duration(Duration{arrival.size}, burst_nanoseconds_ / burst_bytes_));
  return starts_burst ? std::optional{get_rise()} : std::nullopt;
}

void ArrivalMeter::measure_reordering(const Arrival& arrival) {
  const Duration lateness = (arrival.time - arrival.send_time) - (latest_.time - latest_.send_time);
  reorder_tolerance_ =
      std::clamp(lateness * 5 / 4, get_reorder_tolerance(arrival.time), kMaxReorderTolerance);
  reorder_time_ = arrival.time;
}

void ArrivalMeter::measure_dispersion(const Arrival& arrival) {
  if (arrival.size == 0 || latest_.size == 0) {
    burst_position_ = 0;
    return;
  }
  const auto size = static_cast<Duration::rep>(arrival.size);
  const Duration spacing =
      std::clamp(arrival.time - latest_.time, Duration::zero(), kMaxDispersion);
  min_spacing_per_byte_.add_sample(arrival.time, spacing / size);
  // Packets also queued if they were sent clearly closer together than any have lately arrived, or
  // than the estimate allows. If they did not, they correct an estimate that is too high.
  const Duration time_per_byte = std::max(min_spacing_per_byte_.get_value(),
                                          scale_duration(1ns, burst_nanoseconds_ / burst_bytes_));
  if (arrival.send_time - latest_.send_time >
      std::max(kMaxBurstSpacing, time_per_byte * size * 3 / 4)) {
    burst_position_ = 0;
    return;
  }
  burst_position_ = std::min(burst_position_ + 1, kMaxPosition);
  burst_time_ = arrival.time;
  const double gain = kGainPerPosition * burst_position_;
  burst_nanoseconds_ += (static_cast<double>(spacing.count()) - burst_nanoseconds_) * gain;
  burst_bytes_ += (static_cast<double>(arrival.size) - burst_bytes_) * gain;
}

wire::ArrivalReport ArrivalMeter::make_report(TimePoint now) const {
  // The estimate decays, because a sender sends no bursts on a link that is reported to be too slow
  // for them, so no sample would show that the link has recovered.
  const double decay =
      divide_durations(kBurstDecayTime, std::max(now - burst_time_, kBurstDecayTime));
  return {.elapsed_time = std::min(now - ack_eliciting_time_, wire::kMaxElapsedTime),
          .excess_delay = excess_delay_,
          .time_per_byte = scale_duration(1ns, decay * burst_nanoseconds_ / burst_bytes_)};
}

TimePoint ArrivalMeter::get_heartbeat_deadline() const {
  if (latest_.heartbeat_interval == Duration::zero()) {
    return kNever;
  }
  return latest_.send_time + latest_.heartbeat_interval + delay_.get_upper_quantile();
}

Duration ArrivalMeter::get_reorder_tolerance(TimePoint now) const {
  return now - reorder_time_ < kReorderToleranceTimeout ? reorder_tolerance_ : Duration::zero();
}

}  // namespace mpdgram::estimation
