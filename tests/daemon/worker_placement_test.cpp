#include "daemon/services/worker_placement.h"

#include <random>

#include <gmock/gmock.h>

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

constexpr std::size_t kWorkerCount = 8;
constexpr Duration kInterval = 20ms;
/// What a thread costs besides its workers, in cores.
constexpr double kThreadLoad = 0.05;

class WorkerPlacementTest : public testing::Test {
 protected:
  [[nodiscard]] double get_load(std::size_t thread) const {
    double load = kThreadLoad;
    for (const std::size_t worker : placement.get_workers(thread)) {
      load += worker_loads[worker];
    }
    return std::min(load, 1.0);
  }

  [[nodiscard]] std::vector<std::size_t> list_active_threads() const {
    std::vector<std::size_t> threads;
    for (std::size_t thread = 0; thread < kWorkerCount; ++thread) {
      if (!placement.get_workers(thread).empty()) {
        threads.push_back(thread);
      }
    }
    return threads;
  }

  /// Returns the number of hand-offs.
  int run_for(Duration duration) {
    int handoff_count = 0;
    for (const TimePoint end_time = now + duration; now < end_time;) {
      now += kInterval;
      for (std::size_t worker = 0; worker < kWorkerCount; ++worker) {
        placement.set_worker_load(worker, worker_loads[worker]);
      }
      for (const std::size_t thread : list_active_threads()) {
        handoff_count +=
            placement.report_load(now, thread, kInterval, get_load(thread)).empty() ? 0 : 1;
      }
    }
    return handoff_count;
  }

  TimePoint now;
  WorkerPlacement placement{kWorkerCount};
  std::vector<double> worker_loads = std::vector<double>(kWorkerCount, 0.05);
};

TEST_F(WorkerPlacementTest, LightLoadStaysOnOneThread) {
  EXPECT_EQ(run_for(10s), 0);
  EXPECT_THAT(list_active_threads(), ElementsAre(0));
}

TEST_F(WorkerPlacementTest, ThreeOverrunsOfEachThreadGiveEveryWorkerItsOwn) {
  for (const std::size_t expected_count : {2, 4, 8, 8}) {
    for (const std::size_t thread : list_active_threads()) {
      std::ignore = placement.split_thread(now, thread);
    }
    EXPECT_EQ(list_active_threads().size(), expected_count);
  }
}

TEST_F(WorkerPlacementTest, SurgeGivesEveryWorkerItsOwnThreadAtOnce) {
  EXPECT_THAT(placement.spread_thread(now, 0), ElementsAre(1, 2, 3, 4, 5, 6, 7));
  EXPECT_EQ(run_for(WorkerPlacement::kMinSplitDuration - kInterval), 0);
  run_for(100ms);
  EXPECT_EQ(list_active_threads().size(), 1);
}

TEST_F(WorkerPlacementTest, ThreadCountFollowsLoadAndThenStays) {
  for (const auto& [load, expected_count] :
       {std::pair{0.15, 2}, {0.3, 4}, {0.7, 8}, {0.3, 4}, {0.15, 2}, {0.08, 1}}) {
    SCOPED_TRACE(load);
    worker_loads.assign(kWorkerCount, load);
    run_for(600ms);
    EXPECT_EQ(list_active_threads().size(), expected_count);
    EXPECT_EQ(run_for(10s), 0);
  }
}

TEST_F(WorkerPlacementTest, MergesThatFailBecomeRareAndDelayNoSafeOne) {
  worker_loads.assign(kWorkerCount, 0.105);  // Two threads need 0.94, and one 0.89.
  run_for(20s);
  EXPECT_THAT(run_for(64s), testing::AllOf(testing::Ge(18), testing::Le(20)));
  worker_loads.assign(kWorkerCount, 0.05);
  run_for(400ms);
  EXPECT_EQ(list_active_threads().size(), 1);
}

TEST_F(WorkerPlacementTest, BusyWorkerGetsThreadOfItsOwn) {
  worker_loads[5] = 0.9;
  run_for(kInterval);
  EXPECT_THAT(placement.get_workers(0), ElementsAre(5));
  EXPECT_EQ(run_for(10s), 0);
  EXPECT_EQ(list_active_threads().size(), 2);
}

TEST_F(WorkerPlacementTest, SplitLastsItsMinimumDuration) {
  ASSERT_THAT(placement.split_thread(now, 0), ElementsAre(1));
  EXPECT_EQ(run_for(WorkerPlacement::kMinSplitDuration - kInterval), 0);
  EXPECT_EQ(run_for(kInterval), 1);
}

TEST_F(WorkerPlacementTest, StalledThreadGetsNoWorkers) {
  ASSERT_THAT(placement.split_thread(now, 0), ElementsAre(1));
  ASSERT_THAT(placement.report_load(now, 1, kInterval, 0), testing::IsEmpty());
  EXPECT_THAT(placement.report_load(now + 1s, 0, kInterval, 0), testing::IsEmpty());
  EXPECT_THAT(placement.report_load(now + 1s, 1, kInterval, 0), ElementsAre(0));
}

TEST_F(WorkerPlacementTest, EachWorkerHasOneThreadAndLeavesOnlyThatOfTheCaller) {
  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp,bugprone-random-generator-seed)
  for (int step = 0; step < 10'000; ++step) {
    const WorkerPlacement previous = placement;
    const std::vector<std::size_t> threads = list_active_threads();
    const std::size_t caller = threads[random() % threads.size()];
    placement.set_worker_load(random() % kWorkerCount, static_cast<double>(random() % 100) / 100);
    now += kInterval;
    if (const auto choice = random() % 40; choice == 0) {
      std::ignore = placement.spread_thread(now, caller);
    } else if (choice < 3) {
      std::ignore = placement.split_thread(now, caller);
    } else {
      std::ignore = placement.report_load(now, caller, kInterval, static_cast<double>(choice) / 80);
    }
    std::vector<std::size_t> workers;
    for (std::size_t thread = 0; thread < kWorkerCount; ++thread) {
      std::ranges::copy(placement.get_workers(thread), std::back_inserter(workers));
      ASSERT_TRUE(thread == caller || std::ranges::includes(placement.get_workers(thread),
                                                            previous.get_workers(thread)));
    }
    ASSERT_THAT(workers, testing::UnorderedElementsAre(0, 1, 2, 3, 4, 5, 6, 7));
  }
}

}  // namespace
}  // namespace mpdgram::daemon
