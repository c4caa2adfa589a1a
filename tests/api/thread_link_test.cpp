// A gateway whose thread decides on its ticks, as in the daemon.

#include "runtime/driver/thread_link.h"

#include "api/loopback_fixture.h"
#include "api/socket_endpoints.h"
#include "runtime/io/poller.h"

namespace mpdgram::api {
namespace {

using namespace std::chrono_literals;

class ThreadLinkTest : public LoopbackFixture {
 protected:
  void TearDown() override { applications.clear(); }  // They must not outlive `link`.

  Application& start_linked_gateway() {
    const std::array links{&link};
    auto workers = open_socket_gateways(gateway_config, 1, io::Clock{}, nullptr, links).value();
    for (RobotConfig& config : robot_configs) {
      config.gateways = {{derive_public_key(gateway_config.private_key), gateway_config.listen}};
    }
    return applications.emplace_back(Application{std::move(workers.front())});
  }

  /// Sends until a datagram arrives in a pass whose urgency is `is_urgent`. Returns false
  /// otherwise.
  bool send_until_urgency(Application& robot, const SendOptions& options, bool is_urgent) {
    const std::vector<std::string>& payloads = applications.front().payloads;
    std::size_t previous_count = payloads.size();
    link.has_urgent_traffic = false;
    return run_until([&] {
      std::ignore = robot.get_robot().send(to_payload("datagram"), options);
      const bool has_arrived = std::exchange(previous_count, payloads.size()) < payloads.size();
      return std::exchange(link.has_urgent_traffic, false) == is_urgent && has_arrived;
    });
  }

  driver::ThreadLink link;
};

TEST_F(ThreadLinkTest, TickingGatewayWakesForNoPacketAndAgainAfterwards) {
  const RobotConfig& config = add_robot();
  Application& gateway = start_linked_gateway();
  Application& robot = connect_robot(config);
  link.tick_mode = endpoint::TickMode::relaxed;
  const auto send_until_arrival = [&](const std::function<bool()>& check_pass) {
    gateway.process_endpoint();
    gateway.payloads.clear();
    return run_until([&] {
      std::ignore = robot.get_robot().send(to_payload("datagram"), kLongLifetime);
      return check_pass() && !gateway.payloads.empty();
    });
  };
  EXPECT_TRUE(send_until_arrival([&] {
    // Only a log commit can make the descriptor readable, and those are rare.
    const bool is_readable = io::wait_until_readable(gateway.endpoint->get_descriptor(), 0s);
    link.packet_count = 0;
    gateway.process_endpoint();
    return !is_readable && link.packet_count > 0;
  }));
  link.tick_mode = endpoint::TickMode::none;
  EXPECT_TRUE(send_until_arrival(
      [&] { return io::wait_until_readable(gateway.endpoint->get_descriptor(), 1ms); }));
}

TEST_F(ThreadLinkTest, TickingGatewayStatesItsSocketAndItsNextTimeout) {
  const RobotConfig& config = add_robot();
  Application& gateway = start_linked_gateway();
  Application& robot = connect_robot(config);
  link.tick_mode = endpoint::TickMode::prompt;
  gateway.process_endpoint();
  EXPECT_EQ(link.next_timeout, gateway.endpoint->get_next_timeout());
  EXPECT_TRUE(run_until([&] {
    std::ignore = robot.get_robot().send(to_payload("datagram"), kLongLifetime);
    return io::wait_until_readable(link.socket_descriptor, 1ms);
  }));
}

TEST_F(ThreadLinkTest, ReportsEachKindOfUrgentTraffic) {
  const RobotConfig& config = add_robot();
  Application& gateway = start_linked_gateway();
  Application& robot = connect_robot(config);
  const auto check_urgency = [&](const std::function<void()>& prepare, const SendOptions& options) {
    robot.get_robot().set_profile(Profile::resilient);
    EXPECT_TRUE(robot.get_robot().set_weight(1));
    EXPECT_TRUE(send_until_urgency(robot, kLongLifetime, false));
    prepare();
    return send_until_urgency(robot, options, true);
  };
  EXPECT_TRUE(check_urgency([] {}, {.priority = Priority::high, .lifetime = kMaxLifetime}));
  EXPECT_TRUE(check_urgency([] {}, {.lifetime = 24ms}));
  EXPECT_TRUE(check_urgency([&] { std::ignore = robot.get_robot().set_weight(8); }, kLongLifetime));
  EXPECT_TRUE(
      check_urgency([&] { robot.get_robot().set_profile(Profile::low_latency); }, kLongLifetime));

  link.has_urgent_traffic = false;
  std::ignore = gateway.get_gateway().send(gateway.events.front().peer, to_payload("command"));
  EXPECT_TRUE(link.has_urgent_traffic);
}

TEST_F(ThreadLinkTest, ReportsManyHandshakesAsBurstButNotOne) {
  while (robot_configs.size() < 9) {
    add_robot();
  }
  start_linked_gateway();
  connect_robot(robot_configs.front());
  EXPECT_FALSE(link.has_handshake_burst);
  for (auto config = std::next(robot_configs.begin()); config != robot_configs.end(); ++config) {
    applications.push_back({open_robot(*config).value()});
  }
  // Their Requests wait in the gateway's socket, and it reads them in one pass.
  EXPECT_TRUE(run_until([&] { return link.has_handshake_burst; }));
}

}  // namespace
}  // namespace mpdgram::api
