#include <pthread.h>

#include "api/loopback_fixture.h"
#include "core/membership/gateway_list_text.h"
#include "membership/test_gateways.h"

namespace mpdgram::api {
namespace {

using membership::make_list;

std::string sign_text(const membership::GatewayList& list, unsigned authority_number = 0) {
  return get_or_throw(membership::sign_list_text(membership::format_list_text(list), "list",
                                                 membership::make_authority(authority_number)));
}

/// During its lifetime no thread can start, because the default stack exceeds the address space.
class ThreadStartBlocker {
 public:
  ThreadStartBlocker() { previous_size_ = exchange_stack_size(std::size_t{1} << 60U); }
  ThreadStartBlocker(const ThreadStartBlocker&) = delete;
  ThreadStartBlocker& operator=(const ThreadStartBlocker&) = delete;
  ~ThreadStartBlocker() { exchange_stack_size(previous_size_); }

 private:
  static std::size_t exchange_stack_size(std::size_t size) {
    pthread_attr_t attributes;
    std::size_t previous_size = 0;
    pthread_getattr_default_np(&attributes);
    pthread_attr_getstacksize(&attributes, &previous_size);
    pthread_attr_setstacksize(&attributes, size);
    EXPECT_EQ(pthread_setattr_default_np(&attributes), 0);
    pthread_attr_destroy(&attributes);
    return previous_size;
  }

  std::size_t previous_size_ = 0;
};

/// A robot whose configuration names only the first of two gateways.
class MembershipTest : public LoopbackFixture {
 protected:
  struct Site {
    GatewayConfig config;
    Application* application = nullptr;

    [[nodiscard]] GatewayAddress get_entry() const {
      return {derive_public_key(config.private_key), config.listen};
    }
    [[nodiscard]] Gateway& get_gateway() const { return application->get_gateway(); }
    void stop_gateway() const { application->endpoint.reset(); }
  };

  MembershipTest() {
    robot_config.authorities = {membership::get_authority_key(0)};
    first.config.authorities = second.config.authorities = membership::get_test_fleet().authorities;
    second.config.private_key = generate_private_key();
    second.config.state_directory += "-2";
    second.config.listen = to_string(second_port.get_address());
    start_site(first);
    start_site(second);
    robot_config.gateways = {first.get_entry()};
    robot = &connect_robot(robot_config);
  }

  void start_site(Site& site) {
    site.application =
        &applications.emplace_back(Application{get_or_throw(open_gateway(site.config))});
    site.config.listen = to_string(site.get_gateway().get_listen_address());
  }

  void restart_robot() {
    robot->endpoint.reset();
    robot = &connect_robot(robot_config);
  }

  /// Waits until `site` has a connection from the robot, with the list of `version`.
  bool wait_for_robot(const Site& site, std::uint64_t version) {
    return run_until([&] {
      return std::ranges::count(site.get_gateway().get_statistics().connections, version,
                                &ConnectionStatistics::gateway_list_version) > 0;
    });
  }

  void publish_list(const Site& site, const membership::GatewayList& list) {
    ASSERT_TRUE(site.get_gateway().set_gateway_list(sign_text(list)));
    ASSERT_TRUE(wait_for_robot(site, list.version));
  }

  RobotConfig& robot_config = add_robot();
  process::PortReservation second_port;
  Site first{gateway_config};
  Site second{gateway_config};
  Application* robot = nullptr;
};

TEST_F(MembershipTest, UsesLearnedGatewayAlsoAfterRestart) {
  publish_list(first, make_list(3, {first.get_entry(), second.get_entry()}));
  first.stop_gateway();
  ASSERT_TRUE(wait_for_robot(second, 3));
  restart_robot();
  const Statistics statistics = robot->endpoint->get_statistics();
  EXPECT_EQ(robot->endpoint->get_peer(statistics.connections.at(0).peer)->name,
            second.config.listen);
}

TEST_F(MembershipTest, ReachesGatewayWhoseNameWasLearnedAtThreadLimit) {
  GatewayAddress named_entry = second.get_entry();
  named_entry.address = "localhost:" + std::to_string(second_port.get_address().port);
  {
    const ThreadStartBlocker blocker;
    publish_list(first, make_list(3, {first.get_entry(), named_entry}));
  }
  first.stop_gateway();
  EXPECT_TRUE(wait_for_robot(second, 3));
}

TEST_F(MembershipTest, GatewayWithOldListDoesNotRollItBack) {
  publish_list(first, make_list(3, {first.get_entry(), second.get_entry()}));
  EXPECT_FALSE(first.get_gateway().set_gateway_list(sign_text(make_list(3, {first.get_entry()}))));
  first.stop_gateway();
  second.stop_gateway();
  start_site(first);
  ASSERT_TRUE(first.get_gateway().set_gateway_list(
      sign_text(make_list(2, {first.get_entry()}, {second.get_entry()}))));
  ASSERT_TRUE(wait_for_robot(first, 3));
  first.stop_gateway();
  start_site(second);
  EXPECT_TRUE(wait_for_robot(second, 3));
}

TEST_F(MembershipTest, BadListsStrandNoRobot) {
  publish_list(first, make_list(1, {first.get_entry(), second.get_entry()}));
  for (const std::uint64_t version : {2, 3}) {
    auto list = make_list(version, {}, {first.get_entry(), second.get_entry()});
    for (int host = 2; host < 14; ++host) {
      list.entries.push_back({{derive_public_key(generate_private_key()),
                               "127.0.0." + std::to_string(host) + ":" +
                                   std::to_string(first.get_gateway().get_listen_address().port)}});
    }
    ASSERT_TRUE(second.get_gateway().set_gateway_list(sign_text(list)));
    ASSERT_TRUE(first.get_gateway().set_gateway_list(sign_text(list)));
    ASSERT_TRUE(run_until(
        [&] { return robot->endpoint->get_statistics().gateway_list_version == version; }));
  }
  first.stop_gateway();
  robot->endpoint.reset();
  robot = &applications.emplace_back(Application{get_or_throw(open_robot(robot_config))});
  publish_list(second, make_list(4, {second.get_entry()}));
}

TEST_F(MembershipTest, ShowsListThatChangedWithoutNewVersion) {
  publish_list(first, make_list(1, {first.get_entry()}));
  first.stop_gateway();
  first.config.previous_private_keys = {
      std::exchange(first.config.private_key, generate_private_key())};
  start_site(first);
  // The robot does not know this authority, so it keeps its list whatever the digests are.
  ASSERT_TRUE(
      first.get_gateway().set_gateway_list(sign_text(make_list(1, {first.get_entry()}), 1)));
  ASSERT_TRUE(wait_for_robot(first, 1));
  const ConnectionStatistics connection = first.get_gateway().get_statistics().connections.at(0);
  EXPECT_TRUE(connection.has_conflicting_gateway_list);
  EXPECT_TRUE(connection.uses_previous_key);
}

TEST_F(MembershipTest, FollowsReplacedKeyAndShowsWhoNeedsThePreviousOne) {
  first.stop_gateway();
  first.config.previous_private_keys = {
      std::exchange(first.config.private_key, generate_private_key())};
  start_site(first);
  ASSERT_TRUE(wait_for_robot(first, 0));
  EXPECT_TRUE(first.get_gateway().get_statistics().connections.at(0).uses_previous_key);
  publish_list(first, make_list(1, {first.get_entry()}));
  EXPECT_FALSE(first.get_gateway().get_statistics().connections.at(0).uses_previous_key);
  first.stop_gateway();
  first.config.previous_private_keys.clear();
  start_site(first);
  EXPECT_TRUE(wait_for_robot(first, 1));
}

TEST_F(MembershipTest, FollowsGatewayToItsNewAddress) {
  second.stop_gateway();
  second.config.private_key = first.config.private_key;
  publish_list(first, make_list(1, {second.get_entry()}));
  first.stop_gateway();
  start_site(second);
  EXPECT_TRUE(wait_for_robot(second, 1));
}

TEST_F(MembershipTest, GatewayRefusesUnsignedListAndListOfAnotherAuthority) {
  const auto list = make_list(1, {first.get_entry()});
  for (const auto& [text, cause] : {std::pair{membership::format_list_text(list), "mpdgram sign"},
                                    std::pair{sign_text(list, 7), "not a configured authority"}}) {
    const auto result = first.get_gateway().set_gateway_list(text);
    ASSERT_FALSE(result);
    EXPECT_NE(result.error().message.find(cause), std::string::npos);
  }
}

TEST_F(MembershipTest, NeverConnectsToRevokedGateway) {
  ASSERT_TRUE(first.get_gateway().set_gateway_list(
      sign_text(make_list(1, {second.get_entry()}, {first.get_entry()}))));
  ASSERT_TRUE(wait_for_robot(second, 1));
  first.stop_gateway();
  ASSERT_TRUE(second.get_gateway().set_robots({}));
  start_site(first);
  ASSERT_TRUE(run_until([&] {
    return std::ranges::count(robot->events, EventDetail{Rejected{}}, &Event::detail) >= 2;
  }));
  EXPECT_EQ(first.get_gateway().get_statistics().connections_established, 0U);
}

}  // namespace
}  // namespace mpdgram::api
