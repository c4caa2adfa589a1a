#include "core/connection/termination.h"
#include "connection/connection_fixture.h"
#include "core/connection/packet_options.h"

namespace mpdgram::connection {
namespace {

class TerminationTest : public ConnectionFixture {
 protected:
  bool wait_until_closed(Duration timeout) {
    return wait_until(
        [&] { return robot.connection->is_closed() && gateway.connection->is_closed(); }, timeout);
  }

  [[nodiscard]] std::ptrdiff_t count_packets(const PacketPredicate& predicate) const {
    return std::ranges::count_if(recorded_packets, predicate);
  }

  [[nodiscard]] std::ptrdiff_t count_resets(wire::ResetCode code) const {
    return count_packets(
        [&](const LinkPacket& packet) { return packet.get_view().header.reset.code == code; });
  }
};

TEST_F(TerminationTest, RobotClosesEverySubflow) {
  open_paths(3);
  record_packets();
  robot.connection->close(now, ResetReason::closed);
  ASSERT_TRUE(wait_until_closed(31ms));
  EXPECT_EQ(count_packets(has_option<wire::MpClose>(PacketType::close)), 3);
  EXPECT_EQ(count_resets(wire::ResetCode::closed), 3);
  EXPECT_EQ(robot.connection->get_reset_reason(), ResetReason::closed);
  EXPECT_EQ(gateway.connection->get_reset_reason(), ResetReason::closed_by_peer);
}

TEST_F(TerminationTest, GatewayRequestsCloseAndDeadSubflowDoesNotDelayIt) {
  open_paths(2);
  links[0].set_loss_ratio(1);
  record_packets();
  gateway.connection->close(now, ResetReason::drained);
  advance_time(1ms);
  EXPECT_EQ(count_packets(has_option<wire::MpClose>(PacketType::close_request)), 2);
  EXPECT_TRUE(wait_until_closed(45ms));
  EXPECT_EQ(robot.connection->get_reset_reason(), ResetReason::drained);
}

TEST_F(TerminationTest, SimultaneousCloseCompletes) {
  open_paths(2);
  robot.connection->close(now, ResetReason::closed);
  gateway.connection->close(now, ResetReason::closed);
  EXPECT_TRUE(wait_until_closed(31ms));
}

TEST_F(TerminationTest, UnansweredCloseEndsInBoundedTimeAndAdmitsNoJoin) {
  open_paths(1);
  links[0].set_loss_ratio(1);
  record_packets(has_type(PacketType::response));
  gateway.connection->close(now, ResetReason::closed);
  set_path(1);
  EXPECT_TRUE(wait_until([&] { return gateway.connection->is_closed(); }, kCloseTimeout));
  EXPECT_TRUE(recorded_packets.empty());
  EXPECT_EQ(gateway.connection->get_next_timeout(), kNever);
}

TEST_F(TerminationTest, FastCloseResetsEverySubflowAndCarriesTheReason) {
  open_paths(3);
  record_packets();
  gateway.connection->abort(now, ResetReason::revoked);
  ASSERT_TRUE(wait_until_closed(16ms));
  EXPECT_EQ(count_packets(has_option<wire::MpFastClose>(PacketType::reset)), 6);
  EXPECT_EQ(count_resets(wire::ResetCode::abrupt_termination), 6);
  EXPECT_EQ(robot.connection->get_reset_reason(), ResetReason::revoked);
}

TEST_F(TerminationTest, FastCloseWorksInPartOpen) {
  advance_time(1ms);
  robot.connection->abort(now, ResetReason::closed);
  EXPECT_TRUE(wait_until_closed(16ms));
}

TEST_F(TerminationTest, CloseWithWrongKeyEndsOnlyTheSubflow) {
  open_paths(1);
  const wire::MpClose option{wire::KeyData(wire::kPlainTextKeySize)};
  edit_next_packet(has_type(PacketType::close),
                   overwrite_option<wire::MpClose>(wire::encode_options(option)));
  robot.connection->close(now, ResetReason::closed);
  advance_time(100ms);
  EXPECT_TRUE(gateway.table.subflows.empty());
  EXPECT_EQ(gateway.connection->get_reset_reason(), std::nullopt);
}

TEST_F(TerminationTest, ResetOfOneJoinLeavesOtherSubflows) {
  open_paths(1);
  edit_next_packet(
      has_type(PacketType::response), [](wire::PacketHeader& header, wire::Bytes& options) {
        header.type = PacketType::reset;
        header.reset = {wire::ResetCode::too_busy};
        options = wire::encode_options(wire::MpFastClose{wire::KeyData(wire::kPlainTextKeySize)});
      });
  open_paths(2);
  EXPECT_EQ(robot.table.subflows[0].subflow_id, wire::kFirstSubflowId);
  EXPECT_EQ(robot.table.subflows[1].subflow_id, wire::kFirstSubflowId + 2);
}

TEST_F(TerminationTest, EndThatTimesOutTellsItsPeer) {
  open_paths(1);
  links[0].uplink_loss_ratio = 1;
  ASSERT_TRUE(wait_until_closed(kConnectionTimeout + 31ms));
  EXPECT_EQ(robot.connection->get_reset_reason(), ResetReason::timeout);
  EXPECT_EQ(gateway.connection->get_reset_reason(), ResetReason::timeout);
}

TEST_F(TerminationTest, PathManagementAloneDoesNotKeepConnectionAlive) {
  open_paths(1);
  filter = [](const LinkPacket& packet) {
    wire::TransferOptions options;
    return !scan_options(packet.get_view().options, options).has_transfer_options;
  };
  const TimePoint deadline = now + kTransferTimeout + 100ms;
  for (std::uint8_t weight = 1; now < deadline; ++weight) {
    robot.connection->set_weight(now, weight);
    advance_time(100ms);
  }
  EXPECT_EQ(robot.connection->get_reset_reason(), ResetReason::timeout);
  EXPECT_EQ(gateway.connection->get_reset_reason(), ResetReason::timeout);
}

TEST_F(TerminationTest, OutagesUnderThreeSecondsCauseNoReset) {
  links[0].delay = 50ms;
  for (int count = 0; count < 100; ++count) {
    advance_time(2s + random.draw_duration(5s));
    links[0].set_loss_ratio(1);
    if (count % 2 == 0) {
      remove_path(0);
    }
    advance_time(2990ms);
    links[0].set_loss_ratio(0);
    set_path(0);
  }
  advance_time(2s);
  EXPECT_TRUE(wait_for_agreement(1));
  EXPECT_EQ(count_missed_datagrams(10), 0U);
}

TEST_F(TerminationTest, LossOfFirstPathBeforeEstablishmentEndsTheConnection) {
  set_path(1);
  remove_path(0);
  EXPECT_TRUE(robot.connection->is_closed());
}

TEST_F(TerminationTest, ResumedProcessIsNotRevivedByQueuedPacket) {
  open_paths(1);
  record_packets(has_type(PacketType::data));
  send_datagram(robot);
  now += kConnectionTimeout;
  EXPECT_TRUE(deliver_packet(recorded_packets.at(0)));
  EXPECT_EQ(gateway.connection->get_reset_reason(), ResetReason::timeout);
}

TEST_F(TerminationTest, ResumedProcessNeitherReceivesNorSends) {
  open_paths(1);
  now += kConnectionTimeout;
  EXPECT_FALSE(gateway.connection->receive(now));
  EXPECT_EQ(gateway.connection->get_reset_reason(), ResetReason::timeout);
  EXPECT_EQ(send_datagram(robot), RefusalReason::not_connected);
}

}  // namespace
}  // namespace mpdgram::connection
