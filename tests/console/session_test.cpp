#include "base/command_range.h"
#include "base/logged_send_id.h"
#include "console/session_fixture.h"

namespace mpdgram::console {
namespace {

class DrivingTest : public SessionTest {
 protected:
  DrivingTest() {
    subscribe("sf-1", 3, "datagrams");
    request_access("acquire", "sf-1");
    advance_time(1s);
    records.clear();
  }

  void send_command(Duration age, const char* robot = "sf-1") {
    send_record({{"type", "command"},
                 {"robot", robot},
                 {"channel", 2},
                 {"priority", "high"},
                 {"lifetime", 150},
                 {"captureTime", get_session_time() - to_milliseconds(age)}},
                "go");
  }

  /// Returns the sequence numbers of the page's datagrams and gaps, in the order of their records.
  [[nodiscard]] std::vector<int> list_reported_sequences() const {
    std::vector<int> sequences;
    for (const Json& record : records) {
      if (record["type"] == "datagram") {
        sequences.push_back(record["sequence"]);
      }
      for (int index = 0; record["type"] == "gap" && index < record["count"]; ++index) {
        sequences.push_back(record["firstSequence"].get<int>() + index);
      }
    }
    return sequences;
  }
};

TEST_F(SessionTest, IdentityHasTheTokensExpiryAndOnlyCoveredRobots) {
  const Json record = take_records("identity").at(0);
  EXPECT_EQ(record["identity"]["role"], "driver");
  EXPECT_EQ(record["identity"]["expiryTime"], (grant::kIssueTime + 1h).time_since_epoch().count());
  EXPECT_EQ(record["robotNames"], (Json{"sf-1", "sf-2"}));
}

TEST_F(SessionTest, RefusesProofsOfOtherConnectionsAndOtherKeys) {
  Grant stolen_grant = make_page_grant();
  stolen_grant.holder_key = crypto::derive_verifying_key(grant::make_signing_key(9));
  for (const Json& proof :
       {make_proof(make_page_grant(), PublicKey{{std::byte{8}}}), make_proof(stolen_grant)}) {
    EXPECT_EQ(verify_first_message(rules, kOperatorKey, frame_record(proof.dump())).error().code,
              CloseCode::unauthorized);
  }
  const Bytes other_record = frame_record(R"({"type": "acknowledgement", "pageTime": 0})");
  EXPECT_EQ(verify_first_message(rules, kOperatorKey, other_record).error().code,
            CloseCode::protocol_error);
}

TEST_F(SessionTest, RefusesRobotsAndRolesBeyondTheGrant) {
  Grant observer_grant = make_page_grant();
  observer_grant.role = PeerRole::observer;
  request_access("observe", "la-1");
  send_record(make_proof(observer_grant));
  request_access("acquire", "sf-1");
  const auto replies = take_records("reply");
  EXPECT_THAT(replies.at(0)["error"].get<std::string>(), HasSubstr("does not cover"));
  EXPECT_THAT(replies.at(1)["error"].get<std::string>(), HasSubstr("cannot drive"));
  EXPECT_THAT(accesses, IsEmpty());
}

TEST_F(SessionTest, EndsWithTheDelegationUnlessThePageAnswersTheChallenge) {
  advance_time(kChallengeInterval + 1s);
  EXPECT_EQ(take_records("challenge").at(0)["operatorKey"], to_string(kOperatorKey));
  send_record(make_proof(make_page_grant()));
  EXPECT_THAT(credentials, SizeIs(1));
  advance_time(kDelegationLifetime - 1s);
  EXPECT_EQ(get_close_code(), std::nullopt);
  advance_time(2s);
  EXPECT_EQ(get_close_code(), CloseCode::expired);
}

TEST_F(SessionTest, EndsWhenTheIssuerIsRemoved) {
  trust_issuers({});
  advance_time(100ms);
  EXPECT_EQ(get_close_code(), CloseCode::expired);
}

TEST_F(SessionTest, RenewalAfterClockIsSetBackExtendsNothing) {
  Grant grant = make_page_grant();
  grant.expiry_time = grant::kIssueTime + 10s;
  send_record(make_proof(grant));
  clock_step = -30s;
  advance_time(5s);
  send_record(make_proof(grant));
  EXPECT_THAT(credentials, SizeIs(2));
  advance_time(4900ms);
  EXPECT_EQ(get_close_code(), std::nullopt);
  advance_time(200ms);
  EXPECT_EQ(get_close_code(), CloseCode::expired);
}

TEST_F(DrivingTest, NarrowerGrantEndsOnlyTheAccessThatItForbids) {
  for (const char* robot : {"sf-1", "sf-2"}) {
    request_access("observe", robot);
  }
  Grant grant = make_page_grant();
  const auto renew_grant = [&] {
    send_record(make_proof(grant));
    return std::array{accesses["sf-1"].lease, accesses["sf-1"].observation,
                      accesses["sf-2"].observation};
  };
  using enum AccessState;
  EXPECT_THAT(renew_grant(), ElementsAre(active, active, active));
  grant.robot_patterns = {"sf-1"};
  EXPECT_THAT(renew_grant(), ElementsAre(active, active, none));
  grant.role = PeerRole::observer;
  EXPECT_THAT(renew_grant(), ElementsAre(none, active, none));
  grant.role = PeerRole::operator_station;
  renew_grant();
  request_access("acquire", "sf-1");
  grant.robot_patterns = {"la-*"};
  records.clear();
  EXPECT_THAT(renew_grant(), ElementsAre(none, none, none));
  EXPECT_THAT(take_records("state").back()["state"]["error"].get<std::string>(),
              HasSubstr("does not cover"));
}

TEST_F(SessionTest, WiderGrantResumesTheObservationsThatThePageHasNotEnded) {
  request_access("observe", "sf-1");
  request_access("observe", "sf-2");
  Grant grant = make_page_grant();
  grant.robot_patterns = {"la-*"};
  send_record(make_proof(grant));
  EXPECT_EQ(take_records("state").back()["state"]["observation"], "pending");
  request_access("unobserve", "sf-2");
  EXPECT_EQ(take_records("state").back()["state"]["observation"], "none");
  send_record(make_proof(make_page_grant()));
  EXPECT_EQ(accesses["sf-1"].observation, AccessState::active);
  EXPECT_EQ(accesses["sf-2"].observation, AccessState::none);
  EXPECT_EQ(take_records("state").back().dump().find("does not cover"), std::string::npos);
}

TEST_F(SessionTest, EndsAPageThatRequestsMoreThanItReads) {
  rules.robot_names.assign(kMaxListedRobotCount, "sf-" + std::string(60, 'x'));
  const Json proof = make_proof(make_page_grant());
  is_writable = false;  // Nothing is unacknowledged, so the page is not silent.
  for (int count = 0; count < 70; ++count) {
    send_record(proof);
    advance_time(200ms);
  }
  EXPECT_EQ(get_close_code(), CloseCode::limit_exceeded);
  EXPECT_THAT(credentials, SizeIs(testing::AllOf(testing::Ge(55), testing::Le(64))));
}

TEST_F(SessionTest, ObservesAllListedRobotsAtOnceAndMergesTheirStatesForASlowPage) {
  for (std::size_t index = 0; index < kMaxListedRobotCount; ++index) {
    request_access("observe", ("sf-" + std::to_string(index)).c_str());
  }
  is_writable = false;
  for (int round = 0; round < 15; ++round) {
    for (const auto& [name, access] : accesses) {
      pass_event(name, Reachability{round % 2 == 0});
    }
    ASSERT_FALSE(session->poll_message().empty());
    send_record({{"type", "acknowledgement"}, {"pageTime", 0}});
    advance_time(100ms);
  }
  EXPECT_EQ(get_close_code(), std::nullopt);
  EXPECT_THAT(accesses, SizeIs(kMaxListedRobotCount));
}

TEST_F(DrivingTest, LogsTheFirstCommandWhoseOutcomeThePageMayLack) {
  const auto get_logged_command = [this] {
    return decode_logged_send_id(decode_unreported_commands(events.back())->first_logged_id)
        ->send_id;
  };
  const auto report_delivery = [this](std::size_t number) {
    pass_event("sf-1", OutcomeReport{.count = 1,
                                     .outcome = Outcome::delivered,
                                     .first_token = sent.at(number).options.token});
  };
  for (int count = 0; count < 3; ++count) {
    send_command(0ms);
  }
  ASSERT_THAT(events, SizeIs(1));
  report_delivery(1);
  advance_time(1s);
  EXPECT_EQ(get_logged_command(), 0);
  report_delivery(0);
  advance_time(1s);
  EXPECT_EQ(get_logged_command(), 2);
  // The page acknowledges this message, and can close before it has handled the outcome.
  report_delivery(2);
  advance_time(1ms);
  is_writable = false;
  advance_time(1s);
  EXPECT_EQ(get_logged_command(), 2);
  is_writable = true;
  advance_time(1s);
  EXPECT_EQ(get_logged_command(), 3);
}

TEST_F(DrivingTest, KeepsItsGrantAfterARenewalForAnotherName) {
  Grant other_grant = make_page_grant();
  other_grant.name = "bob";
  send_record(make_proof(other_grant));
  EXPECT_THAT(take_records("reply").at(0)["error"].get<std::string>(), HasSubstr("is for bob"));
  EXPECT_EQ(session->get_grant().name, "alice");
  EXPECT_THAT(credentials, IsEmpty());
}

TEST_F(DrivingTest, CommandKeepsThePagesStamp) {
  send_command(40ms);
  EXPECT_EQ(sent.at(0).robot, get_peer("sf-1"));
  EXPECT_EQ(daemon::to_text(sent[0].payload), "go");
  EXPECT_EQ(sent[0].options.capture_time, now - 40ms);
  EXPECT_EQ(sent[0].options.lifetime, 150ms);
  EXPECT_EQ(sent[0].options.priority, Priority::high);
}

TEST_F(DrivingTest, RefusesDelayedFutureAndMisdirectedCommands) {
  send_command(151ms);
  send_command(-1ms);
  send_command(0ms, "sf-2");
  EXPECT_THAT(sent, IsEmpty());
  std::vector<std::pair<int, std::string>> refusals;
  for (const Json& record : take_records("outcome")) {
    refusals.emplace_back(record["firstCommand"], record["reason"]);
  }
  EXPECT_THAT(refusals,
              ElementsAre(Pair(0, "expired"), Pair(1, "expired"), Pair(2, "not_lease_holder")));
}

TEST_F(DrivingTest, OutcomeHasTheNumberOfThePagesCommand) {
  send_command(1s);
  send_command(0ms);
  pass_event("sf-1", OutcomeReport{.first_send_id = 77,
                                   .count = 1,
                                   .outcome = Outcome::delivered,
                                   .first_sequence = 900,
                                   .first_token = sent.at(0).options.token});
  const Json record = take_records("outcome").at(1);
  EXPECT_EQ(record["firstCommand"], 1);
  EXPECT_EQ(record["outcome"], "delivered");
  EXPECT_EQ(record["firstSequence"], 900);
}

TEST_F(DrivingTest, OnlyThePagesReceiptSettlesADatagram) {
  for (int count = 0; count < 3; ++count) {
    deliver_datagram("sf-1", 3, to_payload("data"));
  }
  const double delivery_time = get_session_time();
  const auto items = take_records("datagram");
  EXPECT_EQ(items.at(0)["deadline"], delivery_time + 100);
  advance_time(500ms);
  EXPECT_THAT(dispositions, IsEmpty());
  send_receipts(Json::array({items[0]["id"]}), Json::array({items[1]["id"]}));
  advance_time(1s);
  EXPECT_THAT(dispositions,
              ElementsAre(Pair(0, Disposition::delivered), Pair(1, Disposition::dropped),
                          Pair(2, Disposition::unknown)));
}

TEST_F(DrivingTest, AfterACloseOnlySentDatagramsAreUnknown) {
  deliver_datagram("sf-1", 3, to_payload("sent"));
  advance_time(1ms);
  deliver_datagram("sf-1", 3, to_payload("queued"));
  session->close({});
  EXPECT_THAT(dispositions,
              ElementsAre(Pair(0, Disposition::unknown), Pair(1, Disposition::dropped)));
}

TEST_F(DrivingTest, StalledPageGetsGapsInsteadOfAQueue) {
  std::vector<int> expected_sequences;
  for (int index = 0; index < 300; ++index) {
    is_page_running = index < 50 || index >= 250;
    is_writable = is_page_running || index < 60;
    deliver_datagram("sf-1", 3, to_payload("data"));
    advance_time(10ms);
    expected_sequences.push_back(index);
  }
  EXPECT_EQ(list_reported_sequences(), expected_sequences);
  // Those before the socket was full, and those after the stall.
  EXPECT_THAT(take_records("datagram"), SizeIs(testing::AllOf(testing::Ge(105), testing::Le(110))));
  EXPECT_THAT(take_records("gap"), SizeIs(testing::Lt(30)));
}

TEST_F(DrivingTest, GapPrecedesReset) {
  pass_event("sf-1", Gap{0, 2});
  pass_event("sf-1", Reset{ResetReason::timeout});
  advance_time(1ms);
  std::erase_if(records, [](const Json& record) { return record["type"] == "clock"; });
  EXPECT_EQ(records.at(0)["type"], "gap");
  EXPECT_EQ(records.at(1)["reason"], "timeout");
  EXPECT_EQ(records.at(2)["state"]["isReachable"], false);
}

TEST_F(DrivingTest, SilentPageLosesItsLeaseAndThenItsConnection) {
  is_page_running = false;
  advance_time(PageSession::kLeaseSilenceTimeout - 200ms);
  EXPECT_EQ(accesses["sf-1"].lease, AccessState::active);
  advance_time(500ms);
  EXPECT_EQ(accesses["sf-1"].lease, AccessState::none);
  is_page_running = true;
  EXPECT_THAT(take_records("state").at(0)["state"]["error"].get<std::string>(),
              HasSubstr("silent"));
  is_page_running = false;
  advance_time(PageSession::kCloseSilenceTimeout + 300ms);
  EXPECT_EQ(get_close_code(), CloseCode::silent);
}

TEST_F(SessionTest, DelayedRequestTakesNoRobot) {
  request_access("acquire", "sf-1", 4s);
  EXPECT_THAT(take_records("reply").at(0)["error"].get<std::string>(), HasSubstr("too late"));
  EXPECT_THAT(accesses, IsEmpty());
}

TEST_F(DrivingTest, DrivenRobotHasPrecedenceOnASlowHop) {
  subscribe("sf-2", 3, "datagrams");
  request_access("observe", "sf-2");
  bytes_per_second = 250e3;
  const std::string payload(3000, 'x');
  for (int index = 0; index < 400; ++index) {
    if (index == 200) {
      records.clear();
    }
    deliver_datagram("sf-2", 3, to_payload(payload + payload));
    deliver_datagram("sf-1", 3, to_payload(payload));
    advance_time(20ms);
  }
  const auto items = take_records("datagram");
  EXPECT_EQ(std::ranges::count(items, "sf-1", [](const Json& item) { return item["robot"]; }), 200);
  EXPECT_GT(rate_limit, 1'200'000);
  EXPECT_LT(session->get_hop().get_silence(now), 150ms);
}

TEST_F(DrivingTest, AcceptsCommandsAtTheStatedRateAndEndsAFlood) {
  for (int count = 0; count < 10'000; ++count) {
    send_command(0ms);
    advance_time(1ms);
  }
  EXPECT_THAT(sent, SizeIs(10'000));
  for (int count = 0; count < 5000; ++count) {
    send_command(0ms);
  }
  EXPECT_EQ(get_close_code(), CloseCode::limit_exceeded);
  EXPECT_THAT(sent, SizeIs(testing::Le(14'000)));
}

TEST_F(SessionTest, LimitsSubscriptions) {
  for (std::size_t index = 0; index <= PageSession::kMaxSubscriptionCount; ++index) {
    EXPECT_EQ(get_close_code(), std::nullopt);
    subscribe("sf-" + std::to_string(index), 1, "video");
  }
  EXPECT_EQ(get_close_code(), CloseCode::limit_exceeded);
}

TEST_F(SessionTest, RefusesAnAcknowledgementWithoutAMessage) {
  send_record({{"type", "acknowledgement"}, {"pageTime", 0}});
  EXPECT_EQ(get_close_code(), CloseCode::protocol_error);
}

}  // namespace
}  // namespace mpdgram::console
