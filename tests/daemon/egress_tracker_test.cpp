// The egress of a gateway's workers, for several robots that share one application.

#include <linux/filter.h>

#include <deque>
#include <map>
#include <thread>

#include "daemon/channels/udp_channel.h"
#include "daemon/private_network.h"
#include "daemon/support.h"
#include "known_issues/expected_failure.h"

namespace mpdgram::daemon {
namespace {

using InspectorOpener = Result<std::unique_ptr<SocketInspector>> (*)();

/// Has the sample interval of a host with thousands of sockets and without udp_diag.
class SlowInspector final : public SocketInspector {
 public:
  /// `listing_count` counts the lookups that accept no earlier listing.
  SlowInspector(std::unique_ptr<SocketInspector> inspector, int& listing_count)
      : inspector_(std::move(inspector)), listing_count_(listing_count) {}

  std::optional<SocketSample> find_socket(const SocketAddress& source,
                                          const SocketAddress& destination,
                                          Duration max_age) override {
    listing_count_ += max_age == 0s ? 1 : 0;
    return inspector_->find_socket(source, destination, max_age);
  }
  std::optional<std::vector<ListedSocket>> list_sockets(PortRange ports) override {
    return inspector_->list_sockets(ports);
  }
  [[nodiscard]] Duration get_sample_interval() const override { return 500ms; }

 private:
  std::unique_ptr<SocketInspector> inspector_;
  int& listing_count_;
};

/// What a test observes and changes of its FilteringInspector.
struct InspectorControls {
  int lookup_count = 0;
  int listing_count = 0;
  Duration listing_duration{};
  /// The sockets of this port always seem empty, as they are if a rule diverts their datagrams.
  std::uint16_t diverted_port = 0;
};

class FilteringInspector final : public SocketInspector {
 public:
  FilteringInspector(std::unique_ptr<SocketInspector> inspector,
                     std::shared_ptr<InspectorControls> controls)
      : inspector_(std::move(inspector)), controls_(std::move(controls)) {}

  std::optional<SocketSample> find_socket(const SocketAddress& source,
                                          const SocketAddress& destination,
                                          Duration max_age) override {
    ++controls_->lookup_count;
    auto sample = inspector_->find_socket(source, destination, max_age);
    if (sample && destination.port == controls_->diverted_port) {
      sample->queue_size = 0;
    }
    return sample;
  }
  std::optional<std::vector<ListedSocket>> list_sockets(PortRange ports) override {
    ++controls_->listing_count;
    std::this_thread::sleep_for(controls_->listing_duration);
    std::vector<ListedSocket> sockets = inspector_->list_sockets(ports).value();
    for (ListedSocket& socket : sockets) {
      socket.sample.queue_size *= socket.local.port == controls_->diverted_port ? 0 : 1;
    }
    return sockets;
  }
  [[nodiscard]] Duration get_sample_interval() const override {
    return inspector_->get_sample_interval();
  }
  TimePoint poll_change_time(TimePoint now) override { return inspector_->poll_change_time(now); }
  std::optional<std::vector<ListedSocket>> poll_closed_sockets(PortRange ports) override {
    return inspector_->poll_closed_sockets(ports);
  }
  [[nodiscard]] std::unique_ptr<SocketInspector> open_copy() const override {
    if (controls_->listing_duration == 0s) {
      return nullptr;
    }
    return std::make_unique<FilteringInspector>(inspector_->open_copy(),
                                                std::make_shared<InspectorControls>(*controls_));
  }

 private:
  std::unique_ptr<SocketInspector> inspector_;
  std::shared_ptr<InspectorControls> controls_;
};

class EgressTrackerTest : public testing::TestWithParam<InspectorOpener>,
                          public PeerSender,
                          public api::ForwardingReceiver {
 public:
  SendResult send_batch(PeerId /*peer*/, Batch /*batch*/, const SendOptions& /*options*/) override {
    return SendId{};
  }
  [[nodiscard]] SendRate get_send_rate(PeerId /*peer*/) const override { return {}; }
  std::optional<TakenDatagram> take_datagram() override { return std::nullopt; }
  void settle_datagram(const DeliveryId& id, Disposition disposition) override {
    dispositions[id.sequence] = disposition;
  }

 protected:
  struct Robot {
    Robot(EgressTrackerTest& test, EgressTracker& tracker)
        : context{kOnlyPeer, "r1",         test.ports,       counters,
                  tracker,   test.encoder, test.refusal_log, test.has_notices},
          channel{context, test.config, open_channel_socket(test.config).value()} {}

    ChannelCounters counters;
    ChannelContext context;
    UdpChannel channel;
  };

  EgressTrackerTest() {
    const auto backlogs = std::make_shared<BacklogRegistry>();
    while (trackers.size() < 8) {
      trackers.emplace_back(GetParam()().value(), InputCounterReader::open().value(), backlogs);
    }
  }

  /// No other test binds to the address, so no other socket joins the group.
  io::UdpSocket open_member(int receive_buffer_size = 100'000) {
    SocketAddress address = parse_ip_address("127.0.0.0").value();
    const auto process_id = static_cast<unsigned>(getpid());
    address.ip = {127, 255, static_cast<std::uint8_t>(process_id >> 7U),
                  static_cast<std::uint8_t>(process_id % 128)};
    auto socket = io::UdpSocket::open({.local_address = config.forward.value_or(address),
                                       .receive_buffer_size = receive_buffer_size,
                                       .reuses_port = true})
                      .value();
    config.forward = socket.get_local_address();
    return socket;
  }

  Robot& add_robot(std::size_t worker_index = 0) {
    return robots.emplace_back(*this, trackers.at(worker_index));
  }

  /// Returns the index of a new worker whose inspector has `controls`.
  std::size_t add_controlled_worker(
      std::shared_ptr<BacklogRegistry> backlogs = std::make_shared<BacklogRegistry>()) {
    trackers.emplace_back(std::make_unique<FilteringInspector>(GetParam()().value(), controls),
                          InputCounterReader::open().value(), std::move(backlogs));
    return trackers.size() - 1;
  }

  /// Returns false if the daemon drops the datagram.
  bool write_datagram(Robot& robot) {
    const TimePoint deadline = io::read_host_time() + 1h;
    const SequenceNumber sequence = next_sequence++;
    const std::array<std::byte, 1200> payload{};
    robot.channel.get_egress().write_deliveries(
        std::array{Delivery{.sequence = sequence,
                            .capture_time = deadline - lifetime,
                            .deadline = deadline,
                            .payload = payload,
                            .receipt = {*this, {.sequence = sequence}}}});
    return !dispositions.contains(sequence);
  }

  void run_trackers() {
    for (EgressTracker& tracker : trackers) {
      tracker.handle_timeout(io::read_host_time());
    }
  }

  /// Reads `application` until every datagram is settled. Returns how many were delivered.
  std::size_t count_delivered(io::UdpSocket& application) {
    const TimePoint deadline = io::read_host_time() + 20s;
    while (dispositions.size() < next_sequence && io::read_host_time() < deadline) {
      read_count += application.receive(storage).size();
      run_trackers();
      std::this_thread::sleep_for(1ms);
    }
    EXPECT_EQ(dispositions.size(), std::exchange(next_sequence, 0));
    return std::ranges::count(std::exchange(dispositions, {}), Disposition::delivered,
                              &decltype(dispositions)::value_type::second);
  }

  void expect_read_datagrams_delivered() {
    io::UdpSocket application = open_member();
    Robot& robot = add_robot();
    for (const TimePoint end = io::read_host_time() + 2s; io::read_host_time() < end;) {
      for (int count = 0; count < 20; ++count) {
        write_datagram(robot);
      }
      ASSERT_EQ(count_delivered(application), 20);
    }
  }

  ChannelConfig config;
  Duration lifetime = 1h;
  SequenceNumber next_sequence = 0;
  std::size_t read_count = 0;
  int listing_count = 0;
  std::shared_ptr<InspectorControls> controls = std::make_shared<InspectorControls>();
  std::map<SequenceNumber, Disposition> dispositions;
  io::ReceiveBatch storage{256};
  io::Poller poller = io::Poller::open().value();
  PortSet ports{*this, poller, PortSet::Peers::many};
  HeaderEncoder encoder;
  RefusalLog refusal_log;
  bool has_notices = false;
  std::deque<EgressTracker> trackers;
  std::deque<Robot> robots;
};

TEST_P(EgressTrackerTest, DatagramsForNewMemberThatExitsUnreadAreNotDelivered) {
  io::UdpSocket application = open_member();
  while (robots.size() < 32) {
    write_datagram(add_robot());
  }
  ASSERT_EQ(count_delivered(application), 32);

  for (int restart_count = 0; restart_count < 8; ++restart_count) {
    read_count = 0;
    std::optional<io::UdpSocket> second = open_member();
    for (Robot& robot : robots) {
      write_datagram(robot);
    }
    read_count += application.receive(storage).size();
    std::this_thread::sleep_for(30ms);
    run_trackers();
    second.reset();
    const std::size_t delivered_count = count_delivered(application);
    EXPECT_LE(delivered_count, read_count);
    EXPECT_LT(read_count, 32);
  }
}

TEST_P(EgressTrackerTest, SteeredDatagramsAreDeliveredIfAnotherMemberNeverReceives) {
  io::UdpSocket application = open_member();
  const io::UdpSocket standby = open_member();
  sock_filter select_first = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog program{1, &select_first};
  ASSERT_EQ(setsockopt(application.get_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                       sizeof(program)),
            0);
  while (robots.size() < 32) {
    write_datagram(add_robot());
  }
  EXPECT_EQ(count_delivered(application), 32);
}

TEST_P(EgressTrackerTest, ListingsForChecksDoNotGrowWithNumberOfApplications) {
  constexpr int kApplicationCount = 32;
  trackers.emplace_back(std::make_unique<SlowInspector>(GetParam()().value(), listing_count),
                        InputCounterReader::open().value(), std::make_shared<BacklogRegistry>());
  const TimePoint start_time = io::read_host_time();
  std::deque<io::UdpSocket> applications;
  for (int count = 0; count < kApplicationCount; ++count) {
    config.forward.reset();
    applications.push_back(open_member());
    std::this_thread::sleep_for(3ms);  // The next send is then checked.
    write_datagram(add_robot(trackers.size() - 1));
  }
  // Each socket has a first sample. The diversion checks have a burst of 8, and 1 per second.
  EXPECT_LE(listing_count, kApplicationCount + 8 + (io::read_host_time() - start_time) / 1s);

  listing_count = 0;
  std::this_thread::sleep_for(500ms);
  run_trackers();
  EXPECT_LT(listing_count, kApplicationCount / 2);
}

TEST_P(EgressTrackerTest, DiversionOfLastOfManyApplicationsIsNoticed) {
  if (!has_private_network) {
    GTEST_SKIP() << "other processes may read UDP sockets of this network namespace";
  }
  const std::size_t worker_index = add_controlled_worker();
  std::deque<io::UdpSocket> applications;
  while (applications.size() < 16) {
    config.forward.reset();
    applications.push_back(open_member());
    add_robot(worker_index);
  }
  for (const std::size_t expected_count : {16, 15, 15}) {
    std::this_thread::sleep_for(1s);
    for (Robot& robot : robots) {
      write_datagram(robot);
    }
    for (io::UdpSocket& application : applications) {
      std::ignore = application.receive(storage);
    }
    EXPECT_EQ(count_delivered(applications.front()), expected_count);
    controls->diverted_port = config.forward->port;
  }
}

TEST_P(EgressTrackerTest, LaterDiversionOfGroupIsNoticed) {
  if (!has_private_network) {
    GTEST_SKIP() << "other processes may read UDP sockets of this network namespace";
  }
  io::UdpSocket application = open_member();
  io::UdpSocket second = open_member();
  Robot& robot = add_robot(add_controlled_worker());
  for (const std::size_t expected_count : {1, 0, 0}) {
    std::this_thread::sleep_for(250ms);
    write_datagram(robot);
    std::ignore = second.receive(storage);
    EXPECT_EQ(count_delivered(application), expected_count);
    controls->diverted_port = config.forward->port;
  }
}

TEST_P(EgressTrackerTest, UncheckedSendsToBriefMemberAreNotDelivered) {
  io::UdpSocket application = open_member();
  while (robots.size() < 32) {
    write_datagram(add_robot());
  }
  ASSERT_EQ(count_delivered(application), 32);

  for (int restart_count = 0; restart_count < 8; ++restart_count) {
    read_count = 0;
    std::this_thread::sleep_for(30ms);
    for (int count = 0; count < 10; ++count) {  // Causes a listing, and uses up the checks.
      write_datagram(robots.front());
    }
    std::optional<io::UdpSocket> second = open_member();
    for (Robot& robot : robots) {
      write_datagram(robot);
    }
    second.reset();
    const std::size_t delivered_count = count_delivered(application);
    EXPECT_LE(delivered_count, read_count);
    EXPECT_LT(read_count, 42);
  }
}

TEST_P(EgressTrackerTest, ReadDatagramsAreDeliveredWhileOtherSocketsOpenAndClose) {
  const std::jthread other_program{[](const std::stop_token& stop_token) {
    for (std::deque<io::UdpSocket> sockets; !stop_token.stop_requested(); sockets.clear()) {
      while (sockets.size() < 300) {
        sockets.push_back(io::UdpSocket::open({parse_ip_address("127.0.0.1").value()}).value());
      }
    }
  }};
  expect_read_datagrams_delivered();
}

TEST_P(EgressTrackerTest, ReadDatagramsAreDeliveredWhilePacketsGoToClosedPort) {
  const auto send_packets = [](const std::stop_token& stop_token) {
    SocketAddress address = parse_ip_address("127.0.7.9").value();
    io::UdpSocket socket = io::UdpSocket::open({address}).value();
    for (address.port = 9; !stop_token.stop_requested();) {
      socket.send_to(address, to_payload("a"));
    }
  };
  const std::array other_programs{std::jthread{send_packets}, std::jthread{send_packets}};
  expect_read_datagrams_delivered();
}

TEST_P(EgressTrackerTest, DatagramsThatProgramSteersToUnreadMemberAreNotDelivered) {
  io::UdpSocket application = open_member();
  const io::UdpSocket second = open_member();
  sock_filter select_second = BPF_STMT(BPF_RET | BPF_K, 1);
  const sock_fprog program{1, &select_second};
  ASSERT_EQ(setsockopt(second.get_descriptor(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program,
                       sizeof(program)),
            0);
  for (int count = 0; count < 16; ++count) {
    write_datagram(add_robot());
  }
  EXPECT_EQ(count_delivered(application), 0);
}

TEST_P(EgressTrackerTest, DatagramsForGroupWhoseMembersAllReadAreDelivered) {
  io::UdpSocket application = open_member();
  io::UdpSocket second = open_member();
  for (int count = 0; count < 16; ++count) {
    write_datagram(add_robot());
  }
  std::ignore = second.receive(storage);
  EXPECT_EQ(count_delivered(application), 16);
}

TEST_P(EgressTrackerTest, HungMemberDoesNotStopDatagramsForOthers) {
  io::UdpSocket application = open_member();
  io::UdpSocket hung = open_member();
  lifetime = kDefaultLifetime;
  while (robots.size() < 32) {
    write_datagram(add_robot());
  }
  count_delivered(application);
  const std::size_t healthy_flow_count = std::exchange(read_count, 0);
  ASSERT_GT(healthy_flow_count, 0U);

  // Without udp_diag, the trials of all flows can take several rounds.
  const bool has_udp_diag = GetParam() == open_socket_inspector && open_sock_diag_inspector();
  std::size_t complete_round_count = 0;
  for (int round = 0; round < 200 && complete_round_count < 10; ++round) {
    const TimePoint start_time = io::read_host_time();
    for (Robot& robot : robots) {
      write_datagram(robot);
    }
    const std::size_t count = application.receive(storage).size();
    read_count += count;
    complete_round_count += count >= healthy_flow_count ? 1 : 0;
    if (has_udp_diag) {
      // A pause of the process within a round is a stall of the healthy member.
      const bool has_paused = io::read_host_time() > start_time + kMinStallTimeout / 2;
      EXPECT_GE(count, has_paused ? 1 : healthy_flow_count) << "round " << round;
      EXPECT_LE(count, healthy_flow_count) << "round " << round;
    }
    std::this_thread::sleep_for(50ms);
    run_trackers();
  }
  EXPECT_EQ(complete_round_count, 10);
  const std::size_t delivered_count = count_delivered(application);
  EXPECT_GE(delivered_count, healthy_flow_count);
  EXPECT_LE(delivered_count, read_count);
  EXPECT_LE(hung.receive(storage).size() + hung.get_receive_drop_count(),
            8 * (robots.size() - healthy_flow_count));
}

/// No packet leaves. During the second send, an unrelated one gives the counters the values that
/// they have if a packet in flight is delivered while the firewall discards the datagram.
TEST_P(EgressTrackerTest, CountersConfirmNothingAfterDiscardedSend) {
  if (!has_private_network) {
    GTEST_SKIP() << "other processes may send packets in this network namespace";
  }
  io::UdpSocket application = open_member();
  io::UdpSocket unrelated = io::UdpSocket::open({parse_ip_address("127.0.0.1").value()}).value();
  write_datagram(add_robot());
  ASSERT_EQ(count_delivered(application), 1);

  EgressTracker& tracker = trackers.front();
  ChannelCounters counters;
  EgressFlow flow = make_egress_flow(*config.forward, *config.forward, counters);
  flow.is_direct = true;
  const TimePoint start_time = io::read_host_time();
  for (const bool is_discard_hidden : {false, true}) {
    EXPECT_EQ(tracker.check_send(io::read_host_time(), flow, {1, 0}, lifetime), std::nullopt);
    EgressTracker::prepare_send(io::read_host_time(), flow);
    const TimePoint send_time = io::read_host_time();
    if (is_discard_hidden) {
      unrelated.send_to(unrelated.get_local_address(), to_payload("a"));
      std::ignore = unrelated.receive(storage);
    }
    tracker.handle_send(send_time, flow, {1, 0},
                        std::array{Delivery{.receipt = {*this, {.sequence = next_sequence++}}}});
    EgressTracker::finish_send(flow);
  }
  const std::size_t delivered_count = count_delivered(application);
  tracker.remove_flow(flow);
  if (io::read_host_time() > start_time + 1s) {
    GTEST_SKIP() << "the process was paused for longer than the result of a check is valid";
  }
  EXPECT_EQ(delivered_count, 0);
  EXPECT_EQ(counters.dropped[static_cast<std::size_t>(ChannelDropReason::unconfirmed)], 1);
}

TEST_P(EgressTrackerTest, LateReadDuringPauseOfDaemonIsNotDelivered) {
  io::UdpSocket application = open_member();
  write_datagram(add_robot());
  std::this_thread::sleep_for(kMaxStallTimeout);
  EXPECT_EQ(count_delivered(application), 0);
  EXPECT_EQ(read_count, 1);
}

TEST_P(EgressTrackerTest, SentDatagramIsUnknownAfterExit) {
  const io::UdpSocket application = open_member();
  write_datagram(add_robot());
  robots.clear();
  trackers.clear();
  EXPECT_EQ(dispositions.at(0), Disposition::unknown);
}

TEST_P(EgressTrackerTest, WorkersShareIcmpErrors) {
  open_member();
  const TimePoint start_time = io::read_host_time();
  write_datagram(add_robot(0));
  EXPECT_GE(trackers.at(1).get_error_time(*config.forward), start_time);
}

TEST_P(EgressTrackerTest, IcmpErrorOfOnePortWithholdsDeliveredForOtherPortsOfItsHost) {
  ChannelCounters counters;
  const auto make_flow = [&](std::string_view destination) {
    return EgressFlow{.destination = parse_socket_address(destination).value(),
                      .counters = &counters,
                      .trusts_network = true};
  };
  TimePoint now = io::read_host_time();
  const auto send_datagram = [&](std::string_view destination) {
    EgressFlow flow = make_flow(destination);
    const SequenceNumber sequence = next_sequence++;
    trackers[0].handle_send(now, flow, {},
                            std::array{Delivery{.receipt = {*this, {.sequence = sequence}}}});
    trackers[0].handle_timeout(now += 100ms);
    return dispositions.at(sequence);
  };
  EgressFlow failed_flow = make_flow("192.0.2.1:6001");
  trackers[1].handle_icmp_error(now, failed_flow);
  EXPECT_EQ(send_datagram("192.0.2.1:6002"), Disposition::forwarded);
  EXPECT_EQ(send_datagram("192.0.2.2:6002"), Disposition::delivered);
  now += kIcmpErrorValidity;
  EXPECT_EQ(send_datagram("192.0.2.1:6002"), Disposition::delivered);

  // Errors over the loopback device have no rate limit, so they hide none of a published port.
  failed_flow = make_flow("127.0.0.1:6001");
  failed_flow.is_direct = true;
  trackers[1].handle_icmp_error(now, failed_flow);
  EXPECT_EQ(send_datagram("127.0.0.1:6002"), Disposition::delivered);
}

TEST_P(EgressTrackerTest, ApplicationThatPollsIsReadyForEveryWorkerUntilItStops) {
  io::UdpSocket application = open_member();
  Robot& robot = add_robot(1);
  const auto wait_for_readiness = [&](bool is_reading) {
    for (const TimePoint end = io::read_host_time() + 20s; io::read_host_time() < end;) {
      if (is_reading) {
        write_datagram(robot);
        count_delivered(application);
      }
      write_datagram(robot);
      std::this_thread::sleep_for(100ms);  // Outdates the inspector's sample.
      if (trackers[0].is_ready(*config.forward) == is_reading) {
        return true;
      }
    }
    return false;
  };
  ASSERT_TRUE(wait_for_readiness(false));
  EXPECT_TRUE(wait_for_readiness(true));
  EXPECT_TRUE(wait_for_readiness(false));
}

INSTANTIATE_TEST_SUITE_P(DefaultAndProcfs, EgressTrackerTest,
                         testing::Values(open_socket_inspector, open_procfs_inspector));

/// Only sock_diag shows the size of a socket's buffer, and which member of a group a flow reaches.
class SharedBufferTest : public EgressTrackerTest {
 protected:
  void SetUp() override {
    if (!open_sock_diag_inspector()) {
      GTEST_SKIP() << "the kernel has no udp_diag";
    }
  }
};

TEST_P(SharedBufferTest, FloodingRobotLeavesSpaceForOthers) {
  io::UdpSocket application = open_member();
  Robot& flooding = add_robot(0);
  Robot& other = add_robot(1);
  write_datagram(other);
  ASSERT_EQ(count_delivered(application), 1);
  for (int count = 0; count < 500; ++count) {
    write_datagram(flooding);
  }
  EXPECT_FALSE(write_datagram(flooding));
  EXPECT_TRUE(write_datagram(other));
}

TEST_P(SharedBufferTest, DatagramsForMemberBetweenTwoListingsAreNotDelivered) {
  io::UdpSocket application = open_member();
  while (robots.size() < 32) {
    write_datagram(add_robot());
  }
  ASSERT_EQ(count_delivered(application), 32);

  for (int restart_count = 0; restart_count < 8; ++restart_count) {
    read_count = 0;
    write_datagram(robots.front());  // Causes a listing.
    std::optional<io::UdpSocket> second = open_member();
    for (Robot& robot : robots) {
      write_datagram(robot);
    }
    second.reset();
    const std::size_t delivered_count = count_delivered(application);
    EXPECT_LE(delivered_count, read_count);
    EXPECT_LT(read_count, 33);
  }
}

TEST_P(SharedBufferTest, WorkerDoesNotWaitForSlowListings) {
  controls->listing_duration = 2ms;
  io::UdpSocket application = open_member();
  Robot& robot = add_robot(add_controlled_worker());
  for (int count = 0; count < 10; ++count) {
    write_datagram(robot);
    ASSERT_EQ(count_delivered(application), 1);
  }
  EXPECT_EQ(controls->listing_count, 2);  // These show that listings are slow.
}

TEST_P(SharedBufferTest, LookupsDoNotGrowWithRateOfSends) {
  const io::UdpSocket application = open_member();
  EgressTracker& tracker = trackers.at(add_controlled_worker());
  ChannelCounters counters;
  EgressFlow flow = make_egress_flow(*config.forward, *config.forward, counters);
  flow.is_direct = true;
  ASSERT_TRUE(tracker.look_up_socket(io::read_host_time(), flow));

  // All sends have the same time, so the result does not depend on the speed of the test.
  const TimePoint now = io::read_host_time() + 1h;
  for (int count = 0; count < 5000; ++count) {
    ASSERT_EQ(tracker.check_send(now, flow, {}, lifetime), std::nullopt);
    EgressTracker::prepare_send(now, flow);
    tracker.handle_send(now, flow, {}, {});
    EgressTracker::finish_send(flow);
  }
  EXPECT_LT(controls->lookup_count, 1000);
}

TEST_P(SharedBufferTest, BusyWorkersOmitLookupsAndPostponeSamples) {
  const io::UdpSocket application = open_member();
  const auto backlogs = std::make_shared<BacklogRegistry>();
  const std::array worker_indexes{add_controlled_worker(backlogs), add_controlled_worker(backlogs)};
  ChannelCounters counters;
  std::map<std::size_t, EgressFlow> flows;
  for (const std::size_t index : worker_indexes) {
    flows[index] = make_egress_flow(*config.forward, *config.forward, counters);
    ASSERT_TRUE(trackers.at(index).look_up_socket(io::read_host_time(), flows[index]));
  }
  const TimePoint start_time = io::read_host_time() + 1h;
  backlogs->get_reading_budget()->charge_reading(start_time + 1h);  // Leaves no tokens until then.
  controls->lookup_count = 0;
  for (TimePoint now = start_time; now < start_time + 100ms; now += 1ms) {
    for (auto& [index, flow] : flows) {
      ASSERT_EQ(trackers.at(index).check_send(now, flow, {}, lifetime), std::nullopt);
      EgressTracker::finish_send(flow);
    }
  }
  EXPECT_LE(controls->lookup_count, 50 + 10);  // Only one worker samples every 2 ms.
}

TEST_P(SharedBufferTest, SingleDivertedDatagramOfBurstIsNotDelivered) {
  if (!has_private_network) {
    GTEST_SKIP() << "other processes may read UDP sockets of this network namespace";
  }
  io::UdpSocket application = open_member();
  Robot& robot = add_robot(add_controlled_worker());
  const TimePoint start_time = io::read_host_time();
  for (int count = 0; count < 20; ++count) {  // Only the first sends are checked.
    write_datagram(robot);
  }
  controls->diverted_port = config.forward->port;
  write_datagram(robot);
  controls->diverted_port = 0;
  if (io::read_host_time() > start_time + 200ms) {
    GTEST_SKIP() << "the process was paused until LoopbackProbe read a socket again";
  }
  EXPECT_EQ(count_delivered(application), 20);
}

TEST_P(SharedBufferTest, QueuedDatagramsBesideUnjoinedMulticastAreDelivered) {
  if (!has_private_network) {
    GTEST_SKIP() << "the multicast needs a private network namespace";
  }
  io::UdpSocket application = open_member();
  Robot& robot = add_robot();
  // Multicast from this address stays on the loopback device.
  io::UdpSocket neighbor = io::UdpSocket::open({parse_ip_address("127.0.0.1").value()}).value();
  for (int count = 0; count < 250; ++count) {  // Only about half of the sends are checked.
    ASSERT_EQ(neighbor.send_to(parse_socket_address("239.1.1.1:9").value(), to_payload("a")), 0);
    write_datagram(robot);
    write_datagram(robot);
    std::ignore = application.receive(storage);
  }
  EXPECT_EQ(count_delivered(application), 500);
}

TEST_P(SharedBufferTest, WorkersDoNotOverfillSocketTogether) {
  io::UdpSocket application = open_member();
  for (std::size_t index = 0; index < trackers.size(); ++index) {
    write_datagram(add_robot(index));
  }
  count_delivered(application);
  for (std::size_t index = 0; index < 400; ++index) {
    write_datagram(robots.at(index % robots.size()));
  }
  EXPECT_EQ(application.get_receive_drop_count(), 0);
  EXPECT_GT(count_delivered(application), 50);
}

INSTANTIATE_TEST_SUITE_P(Default, SharedBufferTest, testing::Values(open_socket_inspector));

/// The socket of an application with an unlimited buffer, which reads 10 datagrams per millisecond.
TEST(ConsumerShareTest, FloodingRobotDoesNotDelayOthers) {
  constexpr std::size_t kCharge = 2304;
  const auto backlog = std::make_shared<ConsumerBacklog>();
  ConsumerQueue queue{kStart, {}, backlog};
  ConsumerShare flooding{backlog};
  ConsumerShare other{backlog};
  std::deque<std::pair<ConsumerShare*, TimePoint>> unread;
  std::map<const ConsumerShare*, int> on_time_counts;
  for (TimePoint now = kStart; now < kStart + 10s; now += 1ms) {
    for (int count = 0; count < 10 && !unread.empty(); ++count) {
      const auto [share, send_time] = unread.front();
      unread.pop_front();
      share->remove_datagram(queue, 1200, now - send_time);
      on_time_counts[share] += now - send_time < kDefaultLifetime ? 1 : 0;
    }
    queue.handle_sample(now, {.queue_size = unread.size() * kCharge});
    for (int count = 0; count < 21; ++count) {
      ConsumerShare& share = count == 0 ? other : flooding;
      if (!share.check_send(now, queue, kMinStallTimeout)) {
        queue.handle_send({1, 1200});
        share.add_datagram(1200);
        unread.emplace_back(&share, now);
      }
    }
  }
  EXPECT_GT(on_time_counts[&other], 9'900);
  EXPECT_GT(on_time_counts[&flooding], 85'000);
}

/// The application reads 3 datagrams per millisecond, of which the other robot needs one. Like
/// Linux, its socket takes all waiting datagrams at once, and frees them when the last is read.
TEST(ConsumerShareTest, OnsetOfFloodDoesNotStopOthers) {
  const auto backlog = std::make_shared<ConsumerBacklog>();
  ConsumerQueue queue{kStart, {}, backlog};
  ConsumerShare flooding{backlog};
  ConsumerShare other{backlog};
  std::deque<std::pair<ConsumerShare*, TimePoint>> queued;
  std::size_t batch_size = 0;
  std::size_t read_count = 0;
  int drop_count = 0;
  for (TimePoint now = kStart; now < kStart + 10s; now += 1ms) {
    if (read_count += 3; read_count >= batch_size) {
      for (read_count = 0; batch_size > 0; --batch_size, queued.pop_front()) {
        queued.front().first->remove_datagram(queue, 16, now - queued.front().second);
      }
      batch_size = queued.size();
    }
    queue.handle_sample(now, {.queue_size = queued.size() * 832});
    for (int count = 0; count < 26; ++count) {
      ConsumerShare& share = count == 0 ? other : flooding;
      if (share.check_send(now, queue, kMinStallTimeout)) {
        drop_count += count == 0 ? 1 : 0;
      } else {
        queue.handle_send({1, 16});
        share.add_datagram(16);
        queued.emplace_back(&share, now);
      }
    }
  }
  expect_known_issue("The onset of a flood stalls a UDP application for all robots",
                     drop_count < 100, fmt::format("{} of 10,000 were dropped", drop_count));
}

/// Frames of 20 datagrams, and an application that empties its socket 85 ms after each.
TEST(ConsumerShareTest, WindowEndsAfterSlowdownOfIntervalReader) {
  const auto backlog = std::make_shared<ConsumerBacklog>();
  ConsumerQueue queue{kStart, {}, backlog};
  ConsumerShare share{backlog};
  std::deque<TimePoint> unread;
  Duration latest_drop_time{};
  for (Duration time{}; time < 20s; time += 1ms) {
    const TimePoint now = kStart + time;
    const bool is_slow = time > 3s && time < 4500ms;
    std::size_t count = time % 100ms == 85ms ? unread.size() : 0;
    count = is_slow ? std::size_t{time % 10ms == 0ms} : count;
    for (; count > 0 && !unread.empty(); --count, unread.pop_front()) {
      share.remove_datagram(queue, 1200, now - unread.front());
    }
    queue.handle_sample(now, {.queue_size = unread.size() * 2304});
    for (count = time % 100ms == 0ms ? 20 : 0; count > 0; --count) {
      if (share.check_send(now, queue, kMinStallTimeout)) {
        latest_drop_time = time;
      } else {
        queue.handle_send({1, 1200});
        share.add_datagram(1200);
        unread.push_back(now);
      }
    }
  }
  EXPECT_GT(latest_drop_time, 3s);
  EXPECT_LT(latest_drop_time, 7s);
}

/// Has one connected socket for each source port and destination port, and counts the listings.
struct CountingInspector final : SocketInspector {
  std::optional<SocketSample> find_socket(const SocketAddress& source,
                                          const SocketAddress& destination,
                                          Duration /*max_age*/) override {
    return SocketSample{.cookie = source.port * 65536U + destination.port};
  }
  std::optional<std::vector<ListedSocket>> list_sockets(PortRange /*ports*/) override {
    ++listing_count;
    return std::vector<ListedSocket>{};
  }
  [[nodiscard]] Duration get_sample_interval() const override { return kMinSampleInterval; }

  int listing_count = 0;
};

TEST(ReceiverRegistryTest, OneListingServesAllSockets) {
  auto inspector = std::make_unique<CountingInspector>();
  int& listing_count = inspector->listing_count;
  EgressTracker tracker{std::move(inspector), InputCounterReader::open().value(),
                        std::make_shared<BacklogRegistry>()};
  ChannelCounters counters;
  std::deque<EgressFlow> flows;
  for (int index = 0; index < 64; ++index) {
    const auto make_address = [](int port) {
      return parse_socket_address(fmt::format("127.0.0.1:{}", port)).value();
    };
    flows.push_back(
        make_egress_flow(make_address(1000 + index), make_address(2000 + index % 8), counters));
  }
  for (const TimePoint now : {kStart, kStart + 500ms}) {
    listing_count = 0;
    for (EgressFlow& flow : flows) {
      ASSERT_EQ(tracker.check_send(now, flow, {1, 1}, kDefaultLifetime), std::nullopt);
      EgressTracker::finish_send(flow);
    }
  }
  EXPECT_EQ(listing_count, 1);
}

/// Has the members of one group, and returns their sum as a kernel without udp_diag makes
/// necessary.
struct GroupInspector final : SocketInspector {
  std::optional<SocketSample> find_socket(const SocketAddress& /*source*/,
                                          const SocketAddress& /*destination*/,
                                          Duration /*max_age*/) override {
    return SocketSample{.cookie = 3,
                        .queue_size = members[0].sample.queue_size + members[1].sample.queue_size};
  }
  std::optional<std::vector<ListedSocket>> list_sockets(PortRange /*ports*/) override {
    return members;
  }
  [[nodiscard]] Duration get_sample_interval() const override { return 3ms; }

  SocketAddress address = parse_socket_address("127.0.0.1:2000").value();
  std::vector<ListedSocket> members{{.local = address, .sample = {.cookie = 1}},
                                    {.local = address, .sample = {.cookie = 2}}};
};

/// One robot for each of two members, in simulated time.
class SummedQueueTest : public testing::Test {
 protected:
  static constexpr std::size_t kCharge = 2304;

  SummedQueueTest() {
    for (EgressFlow& flow : flows) {
      flow = make_egress_flow(group.address, group.address, counters);
    }
  }

  /// Returns false if the daemon drops the datagram.
  bool write_datagram(Duration time, std::size_t index) {
    EgressFlow& flow = flows.at(index);
    const SendSize size{1, 1200};
    if (tracker.check_send(kStart + time, flow, size, kDefaultLifetime)) {
      return false;
    }
    flow.share->add_datagram(size.byte_count);
    group.members[index].sample.queue_size += kCharge;
    flow.is_direct = true;
    tracker.handle_send(kStart + time, flow, size, {});
    EgressTracker::finish_send(flow);
    return true;
  }

  void drain_member(std::size_t index) {
    const ConsumerQueue queue{kStart, {}};
    for (std::size_t& size = group.members[index].sample.queue_size; size > 0; size -= kCharge) {
      flows.at(index).share->remove_datagram(queue, 1200, 1s);
    }
  }

  std::unique_ptr<GroupInspector> inspector = std::make_unique<GroupInspector>();
  GroupInspector& group = *inspector;
  EgressTracker tracker{std::move(inspector), InputCounterReader::open().value(),
                        std::make_shared<BacklogRegistry>()};
  ChannelCounters counters;
  std::array<EgressFlow, 2> flows;
};

/// The parameters are the members' read interval, and the offset between their reads.
class IntervalGroupTest : public SummedQueueTest,
                          public testing::WithParamInterface<std::tuple<int, int>> {};

TEST_P(IntervalGroupTest, MembersLoseNothingAfterTwoIntervalsUntilTheyHang) {
  const std::chrono::milliseconds interval{std::get<0>(GetParam())};
  const std::array<Duration, 2> offsets{0ms, std::get<1>(GetParam()) * 1ms};
  int drop_count = 0;
  int stale_count = 0;
  for (Duration time{}; time < 12s; time += 10ms) {
    for (const std::size_t index : {0, 0, 0, 0, 0, 0, 1}) {
      const bool is_sent = write_datagram(time, index);
      drop_count += !is_sent && time > 2 * interval + offsets[1] + 20ms && time < 10s ? 1 : 0;
      stale_count += is_sent && time > 10s + kMaxStallTimeout ? 1 : 0;
    }
    for (const std::size_t index : {0, 1}) {
      if (time % interval == offsets.at(index) && time < 10s) {
        drain_member(index);
      }
    }
  }
  EXPECT_EQ(drop_count, 0);
  EXPECT_EQ(stale_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, IntervalGroupTest,
                         testing::Combine(testing::Values(250, 500, 1000),
                                          testing::Values(50, 200)));

TEST_F(SummedQueueTest, RarePausesDoNotProlongStallTimeout) {
  Duration max_send_time{};
  for (Duration time{}; time < 20s; time += 10ms) {
    const Duration pause_time = time % 5s - 4s;
    for (const std::size_t index : {0, 1}) {
      if (write_datagram(time, index)) {
        max_send_time = std::max(max_send_time, pause_time);
      }
      if (pause_time < 0s) {
        drain_member(index);
      }
    }
  }
  EXPECT_LE(max_send_time, kMinStallTimeout);
}

/// As with RPS, each datagram of the first flow enters the hung member 10 ms after its send.
TEST(StalledMemberFilterTest, DelayedArrivalsStopOnlyFlowOfHungMember) {
  using Route = StalledMemberFilter::Route;
  GroupInspector inspector;
  StalledMemberFilter filter{inspector};
  std::array<EgressFlow, 2> flows;
  flows[0].source.port = 1000;
  flows[1].source.port = 1001;
  std::array<std::size_t, 2> send_counts{};
  for (TimePoint now = kStart; now < kStart + 10s; now += 10ms) {
    inspector.members[0].sample.queue_size = 832 * send_counts[0];
    for (const std::size_t index : {0, 1}) {
      const Route route = filter.find_route(now, flows.at(index), {1});
      if (route == Route::on_trial) {
        filter.finish_trial(now, flows.at(index), 20ms);
      }
      send_counts.at(index) += route == Route::on_trial || route == Route::avoids_members ? 1 : 0;
    }
  }
  EXPECT_LE(send_counts[0], 10);
  EXPECT_GE(send_counts[1], 950);
}

TEST(StalledMemberFilterTest, ConcurrentTrialsOfTwoWorkersAreRepeatedAtDifferentTimes) {
  using Route = StalledMemberFilter::Route;
  GroupInspector inspector;
  StalledMemberFilter hung_filter{inspector};
  StalledMemberFilter healthy_filter{inspector};
  EgressFlow hung_flow{.source = {.port = 1000}};
  EgressFlow healthy_flow{.source = {.port = 1001}};
  Route route = Route::unknown;
  for (TimePoint now = kStart; now < kStart + 3s; now += 10ms) {
    route = healthy_filter.find_route(now, healthy_flow, {1});
    if (hung_filter.find_route(now, hung_flow, {1}) == Route::on_trial) {
      inspector.members[0].sample.queue_size += 832;
      hung_filter.finish_trial(now, hung_flow, 0s);
    }
    if (route == Route::on_trial) {
      healthy_filter.finish_trial(now, healthy_flow, 0s);
    }
  }
  EXPECT_EQ(route, Route::avoids_members);
}

TEST(StalledMemberFilterTest, OtherWorkersSendDuringTrialDoesNotStopHealthyFlow) {
  using Route = StalledMemberFilter::Route;
  GroupInspector inspector;
  StalledMemberFilter filter{inspector};
  EgressFlow flow;
  ASSERT_EQ(filter.find_route(kStart, flow, {1}), Route::on_trial);
  inspector.members[0].sample.queue_size += 832;
  filter.finish_trial(kStart, flow, 0s);
  expect_known_issue("A hung SO_REUSEPORT member interrupts other robots without udp_diag",
                     filter.find_route(kStart + 1s, flow, {1}) != Route::reaches_member,
                     "the healthy flow is still stopped after 1 s");
}

TEST(ReadingBudgetTest, ReadingsOfOtherWorkersLeaveOnlyUrgentChecks) {
  const auto budget = std::make_shared<ReadingBudget>();
  FirewallMonitor monitor{InputCounterReader::open().value(), budget};
  const TimePoint now = io::read_host_time();
  EXPECT_TRUE(monitor.allow_check(now, AddressFamily::ipv4, CheckPriority::normal));

  budget->charge_reading(now + 1h);  // Leaves no tokens until then.
  EXPECT_FALSE(monitor.allow_check(now, AddressFamily::ipv4, CheckPriority::normal));
  EXPECT_TRUE(monitor.allow_check(now, AddressFamily::ipv4, CheckPriority::highest));
  monitor.update_history(AddressFamily::ipv4, now);
  EXPECT_LE(monitor.get_history(AddressFamily::ipv4).get_decided_time(), now);
}

TEST(SocketChecksTest, SendWithoutCheckNeedsOneNearIt) {
  SocketChecks checks;
  EXPECT_EQ(checks.prove_no_diversion(kStart, kStart, checks.get_entry_time(kStart, 10ms)),
            Proof::pending);
  checks.add_growth(kStart);
  const auto prove_at = [&](Duration time, Duration send_time) {
    return checks.prove_no_diversion(kStart + time, kStart + send_time, kStart);
  };
  EXPECT_EQ(prove_at(10ms, 0ms), Proof::complete);
  EXPECT_EQ(prove_at(200ms, 100ms), Proof::pending);
  EXPECT_EQ(prove_at(600ms, 100ms), Proof::complete);
  EXPECT_EQ(prove_at(2s, 700ms), Proof::pending);
  checks.add_read(kStart + 750ms);
  EXPECT_EQ(prove_at(750ms, 700ms), Proof::pending);
  checks.add_read(kStart + 800ms);
  EXPECT_EQ(prove_at(800ms, 700ms), Proof::complete);
  checks.add_result(kStart + 900ms, ArrivalEvidence::Kind::diverted);
  EXPECT_EQ(prove_at(900ms, 850ms), Proof::failed);
  checks.add_read(kStart + 1s);  // It may be that of another socket.
  EXPECT_EQ(checks.get_entry_time(kStart + 1s, 10ms), kStart + 800ms);
}

TEST(SocketChecksTest, SingleSuccessAmongFailedChecksProvesNothing) {
  using Kind = ArrivalEvidence::Kind;
  SocketChecks checks;
  for (int index = 0; index < 32; ++index) {
    checks.add_result(kStart, index % 2 == 0 ? Kind::doubtful : Kind::proven);
  }
  EXPECT_FALSE(checks.has_failing_checks(kStart));
  for (int count = 0; count < 16; ++count) {
    checks.add_read(kStart);  // Of another socket.
    checks.add_result(kStart, Kind::doubtful);
  }
  checks.add_result(kStart + 1s, Kind::proven);
  EXPECT_TRUE(checks.has_failing_checks(kStart + 2s));
  checks.add_growth(kStart + 3s);
  EXPECT_TRUE(checks.has_failing_checks(kStart + 1s));
  EXPECT_FALSE(checks.has_failing_checks(kStart + 3s));
}

TEST(SocketChecksTest, ConsecutiveSuccessesEndEffectOfMissingSend) {
  using Kind = ArrivalEvidence::Kind;
  SocketChecks checks;
  for (const Kind failure : {Kind::missing, Kind::doubtful}) {
    checks.add_result(kStart, failure);
    for (int count = 0; count < 7; ++count) {
      checks.add_result(kStart, Kind::proven);
    }
    EXPECT_FALSE(checks.has_recovered(kStart));
  }
  checks.add_result(kStart + 1ms, Kind::proven);
  EXPECT_FALSE(checks.has_recovered(kStart));
  EXPECT_TRUE(checks.has_recovered(kStart + 1ms));

  for (const Duration time : {500ms, 1400ms, 2500ms}) {
    checks.add_result(kStart + time, Kind::missing);
    for (int count = 0; count < 100; ++count) {
      checks.add_result(kStart + time, Kind::proven);
    }
    EXPECT_EQ(checks.has_recovered(kStart + time), time == 2500ms);
  }
}

TEST(SocketChecksTest, LastSendsOfStreamAreUnknownIfRuleIsAddedAfterLastCheck) {
  SocketChecks checks;
  checks.add_growth(kStart);
  expect_known_issue(
      "A rule behind the loopback device diverts datagrams unnoticed",
      checks.prove_no_diversion(kStart + 1s, kStart + 100ms, kStart) != Proof::complete,
      "the earlier check stands for the send");
}

TEST(SharedSampleTest, WorkerPostponesSampleOfSocketThatAnotherSamples) {
  const auto backlog = std::make_shared<ConsumerBacklog>();
  ConsumerQueue queue{kStart, {}, backlog};
  queue.handle_sample(kStart, {});
  EXPECT_FALSE(queue.can_postpone_sample(kStart + 2ms));
  ConsumerQueue{kStart, {}, backlog}.handle_sample(kStart + 1ms, {});
  EXPECT_TRUE(queue.can_postpone_sample(kStart + 2ms));
  EXPECT_FALSE(queue.can_postpone_sample(kStart + 10ms));
}

TEST(SharedSampleTest, WorkerWaitsForLockOnlyIfItsSampleIsOld) {
  const auto backlog = std::make_shared<ConsumerBacklog>();
  const ConsumerQueue queue{kStart, {}, backlog};
  const std::lock_guard lock{backlog->mutex};
  const std::jthread worker{[&] {
    EXPECT_TRUE(queue.can_postpone_sample(kStart + 15ms));
    EXPECT_FALSE(queue.can_postpone_sample(kStart + 20ms));
  }};
}

TEST(ReceiverGroupTest, LookupProvesReadOfMemberWhoseListingsAreAllEqual) {
  ReceiverGroup group;
  const std::array members{ListedSocket{.sample = {.cookie = 1, .queue_size = 832}}};
  group.update_members(kStart + 10ms, members);
  group.update_members(kStart + 110ms, members);
  EXPECT_EQ(group.prove_others_drained(2, {}, kStart), Proof::pending);
  group.handle_empty_queue(kStart + 150ms, kStart + 2s, 1);
  EXPECT_EQ(group.prove_others_drained(2, {}, kStart), Proof::pending);
  group.handle_empty_queue(kStart + 150ms, kStart + 151ms, 1);
  EXPECT_EQ(group.prove_others_drained(2, {}, kStart), Proof::complete);
}

TEST(ReceiverGroupTest, RarePausesOfMemberAreNoReadInterval) {
  ReceiverGroup group;
  for (Duration time{}; time < 20s; time += 10ms) {
    const std::size_t queue_size = time % 5s > 4s ? 832 : 0;
    group.update_members(kStart + time, std::array{ListedSocket{.sample = {1, queue_size}}});
    ASSERT_EQ(group.get_stall_timeout({}), kMinStallTimeout);
  }
}

TEST(ReceiverGroupTest, ListingBeforeDelayedArrivalProvesNothing) {
  ReceiverGroup group;
  for (const Duration time : {0ms, 10ms, 20ms, 30ms, 1000ms}) {
    const std::size_t queue_size = time < 20ms ? 0 : 832;
    group.update_members(kStart + time, std::array{ListedSocket{.sample = {1, queue_size}}});
    EXPECT_EQ(group.prove_others_drained(2, {}, kStart + 1ms, 20ms), Proof::pending);
  }
}

TEST(ReceiverGroupTest, DropDuringListingAffectsSendDuringIt) {
  ReceiverGroup group;
  const std::array members{ListedSocket{.sample = {.cookie = 1, .drop_count = 1}}};
  group.update_members(kStart, members, 5ms);
  group.update_members(kStart + 50ms, members, 5ms);
  EXPECT_EQ(group.prove_others_drained(2, {}, kStart + 4ms), Proof::failed);
  EXPECT_EQ(group.prove_others_drained(2, {}, kStart + 6ms), Proof::complete);
  EXPECT_EQ(group.prove_others_drained(2, {}, kStart + 51ms), Proof::pending);
}

TEST(ReceiverGroupTest, MemberMustReadWhatItHadQueuedAfterSend) {
  ReceiverGroup group;
  const auto prove_after = [&](Duration time, std::size_t first_size, std::size_t second_size) {
    group.update_members(kStart + time, std::array{ListedSocket{.sample = {1, first_size}},
                                                   ListedSocket{.sample = {2, second_size}}});
    return group.prove_others_drained(3, {}, kStart + 1ms);
  };
  EXPECT_EQ(prove_after(0ms, 0, 0), Proof::pending);
  EXPECT_EQ(prove_after(2ms, 832, 0), Proof::pending);
  EXPECT_EQ(prove_after(4ms, 832, 9000), Proof::pending);
  EXPECT_EQ(prove_after(1000ms, 832, 0), Proof::pending);
  EXPECT_EQ(prove_after(1002ms, 0, 832), Proof::complete);
}

}  // namespace
}  // namespace mpdgram::daemon
