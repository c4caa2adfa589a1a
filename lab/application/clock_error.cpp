#include "lab/application/clock_error.h"

#include "lab/application/keyed_draw.h"

namespace mpdgram::application {

ClockError draw_clock_error(const scenario::Scenario& scenario, history::ProcessId process) {
  auto stream = make_stream(DrawPurpose::clock_error, scenario.seed, process.role, process.index,
                            process.incarnation);
  const auto draw_factor = [&] { return (2 * stream.draw_fraction()) - 1; };
  const Duration stated_error = scenario.stated_clock_error.value_or(Duration{});
  return {.offset = duration_cast<Duration>(scenario.clock_offset * draw_factor()),
          .drift_ppm = scenario.clock_drift_ppm * draw_factor(),
          .wall_clock_error = duration_cast<Duration>(stated_error * draw_factor())};
}

}  // namespace mpdgram::application
