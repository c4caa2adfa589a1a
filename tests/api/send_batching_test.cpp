// Counts the sendmmsg calls of the thread that drives a robot.

#include <sys/socket.h>

#include <map>

#include "api/loopback_fixture.h"

namespace {

thread_local std::map<int, std::size_t> call_counts_by_descriptor;

}  // namespace

// The linker's --wrap option redirects the static libraries' calls to this function.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
int __real_sendmmsg(int descriptor, mmsghdr* headers, unsigned count, int flags);
int __wrap_sendmmsg(int descriptor, mmsghdr* headers, unsigned count, int flags) {
  ++call_counts_by_descriptor[descriptor];
  return __real_sendmmsg(descriptor, headers, count, flags);
}
}
// NOLINTEND(readability-identifier-naming)

namespace mpdgram::api {
namespace {

using SendBatchingTest = LoopbackFixture;

TEST_F(SendBatchingTest, DatagramsOnAlternatingPathsNeedOneSystemCallPerPath) {
  RobotConfig& config = add_robot();
  config.policy.scheduler = SchedulerKind::round_robin;
  start_gateway();
  Robot& robot = connect_robot(config).get_robot();
  const std::vector<Payload> batch(6, to_payload("payload"));

  ASSERT_TRUE(run_until([&] {
    robot.process();
    call_counts_by_descriptor.clear();
    return robot.send_batch(batch, kLongLifetime) && call_counts_by_descriptor.size() == 2;
  }));

  for (const auto& [descriptor, call_count] : call_counts_by_descriptor) {
    EXPECT_EQ(call_count, 1U);
  }
}

}  // namespace
}  // namespace mpdgram::api
