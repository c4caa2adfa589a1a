#include "daemon/common/logging.h"
#include "daemon/status/status_json.h"
#include "daemon/status/status_view.h"
#include "daemon/support.h"

namespace mpdgram::daemon {
namespace {

class StatusTest : public testing::Test {
 protected:
  PeerSnapshot& add_robot(const std::string& name) {
    return latest.peers.emplace_back(PeerSnapshot{
        .name = name,
        .state = {.epoch = 1, .is_connected = true},
        .connection = {.datagrams = {.sent = 1000, .acknowledged = 1000, .delivered = 1000},
                       .paths = {{.name = "lte-a", .status = PathStatus::active}}}});
  }

  [[nodiscard]] StatusReport get_report(Duration snapshot_age = {}) const {
    const SnapshotWindow window{std::make_shared<Snapshot>(baseline),
                                std::make_shared<Snapshot>(latest)};
    return build_status_report(latest.time + snapshot_age, {}, {&window, 1}, {});
  }

  [[nodiscard]] std::string get_table(const StatusViewOptions& options = {}) const {
    return format_status(format_status_json(get_report()), options).value();
  }

  Snapshot baseline{.time = kStart};
  Snapshot latest{.time = kStart + 5s};
};

TEST_F(StatusTest, ListsWorstRobotsFirst) {
  add_robot("a-ok");
  add_robot("b-left").state = {.reset_reason = ResetReason::closed_by_peer};
  add_robot("c-one-path").connection.paths[0].status = PathStatus::failed;
  add_robot("d-missing").connection.datagrams.missed = 100;
  add_robot("e-silent").connection.is_reachable = false;
  EXPECT_THAT(get_table(), testing::ContainsRegex("e-silent +down .*silent on every path\n"
                                                  "d-missing +degraded .*9.1% of incoming.*\n"
                                                  "c-one-path +degraded .*path lte-a failed\n"
                                                  "a-ok +ok +1/1 +200 +200 +0.0% .*\n"
                                                  "b-left +closed .*closed_by_peer"));
}

/// Gateway N of the list has the attributes `attributes[N]`. The layout is that of gateway 0.
ZoneLayout make_layout(const std::vector<std::vector<std::string>>& attributes) {
  membership::GatewayList list;
  for (const auto& entry_attributes : attributes) {
    list.entries.push_back(
        {{PublicKey{{static_cast<std::byte>(list.entries.size())}}}, entry_attributes});
  }
  return make_zone_layout(list, std::array{PublicKey{}});
}

TEST(ZoneLayoutTest, CriticalZoneIsTheHeaviestWhoseRobotsWouldCome) {
  const ZoneLayout layout = make_layout({{"region=east", "zone=a"},
                                         {"region=east", "zone=b"},
                                         {"region=east", "zone=c", "weight=2"},
                                         {"region=west", "zone=a", "weight=50"},
                                         {"region=west", "zone=b"}});
  EXPECT_EQ(format_zone_name(layout.critical_zone.value()), "east/c");
  EXPECT_EQ(layout.failover_factor, 2);
  EXPECT_EQ(make_layout({{"region=east", "zone=a"}, {"region=west", "zone=a", "weight=3"}})
                .failover_factor,
            4);
  EXPECT_FALSE(make_layout({{"zone=a"}, {"zone=a"}, {}}).critical_zone);
}

TEST_F(StatusTest, WarnsIfLossOfZoneWouldSaturateGateway) {
  const GatewayDescription gateway{.layout = make_layout({{"zone=a"}, {"zone=b"}, {"zone=c"}}),
                                   .capacity = {1, 100}};
  const auto format_report = [&](Duration cpu_time) {
    latest.cpu_time = cpu_time;
    const SnapshotWindow window{std::make_shared<Snapshot>(baseline),
                                std::make_shared<Snapshot>(latest)};
    return format_status(
               format_status_json(build_status_report(latest.time, {}, {&window, 1}, {}, gateway)),
               {})
        .value();
  };
  add_robot("r1");
  add_robot("r2");
  EXPECT_THAT(format_report(2500ms), testing::Not(testing::HasSubstr("PROBLEM")));
  EXPECT_THAT(
      format_report(4s),
      testing::AllOf(
          testing::HasSubstr(
              "PROBLEM: capacity: if zone b is lost, this gateway needs about 120% of its cpu\n"),
          testing::HasSubstr(
              "load: cpu 80%, connections 2%; without another zone: cpu 120%, connections 3%\n")));
}

TEST_F(StatusTest, IgnoresMissesBeforeBaseline) {
  add_robot("r1").connection.datagrams.missed = 100;
  baseline.peers = latest.peers;
  latest.peers[0].connection.datagrams.delivered += 1000;
  EXPECT_EQ(get_report().peers.at(0).health, Health::ok);
}

TEST_F(StatusTest, IgnoresBaselineOfPreviousConnection) {
  add_robot("r1").connection.datagrams.missed = 100;
  baseline.peers = latest.peers;
  latest.peers[0].state.epoch = 2;
  EXPECT_EQ(get_report().peers.at(0).health, Health::degraded);
}

TEST_F(StatusTest, ReportsTimeoutUntilReconnectHasLeftWindow) {
  ConnectionSnapshot& state = add_robot("r1").state;
  state.reset_reason = ResetReason::timeout;
  state.change_time = latest.time - 2s;
  EXPECT_THAT(get_report().peers.at(0).causes, ElementsAre("reconnected 2 s ago (reset: timeout)"));
  state.change_time = baseline.time - 1s;
  EXPECT_EQ(get_report().peers.at(0).health, Health::ok);
}

TEST_F(StatusTest, NamesRefusalReasons) {
  add_robot("r1").connection.datagrams.refused = {250};
  EXPECT_THAT(get_report().peers.at(0).causes,
              ElementsAre("20.0% of outgoing datagrams refused (would_block 250)"));
}

TEST_F(StatusTest, ReportsPathThatOnlySends) {
  add_robot("r1").connection.paths[0].receive_silence = 7s;
  EXPECT_THAT(get_report().peers.at(0).causes,
              ElementsAre("path lte-a failed (nothing received for 7 s)"));
}

TEST_F(StatusTest, ReportsRemovedPathUntilAnotherReplacesIt) {
  auto& paths = add_robot("r1").connection.paths;
  paths.push_back({.name = "lte/wwan0", .status = PathStatus::active});
  const Snapshot complete = latest;
  paths.pop_back();
  track_removed_paths(complete, latest);
  track_removed_paths(Snapshot{latest}, latest);
  EXPECT_THAT(get_table(), testing::ContainsRegex("r1 +degraded +1/2 .*path lte/wwan0 removed"));

  const Snapshot reduced = latest;
  paths.push_back({.name = "lte/wwan1", .status = PathStatus::active});
  track_removed_paths(reduced, latest);
  EXPECT_THAT(get_table(), testing::ContainsRegex("r1 +ok +2/2"));
}

TEST_F(StatusTest, UnwatchedCameraIsNoFault) {
  add_robot("r1").channels.count_drops(ChannelDropReason::unconfigured_channel);
  EXPECT_EQ(get_report().peers.at(0).health, Health::ok);
}

TEST_F(StatusTest, SlightLossOfUnwatchedCameraIsNoFault) {
  PeerSnapshot& robot = add_robot("r1");
  robot.channels.count_drops(ChannelDropReason::unconfigured_channel, 10000);
  robot.connection.datagrams.missed = 50;
  EXPECT_EQ(get_report().peers.at(0).health, Health::ok);
}

TEST_F(StatusTest, ConfirmedControlMessagesAreNoDeliveries) {
  ConnectionSnapshot& state = add_robot("r1").state;
  const auto add_outcomes = [&](Outcome outcome, std::uint64_t count, SendToken token) {
    state.handle_event(
        {PeerId{}, 1, OutcomeReport{.count = count, .outcome = outcome, .first_token = token}},
        "r1");
  };
  add_outcomes(Outcome::delivered, 50, 0);
  add_outcomes(Outcome::unknown, 20, 1);
  latest.peers[0].connection.datagrams = {.acknowledged = 50, .unknown = 60};
  EXPECT_FALSE(has_stopped_confirming(get_report().peers.at(0)));
  add_outcomes(Outcome::delivered, 1, 21);
  EXPECT_TRUE(has_stopped_confirming(get_report().peers.at(0)));
}

TEST_F(StatusTest, ClosedForwardPortIsNoFaultWhileOperatorReceives) {
  PeerSnapshot& robot = add_robot("r1");
  robot.channels.count_drops(ChannelDropReason::port_unreachable);
  EXPECT_EQ(get_report().peers.at(0).health, Health::degraded);
  robot.operator_name = "alice";
  EXPECT_EQ(get_report().peers.at(0).health, Health::ok);
}

TEST_F(StatusTest, StandbyPathIsHealthy) {
  add_robot("r1").connection.paths.push_back({.name = "wifi", .status = PathStatus::standby});
  EXPECT_EQ(get_report().peers.at(0).health, Health::ok);
}

TEST_F(StatusTest, ReportsSlowDiskStalledWorkerAndOverflow) {
  EXPECT_THAT(get_report().problems, IsEmpty());
  latest.totals.log_delay = 4s;
  latest.totals.socket_receive_drops = 12;
  EXPECT_THAT(get_report(3s).problems,
              ElementsAre(HasSubstr("the log is 4 s behind"), HasSubstr("statistics are 3 s old"),
                          HasSubstr("the kernel dropped 12 packets")));
}

TEST_F(StatusTest, OwnDiscardsAreNotTheKernels) {
  latest.robot_totals.discard_count = 12;
  EXPECT_THAT(get_report().problems, ElementsAre(HasSubstr("overload: discarded 12 packets")));
}

TEST_F(StatusTest, SlightLossOfObservedCameraIsNoFault) {
  PeerSnapshot& robot = add_robot("r1");
  robot.channels.relayed = 10000;
  robot.connection.datagrams.missed = 50;
  EXPECT_EQ(get_report().peers.at(0).health, Health::ok);
}

TEST_F(StatusTest, ReportsClockStep) {
  latest.totals.clock_steps = 1;
  EXPECT_THAT(get_report().problems, ElementsAre(HasSubstr("clock or a peer's has omitted")));
}

TEST_F(StatusTest, SummaryCountsRobotsThatTableOmits) {
  add_robot("r1").connection.paths[0].status = PathStatus::failed;
  add_robot("r2").connection.paths[0].status = PathStatus::failed;
  EXPECT_THAT(get_table({.max_peer_count = 1}),
              testing::AllOf(HasSubstr("faulty paths: lte-a failed 2"), HasSubstr("(1 more;")));
}

TEST_F(StatusTest, EscapesPathNameFromRobot) {
  add_robot("r1").connection.paths = {{.name = "\x1b[2J\n\xff", .status = PathStatus::failed}};
  EXPECT_THAT(get_table({.shows_paths = true}),
              testing::AllOf(HasSubstr(R"(\x1b[2J\n)"), testing::Not(HasSubstr("\x1b"))));
}

TEST(StatusViewTest, RejectsTruncatedDocument) {
  EXPECT_THAT(get_error(format_status(R"({"role":)", {})), HasSubstr("invalid status document"));
}

TEST(LoggingTest, EscapesControlCharactersOnly) {
  EXPECT_EQ(escape_text("\"a\\b\"\n\x1b\xff\xc3\xa9"), "\"a\\b\"\\n\\x1b\\xff\xc3\xa9");
}

TEST(LoggingDeathTest, MessagesWithEqualFormatsHaveSeparateLimits) {
  testing::FLAGS_gtest_death_test_style = "threadsafe";
  const auto log_and_exit = [] {
    for (int index = 0; index < 2 * LogRateLimiter::kBurstSize; ++index) {
      log_message(LogLevel::warning, "{}: {}", index, "frequent");
    }
    log_message(LogLevel::warning, "{}: {}", "r1", "rare");
    std::exit(0);  // NOLINT(concurrency-mt-unsafe): the static logger writes its queue.
  };
  EXPECT_EXIT(log_and_exit(), testing::ExitedWithCode(0), "r1: rare");
}

TEST(LoggingTest, LimitsRateAndCountsSuppressedMessages) {
  LogRateLimiter limiter;
  for (int index = 0; index < LogRateLimiter::kBurstSize; ++index) {
    EXPECT_EQ(limiter.admit_message(kStart), 0);
  }
  EXPECT_EQ(limiter.admit_message(kStart), std::nullopt);
  EXPECT_EQ(limiter.admit_message(kStart + 999ms), std::nullopt);
  EXPECT_EQ(limiter.admit_message(kStart + 1s), 2);
  EXPECT_EQ(limiter.admit_message(kStart + 1s), std::nullopt);
}

}  // namespace
}  // namespace mpdgram::daemon
