// What it costs to find and download a list, on the real cores in virtual time.

#include <gmock/gmock.h>

#include "core/crypto/hash.h"
#include "core/handshake/list_transfer.h"
#include "endpoint/test_fleet.h"
#include "membership/test_gateways.h"

namespace mpdgram::membership {
namespace {

using namespace std::chrono_literals;
using endpoint::TestFleet;
using endpoint::TestPacket;
using endpoint::TestRobot;

bool is_part(const TestPacket& packet) {
  return !packet.is_uplink() && handshake::is_list_transfer(packet.parse());
}

bool is_part_request(const TestPacket& packet) {
  return packet.is_uplink() && handshake::is_list_transfer(packet.parse());
}

/// Returns true for a query, or the Request of a connection.
bool is_handshake_request(const TestPacket& packet) {
  return packet.has_type(wire::PacketType::request) &&
         packet.get_subflow_id() == wire::kFirstSubflowId;
}

/// A fleet whose robots and gateways have the version 1 of a list of all gateways.
class ListedFleet : public TestFleet {
 public:
  explicit ListedFleet(const endpoint::FleetOptions& fleet_options) : TestFleet(fleet_options) {
    for (const Peer& gateway : robots[0].config.gateways) {
      entries.push_back({gateway.public_key, gateway.name});
    }
    const SignedList list = sign_test_list(make_next_list());
    for (TestRobot& robot : robots) {
      robot.config.membership = std::make_shared<Membership>(entries, get_test_fleet());
      robot.config.membership->handle_list(entries[0], list.bytes);
    }
    start_all(5s);
    publish_everywhere(list);
  }

  /// The list also has `unused_count` gateways that do not exist.
  [[nodiscard]] GatewayList make_next_list(unsigned unused_count = 0) {
    GatewayList list = make_list(++version, entries);
    for (unsigned number = 0; number < unused_count; ++number) {
      list.entries.push_back({make_gateway(number)});
    }
    for (ListEntry& entry : list.entries) {
      entry.attributes = {"region=eu-central", "zone=eu-central-1a"};
    }
    return list;
  }
  void publish_list(std::size_t index, const SignedList& list) {
    gateways[index].get_core().publish_gateway_list(get_time(), list);
    flush_node(gateways[index]);
  }
  void publish_everywhere(const SignedList& list) {
    for (std::size_t index = 0; index < gateways.size(); ++index) {
      publish_list(index, list);
    }
  }
  [[nodiscard]] std::size_t count_current_robots() const {
    return std::ranges::count(robots, version, [](const TestRobot& robot) {
      return robot.config.membership->get_list_version();
    });
  }

  std::vector<GatewayAddress> entries;
  std::uint64_t version = 0;
};

TEST(ListTransferTest, ListOfOneOf128GatewaysCostsItUnderFiveRequestsPerRobot) {
  ListedFleet fleet{{.robot_count = 8, .gateway_count = 128, .path_delays = {15ms, 35ms, 5ms}}};
  const SignedList list = sign_test_list(fleet.make_next_list());
  std::size_t request_count = 0;
  std::size_t part_count = 0;
  fleet.filter = [&](const TestPacket& packet) {
    if (packet.get_gateway_index() == 127 &&
        (is_handshake_request(packet) || is_part_request(packet))) {
      ++request_count;
    }
    part_count += is_part(packet) ? 1 : 0;
    return true;
  };
  fleet.publish_list(127, list);
  fleet.run_for(128 * 20s + 5s);
  EXPECT_EQ(fleet.count_current_robots(), 8U);
  EXPECT_LT(request_count, 5U * 8);
  EXPECT_EQ(part_count, 8 * ((list.bytes.size() - 1) / handshake::kListPartSize + 1));
  RecordProperty("request_count", static_cast<int>(request_count));
}

TEST(ListTransferTest, QueryRateDoesNotGrowWithTheFleet) {
  for (const std::size_t gateway_count : {16, 128}) {
    ListedFleet fleet{{.gateway_count = gateway_count}};
    std::size_t query_count = 0;
    fleet.filter = [&](const TestPacket& packet) {
      query_count += is_handshake_request(packet) ? 1 : 0;
      return true;
    };
    fleet.run_for(10min);
    EXPECT_THAT(query_count, testing::AllOf(testing::Ge(29U), testing::Le(31U))) << gateway_count;
  }
}

TEST(ListTransferTest, DrivenRobotDownloadsListOf1024GatewaysOnceInSmallEncryptedPackets) {
  ListedFleet fleet{{.gateway_count = 3}};
  ASSERT_TRUE(fleet.robots[0].get_core().set_weight(fleet.get_time(), 64));
  fleet.run_for(5s);
  const SignedList list = sign_test_list(fleet.make_next_list(kMaxGatewayListSize - 3));
  std::size_t part_count = 0;
  fleet.filter = [&](const TestPacket& packet) {
    if (is_part(packet)) {
      ++part_count;
      EXPECT_LE(packet.bytes.size() + 48, 576U);
      EXPECT_TRUE(
          std::ranges::search(packet.bytes, std::as_bytes(std::span{"example"}).first(7)).empty());
    }
    return true;
  };
  fleet.publish_everywhere(list);
  fleet.run_for(3s);
  EXPECT_EQ(fleet.count_current_robots(), 1U);
  fleet.run_for(10min);
  EXPECT_EQ(part_count, (list.bytes.size() - 1) / handshake::kListPartSize + 1);
  EXPECT_THAT(fleet.robots[0].get_reset_reasons(), testing::IsEmpty());
}

TEST(ListTransferTest, LatestListArrivesDespiteLossAndChangeDuringDownload) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    ListedFleet fleet{{.gateway_count = 2, .loss_ratio = 0.2, .seed = seed}};
    fleet.publish_everywhere(sign_test_list(fleet.make_next_list(500)));
    fleet.run_for(900ms);
    GatewayList list = fleet.make_next_list(400);
    list.revoked_authority = get_authority_key(0);
    fleet.publish_everywhere(sign_test_list(list, 1));
    fleet.run_for(40s);
    EXPECT_EQ(fleet.count_current_robots(), 1U) << seed;
  }
}

/// A gateway sends no answer that is larger than the query, also to the robots of this version.
TEST(ListTransferTest, LargestAnswerLeavesSpaceForLaterFields) {
  ListedFleet fleet{{.gateway_count = 1}};
  std::size_t query_size = 0;
  std::size_t answer_size = 0;
  fleet.filter = [&](const TestPacket& packet) {
    query_size = is_handshake_request(packet) ? packet.bytes.size() : query_size;
    answer_size = packet.has_type(wire::PacketType::reset) ? packet.bytes.size() : answer_size;
    return true;
  };
  fleet.version = UINT64_MAX - 1;
  GatewayList list = fleet.make_next_list(1000);
  list.revoked_authority = get_authority_key(0);
  fleet.publish_everywhere(sign_test_list(list, 1));
  fleet.run_for(5s);
  EXPECT_EQ(fleet.count_current_robots(), 1U);
  EXPECT_GE(query_size, answer_size + 24);
}

TEST(ListTransferTest, PathThatDropsPartsDoesNotBlockDownload) {
  for (const std::size_t path_index : {0, 1}) {
    ListedFleet fleet{{.gateway_count = 1}};
    fleet.filter = [&](const TestPacket& packet) {
      return !is_part(packet) || packet.get_path_index() != path_index;
    };
    fleet.publish_everywhere(sign_test_list(fleet.make_next_list()));
    fleet.run_for(10s);
    EXPECT_EQ(fleet.count_current_robots(), 1U) << path_index;
  }
}

TEST(ListTransferTest, FalseAnnouncementsWasteBoundedBytesAndHideNoList) {
  ListedFleet fleet{{.gateway_count = 2}};
  const std::size_t thief_index = fleet.robots[0].get_gateway_index();
  SignedList false_list = sign_test_list(make_list(1000, fleet.entries));
  false_list.bytes.resize(kMaxSignedListSize);
  std::size_t byte_count = 0;
  fleet.filter = [&](const TestPacket& packet) {
    byte_count += is_part(packet) || is_handshake_request(packet) ? packet.bytes.size() : 0;
    return true;
  };
  const auto run_thief = [&](Duration duration) {
    for (Duration time{}; time < duration; time += 10s) {
      ++false_list.id.version;
      fleet.publish_list(thief_index, false_list);
      fleet.run_for(10s);
    }
  };
  run_thief(10min);
  EXPECT_GT(byte_count, kMaxSignedListSize);
  EXPECT_LT(std::exchange(byte_count, 0), 1'300'000U);
  run_thief(1h);
  EXPECT_LT(byte_count, 100'000U);
  fleet.publish_list(1 - thief_index, sign_test_list(fleet.make_next_list()));
  run_thief(5min);
  EXPECT_EQ(fleet.count_current_robots(), 1U);
}

TEST(ListTransferTest, GatewayThatSendsSlowlyDelaysListOfAnotherBySeconds) {
  ListedFleet fleet{{.gateway_count = 2}};
  const std::size_t thief_index = fleet.robots[0].get_gateway_index();
  const SignedList list = sign_test_list(fleet.make_next_list(1000));
  TimePoint part_time;
  TimePoint query_time = kNever;
  fleet.filter = [&](const TestPacket& packet) {
    if (packet.get_gateway_index() != thief_index) {
      query_time = std::min(query_time, fleet.get_time());
      return true;
    }
    const bool is_dropped = is_part(packet) && fleet.get_time() < part_time + 1500ms;
    part_time = is_part(packet) && !is_dropped ? fleet.get_time() : part_time;
    return !is_dropped;
  };
  fleet.publish_everywhere(list);
  fleet.run_for(40s);
  EXPECT_LT(query_time, fleet.get_time() - 15s);
  EXPECT_EQ(fleet.count_current_robots(), 1U);
}

TEST(ListTransferTest, TicketWorksOnlyFromItsAddressAndAtLimitedRate) {
  ListedFleet fleet{{.gateway_count = 1}};
  std::optional<TestPacket> request;
  std::size_t part_count = 0;
  fleet.filter = [&](const TestPacket& packet) {
    request = is_part_request(packet) ? packet : request;
    part_count += is_part(packet) ? 1 : 0;
    return true;
  };
  fleet.publish_everywhere(sign_test_list(fleet.make_next_list()));
  fleet.run_for(5s);
  ASSERT_EQ(std::exchange(part_count, 0), 1U);
  TestPacket redirected_request = request.value();
  redirected_request.source = endpoint::get_third_party_address();
  fleet.deliver_packet(redirected_request);
  for (std::size_t index = 0; index < request->bytes.size(); ++index) {
    TestPacket changed_request = *request;
    changed_request.bytes[index] ^= std::byte{1};
    fleet.deliver_packet(changed_request);
  }
  EXPECT_EQ(part_count, 0U);
  for (int count = 0; count < 1000; ++count) {
    fleet.deliver_packet(*request);
  }
  EXPECT_EQ(std::exchange(part_count, 0), 10U);
  fleet.run_for(11min);
  fleet.deliver_packet(*request);
  EXPECT_EQ(part_count, 0U);
}

TEST(ListTransferTest, RevokedGatewayDeliversItsOwnReinstatement) {
  ListedFleet fleet{{.gateway_count = 2}};
  fleet.publish_everywhere(
      sign_test_list(make_list(++fleet.version, {make_gateway(0)}, fleet.entries)));
  fleet.run_for(10min);
  EXPECT_THAT(fleet.robots[0].get_reset_reasons(), testing::ElementsAre(ResetReason::revoked));
  EXPECT_THAT(fleet.robots[0].find_events<Connected>(), testing::SizeIs(1));
  fleet.publish_everywhere(sign_test_list(fleet.make_next_list()));
  fleet.run_for(12s);
  EXPECT_THAT(fleet.robots[0].find_events<Connected>(), testing::SizeIs(2));
}

TEST(RendezvousTest, EqualWeightsKeepTheOrderOfDigestsAndOthersGiveTheirShare) {
  SeededRandomSource random{1};
  std::vector<Peer> gateways;
  for (const GatewayAddress& gateway : make_gateways({0, 1, 2, 3})) {
    gateways.push_back({gateway.address, gateway.public_key});
  }
  const std::vector<Placement> placements{{}, {.weight = 2}, {.weight = 3}, {.weight = 4}};
  std::array<int, 4> robot_counts{};
  for (int count = 0; count < 10'000; ++count) {
    PublicKey robot_key;
    random.fill_bytes(robot_key.bytes);
    const auto ranking =
        robot::rank_gateways(robot_key, gateways, std::vector<Placement>(4, {.weight = 7}));
    ASSERT_TRUE(std::ranges::is_sorted(ranking, std::greater{}, [&](PeerId gateway) {
      return crypto::compute_sha256({crypto::to_bytes("mpdgram rendezvous"), robot_key.bytes,
                                     gateways[static_cast<std::size_t>(gateway)].public_key.bytes});
    }));
    ++robot_counts.at(
        static_cast<std::size_t>(robot::rank_gateways(robot_key, gateways, placements)[0]));
  }
  for (std::size_t index = 0; index < robot_counts.size(); ++index) {
    EXPECT_NEAR(robot_counts.at(index), 1000.0 * placements[index].weight, 200);
  }
}

TEST(RendezvousTest, RobotsStartAtGatewaysByTheWeightsOfTheirList) {
  ListedFleet fleet{{.robot_count = 40, .gateway_count = 2}};
  GatewayList list = fleet.make_next_list();
  list.entries[1].attributes = {"weight=1000"};
  fleet.publish_everywhere(sign_test_list(list));
  fleet.run_for(3s);
  for (std::size_t index = 0; index < fleet.robots.size(); ++index) {
    fleet.robots[index].config.first_epoch += 1000;
    fleet.start_robot(index);
  }
  fleet.run_for(300ms);
  EXPECT_GE(std::ranges::count(fleet.robots, 1U, &TestRobot::get_gateway_index), 39);
}

}  // namespace
}  // namespace mpdgram::membership
