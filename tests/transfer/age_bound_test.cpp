// TransferPair checks every delivery against the true clock. These tests bring datagrams close to
// their deadlines, and check that the bound is not needlessly high either.

#include <gtest/gtest.h>

#include "transfer/transfer_pair.h"

namespace mpdgram::connection {
namespace {

constexpr Duration kTimestampPeriod = wire::TimestampTicks{std::int64_t{1} << 32U};
constexpr TransportPolicy kStatedErrorPolicy{.stated_clock_error = 1ms};

/// Sends datagrams with every capture age up to the lifetime. Returns the greatest true age at
/// which one was delivered, in milliseconds.
double measure_usable_lifetime_ms(TransferPair& pair, Host& sender) {
  const auto& deliveries = pair.get_peer(sender).deliveries;
  const std::size_t first_index = deliveries.size();
  Host& receiver = pair.get_peer(sender);
  // The reader is slow, so that the receiver's check decides and not the sender's admission.
  for (Duration age = 0ms; age < kDefaultLifetime; age += 250us) {
    pair.send_batch(sender, {.payload_size = 100, .priority = Priority::high, .capture_age = age});
    receiver.is_reading = age % 5ms == 0ms;
    pair.advance_time(500us);
  }
  for (int step = 0; step < 15; ++step) {
    receiver.is_reading = false;
    pair.advance_time(10ms);
    receiver.is_reading = true;
    pair.advance_time(0ms);
  }
  Duration greatest_age{};
  for (const Delivery& delivery : std::span{deliveries}.subspan(first_index)) {
    greatest_age = std::max(greatest_age, delivery.true_age);
  }
  return 1000 * to_seconds(greatest_age);
}

/// The parameters are the drifts of the robot's and the gateway's clock, in ppm.
class DriftTest : public testing::TestWithParam<std::pair<int, int>>, public TransferPair {
 protected:
  DriftTest() {
    robot.clock.drift_ppm = GetParam().first;
    gateway.clock.drift_ppm = GetParam().second;
    advance_time(200ms);
  }

  /// The bound costs the smallest reverse delay, 15 ms, and no more.
  void expect_tight_bound() {
    EXPECT_NEAR(measure_usable_lifetime_ms(*this, robot), 135, 2);
    EXPECT_NEAR(measure_usable_lifetime_ms(*this, gateway), 135, 2);
  }
};

INSTANTIATE_TEST_SUITE_P(Drifts, DriftTest,
                         testing::Values(std::pair{0, 0}, std::pair{500, 0}, std::pair{-500, 0},
                                         std::pair{0, 500}, std::pair{0, -500},
                                         std::pair{250, -250}));

TEST_P(DriftTest, BoundFollowsDriftUnderLoad) {
  EXPECT_EQ(measure_delivery_ratio(robot, 30s, {.interval = 20ms}), 1);
  expect_tight_bound();
}

TEST_P(DriftTest, BoundFollowsDriftWhileIdle) {
  advance_time(10min);
  EXPECT_EQ(measure_delivery_ratio(gateway, 5ms), 1);
  expect_tight_bound();
}

TEST_P(DriftTest, BoundHoldsWithoutFreshClockSamples) {
  offer_load(robot, 1s);
  gateway.links[0].loss_ratio = gateway.links[1].loss_ratio = 1;
  advance_time(100ms);
  const double usable_lifetime_ms = measure_usable_lifetime_ms(*this, robot);
  EXPECT_GT(usable_lifetime_ms, 0);
  EXPECT_LE(usable_lifetime_ms, 135);
}

TEST_P(DriftTest, LongestLifetimeIsNotExceededOnPathWithoutDelay) {
  set_delay(0, 0ms);
  set_delay(1, 0ms);
  advance_time(6s);
  gateway.is_reading = false;
  const Load load{.interval = 100us, .payload_size = 100, .lifetime = kMaxLifetime};
  offer_load(robot, 10ms, load);
  advance_time(kMaxLifetime - 7ms);
  gateway.is_reading = true;
  advance_time(0ms);
  // 70 datagrams are on time. The allowance for drift may cost 3 ms, or 30 of them.
  EXPECT_LE(gateway.deliveries.size(), 70U);
  EXPECT_GE(gateway.deliveries.size(), 35U);
}

TEST_P(DriftTest, SlowlyGrowingDelayIsNotMistakenForDrift) {
  close_path(1);
  // 400 ppm, from just below the usable lifetime to beyond the deadline.
  for (robot.links[0].delay = 130ms; robot.links[0].delay < 155ms; robot.links[0].delay += 40us) {
    offer_load(robot, 100ms, {.interval = 100ms, .priority = Priority::high});
  }
  EXPECT_FALSE(gateway.deliveries.empty());
  EXPECT_EQ(send_batch(robot), RefusalReason::paths_too_slow);
  expect_complete_accounting(robot);
}

TEST(AgeBoundTest, SlowHandshakeNeitherExtendsNorPermanentlyShortensDeadline) {
  for (const bool is_uplink_slow : {true, false}) {
    TransferPair pair{{.path_delays = {15ms}, .handshake_rtt = 915ms}};
    (is_uplink_slow ? pair.robot : pair.gateway).links[0].delay = 900ms;
    EXPECT_EQ(pair.measure_delivery_ratio(pair.robot, 2s), 0);
    pair.set_delay(0, 15ms);
    pair.advance_time(3s);
    EXPECT_NEAR(measure_usable_lifetime_ms(pair, pair.robot), 135, 2);
  }
}

TEST(AgeBoundTest, AsymmetricPathIsNotTreatedAsHalfTheRoundTrip) {
  TransferPair pair{{.path_delays = {5ms}}};
  pair.offer_load(pair.robot, 1s);
  pair.robot.links[0].delay = 155ms;
  EXPECT_EQ(pair.measure_delivery_ratio(pair.robot, 1s), 0);
  EXPECT_GT(pair.get_statistics(pair.gateway)
                .datagrams.dropped[static_cast<std::size_t>(DropReason::expired)],
            0U);
  pair.expect_complete_accounting(pair.robot);
}

TEST(AgeBoundTest, SlowReaderGetsOnlyDatagramsThatAreStillOnTime) {
  TransferPair pair;
  pair.advance_time(200ms);
  pair.gateway.is_reading = false;
  pair.offer_load(pair.robot, 1s);
  pair.gateway.is_reading = true;
  pair.advance_time(0ms);
  pair.expect_complete_accounting(pair.robot);
  EXPECT_NEAR(pair.gateway.deliveries.size(), 135ms / 5ms, 1);
}

TEST(AgeBoundTest, SuspendedReceiverDropsWhatWaitedInItsSocket) {
  TransferPair pair;
  pair.advance_time(200ms);
  pair.gateway.is_suspended = true;
  pair.offer_load(pair.robot, 100ms);
  pair.advance_time(2s);
  pair.gateway.is_suspended = false;
  pair.advance_time(500ms);
  EXPECT_TRUE(pair.gateway.deliveries.empty());
  EXPECT_GE(pair.measure_delivery_ratio(pair.robot, 1s), 0.99);
  pair.expect_complete_accounting(pair.robot);
}

TEST(AgeBoundTest, SuspendedSenderRefusesWhatWaitedInItsQueue) {
  TransferPair pair;
  pair.advance_time(200ms);
  pair.robot.is_suspended = true;
  ASSERT_EQ(pair.send_batch(pair.robot, {.batch_size = 3}), std::nullopt);
  pair.advance_time(1s);
  pair.robot.is_suspended = false;
  pair.expect_complete_accounting(pair.robot);
  EXPECT_EQ(pair.robot.count_outcomes(Outcome::refused), 3U);
  EXPECT_EQ(pair.get_statistics(pair.robot).datagrams.sent, 0U);
}

TEST(AgeBoundTest, WallClockIsIgnoredWithoutStatedError) {
  TransferPair pair{{.robot_clock = {.wall_clock_error = -400'000h}}};
  pair.advance_time(1s);
  for (const Duration error : {Duration{-400'000h}, Duration{10ms}, Duration{24h}}) {
    pair.robot.clock.wall_clock_error = error;
    EXPECT_NEAR(measure_usable_lifetime_ms(pair, pair.robot), 135, 2);
  }
}

/// The parameters: whether the robot or the gateway is paused, for how many milliseconds, and
/// whether both state a clock error.
class OmittedPauseTest : public testing::TestWithParam<std::tuple<bool, int, bool>>,
                         public TransferPair {
 protected:
  OmittedPauseTest()
      : TransferPair({.policy = std::get<2>(GetParam()) ? kStatedErrorPolicy : TransportPolicy{}}) {
  }

  void offer_duplex_load(Duration duration) {
    for (const TrueTime end = now + duration; now < end;) {
      send_batch(gateway, {.payload_size = 100});
      offer_load(robot, 5ms);
    }
  }

  /// Pauses a host whose clocks, like those of a migrating virtual machine, omit that time.
  void pause_host() {
    Host& host = get_peer(get_running_host());
    host.is_suspended = true;
    for (int step = 0; step < std::get<1>(GetParam()) / 5; ++step) {
      host.clock.origin -= 5ms;
      host.clock.wall_clock_error -= 5ms;
      offer_load(get_peer(host), 5ms);
    }
    host.is_suspended = false;
  }

  void expect_true_deadlines() {
    should_check_age = true;
    EXPECT_GE(measure_usable_lifetime_ms(*this, get_running_host()), 130);
    // The paused host takes the step for a spike of the delay, and refuses sends for a while.
    offer_duplex_load(1s);
    for (Host* host : {&robot, &gateway}) {
      EXPECT_GE(measure_delivery_ratio(*host, 1s), 0.99);
      EXPECT_GE(measure_usable_lifetime_ms(*this, *host), 130);
    }
  }

  Host& get_running_host() { return std::get<0>(GetParam()) ? gateway : robot; }
};

INSTANTIATE_TEST_SUITE_P(Pauses, OmittedPauseTest,
                         testing::Combine(testing::Bool(), testing::Values(40, 300, 3000),
                                          testing::Bool()));

TEST_P(OmittedPauseTest, BusyConnectionKeepsDeadlinesAfterOneRoundTrip) {
  offer_duplex_load(2s);
  should_check_age = false;
  pause_host();
  offer_duplex_load(70ms);
  EXPECT_EQ(get_running_host().context.clock_step_count, 1U);
  advance_time(kDefaultLifetime);
  expect_true_deadlines();
  EXPECT_EQ(robot.context.clock_step_count, 1U);
  EXPECT_EQ(gateway.context.clock_step_count, 1U);
}

TEST_P(OmittedPauseTest, IdleConnectionKeepsDeadlinesAfterOneKeepalive) {
  advance_time(2s);
  should_check_age = false;
  pause_host();
  advance_time(500ms);
  expect_true_deadlines();
}

/// A pause below the round trip of 30 ms proves no step, but exceeds the bound's slack of 15 ms.
class ShortOmittedPauseTest : public OmittedPauseTest {};

INSTANTIATE_TEST_SUITE_P(Pauses, ShortOmittedPauseTest,
                         testing::Combine(testing::Bool(), testing::Values(20, 25),
                                          testing::Bool()));

TEST_P(ShortOmittedPauseTest, BusyConnectionKeepsDeadlinesAfterOneRoundTrip) {
  offer_duplex_load(2s);
  should_check_age = false;
  pause_host();
  offer_duplex_load(70ms);
  advance_time(kDefaultLifetime);
  expect_true_deadlines();
}

TEST_P(ShortOmittedPauseTest, IdleConnectionKeepsDeadlinesAfterItsNextAcknowledgement) {
  advance_time(2s);
  should_check_age = false;
  pause_host();
  offer_load(get_running_host(), 150ms);
  advance_time(kDefaultLifetime);
  expect_true_deadlines();
}

TEST_P(DriftTest, JitterAndSuspensionAreNoClockSteps) {
  set_delay(0, 0ms);
  robot.links[1].jitter = gateway.links[1].jitter = 30ms;
  for (Host* host : {&robot, &gateway}) {
    offer_load(*host, 5s);
    host->is_suspended = true;
    offer_load(get_peer(*host), 1s);
    host->is_suspended = false;
    advance_time(1min);
  }
  EXPECT_EQ(robot.context.clock_step_count + gateway.context.clock_step_count, 0U);
}

TEST(StatedClockErrorTest, BoundCostsOnlyTheStatedErrors) {
  for (const double drift_ppm : {-500, 0, 500}) {
    TransferPair pair{{.policy = kStatedErrorPolicy,
                       .path_delays = {100ms},
                       .robot_clock = {.drift_ppm = drift_ppm}}};
    pair.advance_time(2min);
    EXPECT_NEAR(measure_usable_lifetime_ms(pair, pair.robot), 147, 2) << drift_ppm;
    EXPECT_NEAR(measure_usable_lifetime_ms(pair, pair.gateway), 147, 2) << drift_ppm;
  }
}

TEST(StatedClockErrorTest, CorrectionsWithinStatedErrorKeepFullLifetime) {
  TransferPair pair{{.policy = kStatedErrorPolicy, .path_delays = {50ms}}};
  pair.gateway.clock.wall_clock_error = -1ms;
  for (const Duration error : {-1ms, 1ms, -1ms, 1ms}) {
    pair.robot.clock.wall_clock_error = error;
    pair.advance_time(1min);
    EXPECT_GE(measure_usable_lifetime_ms(pair, pair.robot), 144);
  }
}

TEST(StatedClockErrorTest, StepWithinTheGreaterOfTwoErrorsKeepsFullLifetime) {
  TransferPair pair{{.policy = kStatedErrorPolicy,
                     .gateway_policy = TransportPolicy{.stated_clock_error = 5ms},
                     .path_delays = {50ms}}};
  for (const Duration error : {2ms, -2ms}) {
    pair.gateway.clock.wall_clock_error = error;
    pair.advance_time(1min);
    EXPECT_GE(measure_usable_lifetime_ms(pair, pair.robot), 138);
  }
}

/// The parameter is the error of the robot's wall clock, in milliseconds.
class ViolatedClockErrorTest : public testing::TestWithParam<int> {};

INSTANTIATE_TEST_SUITE_P(Errors, ViolatedClockErrorTest,
                         testing::Values(-3'600'000, -300, -30, -5, 5, 30, 300, 3'600'000));

TEST_P(ViolatedClockErrorTest, StepCausesNoLateDelivery) {
  TransferPair pair{{.policy = kStatedErrorPolicy, .path_delays = {50ms}}};
  pair.advance_time(2s);
  pair.robot.clock.wall_clock_error = GetParam() * 1ms;
  for (const Duration wait : {1s, 300s}) {
    pair.advance_time(wait);
    EXPECT_GE(measure_usable_lifetime_ms(pair, pair.robot), 98);
    EXPECT_GE(measure_usable_lifetime_ms(pair, pair.gateway), 98);
  }
}

TEST_P(ViolatedClockErrorTest, StepDuringStallOfTheLinkCausesNoLateDelivery) {
  for (Duration step_delay = 0ms; step_delay < 100ms; step_delay += 10ms) {
    TransferPair pair{{.policy = kStatedErrorPolicy, .path_delays = {50ms}}};
    pair.offer_load(pair.gateway, 2s);
    pair.robot.links[0].busy_until = pair.now + 300ms;
    pair.offer_load(pair.gateway, step_delay);
    pair.robot.clock.wall_clock_error = GetParam() * 1ms;
    pair.advance_time(1s);
    EXPECT_GE(measure_usable_lifetime_ms(pair, pair.robot), 98);
    EXPECT_GE(measure_usable_lifetime_ms(pair, pair.gateway), 98);
  }
}

TEST_P(ViolatedClockErrorTest, StepWithinTheErrorOfThePeerCausesNoLateDelivery) {
  TransferPair pair{{.policy = kStatedErrorPolicy,
                     .gateway_policy = TransportPolicy{.stated_clock_error = 20ms},
                     .path_delays = {50ms}}};
  pair.advance_time(2s);
  pair.robot.clock.wall_clock_error = GetParam() * 1ms;
  pair.advance_time(1s);
  EXPECT_GE(measure_usable_lifetime_ms(pair, pair.robot), 98);
  EXPECT_GE(measure_usable_lifetime_ms(pair, pair.gateway), 98);
}

TEST_P(ViolatedClockErrorTest, InitialErrorHasNoEffectOnceCorrected) {
  TransferPair pair{{.policy = kStatedErrorPolicy,
                     .path_delays = {50ms},
                     .robot_clock = {.wall_clock_error = GetParam() * 1ms},
                     .handshake_rtt = 1s}};
  pair.advance_time(2s);
  pair.robot.clock.wall_clock_error = 0ms;
  pair.advance_time(1s);
  EXPECT_GE(measure_usable_lifetime_ms(pair, pair.robot), 98);
  EXPECT_GE(measure_usable_lifetime_ms(pair, pair.gateway), 98);
}

TEST(StatedClockErrorTest, ErrorAboveRoundTripTimeIsIgnoredAfterSlowHandshake) {
  TransferPair pair{{.policy = kStatedErrorPolicy,
                     .path_delays = {15ms},
                     .robot_clock = {.wall_clock_error = 300ms},
                     .handshake_rtt = 1s}};
  pair.advance_time(1s);
  EXPECT_NEAR(measure_usable_lifetime_ms(pair, pair.robot), 135, 2);
}

struct WrapCase {
  const char* name;
  PairConfig config;
};

void PrintTo(const WrapCase& wrap_case, std::ostream* stream) { *stream << wrap_case.name; }

/// In each case one field wraps within the first seconds.
class WrapTest : public testing::TestWithParam<WrapCase>, public TransferPair {
 protected:
  WrapTest() : TransferPair(GetParam().config) { advance_time(200ms); }

  void expect_undisturbed_paths() {
    for (Host* host : {&robot, &gateway}) {
      EXPECT_EQ(measure_delivery_ratio(*host, 500ms), 1);
      for (const PathSlot slot : {0, 1}) {
        const PathStatistics statistics = get_path_statistics(*host, slot);
        EXPECT_EQ(statistics.packets_lost, 0U);
        EXPECT_NEAR(to_seconds(statistics.smoothed_rtt), 2 * to_seconds(host->links[slot].delay),
                    0.005);
      }
      expect_complete_accounting(*host);
      EXPECT_EQ(host->count_outcomes(Outcome::delivered), host->next_send_id);
    }
  }
};

INSTANTIATE_TEST_SUITE_P(
    Fields, WrapTest,
    testing::Values(
        WrapCase{"RobotTimestamp", {.robot_clock = {TimePoint{kTimestampPeriod - 2s}}}},
        WrapCase{"GatewayTimestamp", {.gateway_clock = {TimePoint{9 * kTimestampPeriod - 2s}}}},
        WrapCase{"TimestampSignBit", {.robot_clock = {TimePoint{kTimestampPeriod / 2 - 2s}}}},
        WrapCase{"ClockOffsetSignBit",
                 {.robot_clock = {TimePoint{}},
                  .gateway_clock = {TimePoint{kTimestampPeriod / 2 + 14ms}, 500}}},
        WrapCase{"PacketNumber16", {.initial_number = (1ULL << 16U) - 12}},
        WrapCase{"PacketNumber32", {.initial_number = (1ULL << 32U) - 12}},
        WrapCase{"PacketNumber48", {.initial_number = (1ULL << 48U) - 12}}));

TEST_P(WrapTest, BusyPathsAreUndisturbed) {
  while (now < 4s) {
    send_batch(gateway);
    offer_load(robot, 5ms);
  }
  expect_undisturbed_paths();
}

TEST_P(WrapTest, IdlePathsAreUndisturbed) {
  advance_time(1min);
  expect_undisturbed_paths();
  EXPECT_NEAR(measure_usable_lifetime_ms(*this, robot), 135, 2);
}

TEST_P(WrapTest, BackupPathTakesOverAfterWrap) {
  update_path(1, {.priority = send::kStandbyPriority, .is_metered = true});
  EXPECT_EQ(measure_path_share(robot, 1, 15s, {.interval = 20ms}), 0);
  close_path(0);
  EXPECT_EQ(measure_delivery_ratio(robot, 1s), 1);
}

TEST_P(WrapTest, FeedbackOverAnotherPathWorksAcrossWrap) {
  gateway.links[0].loss_ratio = 1;
  update_path(1, {.priority = 0});
  // At this rate, the packet numbers of the data path wrap after the failure.
  EXPECT_GE(measure_delivery_ratio(robot, 1500ms, {.interval = 250ms}), 0.5);
  EXPECT_EQ(measure_delivery_ratio(robot, 4s), 1);
  EXPECT_EQ(get_path_statistics(robot, 0).packets_lost, 0U);
}

TEST(LongConnectionTest, BoundHoldsAfterIdlingForWholeTimestampPeriod) {
  TransferPair pair{{.path_delays = {15ms}, .robot_clock = {.drift_ppm = -499}}};
  pair.advance_time(1s);
  EXPECT_EQ(pair.measure_delivery_ratio(pair.robot, 100ms), 1);
  pair.advance_time(kTimestampPeriod);
  EXPECT_NEAR(measure_usable_lifetime_ms(pair, pair.robot), 135, 2);
  EXPECT_NEAR(measure_usable_lifetime_ms(pair, pair.gateway), 135, 2);
  pair.expect_complete_accounting(pair.robot);
}

}  // namespace
}  // namespace mpdgram::connection
