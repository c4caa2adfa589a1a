#include "core/subflow/state_machine.h"

#include <gtest/gtest.h>

#include "wire/wire_test_support.h"

namespace mpdgram::subflow {
namespace {

using namespace std::chrono_literals;
using wire::PacketType;

struct SentPacket {
  NumberedPacket numbers;
  wire::Bytes options;
  wire::ResetCause reset;
};

/// Two state machines after the gateway has received the robot's first Request.
class StateMachineTest : public testing::Test {
 protected:
  static SentPacket build_packet(StateMachine& sender, const ControlPacket& packet) {
    SequenceState& sequence = sender.get_sequence();
    const bool has_features =
        packet.type <= PacketType::response || sender.get_state() == State::part_open;
    return {{packet.type, sequence.allocate_number(),
             packet.acknowledgement_number.value_or(sequence.get_history().get_greatest())},
            has_features ? wire::collect_bytes(
                               [&](auto& writer) { sender.get_features().write_options(writer); })
                         : wire::Bytes{},
            packet.reset};
  }

  SentPacket poll_packet(StateMachine& sender) {
    return build_packet(sender, sender.poll_packet(now).value());
  }

  bool deliver_packet(StateMachine& receiver, const SentPacket& packet) const {
    if (!receiver.accept_packet(now, packet.numbers)) {
      return false;
    }
    if (!packet.options.empty()) {
      receiver.handle_features(packet.numbers, packet.options);
    }
    receiver.advance_state(now, packet.numbers);
    return true;
  }

  StateMachine accept_request() {
    const SentPacket request = poll_packet(robot);
    SequenceState sequence{9000, 9000};
    sequence.start_receiving(request.numbers.number);
    auto machine = StateMachine::start_respond(now, sequence, {false, CongestionKind::ccid2});
    machine.handle_features(request.numbers, request.options);
    machine.advance_state(now, request.numbers);
    return machine;
  }

  void open_subflow() {
    deliver_packet(robot, poll_packet(gateway));
    deliver_packet(gateway, poll_packet(robot));
    deliver_packet(robot, build_packet(gateway, {PacketType::ack}));
  }

  static void skip_window(StateMachine& sender) {
    for (std::uint64_t count = 0; count < kSequenceWindow; ++count) {
      sender.get_sequence().allocate_number();
    }
  }

  TimePoint now;
  StateMachine robot = StateMachine::start_request(100, {true, CongestionKind::ccid2}, 100ms);
  StateMachine gateway = accept_request();
};

TEST_F(StateMachineTest, HandshakePassesThroughPartOpenAndMeasuresRtt) {
  const SentPacket response = poll_packet(gateway);
  now += 30ms;
  deliver_packet(robot, response);
  EXPECT_EQ(robot.get_state(), State::part_open);
  EXPECT_EQ(robot.get_handshake_rtt(), 30ms);
  now += 10ms;
  deliver_packet(gateway, poll_packet(robot));
  EXPECT_EQ(gateway.get_state(), State::open);
  EXPECT_EQ(gateway.get_handshake_rtt(), 40ms);
  deliver_packet(robot, build_packet(gateway, {PacketType::data}));
  EXPECT_EQ(robot.get_state(), State::open);
  EXPECT_EQ(robot.get_next_timeout(), kNever);
}

TEST_F(StateMachineTest, GatewayAnswersEachRequestAndHasNoTimer) {
  const SentPacket first_response = poll_packet(gateway);
  EXPECT_EQ(gateway.get_next_timeout(), kNever);
  now = robot.get_next_timeout();
  deliver_packet(gateway, poll_packet(robot));
  const SentPacket second_response = poll_packet(gateway);
  EXPECT_EQ(second_response.numbers.number, first_response.numbers.number + 1);
  EXPECT_EQ(second_response.numbers.acknowledgement_number, 101U);
  EXPECT_EQ(second_response.options, first_response.options);
}

TEST_F(StateMachineTest, RetransmissionBacksOffToCap) {
  std::vector<Duration> intervals;
  while (intervals.size() < 12) {
    intervals.push_back(robot.get_next_timeout() - now);
    now += intervals.back();
    EXPECT_EQ(poll_packet(robot).numbers.type, PacketType::request);
  }
  std::vector<Duration> expected_intervals(8, 100ms);
  expected_intervals.emplace_back(200ms);
  expected_intervals.resize(12, 400ms);
  EXPECT_EQ(intervals, expected_intervals);
}

TEST_F(StateMachineTest, UnexpectedPacketInRequestIsPacketError) {
  EXPECT_FALSE(deliver_packet(robot, build_packet(gateway, {PacketType::sync})));
  const SentPacket reset = poll_packet(robot);
  EXPECT_EQ(reset.reset, (wire::ResetCause{wire::ResetCode::packet_error, {8}}));
  EXPECT_EQ(reset.numbers.acknowledgement_number, 0U);
}

TEST_F(StateMachineTest, DataInRespondGetsSync) {
  deliver_packet(robot, poll_packet(gateway));
  EXPECT_FALSE(deliver_packet(gateway, build_packet(robot, {PacketType::data})));
  EXPECT_EQ(poll_packet(gateway).numbers.type, PacketType::sync);
}

TEST_F(StateMachineTest, UnexpectedTypeGetsSync) {
  open_subflow();
  for (const auto type : {PacketType::request, PacketType::response, PacketType::close_request}) {
    now += 1s;
    const SentPacket packet = build_packet(robot, {type});
    EXPECT_FALSE(deliver_packet(gateway, packet));
    const NumberedPacket sync = poll_packet(gateway).numbers;
    EXPECT_EQ(sync.type, PacketType::sync);
    EXPECT_EQ(sync.acknowledgement_number, packet.numbers.number);
  }
  EXPECT_EQ(gateway.get_state(), State::open);
}

TEST_F(StateMachineTest, OneSyncExchangeRecoversFromTwoWayBlackhole) {
  open_subflow();
  skip_window(robot);
  skip_window(gateway);
  EXPECT_FALSE(deliver_packet(gateway, build_packet(robot, {PacketType::data})));
  const SentPacket sync = poll_packet(gateway);
  EXPECT_TRUE(deliver_packet(robot, sync));
  EXPECT_TRUE(deliver_packet(robot, build_packet(gateway, {PacketType::data})));
  const SentPacket sync_ack = poll_packet(robot);
  EXPECT_EQ(sync_ack.numbers.acknowledgement_number, sync.numbers.number);
  EXPECT_TRUE(deliver_packet(gateway, sync_ack));
  EXPECT_TRUE(deliver_packet(gateway, build_packet(robot, {PacketType::ack})));
  EXPECT_TRUE(deliver_packet(robot, build_packet(gateway, {PacketType::ack})));
}

TEST_F(StateMachineTest, StaleAcknowledgementRecoversFromOneWayBlackhole) {
  open_subflow();
  skip_window(robot);
  EXPECT_FALSE(deliver_packet(robot, build_packet(gateway, {PacketType::ack})));
  EXPECT_TRUE(deliver_packet(gateway, poll_packet(robot)));
  EXPECT_TRUE(deliver_packet(gateway, build_packet(robot, {PacketType::data})));
  EXPECT_TRUE(deliver_packet(robot, build_packet(gateway, {PacketType::ack})));
}

TEST_F(StateMachineTest, LimitsSyncsToEightPerSecond) {
  open_subflow();
  skip_window(robot);
  int sync_count = 0;
  for (const TimePoint end = now + 1s; now < end; now += 1ms) {
    deliver_packet(gateway, build_packet(robot, {PacketType::data}));
    sync_count += gateway.poll_packet(now) ? 1 : 0;
  }
  EXPECT_EQ(sync_count, 8);
}

TEST_F(StateMachineTest, InvalidSyncGetsNoReply) {
  open_subflow();
  EXPECT_FALSE(deliver_packet(gateway, build_packet(robot, {PacketType::sync, 1})));
  EXPECT_FALSE(gateway.poll_packet(now));
}

TEST_F(StateMachineTest, InvalidResetGetsSyncThatAcknowledgesGreatestReceived) {
  open_subflow();
  EXPECT_FALSE(deliver_packet(gateway, build_packet(robot, {PacketType::reset, 1})));
  EXPECT_EQ(poll_packet(gateway).numbers.acknowledgement_number, 101U);
  EXPECT_EQ(gateway.get_state(), State::open);
}

TEST_F(StateMachineTest, IgnoresReorderedFeatureOptions) {
  open_subflow();
  SentPacket earlier = build_packet(robot, {PacketType::ack});
  SentPacket later = build_packet(robot, {PacketType::ack});
  earlier.options = wire::parse_hex("2009 03 000000000100");
  later.options = wire::parse_hex("2009 03 000000000200");
  deliver_packet(gateway, later);
  deliver_packet(gateway, earlier);
  EXPECT_EQ(gateway.get_features().get_peer_sequence_window(), 0x200U);
  EXPECT_EQ(poll_packet(gateway).numbers.type, PacketType::ack);
  EXPECT_FALSE(gateway.poll_packet(now + 10s));
}

TEST_F(StateMachineTest, RetransmitsCloseRequestAndCloseUntilReset) {
  open_subflow();
  gateway.close();
  EXPECT_EQ(poll_packet(gateway).numbers.type, PacketType::close_request);
  now = gateway.get_next_timeout();
  deliver_packet(robot, poll_packet(gateway));
  EXPECT_EQ(poll_packet(robot).numbers.type, PacketType::close);
  now = robot.get_next_timeout();
  deliver_packet(gateway, poll_packet(robot));
  const SentPacket reset = poll_packet(gateway);
  EXPECT_EQ(reset.reset.code, wire::ResetCode::closed);
  deliver_packet(robot, reset);
  EXPECT_TRUE(robot.is_finished());
  EXPECT_TRUE(gateway.is_finished());
}

}  // namespace
}  // namespace mpdgram::subflow
