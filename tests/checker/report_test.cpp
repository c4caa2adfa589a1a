#include <gmock/gmock.h>

#include "checker/history_fixture.h"

namespace mpdgram::checker {
namespace {

using ReportTest = HistoryFixture;
using testing::HasSubstr;

TEST_F(ReportTest, CountsRefusalAsMissAndExcludesWarmup) {
  scenario.warmup = 2s;
  complete_loss(offer_batch(1s));
  complete_delivery(offer_batch(3s), 3020ms);
  const std::uint32_t first_index = offer_batch(4s, 3);
  complete_delivery(first_index, 4030ms);
  complete_loss(first_index + 1);
  complete_delivery(first_index + 2, 4040ms);
  offer_batch(5s, 2, true);
  offer_batch(6s, 2, true);

  Json report = finish_run();
  EXPECT_EQ(report["offered"], 8);
  EXPECT_EQ(report["refused"], 4);
  EXPECT_EQ(report["refusals"]["would_block"], 4);
  EXPECT_EQ(report["on_time_ratio"], 0.375);
  EXPECT_EQ(report["sent_on_time_ratio"], 0.75);
  EXPECT_EQ(report["unknown_ratio"], 0.25);
  EXPECT_EQ(report["payload_bytes"]["up"], 4800);
  EXPECT_EQ(report["traffic"]["video"]["complete_burst_ratio"], 0.25);
  EXPECT_EQ(report["traffic"]["control"]["on_time_ratio"], nullptr);
  EXPECT_EQ(report["longest_gap_ms"]["max"], 1010);
  EXPECT_EQ(report["timeline"].size(), 100);
  EXPECT_EQ(report["timeline"][10]["offered"], 1);
  EXPECT_EQ(report["timeline"][40], (Json{{"time_s", 4},
                                          {"offered", 3},
                                          {"refused", 0},
                                          {"refused_in_move", 0},
                                          {"delivered", 2}}));
}

TEST_F(ReportTest, ComputesNearestRankLatencies) {
  for (int latency_ms = 1; latency_ms <= 100; ++latency_ms) {
    complete_delivery(offer_batch(1s), 1s + (latency_ms * 1ms));
  }
  EXPECT_EQ(finish_run()["latency_ms"],
            (Json{{"p50", 50}, {"p99", 99}, {"p999", 100}, {"max", 100}}));
}

TEST_F(ReportTest, CountsCallThatReturnsAfterDeadlineWithoutViolation) {
  report_outcome(offer_batch(1s), Outcome::unknown);
  add_record(receiver, 1149ms, history::DeliveryRecord{connection, 0, 2ms, true, {sender, 0, 0}});
  Json report = finish_run();
  EXPECT_EQ(report["late_return_count"], 1);
  EXPECT_EQ(count_violations(report), 0);
}

TEST_F(ReportTest, SplitsOffersIntoEventWindows) {
  scenario.events = {{.at = 2s, .until = 5s, .robots = {0, 1}}};
  complete_loss(offer_batch(1800ms));
  complete_loss(offer_batch(1990ms));
  complete_loss(offer_batch(2s));
  complete_delivery(offer_batch(2499ms), 2520ms);
  complete_delivery(offer_batch(2500ms), 2520ms);
  complete_delivery(offer_batch(3s), 3020ms);
  complete_loss(offer_batch(5s));

  Json event = finish_run()["events"][0];
  EXPECT_EQ(event["first_500ms_on_time_ratio"], 0.5);
  EXPECT_EQ(event["next_500ms_on_time_ratio"], 1);
  EXPECT_EQ(event["on_time_ratio"], 1);
  EXPECT_EQ(event["lost_per_robot"], 2);
  EXPECT_EQ(event["max_lost_per_robot"], 2);
}

TEST_F(ReportTest, GatewayEventAffectsOnlyItsOwnRobots) {
  scenario.events = {{.at = 2s, .robots = {0, 1}, .gateway = 0},
                     {.at = 2s, .robots = {0, 1}, .gateway = 1}};
  Json events = finish_run()["events"];
  EXPECT_EQ(events[0]["affected_robots"], 1);
  EXPECT_EQ(events[1]["affected_robots"], 0);
}

TEST_F(ReportTest, MeasuresFailoverFromKill) {
  add_transition(kGateway, 2s, history::Transition::killed);
  add_record(kRobot, 2400ms, history::ResetRecord{connection, ResetReason::gateway_failed});
  receiver = kSecondGateway;
  connection = kSecondConnection;
  open_connection(2400ms);
  complete_delivery(offer_batch(2410ms), 2450ms);

  Json report = finish_run();
  EXPECT_EQ(report["reset_notice_max_ms"], 400);
  EXPECT_EQ(report["reconnect_max_ms"], 450);
  EXPECT_EQ(report["resets"]["robot"]["gateway_failed"], 1);
  EXPECT_EQ(report["gateway_connections"], (Json{1, 1}));
}

TEST_F(ReportTest, ImbalanceCountsRunningGatewayWithoutRobots) {
  scenario.gateway_count = 2;
  EXPECT_EQ(finish_run()["gateway_imbalance"], 2);
}

TEST_F(ReportTest, ImbalanceIgnoresKilledGateway) {
  scenario.gateway_count = 2;
  add_transition(kSecondGateway, 2s, history::Transition::killed);
  EXPECT_EQ(finish_run()["gateway_imbalance"], 1);
}

TEST_F(ReportTest, IgnoresPauseThatTheConnectionSurvived) {
  add_transition(kGateway, 2s, history::Transition::paused);
  add_transition(kGateway, 2100ms, history::Transition::resumed);
  EXPECT_EQ(finish_run()["reset_notice_max_ms"], 0);
}

TEST_F(ReportTest, MeasuresOnlyOffersOfGatewayWithNewestEpoch) {
  sender = kGateway;
  offer_batch(1s, 1, true);
  add_record(kSecondGateway, 2s, history::ConnectedRecord{kSecondConnection});
  offer_batch(3s, 10, true);
  sender = kSecondGateway;
  offer_batch(3s, 100, true);
  EXPECT_EQ(finish_run()["offered"], 101);
}

TEST_F(ReportTest, ExcludesOutageAndPauseFromPathDisagreement) {
  scenario.events = {{.kind = scenario::EventKind::change_path,
                      .at = 2s,
                      .until = 3s,
                      .robots = {0, 1},
                      .path = 0}};
  scenario.events[0].link.up.state = emulation::LinkState::blackhole;
  add_record(kRobot, 0s, history::PathTableRecord{connection, 1});
  add_record(kGateway, 0s, history::PathTableRecord{connection, 1});
  add_record(kRobot, 1s, history::PathTableRecord{connection, 2});
  add_transition(kRobot, 2500ms, history::Transition::paused);
  add_transition(kRobot, 3500ms, history::Transition::resumed);
  add_record(kGateway, 4s, history::PathTableRecord{connection, 2});
  EXPECT_EQ(finish_run()["path_disagreement_max_ms"], 1500);
}

TEST_F(ReportTest, SumsStatisticsSamples) {
  add_record(kGateway, 1s, history::StatisticsRecord{4, 1, 7}, history::kNoRobot);
  Json report = finish_run();
  EXPECT_EQ(report["expired"], 7);
  EXPECT_EQ(report["shared_bottleneck"]["timeline"][4]["gateway_ratio"], 0.25);
}

TEST_F(ReportTest, ListsProcessThatEndedWithoutKillOrFinish) {
  add_record({history::ProcessRole::gateway, 1, 1}, 1s, history::StatisticsRecord{},
             history::kNoRobot);
  EXPECT_EQ(finish_run()["crashed_processes"], Json::array({"gateway 1 (restart 1)"}));
}

TEST_F(ReportTest, SummaryExplainsViolationAndEscapesScenarioName) {
  scenario.name = "name\x1b[2J";
  complete_delivery(offer_batch(1s), 1200ms);
  const std::string summary = format_summary(finish_run());
  EXPECT_THAT(summary, HasSubstr("violations    1 late"));
  EXPECT_THAT(summary, HasSubstr("at 1.200000 s, offered at 1.000000 s"));
  EXPECT_THAT(summary, testing::Not(HasSubstr("\x1b")));
}

TEST_F(ReportTest, RejectsHistoryWithoutTraffic) {
  const auto report = make_report(scenario, history::History{}, {}, options);
  ASSERT_FALSE(report.has_value());
  EXPECT_THAT(report.error().message, HasSubstr("start of traffic"));
}

}  // namespace
}  // namespace mpdgram::checker
