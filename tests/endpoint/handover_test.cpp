// A planned move, as seen by one application that both gateways serve.

#include <bit>

#include <gmock/gmock.h>

#include "core/robot/hold_queue.h"
#include "endpoint/test_fleet.h"

namespace mpdgram::endpoint {
namespace {

using IndexBytes = std::array<std::byte, sizeof(int)>;
constexpr int kDatagramCount = 600;
/// The round trips of the two paths are then 30 and 60 ms.
constexpr Duration kMaxDistanceWithoutRefusals = 10ms;

struct Distances {
  Duration old_gateway;
  Duration new_gateway;
};

/// The application sends each command through the gateway of the latest uplink datagram, as one
/// does that replies on a UDP channel.
class HandoverTest : public testing::TestWithParam<Distances> {
 public:
  void SetUp() override {
    fleet.gateways[0].extra_delay = GetParam().old_gateway;
    fleet.gateways[1].extra_delay = GetParam().new_gateway;
    fleet.start_gateway(0);
    fleet.start_robot(0);
    fleet.run_for(2s);
    fleet.start_gateway(1);
    fleet.delivery_observer = [this](TestNode& node, const Datagram& datagram) {
      IndexBytes bytes{};
      std::ranges::copy(datagram.payload, bytes.begin());
      if (&node == fleet.robots.data()) {
        downlink.push_back(std::bit_cast<int>(bytes));
      } else {
        uplink.push_back(std::bit_cast<int>(bytes));
        reply_gateway = &static_cast<TestGateway&>(node);
      }
    };
  }

  void exchange_datagrams_across_drain(const std::function<void()>& before_step = [] {}) {
    for (int index = 0; index < kDatagramCount; ++index) {
      before_step();
      if (index == 100) {
        fleet.gateways[0].core->close(fleet.get_time());
      }
      const auto bytes = std::bit_cast<IndexBytes>(index);
      const std::array<Payload, 1> batch{bytes};
      if (fleet.robots[0].get_core().send_batch(fleet.get_time(), batch, {})) {
        accepted_uplink.push_back(index);
      }
      if (reply_gateway->get_core().send_batch(fleet.get_time(), PeerId{0}, batch, {})) {
        accepted_downlink.push_back(index);
      }
      fleet.flush_node(fleet.robots[0]);
      fleet.flush_node(*reply_gateway);
      fleet.run_for(5ms);
    }
    fleet.run_for(1s);
    EXPECT_THAT(fleet.robots[0].get_reset_reasons(), testing::ElementsAre(ResetReason::drained));
    EXPECT_EQ(reply_gateway, &fleet.gateways[1]);
    // Datagrams are refused for no longer than their lifetime.
    expect_accepted_count(kDatagramCount - (kDefaultLifetime / 5ms));
  }

  void expect_accepted_count(std::size_t min_count) const {
    EXPECT_GE(accepted_uplink.size(), min_count);
    EXPECT_GE(accepted_downlink.size(), min_count);
  }

  void expect_no_refusal_at_short_distance() const {
    if (std::max(GetParam().old_gateway, GetParam().new_gateway) <= kMaxDistanceWithoutRefusals) {
      expect_accepted_count(kDatagramCount);
    }
  }

  void check_separate_applications();

  TestFleet fleet{{.gateway_count = 2, .path_delays = {5ms, 20ms}}};
  TestGateway* reply_gateway = fleet.gateways.data();
  std::vector<int> accepted_uplink;
  std::vector<int> accepted_downlink;
  std::vector<int> uplink;
  std::vector<int> downlink;
};

TEST_P(HandoverTest, LosesAndReordersNothingInEitherDirection) {
  exchange_datagrams_across_drain();
  EXPECT_EQ(uplink, accepted_uplink);
  EXPECT_EQ(downlink, accepted_downlink);
  expect_no_refusal_at_short_distance();
}

TEST_P(HandoverTest, KeepsUplinkOrderOfRobotWithDistantOperator) {
  fleet.robots[0].get_core().set_relay_delay(120ms);
  fleet.has_overlapping_downlinks = true;
  exchange_datagrams_across_drain();
  EXPECT_EQ(uplink, accepted_uplink);
}

void HandoverTest::check_separate_applications() {
  const auto observe_datagram = fleet.delivery_observer;
  int accepted_count = 0;
  int delivered_count = 0;
  fleet.delivery_observer = [&](TestNode& node, const Datagram& datagram) {
    if (datagram.channel == 1) {
      ++delivered_count;
    } else {
      observe_datagram(node, datagram);
    }
  };
  exchange_datagrams_across_drain([&] {
    for (TestGateway& gateway : fleet.gateways) {
      accepted_count += gateway.get_core().send_batch(fleet.get_time(), PeerId{0},
                                                      std::array{Payload{}}, {.channel = 1})
                            ? 1
                            : 0;
      fleet.flush_node(gateway);
    }
  });
  EXPECT_GT(accepted_count, kDatagramCount * 9 / 10);
  EXPECT_EQ(delivered_count, accepted_count);
}

TEST_P(HandoverTest, DeliversWhatSeparateApplicationsSendThroughBothGateways) {
  check_separate_applications();
}

TEST_P(HandoverTest, LosesNothingOfApplicationsIfOperatorNeverEndsOldDownlink) {
  fleet.gateways[0].get_core().set_downlink_source(fleet.get_time(), PeerId{0},
                                                   DownlinkSource::relay);
  check_separate_applications();
}

TEST_P(HandoverTest, KeepsOrderWhileOldGatewayWaitsForLostDatagrams) {
  fleet.filter = [count = 0](const TestPacket& packet) mutable {
    return packet.get_gateway_index() == 1 || !packet.has_type(wire::PacketType::data) ||
           ++count % 7 != 0;
  };
  exchange_datagrams_across_drain();
  EXPECT_TRUE(std::ranges::is_sorted(uplink));
  EXPECT_TRUE(std::ranges::is_sorted(downlink));
}

TEST_P(HandoverTest, DeliversEveryLongMessageThatOldGatewayAccepts) {
  const std::vector<std::byte> message(kMaxMessageSize);
  const auto observe_datagram = fleet.delivery_observer;
  int pending_count = 0;
  fleet.delivery_observer = [&](TestNode& node, const Datagram& datagram) {
    if (datagram.payload.size() == message.size()) {
      --pending_count;
    } else {
      observe_datagram(node, datagram);
    }
  };
  // The worst moment: the robot has moved, and the application does not know it yet.
  bool has_offered = false;
  exchange_datagrams_across_drain([&] {
    if (fleet.robots[0].get_gateway_index() == 1 && !std::exchange(has_offered, true)) {
      const SendResult result = fleet.gateways[0].get_core().send_batch(
          fleet.get_time(), PeerId{0}, std::array{Payload{message}},
          {.channel = 1, .lifetime = 2s});
      pending_count += result ? 1 : 0;
      EXPECT_TRUE(result || result.error().reason == RefusalReason::not_connected);
    }
  });
  EXPECT_TRUE(has_offered);
  EXPECT_EQ(pending_count, 0);
  EXPECT_EQ(downlink, accepted_downlink);
  expect_no_refusal_at_short_distance();
}

INSTANTIATE_TEST_SUITE_P(Distances, HandoverTest,
                         testing::Values(Distances{0ms, 0ms},
                                         Distances{kMaxDistanceWithoutRefusals,
                                                   kMaxDistanceWithoutRefusals},
                                         Distances{55ms, 0ms}, Distances{0ms, 55ms},
                                         Distances{45ms, 45ms}, Distances{55ms, 30ms}));

/// Sends a `normal` message on channel 1 just before a move, and 4 bytes with `options` just after.
/// Returns the sizes that the gateways deliver. The window of CCID 2 keeps the message queued.
std::vector<std::size_t> send_across_move(const SendOptions& options) {
  TestFleet fleet{{.gateway_count = 2, .path_delays = {30ms}}};
  TestRobot& robot = fleet.robots[0];
  robot.config.policy.congestion = CongestionKind::ccid2;
  fleet.start_gateway(0);
  fleet.start_robot(0);
  fleet.run_for(2s);
  fleet.start_gateway(1);
  std::vector<std::size_t> accepted_sizes;
  std::vector<std::size_t> sizes;
  fleet.delivery_observer = [&](TestNode& /*node*/, const Datagram& datagram) {
    sizes.push_back(datagram.payload.size());
  };
  const auto send_when = [&](std::size_t size, const SendOptions& send_options, auto is_due) {
    for (int step = 0; step < 2000 && !is_due(); ++step) {
      fleet.run_for(1ms);
    }
    const std::vector<std::byte> bytes(size);
    if (robot.get_core().send_batch(fleet.get_time(), std::array{Payload{bytes}}, send_options)) {
      accepted_sizes.push_back(size);
    }
    fleet.flush_node(robot);
  };
  bool is_moving = false;
  fleet.filter = [&](const TestPacket& packet) {
    is_moving |= packet.get_gateway_index() == 1;
    return true;
  };
  fleet.gateways[0].core->close(fleet.get_time());
  fleet.flush_node(fleet.gateways[0]);
  send_when(kMaxMessageSize, {.channel = 1, .lifetime = 2s}, [&] { return is_moving; });
  send_when(4, options, [&] { return robot.get_gateway_index() == 1; });
  fleet.run_for(2s);
  EXPECT_THAT(sizes, testing::UnorderedElementsAreArray(accepted_sizes));
  return sizes;
}

TEST(MessageHandoverTest, DatagramOvertakesQueuedMessageOnlyOnAnotherChannel) {
  using testing::ElementsAre;
  EXPECT_THAT(send_across_move({.channel = 2}), ElementsAre(4U, kMaxMessageSize));
  EXPECT_THAT(send_across_move({.channel = 1, .lifetime = 2s}), ElementsAre(kMaxMessageSize, 4U));
  EXPECT_THAT(send_across_move({.channel = 1}), ElementsAre(kMaxMessageSize));
  EXPECT_THAT(send_across_move({.channel = 1, .priority = Priority::high}),
              ElementsAre(kMaxMessageSize));
}

TEST(HoldAdmissionTest, RefusesControlOnlyIfThatSavesHeldFrame) {
  const TimePoint now{1s};
  const std::vector<std::byte> frame(4000);
  const std::vector<std::byte> control(900);
  robot::HoldQueue queue;
  queue.push_batch(now, 0, std::array{Payload{frame}}, {.channel = 1});
  // At this rate, the frame takes 34 ms and the control datagram 8 ms.
  const auto can_admit = [&](Duration release_delay) {
    return queue.can_admit(now + 50ms, std::array{Payload{control}}, {.priority = Priority::high},
                           now + release_delay, {.bits_per_second = 1'000'000});
  };
  EXPECT_TRUE(can_admit(100ms));
  EXPECT_FALSE(can_admit(112ms));
  EXPECT_TRUE(can_admit(130ms));
  EXPECT_FALSE(can_admit(195ms));
}

TEST(OperatorSearchTest, RobotFindsOnlyOneOfTwelveGatewaysThatItsOperatorReaches) {
  constexpr std::size_t kGatewayCount = 12;
  for (std::size_t offset = 1; offset < kGatewayCount; ++offset) {
    TestFleet fleet{{.gateway_count = kGatewayCount}};
    TestRobot& robot = fleet.robots[0];
    fleet.start_all();
    const std::size_t index = (robot.get_gateway_index() + offset) % kGatewayCount;
    robot.get_core().set_operator_contact(fleet.get_time(), OperatorContact::lost);
    fleet.flush_node(robot);
    for (Duration time{}; time < 500ms; time += 100ms) {
      fleet.gateways[index].get_core().announce_operator(fleet.get_time(), PeerId{0},
                                                         {OperatorPresence::searching, 20ms});
      fleet.flush_node(fleet.gateways[index]);
      fleet.run_for(100ms);
    }
    EXPECT_EQ(robot.get_gateway_index(), index);
    EXPECT_EQ(robot.find_events<Connected>().size(), 2U);
  }
}

TEST(OperatorSearchTest, RobotWithOperatorIgnoresAnotherThatSearches) {
  TestFleet fleet{{.gateway_count = 2}};
  TestRobot& robot = fleet.robots[0];
  fleet.start_all();
  const std::size_t index = robot.get_gateway_index();
  const auto search_with_contact = [&](OperatorContact contact) {
    robot.get_core().set_operator_contact(fleet.get_time(), contact);
    fleet.flush_node(robot);
    for (Duration time{}; time < 2s; time += 100ms) {
      fleet.gateways[1 - index].get_core().announce_operator(fleet.get_time(), PeerId{0},
                                                             {OperatorPresence::searching, 20ms});
      fleet.flush_node(fleet.gateways[1 - index]);
      fleet.run_for(100ms);
    }
    return robot.get_gateway_index();
  };
  EXPECT_EQ(search_with_contact(OperatorContact::established), index);
  EXPECT_EQ(search_with_contact(OperatorContact::unsupported), index);
  EXPECT_EQ(search_with_contact(OperatorContact::none), 1 - index);
}

TEST(OperatorSearchTest, RobotReplacesStandbySlowlyIfNoOperatorSearches) {
  TestFleet fleet{{.gateway_count = 3}};
  TestRobot& robot = fleet.robots[0];
  fleet.start_all();
  robot.get_core().set_operator_contact(fleet.get_time(), OperatorContact::lost);
  fleet.flush_node(robot);
  fleet.run_for(1s);
  const Epoch epoch = robot.get_core().get_latest_epoch();
  fleet.run_for(3s);
  EXPECT_EQ(robot.get_core().get_latest_epoch(), epoch + 2);
}

}  // namespace
}  // namespace mpdgram::endpoint
