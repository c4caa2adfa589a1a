#pragma once

// The kernel stamps received packets with the wall clock, which can be stepped and slewed.

#include "mpdgram/clock.h"

namespace mpdgram::io {

/// Simultaneous readings of the clocks.
struct ClockSample {
  TimePoint host_time;  ///< From read_host_time: neither stepped nor slewed.
  Duration boot_time;   ///< CLOCK_BOOTTIME: slewed.
  Duration wall_time;   ///< CLOCK_REALTIME: stepped and slewed.
};

[[nodiscard]] ClockSample read_clock_sample();

/// Converts the kernel's `timestamp` of a packet to host time. The socket had no packet at
/// `empty`, and the packet was read after `current`. Where a step or slew between the two samples
/// leaves a choice, the result is the earlier time, so that the packet never appears fresher.
[[nodiscard]] TimePoint convert_timestamp(Duration timestamp, const ClockSample& empty,
                                          const ClockSample& current);

}  // namespace mpdgram::io
