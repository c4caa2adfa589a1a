#include "connection/connection_fixture.h"
#include "core/connection/packet_options.h"

namespace mpdgram::connection {
namespace {

using PacketValidationTest = ConnectionFixture;

TEST_F(PacketValidationTest, EveryModifiedOrTruncatedPacketIsDropped) {
  filter = [&](const LinkPacket& packet) {
    for (std::size_t offset = 0; offset < std::min<std::size_t>(packet.bytes.size(), 200);
         ++offset) {
      LinkPacket copy = packet;
      copy.bytes[offset] ^= std::byte{1} << random.draw_integer() % 8;
      EXPECT_TRUE(deliver_packet(copy)) << "modified at " << offset;
      copy.bytes.resize(offset);
      EXPECT_TRUE(deliver_packet(copy)) << "truncated at " << offset;
    }
    return true;
  };
  open_paths(2);
  EXPECT_EQ(count_missed_datagrams(10), 0U);
  EXPECT_EQ(gateway.table_event_count, 3U);
}

TEST_F(PacketValidationTest, ReplayedPacketsChangeNothing) {
  record_packets();
  open_paths(3);
  count_missed_datagrams(10);
  set_path(1, 7);
  remove_path(2);
  advance_time(100ms);
  set_path(1, 2);
  set_path(2);
  advance_time(100ms);
  filter = {};
  advance_time(100ms);
  const std::size_t event_count = gateway.table_event_count;
  const TimePoint receive_time = gateway.connection->get_last_receive_time();
  now += 1us;
  for (const LinkPacket& packet : recorded_packets) {
    EXPECT_TRUE(deliver_packet(packet));
  }
  EXPECT_EQ(gateway.connection->get_last_receive_time(), receive_time);
  EXPECT_EQ(count_missed_datagrams(10), 0U);
  EXPECT_EQ(gateway.table_event_count, event_count);
  const auto dropped = gateway.connection->get_statistics(now).datagrams.dropped;
  EXPECT_GE(dropped[static_cast<std::size_t>(DropReason::replayed)], 10U);
}

TEST_F(PacketValidationTest, CopyFromRobotsOtherPortIsNoReplayUntilItIsRepeated) {
  open_paths(1);
  const auto count_replays = [this] {
    return gateway.connection->get_statistics(now)
        .datagrams.dropped[static_cast<std::size_t>(DropReason::replayed)];
  };
  for (const bool is_new_port_first : {true, false}) {
    std::optional<LinkPacket> copy;
    filter = [&](const LinkPacket& packet) {
      if (packet.is_uplink && packet.get_type() == PacketType::ack) {
        copy = packet;
      }
      return !copy;
    };
    ASSERT_TRUE(wait_until([&] { return copy.has_value(); }, 2s));
    LinkPacket original = *copy;
    ++original.route.remote.port;
    const std::uint64_t replay_count = count_replays();
    EXPECT_FALSE(deliver_packet(is_new_port_first ? original : *copy));
    EXPECT_TRUE(deliver_packet(is_new_port_first ? *copy : original));
    EXPECT_EQ(count_replays(), replay_count);
    EXPECT_TRUE(deliver_packet(*copy));
    EXPECT_EQ(count_replays(), replay_count + 1);
  }
  filter = {};
}

TEST_F(PacketValidationTest, JoinWithAnotherConnectionsKeysIsDropped) {
  record_packets(has_type(PacketType::request));
  open_paths(2);
  ConnectionPair other{{.seed = 2}};
  other.open_paths(1);
  EXPECT_EQ(other.deliver_packet(recorded_packets.at(0)), DropReason::unauthenticated);
  other.open_paths(2);
  EXPECT_EQ(other.gateway.table, gateway.table);
}

TEST_F(PacketValidationTest, DataPacketHasMpSeqAndTheBudgetedOverhead) {
  open_paths(2);
  record_packets(has_type(PacketType::data));
  for (std::uint64_t sequence = 0; sequence < 10; ++sequence) {
    send_datagram(robot, 1316);
    advance_time(50ms);
    EXPECT_EQ(recorded_packets.at(sequence).bytes.size(), 1316 + wire::kDataPacketOverhead);
    EXPECT_EQ(recorded_packets.at(sequence).find_option<wire::MpSeq>(), wire::MpSeq{sequence});
  }
}

TEST_F(PacketValidationTest, IgnoresUnknownOptionsAndThoseNotAllowedOnData) {
  open_paths(1);
  // A mandatory unknown option, and a mandatory Change of an unknown feature.
  edit_next_packet(has_type(PacketType::data),
                   append_options(wire::parse_hex("01 6402 01 22046301")));
  EXPECT_EQ(count_missed_datagrams(1), 0U);
  edit_next_packet(has_type(PacketType::ack), append_options(wire::parse_hex("6402 1e")));
  EXPECT_EQ(count_missed_datagrams(5), 0U);
  EXPECT_TRUE(recorded_packets.empty());
}

TEST(ScanOptionsTest, UnknownOptionReachesControlPlaneOnlyIfMandatory) {
  const auto has_control_options = [](const std::string& text) {
    wire::TransferOptions transfer_options;
    return scan_options(wire::parse_hex(text), transfer_options).has_control_options;
  };
  for (const char* text : {"1e", "6402", "7f03aa", "7b04 63aa"}) {
    EXPECT_FALSE(has_control_options(text)) << text;
    EXPECT_TRUE(has_control_options(std::string{"01"} + text)) << text;
  }
  for (const char* text : {"7d03 63", "2e03 63", "22046301"}) {
    EXPECT_TRUE(has_control_options(text)) << text;
  }
}

TEST_F(PacketValidationTest, MandatoryOptionFaultsResetTheSubflow) {
  const std::vector<std::pair<std::string, wire::ResetCause>> faults{
      {"01 6404aabb", {wire::ResetCode::mandatory_error, {100, 0xAA, 0xBB}}},
      {"01 01 6402", {wire::ResetCode::option_error, {1}}},
      {"00 00 00 01", {wire::ResetCode::option_error, {1}}}};
  for (const auto& [options, expected_cause] : faults) {
    open_paths(2);
    recorded_packets.clear();
    edit_next_packet(has_type(PacketType::ack), append_options(wire::parse_hex(options)));
    advance_time(1s);
    ASSERT_EQ(recorded_packets.size(), 1U) << options;
    EXPECT_EQ(recorded_packets[0].get_view().header.reset, expected_cause) << options;
  }
}

TEST_F(PacketValidationTest, DropsDatagramWithoutMpSeqOrWithUnknownSuboption) {
  open_paths(1);
  for (const auto& edit :
       {overwrite_option<wire::MpSeq>({}), append_options(wire::parse_hex("2e03 63"))}) {
    edit_next_packet(has_type(PacketType::data), edit);
    EXPECT_EQ(count_missed_datagrams(5), 1U);
  }
}

TEST_F(PacketValidationTest, CountsWireBytesPerPath) {
  std::array<subflow::TrafficCounter, 2> counters;
  filter = [&](const LinkPacket& packet) {
    if (packet.is_uplink) {
      ++counters.at(packet.link_index).packet_count;
      counters.at(packet.link_index).byte_count += packet.bytes.size() + 28;
    }
    return true;
  };
  open_paths(2);
  count_missed_datagrams(20);
  for (const std::size_t link_index : {0, 1}) {
    EXPECT_EQ(get_path_statistics(robot, link_index).packets_sent,
              counters[link_index].packet_count);
    EXPECT_EQ(get_path_statistics(robot, link_index).bytes_sent, counters[link_index].byte_count);
  }
  filter = [](const LinkPacket& /*packet*/) { return false; };
  advance_time(20ms);
  EXPECT_EQ(get_path_statistics(gateway, 1).bytes_received, counters[1].byte_count);
}

TEST(WraparoundTest, SubflowSequenceNumbersWrapOnBusyAndIdlePaths) {
  for (const Duration idle_time : {0s, 30s}) {
    ConnectionPair pair{{.initial_number = wire::kSequenceMask - 30}};
    pair.links[0].jitter = 5ms;
    pair.open_paths(1);
    pair.advance_time(idle_time);
    EXPECT_EQ(pair.count_missed_datagrams(50), 0U);
    EXPECT_EQ(pair.gateway.table.subflows.at(0).subflow_id, wire::kFirstSubflowId);
  }
}

}  // namespace
}  // namespace mpdgram::connection
