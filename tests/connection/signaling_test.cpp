#include "connection/connection_fixture.h"
#include "core/crypto/hash.h"

namespace mpdgram::connection {
namespace {

using SignalingTest = ConnectionFixture;

TEST(MultipathHmacTest, MessagesMatchTheTestVectors) {
  const auto compute_digest = [](const std::string& key, const HmacMessage& message) {
    const auto digest =
        crypto::compute_hmac(wire::parse_hex(key), {{message.data(), message.size()}});
    return wire::Bytes(digest.bytes.begin(), digest.bytes.begin() + 20);
  };
  const std::string key_a = "0001020304050607";
  const std::string key_b = "08090a0b0c0d0e0f";
  const wire::MpAddAddress addition{2, 0x11111111, parse_ip_address("192.0.2.3").value()};
  EXPECT_EQ(compute_digest(key_b + key_a, make_join_hmac_message(0x22222222, 0x11111111)),
            wire::parse_hex("401f881fd402f7c5d69dcb5a4c0bd51387c0bbd9"));
  EXPECT_EQ(compute_digest(key_a + key_b, make_join_hmac_message(0x11111111, 0x22222222)),
            wire::parse_hex("d7537770a96505fc52ef3cd1ff6632af8a95e320"));
  EXPECT_EQ(compute_digest(key_a + key_b, *make_address_hmac_message(addition)),
            wire::parse_hex("73622689d3a80b7312264984cacc60e69db3157f"));
  EXPECT_EQ(compute_digest(key_a + key_b,
                           *make_address_hmac_message(wire::MpRemoveAddress{2, 0x11111111})),
            wire::parse_hex("754aca269bac68331c1e1034e80e3ab5cbaa2de3"));
}

TEST(ControlInboxTest, ConfirmsLatestArrivalFirst) {
  ControlInbox inbox;
  const wire::Bytes priority = wire::encode_options(wire::MpPriority{1});
  inbox.queue_confirmation(3, wire::read_options(priority).at(0));
  inbox.queue_confirmation(2, wire::read_options(priority).at(0));
  EXPECT_EQ(wire::collect_bytes([&](auto& writer) { inbox.write_confirmations(writer); }),
            wire::parse_hex("2e1d00 2e0904000000000002 2e040901 2e0904000000000003 2e040901"));
  EXPECT_FALSE(inbox.has_confirmations());
}

TEST(ControlInboxTest, OrdersMessagesPerSubjectAcrossWraparound) {
  ControlInbox inbox;
  EXPECT_TRUE(inbox.accept_message({Subject::Kind::address, 1}, wire::kSequenceMask - 1));
  EXPECT_TRUE(inbox.accept_message({Subject::Kind::address, 1}, 1));
  EXPECT_FALSE(inbox.accept_message({Subject::Kind::address, 1}, 1));
  EXPECT_FALSE(inbox.accept_message({Subject::Kind::address, 1}, wire::kSequenceMask));
  EXPECT_TRUE(inbox.accept_message({Subject::Kind::address, 2}, 0));
}

TEST(PathSummaryTest, SenderRecoversFromExtremeValuesWithinSixSeconds) {
  using Kind = wire::LimitSummary::Kind;
  for (const Kind kind : {Kind::none, Kind::congested, Kind::policed}) {
    for (unsigned bits = 0; bits < 32; ++bits) {
      // Each bit selects the minimum or the maximum of one field.
      const auto select_value = [bits](unsigned index) {
        return (bits >> index & 1U) != 0 ? UINT32_MAX : 1;
      };
      ConnectionPair pair;
      pair.open_paths(1);
      const wire::PathSummary summary{.subflow_id = pair.gateway.table.subflows.at(0).subflow_id,
                                      .link = {select_value(0), select_value(1), 0,
                                               static_cast<std::uint16_t>(select_value(2))},
                                      .limit = {kind, select_value(3), select_value(4)}};
      pair.robot.connection->send_message(pair.now, wire::PathSummaries{{summary}});
      pair.advance_time(100ms);
      const std::size_t missed_count = pair.count_missed_datagrams(300, 1000);
      EXPECT_TRUE(missed_count > 0 || (bits & 1U) != 0) << "the summary had no effect";
      EXPECT_EQ(pair.count_missed_datagrams(100, 1000), 0U) << bits;
    }
  }
}

TEST_F(SignalingTest, StandbyPriorityAppliesInBothDirections) {
  open_paths(2);
  set_path(0, 1);
  ASSERT_TRUE(wait_for_agreement(2));
  EXPECT_EQ(count_missed_datagrams(50), 0U);
  EXPECT_EQ(get_path_statistics(robot, 0).datagrams_sent, 0U);
  EXPECT_EQ(get_path_statistics(gateway, 0).datagrams_sent, 0U);
}

TEST_F(SignalingTest, PriorityOfDeadSubflowConvergesAndSurvivesRejoin) {
  open_paths(2);
  links[1].set_loss_ratio(1);
  set_path(1, 9);
  ASSERT_TRUE(wait_for_agreement(2, 200ms));
  EXPECT_EQ(gateway.table.subflows[1].priority, 9);
  ASSERT_TRUE(wait_for_agreement(1, kSilentSubflowTimeout + 1s));
  links[1].set_loss_ratio(0);
  ASSERT_TRUE(wait_for_agreement(2));
  EXPECT_EQ(gateway.table.subflows[1].priority, 9);
}

TEST_F(SignalingTest, MessageIsConfirmedWhenEachPathWorksInOneDirection) {
  open_paths(2);
  links[0].uplink_loss_ratio = 1;
  links[1].downlink_loss_ratio = 1;
  set_path(0, 5);
  EXPECT_TRUE(wait_for_agreement(2, 500ms));
  advance_time(1s);
  record_packets(has_option<wire::MpPriority>());
  advance_time(2s);
  EXPECT_TRUE(recorded_packets.empty());
  EXPECT_FALSE(robot.connection->get_reset_reason());
}

TEST_F(SignalingTest, MessageIsConfirmedAfterEachPathHasWorkedInOneDirectionForTwoSeconds) {
  open_paths(2);
  links[0].uplink_loss_ratio = 1;
  links[1].downlink_loss_ratio = 1;
  advance_time(2s);
  set_path(0, 5);
  EXPECT_TRUE(wait_for_agreement(2));
  advance_time(5s);
  record_packets(has_option<wire::MpPriority>());
  advance_time(2s);
  EXPECT_TRUE(recorded_packets.empty());
  EXPECT_FALSE(robot.connection->get_reset_reason());
}

TEST_F(SignalingTest, LinkDownRemovesFirstSubflowAtOnce) {
  open_paths(2);
  record_packets(
      [](const LinkPacket& packet) { return packet.is_uplink && packet.link_index == 0; });
  remove_path(0);
  EXPECT_TRUE(wait_for_agreement(1, links[1].delay + 1ms));
  EXPECT_EQ(count_missed_datagrams(10), 0U);
  EXPECT_TRUE(recorded_packets.empty());
}

TEST_F(SignalingTest, AddressIdIsReusedOnlyAfterItsRemovalIsConfirmed) {
  open_paths(2);
  filter = std::not_fn(has_option<wire::MpConfirm>());
  remove_path(1);
  open_paths(2);
  EXPECT_EQ(gateway.table.subflows.at(1).address_id, 2);
  filter = {};
  advance_time(1s);
  open_paths(3);
  EXPECT_EQ(gateway.table.subflows.at(2).address_id, 1);
}

TEST_F(SignalingTest, PathTriesAdvertisedAddressesAndLeavesRemovedOne) {
  links[1].unreachable_address = describe_path(1).gateway_addresses.front();
  advertise_addresses({"203.0.113.1", "203.0.113.2"});
  open_paths(2);
  EXPECT_EQ(to_string(get_path_statistics(robot, 1).remote_address), "203.0.113.1:7000");
  advertise_addresses({"203.0.113.2"});
  advance_time(3s);
  ASSERT_TRUE(wait_for_agreement(2));
  EXPECT_EQ(to_string(get_path_statistics(robot, 1).remote_address), "203.0.113.2:7000");
}

TEST_F(SignalingTest, RelayedPathIgnoresAdvertisedAddresses) {
  PathDescription description = describe_path(1);
  description.is_relayed = true;
  links[1].unreachable_address = description.gateway_addresses.front();
  advertise_addresses({"203.0.113.1"});
  robot.connection->set_path(now, description);
  EXPECT_FALSE(wait_for_agreement(2, 10s));
}

TEST_F(SignalingTest, OnlyUnicastAddressesAreAdvertised) {
  advertise_addresses({"224.0.0.1", "255.255.255.255", "0.0.0.0", "ff02::1", "2001:db8::1"});
  open_paths(1);
  ASSERT_EQ(robot.table.gateway_addresses.size(), 1U);
  EXPECT_EQ(robot.table.gateway_addresses[0].address, parse_ip_address("2001:db8::1").value());
}

TEST(AddressTableTest, IgnoresKnownIdentifierUntilItIsRemoved) {
  AddressTable table;
  const PathTable::Address replacement{1, parse_ip_address("203.0.113.2").value()};
  EXPECT_TRUE(table.add_address({1, parse_ip_address("203.0.113.1").value()}));
  table.remove_address(2);
  EXPECT_FALSE(table.add_address(replacement));
  table.remove_address(1);
  EXPECT_TRUE(table.add_address(replacement));
}

TEST_F(SignalingTest, AddressOptionNeedsItsHmacDirectlyAfterIt) {
  open_paths(1);
  const PacketEditor separate_hmac = [](auto& /*header*/, wire::Bytes& options) {
    const auto parts = wire::read_options(options);
    options = wire::encode_options(parts.at(1), parts.at(0), parts.at(2));
  };
  advertise_addresses({"203.0.113.1"});
  for (const auto& edit :
       {overwrite_option<wire::MpHmac>({}),
        overwrite_option<wire::MpHmac>(wire::encode_options(wire::MpHmac{})), separate_hmac}) {
    filter = [&](LinkPacket& packet) {
      if (packet.find_option<wire::MpAddAddress>()) {
        edit_packet(packet, edit);
      }
      return true;
    };
    EXPECT_FALSE(wait_for_agreement(1));
  }
  filter = {};
  EXPECT_TRUE(wait_for_agreement(1));
}

TEST_F(SignalingTest, ConcurrentSettingsConvergeAndLaterOnesWin) {
  const auto expect_settings = [&](Profile profile, std::uint8_t weight) {
    advance_time(100ms);
    for (const Host* host : {&robot, &gateway}) {
      EXPECT_EQ(host->connection->get_statistics(now).profile, profile);
      EXPECT_EQ(host->connection->get_statistics(now).weight, weight);
    }
  };
  open_paths(1);
  robot.connection->set_profile(now, Profile::economy);
  robot.connection->set_weight(now, 2);
  gateway.connection->set_weight(now, 8);
  expect_settings(Profile::economy, 8);
  robot.connection->set_weight(now, 3);
  gateway.connection->set_profile(now, Profile::low_latency);
  expect_settings(Profile::low_latency, 3);
}

TEST_F(SignalingTest, AnswersUnknownControlMessageAndDoesNotApplyIt) {
  // An unknown subtype, and a Setting with an unknown kind, profile or critical field.
  const std::vector<std::pair<std::string, std::uint8_t>> messages{
      {"7d04 c801", 200},
      {"7d09 03 0407 0802 0c01", 3},
      {"7d07 03 0802 0c09", 3},
      {"7d0b 03 0401 0802 0c02 7e01", 3}};
  open_paths(1);
  std::uint8_t weight = 1;
  for (const auto& [text, expected_subtype] : messages) {
    const wire::Bytes unknown_option = wire::parse_hex(text);
    std::size_t transmission_count = 0;
    recorded_packets.clear();
    filter = [&](LinkPacket& packet) {
      if (packet.is_uplink && has_option<wire::MpSeq>()(packet)) {
        ++transmission_count;
        const wire::Bytes sequence = wire::encode_options(*packet.find_option<wire::MpSeq>());
        edit_packet(packet, [&](wire::PacketHeader& header, wire::Bytes& options) {
          options = sequence;
          append_options(unknown_option)(header, options);
        });
      } else if (has_option<wire::MpConfirm>()(packet)) {
        recorded_packets.push_back(packet);
      }
      return true;
    };
    robot.connection->set_weight(now, ++weight);
    advance_time(1s);

    EXPECT_EQ(transmission_count, 1U) << text;
    ASSERT_EQ(recorded_packets.size(), 1U) << text;
    const auto confirm = *recorded_packets[0].find_option<wire::MpConfirm>();
    const wire::Bytes group{confirm.options.begin(), confirm.options.end()};
    EXPECT_EQ(wire::decode_control_option(wire::read_options(group).at(1)),
              wire::ControlOption{wire::UnsupportedMessage{expected_subtype}});
    EXPECT_EQ(gateway.connection->get_statistics(now).profile, Profile::resilient);
    EXPECT_EQ(gateway.connection->get_statistics(now).weight, 1);
    filter = {};
  }
}

TEST_F(SignalingTest, ReportsRttRarely) {
  record_packets(has_option<wire::MpRtt>());
  advance_time(60s);
  ASSERT_EQ(recorded_packets.size(), 4U);
  EXPECT_NEAR(recorded_packets.back().find_option<wire::MpRtt>()->rtt_ms, 30, 2);
}

}  // namespace
}  // namespace mpdgram::connection
