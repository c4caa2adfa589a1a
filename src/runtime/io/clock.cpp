#include "runtime/io/clock.h"

#include <atomic>
#include <utility>

namespace mpdgram::io {
namespace {

/// CLOCK_BOOTTIME and CLOCK_MONOTONIC are slewed alike and differ by the time spent in suspend.
/// Reading them in this order gives a lower bound on it, so the greatest bound so far is the best
/// estimate, and it never decreases.
Duration read_suspend_duration() {
  static std::atomic<Duration> greatest_bound{Duration::min()};
  // The coarse wall clock is cheap to read. It advances at each kernel tick, and at a resume.
  thread_local Duration measurement_time = Duration::min();
  if (const Duration coarse_time = read_system_clock(CLOCK_REALTIME_COARSE);
      std::exchange(measurement_time, coarse_time) == coarse_time) {
    return greatest_bound.load(std::memory_order_relaxed);
  }
  const Duration boot_time = read_system_clock(CLOCK_BOOTTIME);
  const Duration bound = boot_time - read_system_clock(CLOCK_MONOTONIC);
  Duration greatest = greatest_bound.load(std::memory_order_relaxed);
  while (bound > greatest) {
    if (greatest_bound.compare_exchange_weak(greatest, bound, std::memory_order_relaxed)) {
      return bound;
    }
  }
  return greatest;
}

}  // namespace

Duration read_system_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return to_duration(time);
}

TimePoint read_host_time() {
  const Duration suspend_duration = read_suspend_duration();
  return TimePoint{read_system_clock(CLOCK_MONOTONIC_RAW) + suspend_duration};
}

Duration measure_wall_clock_offset(const Clock& clock) {
  // A pause of the thread between the readings would become an error of the offset.
  constexpr Duration kMaxReadInterval = std::chrono::microseconds{200};
  while (true) {
    const TimePoint start_time = clock.get_time();
    const Duration wall_time = read_system_clock(CLOCK_REALTIME);
    const Duration read_interval = clock.get_time() - start_time;
    if (read_interval <= kMaxReadInterval) {
      return wall_time - (start_time + read_interval / 2).time_since_epoch();
    }
  }
}

}  // namespace mpdgram::io
