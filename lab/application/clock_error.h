#pragma once

#include "lab/history/record.h"
#include "lab/scenario/scenario.h"

namespace mpdgram::application {

/// How the clocks of one process differ from the true clock.
struct ClockError {
  Duration offset{};
  double drift_ppm = 0;
  /// At most the scenario's stated clock error in magnitude, and 0 if it states none.
  Duration wall_clock_error{};
};

[[nodiscard]] ClockError draw_clock_error(const scenario::Scenario& scenario,
                                          history::ProcessId process);

}  // namespace mpdgram::application
