#include "connection/connection_fixture.h"
#include "core/connection/packet_options.h"

namespace mpdgram::connection {
namespace {

/// Returns true for the packets that path management sends.
bool is_control_packet(const LinkPacket& packet) {
  wire::TransferOptions transfer_options;
  return !scan_options(packet.get_view().options, transfer_options).has_transfer_options;
}

/// Runs every control exchange once, and expects each to complete within a second.
void run_control_exchanges(ConnectionPair& pair) {
  Connection& robot = *pair.robot.connection;
  Connection& gateway = *pair.gateway.connection;
  const SocketAddress address = parse_ip_address("203.0.113.1").value();
  pair.set_path(1);
  gateway.advertise_addresses(pair.now, {&address, 1});
  ASSERT_TRUE(pair.wait_for_agreement(2));
  pair.set_path(1, 1);
  pair.advance_time(20ms);
  pair.set_path(1, 7);
  gateway.advertise_addresses(pair.now, {});
  ASSERT_TRUE(pair.wait_for_agreement(2));
  pair.advance_time(400ms);
  ASSERT_TRUE(pair.wait_for_agreement(2, 0s));

  pair.remove_path(1);
  ASSERT_TRUE(pair.wait_for_agreement(1));
  pair.advance_time(100ms);
  pair.set_path(1);
  ASSERT_TRUE(pair.wait_for_agreement(2));

  const std::uint16_t new_port = ++pair.links[0].nat_port;
  robot.set_profile(pair.now, Profile::low_latency);
  gateway.send_message(pair.now, wire::MoveRequest{wire::MoveCause::imbalance, {7}});
  pair.count_missed_datagrams(40);
  ASSERT_EQ(pair.get_path_statistics(pair.gateway, 0).remote_address.port, new_port);
  ASSERT_EQ(gateway.get_statistics(pair.now).profile, Profile::low_latency);
  ASSERT_EQ(robot.get_statistics(pair.now).max_payload_size, kMaxPayloadSize);
  ASSERT_EQ(robot.get_move_request(), (wire::MoveRequest{wire::MoveCause::imbalance, {7}}));
  ASSERT_TRUE(pair.wait_for_agreement(2, 0s));

  gateway.close(pair.now, ResetReason::drained);
  ASSERT_TRUE(pair.wait_until([&] { return robot.is_closed() && gateway.is_closed(); }, 1s));
  ASSERT_EQ(robot.get_reset_reason(), ResetReason::drained);
}

/// Repeats the exchanges, applying `fault` to each control packet in turn.
void test_each_control_packet(
    const std::function<void(ConnectionPair&, const LinkPacket&)>& fault) {
  std::size_t packet_count = 1;
  for (std::size_t index = 0; index < packet_count && !testing::Test::HasFailure(); ++index) {
    SCOPED_TRACE(testing::Message{} << "control packet " << index);
    ConnectionPair pair;
    packet_count = 0;
    pair.filter = [&](const LinkPacket& packet) {
      const bool is_faulty = is_control_packet(packet) && packet_count++ == index;
      if (is_faulty) {
        fault(pair, packet);
      }
      return !is_faulty;
    };
    run_control_exchanges(pair);
  }
  EXPECT_GT(packet_count, 40U);
}

TEST(ControlLossTest, SurvivesLossOfEachControlPacket) {
  test_each_control_packet([](ConnectionPair& /*pair*/, const LinkPacket& /*packet*/) {});
}

TEST(ControlLossTest, SurvivesDuplicationOfEachControlPacket) {
  test_each_control_packet([](ConnectionPair& pair, const LinkPacket& packet) {
    for (const Duration delay : {15ms, 16ms, 300ms}) {
      pair.inject_packet(packet, delay);
    }
  });
}

TEST(ControlLossTest, SurvivesReorderingOfEachControlPacket) {
  for (const Duration delay : {40ms, 130ms, 300ms}) {
    test_each_control_packet(
        [&](ConnectionPair& pair, const LinkPacket& packet) { pair.inject_packet(packet, delay); });
  }
}

void make_random_change(ConnectionPair& pair) {
  const auto draw_below = [&](unsigned limit) {
    return static_cast<std::uint8_t>(pair.random.draw_integer() % limit);
  };
  const SocketAddress address{{203, 0, 113, draw_below(4)}, 0, AddressFamily::ipv4};
  switch (draw_below(6)) {
    case 0:
      pair.remove_path(1 + draw_below(2));
      break;
    case 1:
      pair.gateway.connection->advertise_addresses(pair.now, {&address, draw_below(2)});
      break;
    case 2:
      ++pair.links[draw_below(3)].nat_port;
      break;
    default:
      pair.set_path(draw_below(3), 1 + draw_below(kMaxPathPriority));
  }
}

/// Returns the longest time for which the two tables differ during `change_count` random changes.
Duration measure_longest_disagreement(double loss_ratio, int change_count) {
  ConnectionPair pair;
  pair.open_paths(3);
  for (std::size_t index = 0; index < 3; ++index) {
    pair.links[index] = {35ms - index * 13ms, 5ms, loss_ratio, loss_ratio};
  }
  Duration longest{};
  std::optional<TimePoint> start_time;
  const auto track_disagreement = [&] {
    longest = std::max(longest, pair.now - start_time.value_or(pair.now));
    start_time = pair.robot.table == pair.gateway.table
                     ? std::nullopt
                     : std::optional{start_time.value_or(pair.now)};
    return false;
  };
  for (int count = 0; count < change_count; ++count) {
    make_random_change(pair);
    pair.wait_until(track_disagreement, pair.random.draw_duration(1s));
  }
  pair.wait_until(track_disagreement, 5s);
  EXPECT_EQ(pair.robot.table, pair.gateway.table);
  EXPECT_EQ(pair.robot.connection->get_reset_reason(), std::nullopt);
  testing::Test::RecordProperty("longest_disagreement_ms", static_cast<int>(longest / 1ms));
  return longest;
}

TEST(ControlLossTest, TablesAgreeWithinOneSecondAtFivePercentLoss) {
  EXPECT_LT(measure_longest_disagreement(0.05, 5000) / 1ms, 1000);
}

TEST(ControlLossTest, TablesConvergeAtThirtyPercentLoss) {
  EXPECT_LT(measure_longest_disagreement(0.3, 2000) / 1ms, 5000);
}

}  // namespace
}  // namespace mpdgram::connection
