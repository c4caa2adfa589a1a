#pragma once

// Random values that are pure functions of a key, so that separate processes agree on them.

#include <cstdint>

#include "lab/scenario/scenario.h"

namespace mpdgram::lab {

/// Part of a key, which makes the draws of one seed independent.
enum class DrawPurpose : std::uint8_t {
  private_key,
  clock_offset,
  clock_drift,
  wall_clock_error,
  traffic_phase,
  burst_size,
  statistics_phase,
  core_seed,
  commit_latency,
};

/// Returns a hash of integers and enumerators that is equal in every process (SplitMix64).
template <typename... Values>
[[nodiscard]] constexpr std::uint64_t hash_values(Values... values) {
  std::uint64_t hash = 0;
  for (const std::uint64_t value : {static_cast<std::uint64_t>(values)...}) {
    hash = (hash ^ value) + 0x9E3779B97F4A7C15U;
    hash = (hash ^ (hash >> 30U)) * 0xBF58476D1CE4E5B9U;
    hash = (hash ^ (hash >> 27U)) * 0x94D049BB133111EBU;
    hash ^= hash >> 31U;
  }
  return hash;
}

/// Maps `hash` uniformly to [0, 1).
[[nodiscard]] constexpr double to_fraction(std::uint64_t hash) {
  return static_cast<double>(hash >> 11U) * 0x1p-53;
}

/// Maps `hash` uniformly to a value in `interval`.
[[nodiscard]] constexpr std::uint32_t select_value(std::uint64_t hash,
                                                   scenario::Interval<std::uint32_t> interval) {
  return interval.min + (static_cast<std::uint32_t>(hash) % (interval.max - interval.min + 1));
}

}  // namespace mpdgram::lab
