#include <gmock/gmock.h>

#include "core/send/confirmation_planner.h"
#include "core/send/path_gate.h"
#include "transfer/transfer_pair.h"

namespace mpdgram::send {
namespace {

/// Two paths with round-trip times of 30 and 70 ms, on which no feedback arrives.
class TwoPathTest : public testing::Test {
 protected:
  TwoPathTest() {
    for (const Duration rtt : {30ms, 70ms}) {
      const auto slot = static_cast<PathSlot>(paths.size());
      paths.push_back(
          std::make_unique<path::Path>(slot, history, path::PathProperties{}, context, rtt));
      estimates.push_back(
          {.owner = paths.back().get(), .slot = slot, .smoothed_rtt = rtt, .predicted_delay = rtt});
    }
  }

  TimePoint now{1h};
  path::EndpointContext endpoint;
  path::ConnectionContext context{{}, endpoint};
  subflow::ReceiveHistory history{1000};
  path::Paths paths;
  send::PathEstimates estimates;
};

class ConfirmationPlannerTest : public TwoPathTest {
 protected:
  /// Plans a probe, advances `now` to its time, and returns its path.
  const path::Path* send_probe() {
    planner.plan_probe(now, estimates, timing);
    now = planner.get_probe_time();
    EXPECT_EQ(planner.poll_probe(now - 1ns), nullptr);
    return planner.poll_probe(now);
  }

  ConfirmationPlanner planner{paths};
  ConfirmationPlanner::Timing timing{.interval = 40ms};
};

TEST_F(ConfirmationPlannerTest, SendsOneProbePerInterval) {
  estimates.pop_back();
  const TimePoint start = now;
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(send_probe(), paths[0].get());
    EXPECT_EQ(now, start + index * timing.interval);
    EXPECT_EQ(planner.get_probe_time(), kNever);
  }
}

TEST_F(ConfirmationPlannerTest, SlowerPathGetsFewerProbes) {
  int slow_path_count = 0;
  for (int index = 0; index < 100; ++index) {
    slow_path_count += send_probe() == paths[1].get() ? 1 : 0;
  }
  EXPECT_LT(slow_path_count, 50);
  EXPECT_GE(slow_path_count, 30);  // The share in inverse proportion to the round-trip times.
}

TEST_F(ConfirmationPlannerTest, PathGetsFewerProbesOnlyIfItsLossesAreSignificant) {
  const auto count_fast_path_probes = [this] {
    int count = 0;
    for (int index = 0; index < 100; ++index) {
      count += send_probe() == paths[0].get() ? 1 : 0;
    }
    return count;
  };
  estimates[0].loss_ratio = 0.003;
  EXPECT_GE(count_fast_path_probes(), 50);
  estimates[0].min_loss_ratio = 0.001;
  EXPECT_THAT(count_fast_path_probes(), testing::AllOf(testing::Gt(0), testing::Lt(10)));
}

TEST_F(ConfirmationPlannerTest, AnswerArrivesJustBeforeFrameThatCannotWait) {
  estimates.pop_back();
  for (int index = 20; index >= 0; --index) {
    planner.handle_offer(now - index * 40ms, 5);
  }
  const TimePoint frame_time = now + 40ms;
  send_probe();
  const TimePoint latest_answer_time = now + 30ms + paths[0]->get_liveness().get_rtt_margin();
  EXPECT_LT(latest_answer_time, frame_time);
  EXPECT_GT(latest_answer_time, frame_time - 5ms);
}

TEST_F(ConfirmationPlannerTest, DistantFrameDoesNotInterruptProbes) {
  estimates.pop_back();
  for (int index = 20; index >= 0; --index) {
    planner.handle_offer(now - index * 300ms, 5);
  }
  const TimePoint start = now;
  send_probe();
  EXPECT_LT(now, start + 2 * timing.interval);
}

TEST_F(ConfirmationPlannerTest, ProbeForDistantFrameDoesNotDelayProbesForNewTraffic) {
  timing.max_hold_time = 20ms;
  for (int index = 20; index >= 0; --index) {
    planner.handle_offer(now - index * 10s, 1);
  }
  std::ignore = planner.plan_acknowledgement(now, *paths[0], timing, 100ms);
  EXPECT_GT(planner.get_probe_time(), now + 9s);
  planner.plan_probe(now + 1s, estimates, timing);
  EXPECT_EQ(planner.get_probe_time(), now + 1s);
}

TEST_F(ConfirmationPlannerTest, FindsOnlyConfirmationThatIsNearAndHasNotTimedOut) {
  constexpr ConfirmationPlanner::Slots kBothSlots{0b11};
  EXPECT_FALSE(planner.find_confirmation(now, now + 1s, kBothSlots));
  send_probe();
  EXPECT_FALSE(planner.find_confirmation(now, now + 30ms, kBothSlots));
  EXPECT_FALSE(planner.find_confirmation(now, now + 1s, 0b10));
  const TimePoint timeout = planner.find_confirmation(now, now + 35ms, kBothSlots).value().timeout;
  EXPECT_EQ(timeout, paths[0]->get_liveness().predict_timeout(now, 0s));
  EXPECT_FALSE(planner.find_confirmation(timeout, now + 1s, kBothSlots));
}

TEST_F(ConfirmationPlannerTest, FeedbackThatDoesNotAcknowledgeProbeIsNoConfirmation) {
  send_probe();
  EXPECT_FALSE(planner.handle_feedback(*paths[0]));
}

TEST_F(ConfirmationPlannerTest, ClosedPathIsNotProbed) {
  planner.plan_probe(now, estimates, timing);
  paths.erase(paths.begin());
  EXPECT_EQ(planner.poll_probe(now), nullptr);
  EXPECT_EQ(planner.get_probe_time(), kNever);
}

TEST_F(ConfirmationPlannerTest, ProbeOnSlowPathLeavesNoGapOnFastPath) {
  const send::PathEstimates fast{estimates.front()};
  const TimePoint start = now;
  planner.plan_probe(now, {estimates.back()}, timing);
  planner.plan_probe(now, fast, timing);
  now += 15ms;
  EXPECT_THAT((std::array{planner.poll_probe(now), planner.poll_probe(now)}),
              testing::UnorderedElementsAre(paths[0].get(), paths[1].get()));
  EXPECT_LT(planner.get_plan_time(), start + timing.interval);
}

TEST_F(ConfirmationPlannerTest, PacketsOfBurstRequestOneAcknowledgement) {
  const Duration delay = planner.plan_acknowledgement(now, *paths[0], timing, 100ms);
  EXPECT_GT(delay, 0ms);
  EXPECT_EQ(planner.plan_acknowledgement(now, *paths[0], timing, 100ms), delay);
  EXPECT_EQ(planner.plan_acknowledgement(now + delay, *paths[0], timing, 100ms), timing.interval);
  EXPECT_EQ(planner.plan_acknowledgement(now + delay, *paths[0], timing, 10ms), 10ms);
}

class PathGateTest : public TwoPathTest {
 protected:
  /// Offers 200 datagrams per second for 2 s, with `priorities` in rotation. Returns the longest
  /// hold of the first priority.
  Duration measure_max_hold(const std::vector<Priority>& priorities = {Priority::low}) {
    Duration max_hold{};
    probe_count = 0;
    for (std::size_t index = 0; index < 400; ++index, now += 5ms) {
      requirements.priority = priorities[index % priorities.size()];
      gate.handle_offer(now, batch_size, requirements.priority, max_rate, is_network_limited);
      gate.handle_admission(now, estimates, requirements);
      max_hold = std::max(max_hold, gate.get_hold_end(priorities.front()) - now);
      if (gate.needs_probe_plan(now)) {
        gate.plan_probe(now, estimates);
      }
      while (gate.poll_probe(now) != nullptr) {
        ++probe_count;
      }
    }
    return max_hold;
  }

  PathGate gate{context, paths};
  send::SendRequirements requirements{.remaining_lifetime = kDefaultLifetime};
  double max_rate = std::numeric_limits<double>::infinity();
  std::size_t batch_size = 1;
  bool is_network_limited = false;
  int probe_count = 0;
};

TEST_F(PathGateTest, HoldLeavesTimeForSlowerPath) {
  const Duration max_hold = measure_max_hold();
  EXPECT_GT(max_hold, 0ms);
  EXPECT_LT(max_hold + estimates.back().predicted_delay, kDefaultLifetime);
}

TEST_F(PathGateTest, HighPriorityIsNeverHeldBesideLowerPriority) {
  EXPECT_GT(measure_max_hold({Priority::low, Priority::high}), 0ms);
  EXPECT_EQ(measure_max_hold({Priority::high, Priority::low}), 0ms);
}

TEST_F(PathGateTest, HighPriorityAloneIsHeldForAtMost8Milliseconds) {
  EXPECT_THAT(measure_max_hold({Priority::high}),
              testing::AllOf(testing::Gt(0ms), testing::Le(8ms)));
}

TEST_F(PathGateTest, DrivenRobotIsHeldForAtMost8Milliseconds) {
  context.config.policy.weight = 2;
  EXPECT_THAT(measure_max_hold(), testing::AllOf(testing::Gt(0ms), testing::Le(8ms)));
  EXPECT_GT(probe_count, 0);
}

TEST_F(PathGateTest, DrivenRobotIsHeldForAtMostHalfOfRoundTrip) {
  context.config.policy.weight = 2;
  estimates.front().smoothed_rtt = 200us;
  EXPECT_LE(measure_max_hold(), 100us);
}

TEST_F(PathGateTest, BatchWithoutSlackIsNotHeld) {
  requirements.remaining_lifetime = estimates.front().predicted_delay + 5ms;
  EXPECT_EQ(measure_max_hold(), 0ms);
}

TEST_F(PathGateTest, SinglePathIsNeitherHeldNorProbed) {
  paths.back()->properties.priority = 0;
  estimates.pop_back();
  EXPECT_EQ(measure_max_hold(), 0ms);
  EXPECT_EQ(probe_count, 0);
}

TEST_F(PathGateTest, NetworkLimitStopsHoldsAndProbes) {
  is_network_limited = true;
  EXPECT_EQ(measure_max_hold(), 0ms);
  EXPECT_EQ(probe_count, 0);
}

TEST_F(PathGateTest, PeerLimitStopsProbesAndHoldsOnlySingleDatagramsForABurst) {
  max_rate = 200;
  batch_size = 2;
  EXPECT_EQ(measure_max_hold(), 0ms);
  EXPECT_EQ(probe_count, 0);
  batch_size = 1;
  EXPECT_EQ(measure_max_hold(), 26ms);
  EXPECT_EQ(measure_max_hold({Priority::high, Priority::low}), 0ms);
  EXPECT_EQ(probe_count, 0);
}

TEST_F(PathGateTest, FrameInSeveralCallsIsNotHeldForABurst) {
  requirements.priority = Priority::low;
  for (int frame = 0; frame < 60; ++frame, now += 35ms) {
    for (int call = 0; call < 7; ++call, now += 20us) {
      gate.handle_offer(now, 1, Priority::low, 200, false);
      gate.handle_admission(now, estimates, requirements);
      ASSERT_TRUE(frame < 10 || gate.get_hold_end(Priority::low) <= now) << frame;
    }
  }
}

TEST_F(PathGateTest, ProbingEndsWithTraffic) {
  measure_max_hold();
  EXPECT_TRUE(gate.is_active(now));
  EXPECT_FALSE(gate.is_active(now + 1s));
  EXPECT_FALSE(gate.needs_probe_plan(now + 1s));
}

/// Sends a frame and a datagram of `priority` every 33 ms. Returns how many of those datagrams were
/// not transmitted during their send call.
int count_held_datagrams(Priority priority, std::uint8_t weight) {
  constexpr std::size_t kSize = 100;
  connection::TransferPair pair{{.policy = {.weight = weight}}};
  pair.offer_load(pair.robot, 2s, {.interval = 33ms, .batch_size = 5, .priority = Priority::low});
  bool is_transmitted = false;
  pair.filter = [&](const connection::Host&, const path::OutgoingPacket& packet) {
    is_transmitted = is_transmitted || packet.payload.size() == kSize;
    return true;
  };
  int held_count = 0;
  for (int index = 0; index < 60; ++index, pair.advance_time(33ms)) {
    pair.send_batch(pair.robot, {.batch_size = 5, .priority = Priority::low});
    is_transmitted = false;
    EXPECT_EQ(pair.send_batch(pair.robot, {.payload_size = kSize, .priority = priority}),
              std::nullopt);
    held_count += is_transmitted ? 0 : 1;
  }
  return held_count;
}

TEST(HoldTest, HighPriorityBesideVideoIsTransmittedDuringSendCall) {
  EXPECT_GT(count_held_datagrams(Priority::normal, 1), 0);
  EXPECT_EQ(count_held_datagrams(Priority::high, 1), 0);
  EXPECT_EQ(count_held_datagrams(Priority::high, 2), 0);
}

}  // namespace
}  // namespace mpdgram::send
