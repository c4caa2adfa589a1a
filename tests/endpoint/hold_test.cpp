// Batches that wait at a robot while it changes gateways.

#include <gmock/gmock.h>

#include "core/robot/hold_queue.h"
#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::array<std::byte, 10> kHeldBytes{};
constexpr std::array<Payload, 2> kHeldBatch{kHeldBytes, kHeldBytes};

std::vector<SendId> pop_due_ids(robot::HoldQueue& queue, TimePoint horizon) {
  std::vector<SendId> ids;
  while (const auto batch = queue.pop_due_batch(horizon)) {
    ids.push_back(batch->first_send_id);
  }
  return ids;
}

TEST(HoldQueueTest, UrgentBatchReleasesOnlyItsOwnChannelsPredecessors) {
  robot::HoldQueue queue;
  const TimePoint now;
  queue.push_batch(now, 0, kHeldBatch, {.channel = 1});
  queue.push_batch(now, 2, kHeldBatch, {.channel = 2});
  queue.push_batch(now, 4, kHeldBatch, {.channel = 2, .lifetime = 50ms});
  EXPECT_EQ(queue.get_earliest_deadline(), now + 50ms);
  EXPECT_THAT(pop_due_ids(queue, now + 49ms), IsEmpty());
  EXPECT_THAT(pop_due_ids(queue, now + 50ms), ElementsAre(2U, 4U));
  EXPECT_THAT(pop_due_ids(queue, kNever), ElementsAre(0U));
}

TEST(HoldQueueTest, AdmitsBatchOnlyIfItAndThoseThatItPassesStayOnTime) {
  robot::HoldQueue queue;
  const std::vector<std::byte> bytes(1000);
  const std::array batch{Payload{bytes}};
  // Each batch takes between 8 and 10 ms from 130 ms on.
  const auto can_admit = [&](const SendOptions& options) {
    return queue.can_admit({}, batch, options, TimePoint{130ms}, {.bits_per_second = 1'000'000});
  };
  EXPECT_FALSE(can_admit({.lifetime = 135ms}));
  queue.push_batch({}, 0, batch, {.channel = 1, .lifetime = 2s});
  queue.push_batch({}, 1, batch, {});
  EXPECT_TRUE(can_admit({}));
  EXPECT_FALSE(can_admit({.channel = 1}));
  queue.push_batch({}, 2, batch, {});
  EXPECT_FALSE(can_admit({}));
  EXPECT_FALSE(can_admit({.channel = 2, .priority = Priority::high}));
  EXPECT_TRUE(can_admit({.lifetime = 200ms}));
}

TEST(HoldQueueTest, SmallBatchMayPassOneThatHasNoSlack) {
  robot::HoldQueue queue;
  const std::vector<std::byte> bytes(1000);
  queue.push_batch({}, 0, std::array{Payload{bytes}}, {});
  const auto can_admit = [&](std::size_t size) {
    return queue.can_admit({}, std::array{Payload{bytes}.first(size)},
                           {.channel = 1, .priority = Priority::high}, TimePoint{141ms},
                           {.bits_per_second = 1'000'000});
  };
  EXPECT_TRUE(can_admit(100));
  EXPECT_FALSE(can_admit(500));
}

TEST(HoldQueueTest, OldestBatchIsDueBeyondCapacity) {
  robot::HoldQueue queue;
  for (SendId id = 0; id <= robot::HoldQueue::kCapacity; id += 2) {
    queue.push_batch({}, id, kHeldBatch, {});
  }
  EXPECT_THAT(pop_due_ids(queue, {}), ElementsAre(0U));
}

/// The robot's only gateway has just reset the connection.
class HoldAfterResetTest : public testing::Test {
 public:
  void SetUp() override {
    fleet.start_all(3s);
    fleet.gateways[0].core->abort(fleet.get_time());
    fleet.flush_node(fleet.gateways[0]);
    fleet.gateways[0].core.reset();
    fleet.run_for(15ms);
    ASSERT_THAT(robot.get_reset_reasons(), testing::SizeIs(1));
  }

  SendResult send_batch(Duration lifetime) {
    const auto result =
        robot.get_core().send_batch(fleet.get_time(), kHeldBatch, {.lifetime = lifetime});
    fleet.flush_node(robot);
    return result;
  }

  void expect_one_outcome(Outcome expected_outcome) const {
    const auto reports = robot.find_events<OutcomeReport>();
    ASSERT_THAT(reports, testing::SizeIs(1));
    EXPECT_EQ(reports[0].value.outcome, expected_outcome);
    EXPECT_EQ(reports[0].value.count, kHeldBatch.size());
  }

  TestFleet fleet;
  TestRobot& robot = fleet.robots[0];
};

TEST_F(HoldAfterResetTest, BatchIsDeliveredOnNextConnection) {
  ASSERT_TRUE(send_batch(250ms));
  fleet.start_all();
  expect_one_outcome(Outcome::delivered);
}

TEST_F(HoldAfterResetTest, HighPriorityReactionToConnectedPrecedesBatch) {
  ASSERT_TRUE(send_batch(250ms));
  std::vector<ChannelId> channels;
  fleet.delivery_observer = [&](TestNode& /*node*/, const Datagram& datagram) {
    channels.push_back(datagram.channel);
  };
  fleet.start_gateway(0);
  for (int step = 0; step < 200 && robot.find_events<Connected>().size() == 1; ++step) {
    fleet.run_for(1ms);
  }
  ASSERT_TRUE(robot.get_core().send_batch(fleet.get_time(), kHeldBatch,
                                          {.channel = 9, .priority = Priority::high}));
  fleet.flush_node(robot);
  fleet.run_for(1s);
  EXPECT_THAT(channels, ElementsAre(9, 9, 0, 0));
}

TEST_F(HoldAfterResetTest, BatchIsRefusedWithinItsLifetimeAndLaterOnesAtOnce) {
  ASSERT_TRUE(send_batch(150ms));
  fleet.run_for(150ms);
  expect_one_outcome(Outcome::refused);
  fleet.run_for(350ms);
  EXPECT_EQ(send_batch(150ms),
            (SendResult{tl::unexpected{Refusal{RefusalReason::not_connected, 2}}}));
}

TEST_F(HoldAfterResetTest, CloseRefusesBatch) {
  ASSERT_TRUE(send_batch(2s));
  robot.core->close(fleet.get_time());
  fleet.flush_node(robot);
  expect_one_outcome(Outcome::refused);
  EXPECT_TRUE(robot.core->is_closed());
}

}  // namespace
}  // namespace mpdgram::endpoint
