#include "core/path/local_queue.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "known_issues/expected_failure.h"

namespace mpdgram::path {
namespace {

using namespace std::chrono_literals;

TEST(LocalQueueTest, SteadyQueueOfAnotherProgramAddsOnlyItsOwnDelay) {
  // An upload keeps 20 kB, or 16 ms, queued at 10 Mbit/s. The robot sends 200 packets per second.
  LocalQueue queue;
  TimePoint now{1000s};
  for (int index = 0; index < 100; ++index) {
    queue.handle_packet_sent(now += 5ms, 1200);
    queue.handle_packet_sent(now += 5ms, 1200);
    queue.add_report(now, 20'000);
  }
  PathEstimate estimate;
  estimate.capacity = 1.25e6;
  queue.raise_delays(now, estimate);
  const double backlog_ms = 1000 * to_seconds(estimate.backlog);
  expect_known_issue("Queue reports cause refusals beside an upload", backlog_ms <= 32,
                     fmt::format("a queue of 16 ms is estimated at {:.0f} ms", backlog_ms));
}

}  // namespace
}  // namespace mpdgram::path
