#include "core/path/estimation/dispersion_meter.h"

namespace mpdgram::estimation {
namespace {

/// Packets sent this close together are one burst on any link.
constexpr Duration kMaxBurstSpacing = 200us;
/// A longer spacing is a stall of the link, which says little about its rate.
constexpr Duration kMaxDispersion = 30ms;
constexpr double kDispersionGain = 0.08;
constexpr Duration kDispersionLifetime = 500ms;

}  // namespace

bool DispersionMeter::add_pair(TimePoint now, Duration send_spacing, Duration arrival_spacing,
                               std::size_t size) {
  const auto bytes = static_cast<double>(size);
  // A pair that should have queued and did not corrects an estimate that is too slow.
  if (send_spacing > kMaxBurstSpacing &&
      to_seconds(send_spacing) * 4 / 3 > recent_.get_time_per_byte() * bytes) {
    return false;
  }
  sample_time_ = now;
  ++pair_count_;
  const double seconds = to_seconds(std::clamp(arrival_spacing, Duration::zero(), kMaxDispersion));
  recent_.add_sample(seconds, bytes, kDispersionGain);
  mean_.add_sample(seconds, bytes, kDispersionGain / 10);
  return true;
}

void DispersionMeter::Average::add_sample(double sample_seconds, double sample_bytes, double gain) {
  seconds += (sample_seconds - seconds) * gain;
  bytes += (sample_bytes - bytes) * gain;
}

double DispersionMeter::get_time_per_byte(TimePoint now) const {
  return recent_.get_time_per_byte() * get_decay(now);
}

double DispersionMeter::get_mean_time_per_byte(TimePoint now) const {
  // A large fall in the rate counts at once.
  return std::max(mean_.get_time_per_byte(), recent_.get_time_per_byte() / 2) * get_decay(now);
}

double DispersionMeter::get_decay(TimePoint now) const {
  return divide_durations(kDispersionLifetime, std::max(now - sample_time_, kDispersionLifetime));
}

bool DispersionMeter::is_faster(TimePoint now, double rate) const {
  return pair_count_ * kDispersionGain >= 1 && now - sample_time_ < kDispersionLifetime &&
         recent_.bytes > rate * recent_.seconds;
}

}  // namespace mpdgram::estimation
