#include "core/path/estimation/link_meter.h"

#include <algorithm>
#include <cassert>
#include <limits>
#include <utility>

namespace mpdgram::estimation {
namespace {

/// The busy times over which the recent rate and the mean rate are averaged.
constexpr Duration kRecentMemory = 100ms;
constexpr Duration kMeanMemory = 1s;
/// The ages at which the samples of the two have half their weight.
constexpr Duration kRecentLifetime = 300ms;
constexpr Duration kMeanLifetime = 10s;
/// A longer spacing is a stall of the link, which says little about its rate, unless the link is
/// known to be that slow.
constexpr Duration kMaxSpacing = 30ms;
/// Packets sent this close together are one train on any link.
constexpr Duration kMaxTrainSpacing = 200us;
/// The width of a path's jitter, as a multiple of its mean deviation.
constexpr double kJitterRange = 3;
/// Jitter may explain a queue delay of this multiple of its mean deviation, which is imprecise.
constexpr int kMaxJitterDelay = 6;
/// A packet with such a delay counts as at most this many times slower than a precise mean.
constexpr double kMaxUnprovenSlowdown = 3;
/// Smaller packets are too short on the link to give more than a bound on its rate.
constexpr double kMinTestSize = 400;
/// Their spacing is nearly all jitter, so only a delay of this many deviations disproves a rate.
constexpr int kMaxSmallJitterDelay = 10;
/// In seconds per byte: 10 Gbit/s.
constexpr double kMinTimePerByte = 8e-10;

double compute_retention(Duration age, Duration lifetime) {
  const double ratio = divide_durations(age, lifetime);
  return 1 / (1 + ratio * ratio);
}

}  // namespace

void LinkMeter::Work::add_sample(double sample_seconds, double sample_bytes, Duration memory,
                                 double retention) {
  retention /= 1 + std::max(sample_seconds, 0.0) / to_seconds(memory);
  seconds = std::max(seconds * retention + sample_seconds, 0.0);
  bytes = bytes * retention + sample_bytes;
}

double LinkMeter::Work::get_time_per_byte(double error_seconds) const {
  return std::max((seconds + error_seconds) / bytes, kMinTimePerByte);
}

bool LinkMeter::add_sample(const Sample& sample) {
  assert(sample.queue_delay >= 0s && sample.size > 0);
  const bool is_in_train = sample.send_spacing < kMaxTrainSpacing;
  const Duration wait = sample.is_shared && !is_in_train ? 0s : own_delay_ - sample.send_spacing;
  // At a rate that is far too low, a paced stream seems to queue, and its spacing would confirm
  // that rate. Its delay disproves it, so the measurement starts again.
  if (wait > 2 * sample.queue_delay + kMaxSpacing / 2) {
    *this = {};
    link_time_ = scale_duration(1s, sample.size / get_rate(sample.time));
    return is_in_train;
  }
  const bool has_queued = wait > 0s || is_in_train;
  // A pause that the jitter covers starts no train, or a paced stream would seem too fast.
  const bool continues_train = has_queued || sample.send_spacing - own_delay_ < jitter_range_ / 2;
  train_position_ = continues_train ? train_position_ + 1 : 0;
  if (has_queued && sample.is_consecutive) {
    measure_rate(sample, std::max<Duration>(wait, 0s));
  }
  // The measured delay corrects a model whose rate is too low.
  link_time_ = scale_duration(1s, sample.size / get_rate(sample.time));
  own_delay_ = std::clamp<Duration>(wait, 0s, sample.queue_delay) + link_time_;
  if ((is_in_train && sample.size >= kMinTestSize) ||
      sample.queue_delay > own_delay_ / 2 + scale_duration(sample.jitter, kJitterRange)) {
    confirmation_time_ = sample.time;
  }
  assert(own_delay_ >= 0s && recent_.bytes > 0 && mean_.bytes > 0);
  return has_queued;
}

Duration LinkMeter::compute_max_spacing(const Sample& sample) const {
  // A stall lengthens one spacing, and a slow link all of them.
  const double time_per_byte =
      std::max(2 / get_rate(sample.time), 1.1 * std::ranges::min(latest_times_per_byte_));
  return std::max(kMaxSpacing, from_seconds(time_per_byte * sample.size));
}

double LinkMeter::compute_max_link_seconds(const Sample& sample) const {
  const bool is_mean_precise = mean_.seconds > kJitterRange * to_seconds(sample.jitter);
  if (!is_mean_precise && sample.size < kMinTestSize && sample.proven_rate > 0 &&
      sample.queue_delay < kMaxSmallJitterDelay * sample.jitter) {
    return sample.size / std::min(sample.proven_rate, get_rate(sample.time));
  }
  const bool is_in_train =
      sample.send_spacing < kMaxTrainSpacing && (is_mean_precise || train_position_ > 1);
  if (is_in_train || sample.queue_delay >= kMaxJitterDelay * sample.jitter) {
    return std::numeric_limits<double>::infinity();
  }
  // The link may have been idle. The spacing would then lower the rate, at which more packets seem
  // to wait.
  return sample.size *
         std::max(1 / get_rate(sample.time),
                  is_mean_precise ? kMaxUnprovenSlowdown * mean_.get_time_per_byte() : 0);
}

[[gnu::noinline]] void LinkMeter::measure_rate(const Sample& sample, Duration wait) {
  const double max_seconds = compute_max_link_seconds(sample);
  const Duration age = sample.time - std::exchange(sample_time_, sample.time);
  jitter_range_ = scale_duration(sample.jitter, kJitterRange);
  // A packet cannot overtake, so it has the greatest jitter of its train so far. That stretches the
  // start of a train.
  const double seconds = std::min(
      max_seconds,
      to_seconds(std::clamp<Duration>(sample.arrival_spacing, 0s, compute_max_spacing(sample))) -
          to_seconds(jitter_range_) / ((train_position_ + 1) * (train_position_ + 2)));
  recent_.add_sample(seconds, sample.size, kRecentMemory, compute_retention(age, kRecentLifetime));
  if (sample.size < kMinTestSize) {
    return;
  }
  latest_times_per_byte_ = {latest_times_per_byte_[1],
                            to_seconds(sample.arrival_spacing) / sample.size};
  const Duration mean_age = sample.time - std::exchange(test_time_, sample.time);
  const double depth = std::min(divide_durations(wait + 1ms, 3 * jitter_range_ + 1ms), 1.0);
  mean_.add_sample(depth * depth * seconds, depth * depth * sample.size, kMeanMemory,
                   1 / (1 + divide_durations(mean_age, kMeanLifetime)));
}

void LinkMeter::set_rate(TimePoint now, double rate, double seconds) {
  const double recent_seconds = std::min(seconds, to_seconds(kRecentMemory));
  recent_ = {recent_seconds, recent_seconds * rate};
  mean_ = {seconds, seconds * rate};
  sample_time_ = test_time_ = now;
}

double LinkMeter::get_error_seconds(TimePoint now) const {
  return to_seconds(jitter_range_ + 1ms) / compute_retention(now - sample_time_, kRecentLifetime);
}

double LinkMeter::get_rate(TimePoint now) const {
  const double error = get_error_seconds(now);
  return 1 / std::clamp(mean_.get_time_per_byte(), recent_.get_time_per_byte(-error),
                        recent_.get_time_per_byte(error));
}

}  // namespace mpdgram::estimation
