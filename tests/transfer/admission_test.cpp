#include <gtest/gtest.h>

#include "transfer/transfer_pair.h"

namespace mpdgram::connection {
namespace {

class RefusalTest : public testing::Test, public TransferPair {
 protected:
  RefusalTest() { advance_time(1s); }
};

TEST_F(RefusalTest, InvalidArgumentForValuesOutsideLimits) {
  for (const Load& load :
       {Load{.batch_size = 0}, Load{.batch_size = kMaxBatchSize + 1},
        Load{.priority = static_cast<Priority>(kPriorityCount)},
        Load{.lifetime = kMinLifetime - 1ns}, Load{.lifetime = kMaxLifetime + 1ns},
        Load{.lifetime = Duration::min()}, Load{.capture_age = -1ms}}) {
    EXPECT_EQ(send_batch(robot, load), RefusalReason::invalid_argument);
  }
}

TEST_F(RefusalTest, ExpiredIfLifetimeEndedBeforeSendCall) {
  EXPECT_EQ(send_batch(robot, {.capture_age = kDefaultLifetime}), RefusalReason::expired);
  const std::array<Payload, 1> batch{};
  EXPECT_EQ(send::validate_batch(read_clock(robot), batch, {.capture_time = TimePoint::min()}),
            RefusalReason::expired);
}

TEST_F(RefusalTest, TooLargeOnlyBeyondMessageAndBatchLimits) {
  EXPECT_EQ(send_batch(robot, {.payload_size = kMaxMessageSize + 1}), RefusalReason::too_large);
  EXPECT_EQ(send_batch(robot, {.batch_size = 16, .payload_size = kMaxBatchBytes / 16 + 1}),
            RefusalReason::too_large);
  EXPECT_NE(send_batch(robot, {.batch_size = 16, .payload_size = kMaxBatchBytes / 16}),
            RefusalReason::too_large);
}

TEST_F(RefusalTest, NotConnectedUntilPeerClockIsSampled) {
  TransferPair new_pair;
  EXPECT_EQ(new_pair.send_batch(new_pair.robot), RefusalReason::not_connected);
  new_pair.advance_time(31ms);
  EXPECT_EQ(new_pair.send_batch(new_pair.robot), std::nullopt);
}

TEST_F(RefusalTest, NoUsablePathIfAllAreSilentDisabledOrClosed) {
  update_path(0, {.priority = 0});
  set_loss_ratio(1, 1);
  offer_load(robot, 2s);
  EXPECT_EQ(send_batch(robot), RefusalReason::no_usable_path);
  close_path(0);
  close_path(1);
  EXPECT_EQ(send_batch(robot), RefusalReason::no_usable_path);
  EXPECT_EQ(get_statistics(robot).send_rate.bits_per_second, 0U);
}

TEST_F(RefusalTest, SilentPeerIsNotReportedAsSlowPaths) {
  robot.links[0].rate_mbps = robot.links[1].rate_mbps = 1;
  const Load overload{.interval = 10ms, .batch_size = 5};
  offer_load(robot, 2s, overload);
  gateway.is_suspended = true;
  offer_load(robot, 300ms, overload);
  for (int step = 0; step < 100; ++step, advance_time(10ms)) {
    ASSERT_EQ(send_batch(robot, {.lifetime = 25ms}), RefusalReason::no_usable_path);
  }
}

TEST_F(RefusalTest, PathsTooSlowIfRoundTripExceedsRemainingLifetime) {
  EXPECT_EQ(send_batch(robot, {.lifetime = 25ms}), RefusalReason::paths_too_slow);
  EXPECT_EQ(send_batch(robot, {.capture_age = 125ms}), RefusalReason::paths_too_slow);
  EXPECT_EQ(measure_delivery_ratio(robot, 5ms, {.lifetime = 40ms}), 1);
}

TEST_F(RefusalTest, HighPriorityLeavesQueueFirst) {
  robot.is_suspended = true;
  for (const Priority priority : {Priority::low, Priority::normal, Priority::high}) {
    ASSERT_EQ(send_batch(robot, {.priority = priority}), std::nullopt);
  }
  robot.is_suspended = false;
  advance_time(0ms);
  advance_time(100ms);
  ASSERT_EQ(gateway.deliveries.size(), 3U);
  EXPECT_TRUE(std::ranges::is_sorted(gateway.deliveries, std::greater{}, &Delivery::send_id));
}

class BackpressureTest : public testing::TestWithParam<std::tuple<CongestionKind, Profile>>,
                         public TransferPair {
 protected:
  BackpressureTest()
      : TransferPair({.policy = {.profile = std::get<Profile>(GetParam()),
                                 .congestion = std::get<CongestionKind>(GetParam())}}) {
    advance_time(1s);
  }

  void send_until_blocked(Host& sender, const Load& load = {}) {
    std::optional<RefusalReason> refusal;
    for (int count = 0; count < 10'000 && !refusal; ++count) {
      refusal = send_batch(sender, load);
    }
    ASSERT_EQ(refusal, RefusalReason::would_block);
    ASSERT_TRUE(sender.get_events<Writable>().empty());
  }

  bool wait_until_writable(const Host& sender, Duration timeout) {
    for (const TrueTime end = now + timeout; now < end && sender.get_events<Writable>().empty();) {
      advance_time(1ms);
    }
    return !sender.get_events<Writable>().empty();
  }
};

INSTANTIATE_TEST_SUITE_P(Policies, BackpressureTest,
                         testing::Combine(testing::Values(CongestionKind::delay_target,
                                                          CongestionKind::ccid2),
                                          testing::Values(Profile::resilient, Profile::economy)));

TEST_P(BackpressureTest, OneWritableEventFollowsWouldBlock) {
  for (Host* sender : {&robot, &gateway}) {
    send_until_blocked(*sender);
    EXPECT_TRUE(wait_until_writable(*sender, 200ms));
    EXPECT_EQ(send_batch(*sender), std::nullopt);
    expect_complete_accounting(*sender);
    EXPECT_EQ(sender->get_events<Writable>().size(), 1U);
  }
}

TEST_P(BackpressureTest, WritableFollowsLossOfWholeWindow) {
  set_loss_ratio(0, 1);
  set_loss_ratio(1, 1);
  send_until_blocked(gateway);
  advance_time(1s);
  set_loss_ratio(1, 0);
  EXPECT_TRUE(wait_until_writable(gateway, 1s));
}

TEST_P(BackpressureTest, WritableFollowsReplacementOfAllPaths) {
  send_until_blocked(robot);
  close_path(0);
  close_path(1);
  advance_time(100ms);
  open_path(2);
  EXPECT_TRUE(wait_until_writable(robot, 1s));
}

TEST_P(BackpressureTest, WritableFollowsAlthoughBlockedDatagramNowNeedsFragments) {
  send_until_blocked(robot);
  update_path(0, {.max_packet_size = 1000});
  update_path(1, {.max_packet_size = 1000});
  EXPECT_TRUE(wait_until_writable(robot, 1s));
}

TEST_P(BackpressureTest, WritableFollowsAlthoughRemainingPathIsTooSlowForBlockedDatagram) {
  send_until_blocked(robot, {.capture_age = 105ms});
  close_path(0);
  EXPECT_TRUE(wait_until_writable(robot, 1s));
}

TEST_P(BackpressureTest, RefusalsLeaveNoGap) {
  send_until_blocked(robot);
  offer_load(robot, 1s);
  expect_complete_accounting(robot);
  EXPECT_TRUE(gateway.get_events<Gap>().empty());
}

constexpr Load kVideo{.interval = 40ms, .batch_size = 10, .priority = Priority::low};

class ThinPathTest : public testing::Test, public TransferPair {
 protected:
  /// The path has half the rate of kVideo.
  ThinPathTest() : TransferPair({.path_delays = {15ms}}) {
    robot.links[0].rate_mbps = 1.3;
    advance_time(1s);
  }
};

TEST_F(ThinPathTest, BatchesAreTransmittedWholeOrNotAtAll) {
  offer_load(robot, 10s, kVideo);
  expect_complete_accounting(robot);
  EXPECT_LT(robot.accepted_ids.size(), robot.next_send_id * 6 / 10);
  EXPECT_GT(robot.accepted_ids.size(), robot.next_send_id * 3 / 10);
  EXPECT_EQ(robot.links[0].datagram_count, robot.accepted_ids.size());
  EXPECT_GT(gateway.deliveries.size(), robot.accepted_ids.size() * 9 / 10);
}

TEST_F(ThinPathTest, HighPriorityIsAdmittedWhileVideoIsBlocked) {
  offer_load(robot, 2s, kVideo);
  for (int frame = 0; frame < 100; ++frame) {
    offer_load(robot, kVideo.interval, kVideo);
    ASSERT_EQ(send_batch(robot, {.payload_size = 200, .priority = Priority::high}), std::nullopt);
  }
}

TEST_F(ThinPathTest, BatchesResumeAfterRateWasTooLowForAnyOfThem) {
  offer_load(robot, 2s, kVideo);
  robot.links[0].rate_mbps = 0.4;
  offer_load(robot, 5s, kVideo);
  robot.links[0].rate_mbps = 20;
  offer_load(robot, 10s, kVideo);
  EXPECT_GE(measure_delivery_ratio(robot, 2s, kVideo), 0.99);
}

TEST_F(ThinPathTest, PublishedRateIsSustainableUnderOverload) {
  offer_load(robot, 5s, kVideo);
  const SendRate rate = get_statistics(robot).send_rate;
  EXPECT_FALSE(rate.is_application_limited);
  EXPECT_LE(rate.bits_per_second, 1'200'000U);
  EXPECT_GE(rate.bits_per_second, 400'000U);
}

TEST_F(ThinPathTest, LowLoadIsFlaggedAndDoesNotLowerPublishedRate) {
  offer_load(robot, 5s, {.interval = 100ms, .payload_size = 100});
  const SendRate rate = get_statistics(robot).send_rate;
  EXPECT_TRUE(rate.is_application_limited);
  EXPECT_GE(rate.bits_per_second, 400'000U);
}

TEST_F(ThinPathTest, DelaySpikesLowerPublishedRateUntilTheyEnd) {
  robot.links[0].rate_mbps = 8;
  const auto measure_rate = [this](Duration spike) {
    const Duration delay = robot.links[0].delay;
    for (int period = 0; period < 10; ++period) {
      robot.links[0].delay = delay + spike;
      offer_load(robot, 60ms);
      robot.links[0].delay = delay;
      offer_load(robot, 340ms);
    }
    return get_statistics(robot).send_rate.bits_per_second;
  };
  const std::uint64_t steady_rate = measure_rate(0ms);
  EXPECT_LT(measure_rate(50ms), steady_rate / 2);
  EXPECT_GT(measure_rate(0ms), steady_rate * 9 / 10);
}

TEST_F(ThinPathTest, EncoderThatFollowsPublishedRateIsDelivered) {
  robot.links[0].rate_mbps = 4;
  const auto run_encoder = [this](int frame_count) {
    for (Load load = kVideo; frame_count > 0; --frame_count) {
      const std::uint64_t frame_bytes = get_statistics(robot).send_rate.bits_per_second / 8 / 25;
      load.batch_size = std::clamp<std::size_t>(frame_bytes / load.payload_size, 1, 100);
      offer_load(robot, load.interval, load);
    }
  };
  run_encoder(125);
  const SendId first_send_id = robot.next_send_id;
  gateway.deliveries.clear();
  run_encoder(125);
  EXPECT_GE(gateway.deliveries.size(), (robot.next_send_id - first_send_id) * 98 / 100);
  EXPECT_GE(gateway.deliveries.size() * 1200 * 8 / 5, 2'000'000U) << "half of the path's rate";
}

TEST(PublishedRateTest, SourceThatFollowsItUsesMostOfLinkThatReleasesPacketsInGroups) {
  for (const Duration release_interval : {1ms, 10ms, 17ms, 20ms}) {
    SCOPED_TRACE(to_milliseconds(release_interval));
    TransferPair pair{{.path_delays = {15ms}}};
    pair.robot.links[0].rate_mbps = 7;
    pair.robot.links[0].release_interval = release_interval;
    pair.advance_time(1007ms);
    for (int frame = 0; frame < 750; ++frame) {
      Load load = kVideo;
      load.batch_size =
          pair.get_statistics(pair.robot).send_rate.bits_per_second / 8 / 25 / load.payload_size;
      pair.offer_load(pair.robot, load.interval, load);
    }
    pair.advance_time(kDefaultLifetime);
    EXPECT_GE(pair.gateway.deliveries.size(), pair.robot.next_send_id * 99 / 100);
    EXPECT_GE(pair.gateway.deliveries.size() * 1200 * 8 / 30, 7'000'000U * 7 / 10);
  }
}

}  // namespace
}  // namespace mpdgram::connection
