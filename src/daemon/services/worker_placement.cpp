#include "daemon/services/worker_placement.h"

#include <algorithm>
#include <array>
#include <numeric>
#include <utility>

#include "core/gateway/load/receive_budget.h"

namespace mpdgram::daemon {
namespace {

/// A thread splits above the first of these loads in one report, and the second on average.
constexpr double kMaxPeakLoad = 0.95;
constexpr double kMaxMeanLoad = 0.85;
/// A merge saves an unknown part of the loads, typically a fifth. It is safe below the first of
/// these sums, and a trial below the second.
constexpr double kMaxSafeLoad = 0.6;
constexpr double kMaxTrialLoad = 1;
constexpr double kExpectedLoadRatio = 0.8;
/// A split this soon after a merge doubles the delay of the next trial, up to the second time.
constexpr Duration kTrialDuration = std::chrono::seconds{1};
constexpr Duration kMaxTrialDelay = 32 * WorkerPlacement::kMinSplitDuration;
constexpr Duration kLoadTimeConstant = std::chrono::milliseconds{60};
/// An idle thread reports at each tick of its services. One that does not may be stalled.
constexpr Duration kMaxReportAge = std::chrono::milliseconds{150};
/// A worker counts as having this much more load, so that idle ones are divided evenly too.
constexpr double kBaseWorkerLoad = 0.01;

}  // namespace

bool WorkerPlacement::Thread::may_merge(TimePoint now, double total_load) const {
  return !workers.empty() && now < report_time + kMaxReportAge && total_load < kMaxTrialLoad &&
         now >= split_time + (total_load < kMaxSafeLoad ? kMinSplitDuration : trial_delay);
}

WorkerPlacement::WorkerPlacement(std::size_t worker_count)
    : threads_(worker_count), worker_loads_(worker_count) {
  std::vector<std::size_t>& workers = threads_.front().workers;
  workers.resize(worker_count);
  std::iota(workers.begin(), workers.end(), 0);
}

std::size_t WorkerPlacement::find_idle_thread() const {
  return std::ranges::find_if(threads_, [](const Thread& other) { return other.workers.empty(); }) -
         threads_.begin();
}

std::vector<std::size_t> WorkerPlacement::spread_thread(TimePoint now, std::size_t thread) {
  std::vector<std::size_t> targets;
  // `thread` is the first target, so that it does not count as idle.
  for (bool is_first = true;
       const std::size_t worker : std::exchange(threads_[thread].workers, {})) {
    const std::size_t target =
        std::exchange(is_first, false) ? thread : targets.emplace_back(find_idle_thread());
    threads_[target] = {.workers = {worker}, .load = worker_loads_[worker], .split_time = now};
  }
  return targets;
}

std::vector<std::size_t> WorkerPlacement::split_thread(TimePoint now, std::size_t thread) {
  if (threads_[thread].workers.size() < 2) {
    return {};
  }
  const std::size_t target = find_idle_thread();
  std::vector<std::size_t> workers = std::exchange(threads_[thread].workers, {});
  std::ranges::sort(workers, std::greater{},
                    [this](std::size_t worker) { return worker_loads_[worker]; });
  const std::array halves{&threads_[thread], &threads_[target]};
  const Duration trial_delay = now < halves[0]->merge_time + kTrialDuration
                                   ? std::min(2 * halves[0]->trial_delay, kMaxTrialDelay)
                                   : kMinSplitDuration;
  for (Thread* const half : halves) {
    *half = {.split_time = now, .trial_delay = trial_delay};
  }
  for (const std::size_t worker : workers) {
    Thread& half = **std::ranges::min_element(halves, {}, &Thread::load);
    half.workers.insert(std::ranges::lower_bound(half.workers, worker), worker);
    half.load += kBaseWorkerLoad + worker_loads_[worker];
  }
  return {target};
}

std::vector<std::size_t> WorkerPlacement::report_load(TimePoint now, std::size_t thread,
                                                      Duration duration, double load) {
  Thread& source = threads_[thread];
  source.load += load::compute_gain(duration, kLoadTimeConstant) * (load - source.load);
  source.report_time = now;
  return load > kMaxPeakLoad || source.load > kMaxMeanLoad ? split_thread(now, thread)
                                                           : merge_thread(now, thread);
}

std::vector<std::size_t> WorkerPlacement::merge_thread(TimePoint now, std::size_t thread) {
  Thread& source = threads_[thread];
  Thread* target = nullptr;
  for (Thread& other : threads_) {
    const double total_load = source.load + other.load;
    if (&other != &source && source.may_merge(now, total_load) &&
        other.may_merge(now, total_load) && (target == nullptr || other.load < target->load)) {
      target = &other;
    }
  }
  if (target == nullptr) {
    return {};
  }
  target->load =
      std::max({source.load, target->load, kExpectedLoadRatio * (source.load + target->load)});
  target->merge_time = now;
  target->trial_delay = std::max(target->trial_delay, source.trial_delay);
  std::ranges::copy(std::exchange(source.workers, {}), std::back_inserter(target->workers));
  std::ranges::sort(target->workers);
  return {static_cast<std::size_t>(target - threads_.data())};
}

}  // namespace mpdgram::daemon
