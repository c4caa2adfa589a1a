#pragma once

// The kernel stamps received packets with the wall clock, which can be stepped and slewed.

#include <cstdint>

#include "mpdgram/clock.h"

namespace mpdgram::io {

/// Simultaneous readings of the clocks.
struct ClockSample {
  TimePoint host_time;  ///< From read_host_time: neither stepped nor slewed.
  Duration boot_time;   ///< CLOCK_BOOTTIME: slewed.
  Duration wall_time;   ///< CLOCK_REALTIME: stepped and slewed.
};

[[nodiscard]] ClockSample read_clock_sample();
/// Repeats a sample during which the thread was paused. Its host time is the last reading.
[[nodiscard]] ClockSample read_late_clock_sample();

/// Which time a packet gets if a step or slew of the wall clock leaves a choice.
enum class ArrivalBias : std::uint8_t {
  earlier,  ///< For a packet whose age counts from its arrival, so that it never appears fresher.
  later,    ///< For one whose arrival measures a path, so that the path never appears faster.
};

/// Converts the kernel's `timestamp` of a packet to host time. The socket had no packet at
/// `empty`, and the packet was read after `current`, or with `later` before it.
[[nodiscard]] TimePoint convert_timestamp(Duration timestamp, const ClockSample& empty,
                                          const ClockSample& current,
                                          ArrivalBias bias = ArrivalBias::earlier);

}  // namespace mpdgram::io
