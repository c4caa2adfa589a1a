#pragma once

#include <sched.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <functional>
#include <future>
#include <vector>

#include "runtime/io/background_thread.h"
#include "runtime/io/cpu_quota.h"

namespace mpdgram {

/// Returns the number of processors on which the calling thread may run, but no more than
/// the CPU quota of the process can keep busy.
[[nodiscard]] inline std::size_t count_usable_processors() {
  cpu_set_t processors{};
  // The call fails only on a machine with more processors than the set can hold.
  const int count = sched_getaffinity(0, sizeof(processors), &processors) == 0
                        ? CPU_COUNT(&processors)
                        : CPU_SETSIZE;
  return static_cast<std::size_t>(std::min<double>(count, std::ceil(io::read_cpu_quota())));
}

/// Calls `task` with each index below `task_count`, on `thread_count` threads (0: one per
/// processor). Rethrows an exception.
inline void run_in_parallel(std::size_t task_count, const std::function<void(std::size_t)>& task,
                            std::size_t thread_count = 0) {
  std::atomic<std::size_t> next_index = 0;
  std::vector<std::future<void>> workers(
      std::min(task_count, thread_count > 0 ? thread_count : count_usable_processors()));
  for (auto& worker : workers) {
    worker = io::start_background_task([&] {
      for (std::size_t index = next_index++; index < task_count; index = next_index++) {
        task(index);
      }
    });
  }
  for (auto& worker : workers) {
    worker.get();
  }
}

}  // namespace mpdgram
