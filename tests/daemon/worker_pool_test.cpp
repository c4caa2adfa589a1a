// Workers with a service that only uses CPU time. The group's tests run on one thread, and count
// CPU time, so that a stall of the host changes no result.

#include "daemon/services/worker_pool.h"

#include <set>

#include <gmock/gmock.h>

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;

Duration read_thread_cpu_time() { return io::read_system_clock(CLOCK_THREAD_CPUTIME_ID); }

class BusyService final : public Service {
 public:
  explicit BusyService(driver::ThreadLink& link) : link_(link) {}

  void poll_endpoint(endpoint::TickMode /*tick_mode*/) override {
    EXPECT_FALSE(is_running_.exchange(true, std::memory_order_relaxed));
    const Duration cost = pass_cost;
    for (const Duration end_time = read_thread_cpu_time() + cost;
         read_thread_cpu_time() < end_time;) {
    }
    used_time += cost;
    ++pass_count;
    link_.has_work = cost > 0s && tick_mode == endpoint::TickMode::none;
    link_.packet_count += tick_mode == endpoint::TickMode::none ? 0 : 1'000'000;
    link_.has_urgent_traffic = tick_mode == endpoint::TickMode::prompt;
    is_running_.store(false, std::memory_order_relaxed);
  }
  void handle_readable(std::uint64_t /*token*/) override {}
  void handle_tick(TimePoint /*now*/) override {}
  std::optional<Snapshot> poll_snapshot(TimePoint /*now*/) override {
    EXPECT_GE(link_.read_cpu_time(), used_time);
    return Snapshot{};
  }
  void close() override { is_closed_ = true; }
  [[nodiscard]] bool is_closed() const override { return is_closed_; }

  /// The pass reports the traffic that causes this mode.
  endpoint::TickMode tick_mode = endpoint::TickMode::none;
  /// While it is above zero, the endpoint has a backlog, unless it has a `tick_mode`.
  std::atomic<Duration> pass_cost = Duration::zero();
  Duration used_time{};
  int pass_count = 0;

 private:
  driver::ThreadLink& link_;
  std::atomic<bool> is_running_ = false;
  bool is_closed_ = false;
};

class WorkerThreadTest : public testing::Test {
 protected:
  WorkerThreadTest() {
    while (workers.size() < 4) {
      Worker& worker = *workers.emplace_back(Worker::open().value());
      auto service = std::make_unique<BusyService>(worker.get_link());
      services.push_back(service.get());
      worker.set_service(std::move(service));
      pointers.push_back(&worker);
    }
  }

  void set_pass_cost(Duration cost) {
    for (std::size_t index = 0; index < workers.size(); ++index) {
      workers[index]->post_task([this, index, cost] {
        services[index]->pass_cost = cost;
        workers[index]->get_link().has_work = true;
      });
    }
  }

  WorkerGroup::Overrun run_round() {
    return group.run_round().value_or(WorkerGroup::Load{}).overrun;
  }

  /// Returns false if `condition` is not true after any round within 60 s. Its argument is the
  /// round's overrun.
  bool run_rounds_until(const std::function<bool(WorkerGroup::Overrun)>& condition) {
    for (const TimePoint deadline = io::read_host_time() + 60s; io::read_host_time() < deadline;) {
      if (condition(run_round())) {
        return true;
      }
    }
    return false;
  }

  /// The first worker then runs at each tick.
  bool start_ticks(endpoint::TickMode mode) {
    services[0]->tick_mode = mode;
    workers[0]->start([] {});  // Its timer causes the rounds before the first tick.
    group.set_workers(pointers);
    return run_rounds_until([&](WorkerGroup::Overrun /*overrun*/) {
      workers[0]->get_link().has_work = true;
      return workers.back()->get_link().tick_mode == mode;
    });
  }

  /// Returns false if the workers are not on `expected_count` threads within 60 s.
  bool wait_for_thread_count(std::size_t expected_count) {
    for (const TimePoint deadline = io::read_host_time() + 60s; io::read_host_time() < deadline;) {
      std::set<std::thread::id> threads;
      for (const auto& worker : workers) {
        threads.insert(worker->request_snapshot().get().thread);
      }
      if (threads.size() == expected_count) {
        return true;
      }
      std::this_thread::sleep_for(5ms);
    }
    return false;
  }

  std::vector<std::unique_ptr<Worker>> workers;
  std::vector<Worker*> pointers;
  std::vector<BusyService*> services;
  WorkerGroup group;
};

TEST_F(WorkerThreadTest, LongPassEndsTheRoundBeforeTheNextWorker) {
  services[0]->pass_cost = 3ms;
  group.set_workers(pointers);
  EXPECT_EQ(run_round(), WorkerGroup::Overrun::surge);
  EXPECT_EQ(services[1]->pass_count, 0);
}

TEST_F(WorkerThreadTest, LongPassOfTheLastWorkerInLaterRoundIsSingleOverrun) {
  group.set_workers(pointers);
  std::ignore = run_round();
  services.back()->pass_cost = 3ms;
  for (const auto& worker : workers) {
    worker->get_link().has_work = true;
  }
  EXPECT_EQ(run_round(), WorkerGroup::Overrun::single);
}

TEST_F(WorkerThreadTest, HandshakeBurstEndsTheRoundBeforeTheNextWorker) {
  group.set_workers(pointers);
  workers[0]->get_link().has_handshake_burst = true;
  EXPECT_EQ(run_round(), WorkerGroup::Overrun::surge);
  EXPECT_EQ(services[1]->pass_count, 0);
}

TEST_F(WorkerThreadTest, SingleWorkerHasNoOverrun) {
  services[0]->pass_cost = 3ms;
  workers[0]->get_link().has_handshake_burst = true;
  group.set_workers(std::span{pointers}.first(1));
  EXPECT_EQ(run_round(), WorkerGroup::Overrun::none);
}

TEST_F(WorkerThreadTest, BacklogOfAStallIsNoOverrunUntilTheThreadHasCaughtUp) {
  ASSERT_TRUE(start_ticks(endpoint::TickMode::prompt));
  services[0]->pass_cost = 3ms;
  std::this_thread::sleep_for(300ms);
  EXPECT_EQ(run_round(), WorkerGroup::Overrun::none);
  EXPECT_TRUE(run_rounds_until(
      [](WorkerGroup::Overrun overrun) { return overrun == WorkerGroup::Overrun::single; }));
}

TEST_F(WorkerThreadTest, RelaxedRoundsThatEmptyTheSocketsAreNoOverrun) {
  ASSERT_TRUE(start_ticks(endpoint::TickMode::relaxed));
  services[0]->pass_cost = WorkerGroup::kMaxRelaxedBusyTime / 2;
  int calm_round_count = 0;
  EXPECT_TRUE(run_rounds_until([&](WorkerGroup::Overrun overrun) {
    calm_round_count = overrun == WorkerGroup::Overrun::none ? calm_round_count + 1 : 0;
    return calm_round_count == 5;
  }));
}

TEST_F(WorkerThreadTest, TickSkipsOnlyWorkersWithoutPacketsAndTimeouts) {
  io::Notifier readable_socket = io::Notifier::open().value();
  readable_socket.notify();
  workers[1]->get_link().socket_descriptor = readable_socket.get_descriptor();
  workers[1]->get_link().next_timeout = kNever;
  workers[2]->get_link().next_timeout = kNever;
  ASSERT_TRUE(start_ticks(endpoint::TickMode::prompt));
  const auto take_pass_count = [&](std::size_t index) {
    return std::exchange(services[index]->pass_count, 0);
  };
  for (const int expected_idle_count : {0, 1, 0, 1}) {
    EXPECT_TRUE(run_rounds_until([&](WorkerGroup::Overrun /*overrun*/) {
      // The last worker has an expired timeout, so it runs at each complete tick.
      const bool is_tick = take_pass_count(3) > 0;
      const int readable_count = take_pass_count(1);
      EXPECT_TRUE(!is_tick || readable_count > 0);
      return take_pass_count(2) == expected_idle_count && is_tick;
    }));
  }
}

TEST_F(WorkerThreadTest, EachWorkerIsChargedOnlyItsOwnCpuTimeOnEveryThread) {
  services[1]->pass_cost = 20ms;
  Duration total_time{};
  for (int count = 0; count < 3; ++count) {
    std::jthread{[&] {
      group.set_workers(pointers);
      std::ignore = group.run_round();
      group.release_workers();
      total_time += read_thread_cpu_time();
    }}.join();
  }
  Duration charged_time{};
  for (const auto& worker : workers) {
    charged_time += worker->get_link().cpu_time_offset;
  }
  EXPECT_GE(workers[1]->get_link().cpu_time_offset, 60ms);
  EXPECT_LE(charged_time, total_time);
}

TEST_F(WorkerThreadTest, PoolSpreadsWorkersUnderLoadAndGathersThemAfterwards) {
  std::atomic<std::size_t> closed_count = 0;
  const WorkerPool pool{workers, [&] { ++closed_count; }};
  for (int count = 0; count < 2; ++count) {
    set_pass_cost(300us);
    EXPECT_TRUE(wait_for_thread_count(4));
    set_pass_cost(0s);
    EXPECT_TRUE(wait_for_thread_count(1));
  }
  std::ranges::for_each(workers, &Worker::request_close);
  EXPECT_TRUE(wait_for_thread_count(1));
  EXPECT_EQ(closed_count, 4);
}

}  // namespace
}  // namespace mpdgram::daemon
