#include "takeover/operator/operator_station.h"

#include "takeover/support.h"

namespace mpdgram::takeover {
namespace {

using testing::Pair;

constexpr std::uint32_t kGatewayCount = 4;
constexpr Duration kLinkRtt = 30ms;
constexpr PeerId kFirst{1};
constexpr PeerId kSecond{2};

/// An endpoint whose links are connected, and which records what is sent on them.
class RecordingStation final : public api::InternalStation {
 public:
  struct Message {
    std::uint32_t link = 0;
    EncodedMessage bytes;
  };

  explicit RecordingStation(const TimePoint& now) : now_(now) {}

  [[nodiscard]] int get_descriptor() const override { return -1; }
  [[nodiscard]] TimePoint get_next_timeout() const override { return kNever; }
  [[nodiscard]] TimePoint get_time() const override { return now_; }
  void process() override {}
  std::optional<Datagram> receive() override { return std::nullopt; }
  std::optional<Event> poll_event() override { return std::nullopt; }
  [[nodiscard]] const Peer* get_peer(PeerId /*peer*/) const override { return &gateway_; }
  [[nodiscard]] Statistics get_statistics() const override { return {}; }
  void close() override {}
  [[nodiscard]] bool is_closed() const override { return false; }
  std::optional<TakenDatagram> take_datagram() override { return std::nullopt; }
  void settle_datagram(const DeliveryId& /*id*/, Disposition /*disposition*/) override {}
  void record_event(std::optional<PeerId> /*peer*/, const EventRecord& /*record*/) override {}
  void set_event_observer(const EventObserver& /*observer*/) override {}
  void set_transmission_observer(TransmissionObserver /*observer*/) override {}
  std::optional<LinkUsage> sample_link_usage(const LinkUsage* /*previous*/) override { return {}; }
  [[nodiscard]] std::size_t get_link_count() const override { return kGatewayCount; }
  [[nodiscard]] LinkId get_link_id(PeerId gateway) const override {
    return LinkId{static_cast<std::uint32_t>(gateway)};
  }
  [[nodiscard]] LinkStatus get_link_status(LinkId link) const override {
    return {.is_responsive = is_responsive,
            .rtt = kLinkRtt,
            .has_grant = has_grant,
            .grant_error = grant_errors.at(static_cast<std::size_t>(link))};
  }
  [[nodiscard]] std::string describe_network_fault() const override { return {}; }
  SendResult send_batch(LinkId link, Batch batch, const SendOptions& /*options*/) override {
    messages.push_back({static_cast<std::uint32_t>(link), {batch[0].begin(), batch[0].end()}});
    return next_send_id++;
  }
  [[nodiscard]] SendRate get_send_rate(LinkId /*link*/) const override { return {}; }
  [[nodiscard]] bool has_queued_datagrams(LinkId /*link*/) const override { return false; }
  void report_loss(LinkId /*link*/, Epoch /*epoch*/, SequenceNumber /*first_sequence*/,
                   std::uint64_t /*count*/) override {}
  void set_relay_delay(Duration /*delay*/) override {}
  void set_observing_only(bool value) override { is_observing_only = value; }
  void inherit_paths(LinkId /*link*/, LinkId /*previous*/) override {}
  std::vector<std::byte> exchange_credential(Payload next) override {
    return std::exchange(credential, {next.begin(), next.end()});
  }

  std::vector<Message> messages;
  SendId next_send_id = 0;
  bool is_observing_only = false;
  bool is_responsive = false;
  bool has_grant = false;
  std::vector<std::byte> credential;
  std::array<GrantError, kGatewayCount> grant_errors{};

 private:
  const TimePoint& now_;
  Peer gateway_{"g"};
};

/// The robot r1 is at gateway 1, and r2 at gateway 2.
class OperatorStationTest : public testing::Test {
 protected:
  using Requests = std::vector<std::pair<std::uint32_t, LeaseAction>>;

  OperatorStationTest() {
    for (std::uint32_t link = 0; link < kGatewayCount; ++link) {
      station.handle_event({PeerId{link}, 1, Connected{}});
    }
  }

  static std::string get_name(PeerId robot) { return fmt::format("r{}", get_home(robot)); }
  static std::uint32_t get_home(PeerId robot) { return static_cast<std::uint32_t>(robot); }
  static LeaseId get_lease_id(PeerId robot) { return LeaseId{100 + get_home(robot)}; }

  void receive_message(std::uint32_t link, const ControlMessage& message) {
    const EncodedMessage bytes = encode_control_message(message);
    station.handle_delivery({PeerId{link}, 1, 0, kControlChannel, now, now + 50ms, bytes});
  }
  void receive_answer(PeerId robot, std::uint32_t link, RequestProgress progress) {
    receive_message(link, GatewayAnswer{progress, false, get_name(robot)});
  }
  void receive_status(PeerId robot, LeaseStatus status = {}, std::uint32_t link = 0) {
    link = link != 0 ? link : get_home(robot);
    status.identity = {InstanceId{link}, InstallationId{link}};
    receive_message(link, RelayedMessage{7, encode_control_message(status), get_name(robot)});
  }
  void receive_own_lease(PeerId robot) {
    receive_status(robot,
                   {.lease_id = get_lease_id(robot), .remaining_time = 3s, .operator_name = "a"});
  }
  /// Every gateway but `silent_link` answers.
  void answer_lookup(PeerId robot, std::uint32_t silent_link = kGatewayCount) {
    for (std::uint32_t link = 0; link < kGatewayCount; ++link) {
      if (link != get_home(robot) && link != silent_link) {
        receive_answer(robot, link, RequestProgress::elsewhere);
      }
    }
    receive_status(robot);
  }
  void acquire_lease(PeerId robot) {
    station.acquire_lease(robot, get_name(robot), get_lease_id(robot));
  }
  void observe_robot(PeerId robot) {
    ASSERT_TRUE(station.set_observing(robot, get_name(robot), true));
    answer_lookup(robot);
  }
  void drive_robot(PeerId robot) {
    acquire_lease(robot);
    answer_lookup(robot);
    receive_own_lease(robot);
    endpoint.messages.clear();
  }
  void run_tick() { station.handle_tick(now += kTickInterval); }
  [[nodiscard]] SendResult send_command(PeerId robot) {
    return station.send_commands(robot, std::array{to_payload("drive")}, {.token = 1});
  }
  /// Returns the requests for `robot` since the previous call.
  Requests take_requests(PeerId robot) {
    Requests requests;
    std::erase_if(endpoint.messages, [&](const RecordingStation::Message& message) {
      const auto request = decode_message_as<LeaseRequest>(message.bytes);
      if (request && request->name == get_name(robot)) {
        requests.emplace_back(message.link, request->action);
      }
      return request && request->name == get_name(robot);
    });
    return requests;
  }
  [[nodiscard]] const AccessChange& get_access(PeerId robot) const {
    return station.find_robot(robot)->get_access();
  }
  template <typename Detail>
  [[nodiscard]] std::vector<Detail> list_events(PeerId robot) const {
    std::vector<Detail> details;
    for (const Event& event : host.events) {
      if (const auto* detail = std::get_if<Detail>(&event.detail);
          detail != nullptr && event.peer == robot) {
        details.push_back(*detail);
      }
    }
    return details;
  }

  TimePoint now = kStart;
  RecordingStation endpoint{now};
  FakeHost host;
  OperatorStation station{{.command_channel_offset = 128}, endpoint, host};
};

TEST_F(OperatorStationTest, OnlyGatewayAndStandbyOfRobotGetItsSteadyRequests) {
  drive_robot(kFirst);
  run_tick();
  receive_answer(kFirst, 0, RequestProgress::elsewhere);
  receive_answer(kFirst, 2, RequestProgress::elsewhere);
  receive_answer(kFirst, 3, RequestProgress::idle_standby);
  take_requests(kFirst);
  for (int count = 0; count < 200; ++count) {
    receive_own_lease(kFirst);
    run_tick();
    ASSERT_THAT(take_requests(kFirst),
                ElementsAre(Pair(1, LeaseAction::renew), Pair(3, LeaseAction::renew)));
  }
}

TEST_F(OperatorStationTest, LinksAreEconomicalOnlyWhileItObservesWithoutTakeover) {
  run_tick();
  EXPECT_FALSE(endpoint.is_observing_only);
  observe_robot(kFirst);
  run_tick();
  EXPECT_TRUE(endpoint.is_observing_only);
  acquire_lease(kSecond);
  EXPECT_FALSE(endpoint.is_observing_only);
  run_tick();
  EXPECT_FALSE(endpoint.is_observing_only);
}

class RecoveryLogTest : public OperatorStationTest {
 protected:
  RecoveryLogTest() {
    drive_robot(kFirst);
    run_ticks(10, 10);
    EXPECT_THAT(host.log, testing::HasSubstr("of the commands did not arrive"));
  }

  /// The robot confirms the lease before each tick, and has missed `missed_count` commands.
  void run_ticks(int tick_count, std::uint32_t missed_count) {
    LeaseStatus status{
        .lease_id = get_lease_id(kFirst), .remaining_time = 3s, .operator_name = "a"};
    status.missed_command_count = missed_count;
    for (int index = 0; index < tick_count; ++index) {
      receive_status(kFirst, status);
      run_tick();
    }
  }
};

TEST_F(RecoveryLogTest, EndOfMissesIsLogged) {
  run_ticks(60, 10);
  EXPECT_THAT(host.log, testing::HasSubstr("the commands are no longer missed"));
}

TEST_F(RecoveryLogTest, LostLeaseIsNoRecovery) {
  for (int index = 0; index < 100; ++index) {
    run_tick();
  }
  EXPECT_THAT(host.log, testing::Not(testing::HasSubstr("no longer missed")));
}

TEST_F(OperatorStationTest, ParkedRequestIsRepeatedBeforeItExpires) {
  observe_robot(kFirst);
  take_requests(kFirst);
  int request_count = 0;
  for (int count = 0; count < 650; ++count) {
    receive_status(kFirst);
    run_tick();
    if (std::ranges::count(take_requests(kFirst), 0, &Requests::value_type::first) > 0) {
      ++request_count;
      receive_answer(kFirst, 0, RequestProgress::elsewhere);
    }
  }
  EXPECT_EQ(request_count, 2);
}

TEST_F(OperatorStationTest, RefreshesOfParkedRequestsArePacedAndRepeatedUntilAnswered) {
  constexpr std::uint32_t kRobotCount = 200;
  for (std::uint32_t robot = 0; robot < kRobotCount; ++robot) {
    ASSERT_TRUE(station.set_observing(PeerId{robot}, get_name(PeerId{robot}), true));
    receive_answer(PeerId{robot}, 0, RequestProgress::elsewhere);
  }
  now += 30s;
  std::map<std::string, int> request_counts;
  for (int count = 0; count < 100; ++count) {
    endpoint.messages.clear();
    run_tick();
    std::erase_if(endpoint.messages, [](const auto& message) { return message.link != 0; });
    ASSERT_LE(endpoint.messages.size(), 10);
    for (const auto& message : std::exchange(endpoint.messages, {})) {
      const std::string name{decode_message_as<LeaseRequest>(message.bytes).value().name};
      if (++request_counts[name] > 1) {  // Each first refresh is lost.
        receive_message(0, GatewayAnswer{RequestProgress::elsewhere, false, name});
      }
    }
  }
  EXPECT_THAT(request_counts,
              testing::AllOf(testing::SizeIs(kRobotCount), testing::Each(Pair(testing::_, 2))));
}

TEST_F(OperatorStationTest, SilentGatewayCostsItsRoundTripAndAMargin) {
  acquire_lease(kFirst);
  take_requests(kFirst);
  answer_lookup(kFirst, 3);
  EXPECT_THAT(take_requests(kFirst), IsEmpty());
  ASSERT_LE(station.get_next_timeout(), kStart + kLinkRtt + 20ms);
  station.handle_timeout(now = station.get_next_timeout());
  EXPECT_THAT(take_requests(kFirst), testing::Contains(Pair(1, LeaseAction::acquire)));
}

TEST_F(OperatorStationTest, WaitsForStatusOfSecondRobotAndAcquiresNeither) {
  acquire_lease(kFirst);
  receive_answer(kFirst, 3, RequestProgress::forwarded);
  answer_lookup(kFirst, 3);
  for (int count = 0; count < 51; ++count) {
    run_tick();
    if (station.find_robot(kFirst) != nullptr) {
      receive_status(kFirst);
    }
    if (count >= 5) {
      receive_status(kFirst, {}, 3);
    }
  }
  EXPECT_THAT(take_requests(kFirst), testing::Each(Pair(testing::_, LeaseAction::query)));
  EXPECT_THAT(list_events<AccessChange>(kFirst).back().error, HasSubstr("two running robots"));
}

TEST_F(OperatorStationTest, SecondRobotAtSkippedGatewayEndsTakeover) {
  acquire_lease(kFirst);
  answer_lookup(kFirst, 3);
  run_tick();
  receive_own_lease(kFirst);
  ASSERT_TRUE(send_command(kFirst));
  receive_status(kFirst, {}, 3);
  run_tick();  // Both answer the next request.
  receive_own_lease(kFirst);
  receive_status(kFirst, {}, 3);
  EXPECT_FALSE(send_command(kFirst));
  EXPECT_THAT(get_access(kFirst).error, HasSubstr("two running robots"));
}

TEST_F(OperatorStationTest, SuccessorAtSkippedGatewayIsNoDuplicate) {
  acquire_lease(kFirst);
  answer_lookup(kFirst, 3);
  run_tick();
  receive_own_lease(kFirst);
  for (int count = 0; count < 40; ++count) {
    run_tick();
    receive_status(kFirst, {}, 3);
  }
  EXPECT_THAT(list_events<AccessChange>(kFirst).back().error, HasSubstr("its host has rebooted"));
}

TEST_F(OperatorStationTest, FailureNamesFullGateway) {
  for (std::uint32_t link = 0; link < kGatewayCount; ++link) {
    station.handle_event({PeerId{link}, 1, Reset{ResetReason::timeout}});
  }
  station.handle_event({PeerId{2}, 2, Rejected{RejectionReason::full}});
  acquire_lease(kFirst);
  station.handle_tick(now += 6s);
  EXPECT_THAT(list_events<AccessChange>(kFirst).back().error, HasSubstr("gateway g is full"));
}

TEST_F(OperatorStationTest, RepeatsReleaseUnseenByApplicationsUntilRobotConfirmsClosure) {
  drive_robot(kFirst);
  station.release_lease();
  station.handle_tick(now += 20s);
  EXPECT_EQ(get_access(kFirst), AccessChange{});
  EXPECT_FALSE(station.find_robot(kFirst)->has_access());
  const std::size_t event_count = host.events.size();
  for (const std::uint64_t digest : {std::uint64_t{}, get_lease_id_digest(get_lease_id(kFirst))}) {
    endpoint.messages.clear();
    station.handle_tick(now += 1s);
    EXPECT_THAT(take_requests(kFirst), testing::Contains(Pair(1, LeaseAction::release)));
    receive_status(kFirst, {.closed_lease_digest = digest});
  }
  run_tick();
  EXPECT_THAT(station.get_robots(), IsEmpty());
  EXPECT_EQ(host.events.size(), event_count);
}

TEST_F(OperatorStationTest, GapsCoverLastDatagramsOfTakeoverAndNotTimeUntilNextSubscription) {
  host.read_channels.set(1);
  drive_robot(kFirst);
  ASSERT_TRUE(send_command(kFirst));  // Its outcome keeps the epoch open.
  station.release_lease();
  receive_status(kFirst);
  receive_message(1, RelayedDatagram{get_stream_id("r1", InstanceId{1}), {.channel = 1}});
  receive_status(kFirst);
  receive_message(1,
                  RelayedDatagram{get_stream_id("r1", InstanceId{1}), {.channel = 1, .index = 2}});
  ASSERT_TRUE(station.set_observing(kFirst, "r1", true));
  receive_status(kFirst, {.progress = {{get_substream_id(1), 500}}});
  EXPECT_THAT(list_events<Gap>(kFirst), ElementsAre(Gap{1, 1}));
}

TEST_F(OperatorStationTest, ReturningReaderHasNoGapForUnreadDatagrams) {
  drive_robot(kFirst);
  std::uint64_t end = 0;
  for (const bool is_read : {true, false, false, true}) {
    host.read_channels[1] = is_read;
    receive_status(kFirst, {.lease_id = get_lease_id(kFirst),
                            .remaining_time = 3s,
                            .operator_name = "a",
                            .progress = {{get_substream_id(1), end += 500}}});
  }
  EXPECT_THAT(list_events<Gap>(kFirst), IsEmpty());
}

TEST_F(OperatorStationTest, SecondRobotThatStartsLaterDoesNotEndTakeover) {
  drive_robot(kFirst);
  receive_status(kFirst, {}, 3);
  EXPECT_TRUE(send_command(kFirst));
}

TEST_F(OperatorStationTest, SwitchToObservedRobotAcquiresAtOnceAndReleasesPreviousOne) {
  observe_robot(kSecond);
  drive_robot(kFirst);
  ASSERT_TRUE(send_command(kFirst));
  endpoint.messages.clear();

  acquire_lease(kSecond);

  EXPECT_EQ(decode_message_as<LeaseRequest>(endpoint.messages.front().bytes).value().command_count,
            1);
  EXPECT_THAT(take_requests(kFirst), testing::Contains(Pair(1, LeaseAction::release)));
  EXPECT_THAT(take_requests(kSecond), ElementsAre(Pair(2, LeaseAction::acquire)));
  EXPECT_FALSE(send_command(kFirst) || send_command(kSecond));
  receive_own_lease(kSecond);
  EXPECT_FALSE(send_command(kFirst));
  ASSERT_TRUE(send_command(kSecond));
  EXPECT_EQ(decode_message_as<Command>(endpoint.messages.back().bytes).value().lease_id,
            get_lease_id(kSecond));
}

TEST_F(OperatorStationTest, SecondTakeoverOfRobotWaitsForReleaseOfFirst) {
  drive_robot(kFirst);
  station.release_lease();
  station.acquire_lease(kFirst, "r1", LeaseId{9});
  receive_own_lease(kFirst);
  run_tick();
  EXPECT_THAT(take_requests(kFirst), testing::Each(Pair(testing::_, LeaseAction::release)));
  receive_status(kFirst);
  EXPECT_THAT(take_requests(kFirst), testing::Contains(Pair(1, LeaseAction::acquire)));
}

TEST_F(OperatorStationTest, EachTakeoverOfConnectedRobotStartsGreaterEpoch) {
  observe_robot(kFirst);
  observe_robot(kSecond);
  std::map<PeerId, Epoch> epochs{{kFirst, 7}, {kSecond, 8}};
  Epoch next_epoch = 9;
  for (const PeerId robot : {kFirst, kSecond, kFirst}) {
    host.events.clear();
    acquire_lease(robot);
    acquire_lease(robot);  // It continues that takeover.
    std::erase_if(host.events, [](const Event& event) {
      return std::holds_alternative<AccessChange>(event.detail);
    });
    EXPECT_THAT(host.events,
                ElementsAre(Event{robot, next_epoch, Connected{}},
                            Event{robot, epochs[robot], Reset{ResetReason::closed, true}}));
    epochs[robot] = next_epoch++;
  }
}

TEST_F(OperatorStationTest, TakeoverAfterPlannedMoveSendsNoCommandThroughOldGateway) {
  const auto receive_moved_status = [this](LeaseStatus status) {
    status.identity = {InstanceId{1}, InstallationId{1}};
    receive_message(3, RelayedMessage{8, encode_control_message(status), "r1"});
  };
  endpoint.is_responsive = true;
  drive_robot(kFirst);
  const std::string message(20'000, 'm');
  ASSERT_TRUE(station.send_commands(kFirst, std::array{to_payload(message)},
                                    {.channel = 3, .lifetime = 2s, .token = 1}));
  ASSERT_TRUE(send_command(kFirst));
  receive_moved_status(
      {.lease_id = get_lease_id(kFirst), .remaining_time = 3s, .operator_name = "a"});
  ASSERT_TRUE(send_command(kFirst));
  ASSERT_EQ(endpoint.messages.back().link, 1);

  station.release_lease();
  receive_moved_status({});
  station.acquire_lease(kFirst, "r1", LeaseId{9});
  receive_moved_status(
      {.term = 1, .lease_id = LeaseId{9}, .remaining_time = 3s, .operator_name = "a"});

  ASSERT_TRUE(send_command(kFirst));
  EXPECT_EQ(endpoint.messages.back().link, 3);
}

TEST_F(OperatorStationTest, ResetOfReleasedRobotFollowsOutcomeOfItsLastCommand) {
  drive_robot(kFirst);
  const SendId send_id = send_command(kFirst).value();
  station.release_lease();
  receive_status(kFirst);
  run_tick();
  EXPECT_EQ(get_access(kFirst), AccessChange{});
  EXPECT_THAT(list_events<Reset>(kFirst), IsEmpty());
  station.handle_event(
      {kFirst, 1,
       OutcomeReport{
           .first_send_id = send_id, .count = 1, .outcome = Outcome::delivered, .first_token = 1}});
  endpoint.messages.clear();
  run_tick();
  EXPECT_EQ(list_events<OutcomeReport>(kFirst).at(0).outcome, Outcome::delivered);
  EXPECT_THAT(list_events<Reset>(kFirst), ElementsAre(Reset{ResetReason::closed}));
  EXPECT_THAT(station.get_robots(), IsEmpty());
  EXPECT_EQ(take_requests(kFirst).size(), kGatewayCount);  // They end the parking.
}

TEST_F(OperatorStationTest, ReportsExpiryThatRenewalEndsBeforeNextTick) {
  drive_robot(kFirst);
  now += 3001ms;
  receive_own_lease(kFirst);
  EXPECT_THAT(list_events<LeaseChange>(kFirst),
              ElementsAre(LeaseChange{"a"}, LeaseChange{}, LeaseChange{"a"}));
  EXPECT_TRUE(send_command(kFirst));
}

TEST_F(OperatorStationTest, ObserverReadsCommandsAboveOffsetAndAsksForKeyframeWithRefusedSend) {
  host.read_channels = make_channel_set(std::vector<ChannelId>{0, 130});
  observe_robot(kFirst);
  now += kTickInterval;
  EXPECT_FALSE(send_command(kFirst));
  const auto request = decode_message_as<LeaseRequest>(endpoint.messages.back().bytes).value();
  EXPECT_THAT(request.read_channels, ElementsAre(0));
  EXPECT_THAT(request.command_channels, ElementsAre(2));
  EXPECT_EQ(request.state.reader_version, 1);
  receive_message(
      1,
      RelayedDatagram{get_stream_id("r1", InstanceId{1}), {.channel = 2}, to_payload("drive"), 1});
  EXPECT_THAT(host.deliveries, ElementsAre("drive"));
}

TEST_F(OperatorStationTest, RenewalIsRepeatedOnEachConnectionUntilItsGatewayAcceptsIt) {
  const auto list_renewed_links = [this] {
    endpoint.messages.clear();
    station.handle_tick(now += 3s);
    std::vector<std::uint32_t> links;
    for (const RecordingStation::Message& message : endpoint.messages) {
      EXPECT_EQ(to_text(decode_message_as<GrantRenewal>(message.bytes).value().credential), "new");
      links.push_back(message.link);
    }
    return links;
  };
  station.renew_credential(to_payload("old"));
  station.renew_credential(to_payload("new"));
  EXPECT_THAT(list_renewed_links(), IsEmpty());  // No gateway has announced the capability.
  endpoint.has_grant = true;
  receive_message(0, GrantAnswer{2});
  receive_message(1, GrantAnswer{1});
  receive_message(2, GrantAnswer{2, GrantError::not_yet_valid});
  EXPECT_THAT(list_renewed_links(), ElementsAre(1, 2, 3));
  station.handle_event({PeerId{0}, 2, Connected{}});
  EXPECT_THAT(list_renewed_links(), ElementsAre(0, 1, 2, 3));
}

TEST_F(OperatorStationTest, RefusesCommandsThatTheLatestGrantForbidsUntilTheGatewayAnswers) {
  endpoint.has_grant = true;
  drive_robot(kFirst);
  station.renew_credential(to_payload("r1"), [](std::string_view name) { return name == "r1"; });
  EXPECT_TRUE(send_command(kFirst));
  station.renew_credential(to_payload("r2"), [](std::string_view name) { return name == "r2"; });
  receive_message(get_home(kFirst), GrantAnswer{1});
  receive_message(get_home(kSecond), GrantAnswer{2});
  EXPECT_FALSE(send_command(kFirst));
  receive_message(get_home(kFirst), GrantAnswer{2, GrantError::not_yet_valid});
  EXPECT_TRUE(send_command(kFirst));
}

TEST_F(OperatorStationTest, AcquiresNoLeaseAtAGatewayThatHasNotAnsweredTheRenewal) {
  const auto acquisition = testing::Contains(Pair(get_home(kFirst), LeaseAction::acquire));
  endpoint.has_grant = true;
  station.renew_credential(to_payload("driver"));
  acquire_lease(kFirst);
  answer_lookup(kFirst);
  run_tick();
  EXPECT_THAT(take_requests(kFirst), testing::Not(acquisition));
  receive_message(get_home(kFirst), GrantAnswer{1});
  run_tick();
  EXPECT_THAT(take_requests(kFirst), acquisition);
}

TEST_F(OperatorStationTest, HandshakesUsePreviousCredentialWhileGatewaysRefuseLatestOne) {
  endpoint.exchange_credential(to_payload("first"));
  for (const std::uint64_t version : {1, 2}) {
    station.renew_credential(to_payload("renewal"));
    receive_message(0, GrantAnswer{version, GrantError::not_yet_valid});
    EXPECT_EQ(to_text(endpoint.credential), "first");
  }
  receive_message(0, GrantAnswer{2});
  receive_message(1, GrantAnswer{2, GrantError::unknown_issuer});
  EXPECT_EQ(to_text(endpoint.credential), "renewal");

  for (std::uint32_t link = 0; link < kGatewayCount; ++link) {
    station.handle_event({PeerId{link}, 1, Reset{ResetReason::timeout}});
  }
  station.renew_credential(to_payload("last"));
  endpoint.grant_errors.fill(GrantError::expired);
  for (const char* expected : {"renewal", "last", "last"}) {
    station.handle_event({PeerId{0}, 2, Rejected{}});
    run_tick();
    EXPECT_EQ(to_text(endpoint.credential), expected);
  }
}

TEST_F(OperatorStationTest, OnlyRefusalThatFollowsLossOfAllGatewaysEndsTakeover) {
  const auto refuse_grant = [this] {
    endpoint.grant_errors[0] = GrantError::expired;
    station.handle_event({PeerId{0}, 2, Rejected{}});
    station.handle_tick(now += kTickInterval);
    station.handle_tick(now += 2s);
  };
  drive_robot(kFirst);
  station.handle_event({PeerId{0}, 1, Reset{ResetReason::revoked}});
  refuse_grant();  // This gateway's clock is wrong.
  for (std::uint32_t link = 1; link < kGatewayCount; ++link) {
    station.handle_event({PeerId{link}, 1, Reset{ResetReason::timeout}});
  }
  run_tick();
  station.handle_tick(now += 10s);
  EXPECT_EQ(get_access(kFirst).lease, AccessState::pending);
  refuse_grant();
  EXPECT_THAT(list_events<AccessChange>(kFirst).back().error, HasSubstr("the grant has expired"));
  EXPECT_EQ(list_events<AccessChange>(kFirst).back().lease, AccessState::none);
}

TEST_F(OperatorStationTest, HolderRecognizesDigestOfItsLeaseIdAndNoOther) {
  drive_robot(kFirst);
  for (const PeerId robot : {kFirst, kSecond}) {
    receive_status(kFirst, {.remaining_time = 3s,
                            .operator_name = "a",
                            .lease_id_digest = get_lease_id_digest(get_lease_id(robot))});
    EXPECT_EQ(send_command(kFirst).has_value(), robot == kFirst);
  }
}

TEST_F(OperatorStationTest, RefusesMoreRobotsThanAGatewayServes) {
  for (std::uint32_t robot = 0; robot < OperatorStation::kMaxRobotCount; ++robot) {
    ASSERT_TRUE(station.set_observing(PeerId{robot}, get_name(PeerId{robot}), true));
  }
  EXPECT_THAT(get_error(station.set_observing(PeerId{5000}, "r5000", true)), HasSubstr("at most"));
  acquire_lease(PeerId{5000});
  EXPECT_EQ(get_access(PeerId{5000}).lease, AccessState::pending);
  EXPECT_THAT(get_error(station.set_observing(PeerId{5000}, "r5000", true)), HasSubstr("at most"));
  ASSERT_TRUE(station.set_observing(kFirst, "r1", false));
  EXPECT_TRUE(station.set_observing(PeerId{5001}, "r5001", true));
}

}  // namespace
}  // namespace mpdgram::takeover
