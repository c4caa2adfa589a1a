#include <set>

#include "connection/connection_fixture.h"

namespace mpdgram::connection {
namespace {

using JoinTest = ConnectionFixture;

TEST_F(JoinTest, OpensSubflowsAndCarriesDatagramsBothWays) {
  open_paths(3);
  const std::vector<PathTable::Subflow> expected_subflows{{8, 0, 3}, {9, 1, 3}, {10, 2, 3}};
  EXPECT_EQ(gateway.table.subflows, expected_subflows);
  EXPECT_EQ(count_missed_datagrams(50), 0U);
}

TEST(ConnectionSizeTest, ThreeSubflowsNeedAtMost16KiBBesidesTheTransfer) {
  EXPECT_LE(sizeof(Connection) - sizeof(Transfer) + 3 * sizeof(MultipathSubflow), 16U * 1024);
}

TEST_F(JoinTest, SendsNeitherJoinNorDataBeforeFourthPacket) {
  links[0].downlink_loss_ratio = 1;
  record_packets();
  set_path(1);
  EXPECT_TRUE(send_datagram(robot));
  advance_time(1s);
  EXPECT_TRUE(gateway.connection->is_established());
  EXPECT_FALSE(robot.connection->is_established());
  EXPECT_TRUE(std::ranges::none_of(recorded_packets, has_type(PacketType::request)));
  links[0].downlink_loss_ratio = 0;
  EXPECT_TRUE(wait_for_agreement(2));
}

TEST(InitCookieTest, IsEchoedUntilTheSubflowOpens) {
  ConnectionPair pair{{.init_cookie = wire::parse_hex("c00c1e")}};
  pair.links[0].uplink_loss_ratio = 1;
  pair.filter = [&](const LinkPacket& packet) {
    const auto cookie = wire::find_option(packet.get_view().options, wire::OptionType::init_cookie);
    EXPECT_EQ(cookie.has_value(), packet.is_uplink && !pair.robot.connection->is_established());
    return true;
  };
  pair.advance_time(300ms);
  pair.links[0].uplink_loss_ratio = 0;
  pair.open_paths(1);
}

TEST_F(JoinTest, GatewayLearnsSanitizedNameAndInitialPriority) {
  open_paths(1);
  PathDescription description = describe_path(1);
  description.name = "m\xC3\xB3\x1B\xFF" + std::string(58, 'x') + "\xC3\xB3";
  description.priority = 1;
  robot.connection->set_path(now, description);
  ASSERT_TRUE(wait_until([&] { return gateway.table.subflows.size() == 2; }, 1s));
  const PathStatistics path = gateway.connection->get_statistics(now).paths.at(1);
  EXPECT_EQ(path.name, "m\xC3\xB3??" + std::string(58, 'x'));
  EXPECT_EQ(path.priority, 1);
}

TEST_F(JoinTest, PathsBeyondTheSubflowLimitWaitForFreeSlot) {
  for (std::size_t link_index = 0; link_index <= kMaxSubflows; ++link_index) {
    set_path(link_index);
  }
  ASSERT_TRUE(wait_for_agreement(kMaxSubflows));
  EXPECT_EQ(get_path_statistics(robot, kMaxSubflows).status, PathStatus::joining);
  remove_path(3);
  EXPECT_TRUE(wait_for_agreement(kMaxSubflows));
}

TEST_F(JoinTest, DeadPathIsRetriedCheaplyAndWithoutLimit) {
  links[1].set_loss_ratio(1);
  set_path(1);
  advance_time(10s);
  std::size_t byte_count = 0;
  filter = [&](const LinkPacket& packet) {
    byte_count += packet.link_index == 1 ? packet.bytes.size() + 28 : 0;
    return true;
  };
  advance_time(100s);
  EXPECT_LT(byte_count / 100, 120U);
  links[1].set_loss_ratio(0);
  EXPECT_TRUE(wait_for_agreement(2, 2s));
}

TEST_F(JoinTest, SilentSubflowStaysOpenAndIsThenReplaced) {
  open_paths(2);
  const PathTable initial_table = robot.table;
  links[1].set_loss_ratio(1);
  advance_time(kSilentSubflowTimeout - 2s);
  EXPECT_EQ(robot.table, initial_table);
  EXPECT_TRUE(wait_for_agreement(1, 3s));
  links[1].set_loss_ratio(0);
  EXPECT_TRUE(wait_for_agreement(2));
}

TEST_F(JoinTest, JoinsOverPathWithLongRtt) {
  links[1].delay = 600ms;
  set_path(1);
  EXPECT_TRUE(wait_for_agreement(2, 3s));
}

TEST_F(JoinTest, PathThatDiesInPartOpenLeavesGatewayTableWithinOneSecond) {
  set_path(1);
  filter = [&](const LinkPacket& packet) {
    return packet.link_index == 0 || packet.is_uplink || packet.get_type() == PacketType::response;
  };
  ASSERT_TRUE(wait_until([&] { return gateway.table.subflows.size() == 2; }, 1s));
  EXPECT_TRUE(wait_for_agreement(1));
}

TEST_F(JoinTest, AbandonedJoinLeavesNoTraceAtGateway) {
  open_paths(1);
  set_path(1);
  advance_time(20ms);
  remove_path(1);
  EXPECT_EQ(gateway.connection->get_statistics(now).paths.size(), 1U);
  record_packets([](const LinkPacket& packet) { return packet.link_index == 1; });
  advance_time(10s);
  EXPECT_TRUE(recorded_packets.empty());
  EXPECT_TRUE(wait_for_agreement(1, 0s));
}

TEST_F(JoinTest, FlappingPastIdentifierWraparoundExhaustsNothing) {
  open_paths(1);
  // Each join takes the next identifier outside the first subflow's slot.
  for (int count = 0; count < 57'200; ++count) {
    set_path(1);
    remove_path(1);
  }
  record_packets(has_type(PacketType::request));
  constexpr std::size_t kJoinCount = 600;
  for (std::size_t count = 0; count < kJoinCount; ++count) {
    set_path(1);
    ASSERT_TRUE(wait_for_agreement(2));
    ASSERT_NE(robot.table.subflows[0].subflow_id, 0);
    remove_path(1);
  }
  EXPECT_GT(recorded_packets.front().get_view().header.source_port,
            recorded_packets.back().get_view().header.source_port);
  std::set<std::uint64_t> initial_numbers;
  for (const LinkPacket& packet : recorded_packets) {
    initial_numbers.insert(packet.get_view().header.sequence_number);
  }
  EXPECT_EQ(initial_numbers.size(), kJoinCount);
}

struct JoinFault {
  std::string name;
  PacketPredicate predicate;
  ConnectionPair::PacketEditor edit;
  wire::ResetCode expected_code = wire::ResetCode::option_error;
};

void PrintTo(const JoinFault& fault, std::ostream* stream) { *stream << fault.name; }

std::vector<JoinFault> list_join_faults() {
  const auto is_request = has_type(PacketType::request);
  const auto is_response = has_type(PacketType::response);
  const auto is_join_ack = has_option<wire::MpHmac>();
  const auto corrupt_hmac = overwrite_option<wire::MpHmac>(wire::encode_options(wire::MpHmac{}));
  const wire::MpKey wrong_key{1, wire::KeyType::plain_text, wire::KeyData(wire::kPlainTextKeySize)};
  return {{"RequestWithoutJoin", is_request, overwrite_option<wire::MpJoin>({})},
          {"UnknownConnectionIdentifier", is_request,
           overwrite_option<wire::MpJoin>(wire::encode_options(wire::MpJoin{1, 99, 0}))},
          {"OtherMultipathVersion", is_request,
           [](auto& /*header*/, auto& options) { options.at(3) = std::byte{0x10}; }},
          {"OtherServiceCode", is_request,
           [](auto& header, auto& /*options*/) { header.service_code = 1; },
           wire::ResetCode::bad_service_code},
          {"UnknownMandatoryOption", is_request, append_options(wire::parse_hex("01 6402")),
           wire::ResetCode::mandatory_error},
          {"ResponseWithoutHmac", is_response, overwrite_option<wire::MpHmac>({})},
          {"ResponseWithWrongHmac", is_response, corrupt_hmac},
          {"AckWithoutHmac", is_join_ack, overwrite_option<wire::MpHmac>({})},
          {"AckWithWrongHmac", is_join_ack, corrupt_hmac},
          {"AckWithWrongCookie", is_join_ack,
           [](auto& /*header*/, auto& options) { options.at(2) ^= std::byte{1}; },
           wire::ResetCode::bad_init_cookie},
          {"AckWithWrongKey", is_join_ack, append_options(wire::encode_options(wrong_key))}};
}

class FaultyJoinTest : public ConnectionFixture, public testing::WithParamInterface<JoinFault> {};

TEST_P(FaultyJoinTest, ResetsOnlyThatSubflow) {
  open_paths(1);
  edit_next_packet(GetParam().predicate, GetParam().edit);
  set_path(1);
  ASSERT_TRUE(wait_for_agreement(2));
  ASSERT_EQ(recorded_packets.size(), 1U);
  EXPECT_EQ(recorded_packets[0].get_view().header.reset.code, GetParam().expected_code);
  EXPECT_EQ(robot.table.subflows[0].subflow_id, wire::kFirstSubflowId);
  EXPECT_EQ(robot.table.subflows[1].subflow_id, wire::kFirstSubflowId + 2);
}

INSTANTIATE_TEST_SUITE_P(Faults, FaultyJoinTest, testing::ValuesIn(list_join_faults()),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace mpdgram::connection
