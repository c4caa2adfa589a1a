// Each check of an operated robot fires on a faulty history, and not on the correct one beside it.

#include <gmock/gmock.h>

#include "checker/history_fixture.h"

namespace mpdgram::checker {
namespace {

using history::LeaseState;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr history::ProcessId kAlice{history::ProcessRole::operator_station, 0};
constexpr history::ProcessId kBob{history::ProcessRole::operator_station, 1};
constexpr history::ProcessId kSupervisor{history::ProcessRole::operator_station, 2};

class TakeoverViolationsTest : public HistoryFixture {
 protected:
  TakeoverViolationsTest() {
    scenario.operators = {
        {.clients = {1, 3}}, {.clients = {3, 5}}, {.is_supervisor = true, .clients = {5, 7}}};
    receiver = kRobot;
    add_transition(kAlice, 14s, history::Transition::killed);
    grant_lease(kAlice, 0s);
  }

  void grant_lease(history::ProcessId holder, history::TrueTime time) {
    add_record(kRobot, time, history::LeaseRecord{LeaseState::held, holder.index});
    add_record(holder, time, history::LeaseRecord{LeaseState::held, holder.index});
  }
  /// Returns the command's offer index.
  std::uint32_t send_command(history::ProcessId driver, history::TrueTime time) {
    sender = driver;
    const std::uint32_t index = offer_batch(time);
    add_record(receiver, time + 50ms,
               history::DeliveryRecord{connection, next_sequence++, 0s, true, {sender, 0, index}});
    return index;
  }
  void add_outcome(std::uint32_t index, Outcome outcome) {
    add_record(
        sender, 9s,
        history::OutcomeRecord{{}, {.count = 1, .outcome = outcome, .first_token = index + 1}});
  }
  void move_robot(history::TrueTime time) {
    add_record(kRobot, time, history::ConnectedRecord{kSecondConnection});
  }

  std::vector<std::string> list_violations() {
    std::vector<std::string> names;
    const Json report = finish_run();
    for (const auto& [name, example] : report.at("violation_examples").items()) {
      names.push_back(name);
    }
    return names;
  }

  std::uint64_t next_sequence = 0;
};

TEST_F(TakeoverViolationsTest, AcceptsPreemptionAndHandOverAfterExpiry) {
  send_command(kAlice, 1s);
  grant_lease(kSupervisor, 2s);
  send_command(kSupervisor, 2s);
  add_record(kSupervisor, 3s, history::LeaseRecord{LeaseState::released});
  grant_lease(kBob, 4s);
  send_command(kBob, 4s);
  add_record(kAlice, 5s, history::LeaseRecord{LeaseState::abandoned});
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(TakeoverViolationsTest, ComparesLogOfGatewayWithWhatOperatorHasRead) {
  sender = kRobot;
  receiver = kAlice;
  add_record(kAlice, 0s, history::ConnectedRecord{connection});
  const auto count_contradictions = [&](bool is_received, RangeKind kind, Outcome outcome,
                                        bool is_forwarded = false) {
    const std::uint32_t index = offer_batch(1s);
    if (is_received) {
      receive_datagram(index, 1050ms);
    }
    add_record(kGateway, 0s, history::LogRangeRecord{connection, kind, index, 1});
    add_record(kRobot, 2s,
               history::OutcomeRecord{connection,
                                      {.count = 1,
                                       .outcome = outcome,
                                       .first_sequence = index,
                                       .first_token = index + 1,
                                       .is_forwarded = is_forwarded}});
    return finish_run().at("violations").at("outcome_contradiction").get<int>();
  };
  EXPECT_EQ(count_contradictions(true, RangeKind::delivered, Outcome::delivered), 0);
  EXPECT_EQ(count_contradictions(false, RangeKind::gap, Outcome::unknown), 0);
  EXPECT_EQ(count_contradictions(false, RangeKind::delivered, Outcome::unknown), 1);
  EXPECT_EQ(count_contradictions(true, RangeKind::gap, Outcome::unknown), 2);
  EXPECT_EQ(count_contradictions(true, RangeKind::sent, Outcome::delivered), 3);
  EXPECT_EQ(count_contradictions(true, RangeKind::forwarded, Outcome::unknown, true), 3);
  EXPECT_EQ(count_contradictions(true, RangeKind::forwarded, Outcome::delivered), 4);
  EXPECT_EQ(count_contradictions(false, RangeKind::forwarded, Outcome::unknown), 5);
  EXPECT_EQ(count_contradictions(true, RangeKind::delivered, Outcome::unknown, true), 6);
}

TEST_F(TakeoverViolationsTest, ReportsUnplannedResetsAndDelayOfOutcomes) {
  add_outcome(send_command(kAlice, 1s), Outcome::delivered);
  add_record(kRobot, 9s, history::ResetRecord{connection});
  const Json report = finish_run();
  EXPECT_EQ(report.at("takeovers").at("unplanned_resets"), 1);
  EXPECT_EQ(report.at("outcome_delay_max_ms"), 7850);
}

TEST_F(TakeoverViolationsTest, FindsSecondOperator) {
  grant_lease(kBob, 2s);
  send_command(kBob, 2s);
  EXPECT_THAT(list_violations(), ElementsAre("second_driver"));
}

TEST_F(TakeoverViolationsTest, FindsGatewayCommandOnlyOnChannelThatIsNotExempt) {
  scenario.traffic[0].is_lease_exempt = true;
  add_outcome(send_command(kGateway, 1s), Outcome::delivered);
  EXPECT_THAT(list_violations(), IsEmpty());
  flow = 1;
  add_outcome(send_command(kGateway, 2s), Outcome::delivered);
  EXPECT_THAT(list_violations(), ElementsAre("second_driver"));
}

TEST_F(TakeoverViolationsTest, AcceptsGatewayCommandOnlyIfHolderNoticesExpiry) {
  add_outcome(send_command(kGateway, 1s), Outcome::delivered);
  add_record(kAlice, 1100ms, history::LeaseRecord{LeaseState::free});
  grant_lease(kAlice, 1150ms);
  EXPECT_THAT(list_violations(), IsEmpty());
  add_outcome(send_command(kGateway, 2s), Outcome::delivered);
  EXPECT_THAT(list_violations(), ElementsAre("second_driver"));
}

TEST_F(TakeoverViolationsTest, FindsPreemptedOperatorThatDrivesAgain) {
  send_command(kAlice, 1s);
  grant_lease(kSupervisor, 2s);
  add_record(kSupervisor, 3s, history::LeaseRecord{LeaseState::released});
  send_command(kAlice, 4s);
  EXPECT_THAT(list_violations(), ElementsAre("preemption_undone"));
}

TEST_F(TakeoverViolationsTest, FindsTakeoverThatEndsWithoutCause) {
  add_record(kAlice, 5s, history::LeaseRecord{LeaseState::abandoned});
  EXPECT_THAT(list_violations(), ElementsAre("abandoned_takeover"));
}

TEST_F(TakeoverViolationsTest, FindsFaultsOfDatagramsEndToEnd) {
  sender = kAlice;
  const std::uint32_t overtaken = offer_batch(1s);
  receive_datagram(send_command(kAlice, 1s), 1060ms);
  receive_datagram(overtaken, 1200ms);
  add_outcome(offer_batch(2s), Outcome::delivered);
  sender = kRobot;
  offer_batch(3s);
  EXPECT_THAT(list_violations(), ElementsAre("duplicate", "out_of_order", "late",
                                             "outcome_contradiction", "missing_outcome"));
}

TEST_F(TakeoverViolationsTest, LastCommandsOfLeaseNeedGapsOfTheirCount) {
  scenario.traffic[flow].peer = scenario::TrafficPeer::operator_station;
  send_command(kAlice, 1s);
  add_outcome(offer_batch(2s), Outcome::unknown);
  add_outcome(offer_batch(2s), Outcome::unknown);
  grant_lease(kSupervisor, 2100ms);
  report_gap(1, 2200ms);
  EXPECT_THAT(list_violations(), ElementsAre("unreported_gap"));
  report_gap(2, 2300ms);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(TakeoverViolationsTest, FindsGapForDatagramThatOperatorHasNotMissed) {
  receiver = kAlice;
  add_record(kAlice, 0s, history::ConnectedRecord{kConnection});
  report_gap(0, 1s);
  EXPECT_THAT(list_violations(), ElementsAre("unreported_gap"));
}

TEST_F(TakeoverViolationsTest, FindsFaultsOfRelayedStream) {
  scenario.traffic[flow].peer = scenario::TrafficPeer::operator_station;
  receiver = kAlice;
  add_record(kAlice, 0s, history::ConnectedRecord{kConnection});
  for (std::uint32_t index = 0; index < 3; ++index) {
    add_outcome(offer_batch(1s), Outcome::unknown);
  }
  receive_datagram(0, 1010ms);
  report_gap(1, 1010ms);
  receive_datagram(2, 1010ms);
  EXPECT_THAT(list_violations(), IsEmpty());
  add_record(kAlice, 1500ms, history::ResetRecord{kConnection});
  add_outcome(offer_batch(2s, 2), Outcome::unknown);
  add_outcome(4, Outcome::unknown);
  receive_datagram(4, 2010ms);
  add_outcome(offer_batch(6s), Outcome::unknown);
  receive_datagram(5, 6010ms);
  EXPECT_THAT(list_violations(), ElementsAre("unreported_gap", "event_order", "wrong_batch_flags"));
}

TEST_F(TakeoverViolationsTest, BlamesPlannedMoveUnlessFlowAlsoMissesOutsideIt) {
  move_robot(5s);
  sender = kAlice;
  offer_batch(5010ms);
  EXPECT_THAT(list_violations(), ElementsAre("planned_move_loss"));
  offer_batch(7s);
  EXPECT_THAT(list_violations(), IsEmpty());
}

TEST_F(TakeoverViolationsTest, AcceptsRefusalInPlannedMoveOnlyIfDatagramCannotWait) {
  const auto set_delay = [&](double delay_ms) {
    for (const auto direction : emulation::kDirections) {
      scenario.paths.at(0).link[direction].numbers[scenario::LinkKey::delay_ms] = {delay_ms,
                                                                                   delay_ms};
    }
  };
  move_robot(5s);
  sender = kAlice;
  offer_batch(5010ms, 1, /*is_refused=*/true);
  set_delay(20);
  EXPECT_THAT(list_violations(), ElementsAre("planned_move_loss"));
  set_delay(40);
  EXPECT_THAT(list_violations(), IsEmpty());
  offer_batch(5200ms, 1, /*is_refused=*/true);
  EXPECT_THAT(list_violations(), ElementsAre("planned_move_loss"));
}

}  // namespace
}  // namespace mpdgram::checker
