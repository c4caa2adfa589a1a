#include "daemon/services/worker_placement.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "core/gateway/load/receive_budget.h"

namespace mpdgram::daemon {
namespace {

constexpr Duration kLoadTimeConstant = std::chrono::milliseconds{60};
/// An idle thread reports at each tick of its services. One that does not may be stalled.
constexpr Duration kMaxReportAge = std::chrono::milliseconds{150};
/// A worker counts as having this much more load, so that idle ones are divided evenly too.
constexpr double kBaseWorkerLoad = 0.01;

}  // namespace

WorkerPlacement::WorkerPlacement(std::size_t worker_count)
    : threads_(worker_count), worker_loads_(worker_count) {
  std::vector<std::size_t>& workers = threads_.front().workers;
  workers.resize(worker_count);
  std::iota(workers.begin(), workers.end(), 0);
}

std::optional<std::size_t> WorkerPlacement::split_thread(TimePoint now, std::size_t thread) {
  if (threads_[thread].workers.size() < 2) {
    return std::nullopt;
  }
  const auto target =
      std::ranges::find_if(threads_, [](const Thread& other) { return other.workers.empty(); });
  std::vector<std::size_t> workers = std::exchange(threads_[thread].workers, {});
  std::ranges::sort(workers, std::greater{},
                    [this](std::size_t worker) { return worker_loads_[worker]; });
  const std::array halves{&threads_[thread], &*target};
  for (Thread* const half : halves) {
    *half = {.merge_time = now + kMinSplitDuration};
  }
  for (const std::size_t worker : workers) {
    Thread& half = **std::ranges::min_element(halves, {}, &Thread::load);
    half.workers.insert(std::ranges::lower_bound(half.workers, worker), worker);
    half.load += kBaseWorkerLoad + worker_loads_[worker];
  }
  return target - threads_.begin();
}

std::optional<std::size_t> WorkerPlacement::report_load(TimePoint now, std::size_t thread,
                                                        Duration duration, double load) {
  Thread& source = threads_[thread];
  source.load += load::compute_gain(duration, kLoadTimeConstant) * (load - source.load);
  source.report_time = now;
  if (load > kMaxLoad) {
    source.merge_time = now + kMinSplitDuration;
    return split_thread(now, thread);
  }
  return merge_thread(now, thread);
}

std::optional<std::size_t> WorkerPlacement::merge_thread(TimePoint now, std::size_t thread) {
  Thread& source = threads_[thread];
  Thread* target = nullptr;
  for (Thread& other : threads_) {
    if (&other != &source && !other.workers.empty() && now >= other.merge_time &&
        now < other.report_time + kMaxReportAge &&
        (target == nullptr || other.load < target->load)) {
      target = &other;
    }
  }
  if (now < source.merge_time || target == nullptr ||
      source.load + target->load >= kMaxMergedLoad) {
    return std::nullopt;
  }
  target->load += source.load;
  std::ranges::copy(std::exchange(source.workers, {}), std::back_inserter(target->workers));
  std::ranges::sort(target->workers);
  return target - threads_.data();
}

}  // namespace mpdgram::daemon
