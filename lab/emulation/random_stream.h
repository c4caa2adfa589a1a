#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>

#include "mpdgram/clock.h"

namespace mpdgram::emulation {

/// What a RandomStream is used for. Streams with different purposes are independent.
enum class RandomPurpose : std::uint8_t {
  loss,
  propagation,
  trace_offset,
  cross_traffic,
  link_parameter,
  event_spread,
  modem,
  handover,
  stall,
};

/// A SplitMix64 generator. Its state is one word, so each link stage has its own stream, and the
/// draws of one link depend neither on other links nor on threads.
class RandomStream {
 public:
  /// `indices`, such as a robot and a path, select one of the streams of `purpose`.
  RandomStream(std::uint64_t seed, RandomPurpose purpose,
               std::initializer_list<std::uint64_t> indices)
      : state_(seed) {
    state_ = draw_integer() + static_cast<std::uint64_t>(purpose);
    for (const std::uint64_t index : indices) {
      state_ = draw_integer() + index;
    }
  }

  std::uint64_t draw_integer() {
    std::uint64_t value = state_ += 0x9E3779B97F4A7C15;
    value = (value ^ (value >> 30U)) * 0xBF58476D1CE4E5B9;
    value = (value ^ (value >> 27U)) * 0x94D049BB133111EB;
    return value ^ (value >> 31U);
  }

  /// Returns a uniform value in [0, 1).
  double draw_fraction() { return static_cast<double>(draw_integer() >> 11U) * 0x1p-53; }

  bool draw_bernoulli(double probability) {
    return probability > 0 && draw_fraction() < probability;
  }

  /// Returns a uniform duration in [0, `maximum`].
  Duration draw_duration(Duration maximum) {
    return std::chrono::duration_cast<Duration>(maximum * draw_fraction());
  }

  double draw_exponential(double mean) { return -mean * std::log1p(-draw_fraction()); }

 private:
  std::uint64_t state_;
};

}  // namespace mpdgram::emulation
