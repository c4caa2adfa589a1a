#include "connection/connection_fixture.h"

namespace mpdgram::connection {
namespace {

class AddressSelectionTest : public ConnectionFixture {
 protected:
  void set_addresses(std::size_t link_index, std::vector<SocketAddress> addresses) {
    PathDescription description = describe_path(link_index);
    description.gateway_addresses = std::move(addresses);
    robot.connection->set_path(now, description);
  }

  bool wait_for_address(std::size_t link_index, const SocketAddress& address, Duration timeout) {
    const auto path_id = static_cast<PathId>(link_index);
    return wait_until(
        [&] { return robot.connection->find_responsive_address(now, path_id) == address; },
        timeout);
  }

  void pass_only(const SocketAddress& address, std::size_t link_index) {
    filter = [=](const LinkPacket& packet) {
      return packet.link_index != link_index || packet.route.local == address;
    };
  }

  const SocketAddress first_address = describe_path(0).gateway_addresses.front();
  const SocketAddress second_address = parse_socket_address("[2001:db8::1]:7000").value();
};

TEST_F(AddressSelectionTest, JoinFindsLastOfManyAddressesInOneAttempt) {
  open_paths(1);
  std::vector<SocketAddress> addresses(8, first_address);
  for (std::size_t index = 0; index < addresses.size(); ++index) {
    addresses[index].ip[3] = 100 + index;
  }
  pass_only(addresses.back(), 1);
  set_addresses(1, addresses);
  EXPECT_TRUE(wait_for_address(1, addresses.back(), 300ms));
}

TEST_F(AddressSelectionTest, FalseAddressDoesNotDisturbWorkingSubflow) {
  open_paths(1);
  const PathTable initial_table = robot.table;
  pass_only(first_address, 0);
  set_addresses(0, {second_address});
  EXPECT_EQ(count_missed_datagrams(500), 0U);
  EXPECT_EQ(robot.table, initial_table);
  EXPECT_EQ(robot.connection->get_statistics(now).paths.size(), 1U);
}

TEST_F(AddressSelectionTest, SubflowLeavesUnlistedAddressOnceAnotherAnswers) {
  open_paths(1);
  set_addresses(0, {second_address});
  advance_time(1s);
  EXPECT_TRUE(wait_for_agreement(1));
  EXPECT_EQ(get_path_statistics(robot, 0).remote_address, second_address);
}

TEST_F(AddressSelectionTest, WorkingPathsStayResponsiveWhenIdleOrSlow) {
  links[1].delay = 300ms;
  open_paths(3);
  const auto has_unresponsive_path = [&] {
    return std::ranges::any_of(std::array{PathId{0}, PathId{1}, PathId{2}}, [&](PathId path_id) {
      return !robot.connection->find_responsive_address(now, path_id);
    });
  };
  for (int round = 0; round < 3; ++round) {
    count_missed_datagrams(50);
    EXPECT_FALSE(wait_until(has_unresponsive_path, 40s));
  }
}

TEST_F(AddressSelectionTest, SubflowOutlastsOutageOfAllAddresses) {
  open_paths(2);
  set_addresses(1, {first_address, second_address});
  const PathTable initial_table = robot.table;
  links[1].set_loss_ratio(1);
  advance_time(10s);
  EXPECT_EQ(robot.table, initial_table);
}

TEST_F(AddressSelectionTest, UnreachableAdvertisedAddressesDoNotDelayRecovery) {
  advertise_addresses({"203.0.113.1", "203.0.113.2", "2001:db8::3"});
  open_paths(1);
  pass_only(first_address, 1);
  for (Duration outage = 5s; outage < 13s; outage += 300ms) {
    links[1].set_loss_ratio(1);
    set_path(1);
    advance_time(outage);
    links[1].set_loss_ratio(0);
    ASSERT_TRUE(wait_for_agreement(2, 1500ms));
    remove_path(1);
  }
}

class FailedDirectionTest : public AddressSelectionTest,
                            public testing::WithParamInterface<bool> {};

TEST_P(FailedDirectionTest, OnlyPathMovesToOtherAddressWithoutReset) {
  open_paths(1);
  set_addresses(0, {first_address, second_address});
  filter = [&](const LinkPacket& packet) {
    return packet.route.local != first_address || packet.is_uplink != GetParam();
  };
  EXPECT_TRUE(wait_for_address(0, second_address, 2s));
  advance_time(1s);
  EXPECT_TRUE(wait_for_agreement(1));
  EXPECT_EQ(count_missed_datagrams(50), 0U);
}

TEST_P(FailedDirectionTest, PathMovesToOtherAddressWhileAnotherPathCarriesItsFeedback) {
  open_paths(2);
  set_addresses(0, {first_address, second_address});
  filter = [&](const LinkPacket& packet) {
    return packet.link_index != 0 || packet.route.local != first_address ||
           packet.is_uplink != GetParam();
  };
  count_missed_datagrams(150);
  EXPECT_TRUE(wait_for_address(0, second_address, 0s));
}

INSTANTIATE_TEST_SUITE_P(IsUplink, FailedDirectionTest, testing::Bool());

}  // namespace
}  // namespace mpdgram::connection
