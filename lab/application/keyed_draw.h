#pragma once

// Random values that are pure functions of a key, so that separate processes agree on them.

#include <cstdint>

#include "lab/emulation/random_stream.h"
#include "lab/scenario/scenario.h"

namespace mpdgram::application {

/// Part of a key, which makes the draws of one seed independent.
enum class DrawPurpose : std::uint8_t {
  private_key,
  clock_error,
  traffic_phase,
  burst_size,
  payload,
  path_table_digest,
  statistics_phase,
  core_seed,
  commit_latency,
  scenario,
  takeover_id,
  gateway_loss,
};

/// Returns the stream of `purpose` that `keys`, which are integers or enumerators, select.
template <typename... Keys>
[[nodiscard]] emulation::RandomStream make_stream(DrawPurpose purpose, Keys... keys) {
  return {static_cast<std::uint64_t>(purpose), {}, {static_cast<std::uint64_t>(keys)...}};
}

/// Returns a uniform value in `interval`.
[[nodiscard]] inline std::uint32_t draw_value(emulation::RandomStream& stream,
                                              scenario::Interval<std::uint32_t> interval) {
  const auto integer = static_cast<std::uint32_t>(stream.draw_integer());
  return interval.min + (integer % (interval.max - interval.min + 1));
}

}  // namespace mpdgram::application
