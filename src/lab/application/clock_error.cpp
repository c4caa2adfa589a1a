#include "lab/application/clock_error.h"

#include "lab/application/keyed_draw.h"

namespace mpdgram::lab {

ClockError draw_clock_error(const scenario::Scenario& scenario, ProcessId process) {
  const auto draw_factor = [&](DrawPurpose purpose) {
    const std::uint64_t hash =
        hash_values(scenario.seed, purpose, process.role, process.index, process.incarnation);
    return (2 * to_fraction(hash)) - 1;
  };
  const Duration stated_error = scenario.stated_clock_error.value_or(Duration{});
  return {
      .offset =
          duration_cast<Duration>(scenario.clock_offset * draw_factor(DrawPurpose::clock_offset)),
      .drift_ppm = scenario.clock_drift_ppm * draw_factor(DrawPurpose::clock_drift),
      .wall_clock_error =
          duration_cast<Duration>(stated_error * draw_factor(DrawPurpose::wall_clock_error)),
  };
}

}  // namespace mpdgram::lab
