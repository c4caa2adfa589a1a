// The direction of UDP channels from the application, in virtual time.

#include "daemon/channel_fixture.h"
#include "daemon/channels/delivery_batch.h"
#include "daemon/channels/forward_host.h"

namespace mpdgram::daemon {
namespace {

using IngressTest = ChannelFixture;

TEST_F(IngressTest, ReportsImmediateAndLaterRefusals) {
  config.has_header = true;
  const SocketAddress address = open_channel();
  send_request(address, "accepted");
  refusal_reason = RefusalReason::would_block;
  send_request(address, "refused");
  EXPECT_THAT(read_texts(), ElementsAre(encode_refusal("would_block", 1, 1)));

  OutcomeReport report{.count = 5, .outcome = Outcome::refused};
  report.first_token = encode_token({PortKind::client});
  get_ports().handle_event({.detail = report}, "r0");
  report.count = 1;
  report.first_token = accepted_token;
  get_ports().handle_event({.detail = report}, "r0");
  run_for(1s);
  EXPECT_THAT(read_texts(), ElementsAre(encode_refusal("expired", 1, 1)));
}

TEST_F(IngressTest, RefusalNoticeHasTotalIfEarlierOneIsLost) {
  config.has_header = true;
  const SocketAddress address = open_channel();
  refusal_reason = RefusalReason::would_block;
  network.is_discarding = true;
  send_request(address, "refused");
  run_for(20ms);
  network.is_discarding = false;
  send_request(address, "refused");
  run_for(2s);
  EXPECT_THAT(read_texts(), ElementsAre(encode_refusal("would_block", 1, 2)));
}

TEST_F(IngressTest, RefusalsForFullSocketAreReportedOnceAsSum) {
  config.has_header = true;
  const SocketAddress address = open_channel();
  refusal_reason = RefusalReason::would_block;
  fill_application();
  for (int count = 0; count < 3; ++count) {
    send_request(address, "refused");
    run_for(20ms);
  }
  read_texts();
  run_for(2s);
  EXPECT_THAT(read_texts(), ElementsAre(encode_refusal("would_block", 3, 3)));
}

TEST_F(IngressTest, PendingInputIncludesHeldBurstAndWholeSocket) {
  config.listen = make_address("127.0.0.1", 5000);
  open_channel();
  const auto send_datagrams = [this](int count) {
    for (int index = 0; index < count; ++index) {
      network.send_to_daemon(kApplicationAddress, *config.listen, "command");
    }
  };
  send_datagrams(2);
  get_ports().handle_readable(0);
  ASSERT_THAT(sent_texts, IsEmpty());
  send_datagrams(300);
  get_ports().offer_pending_input();
  EXPECT_EQ(sent_texts.size(), 302);
}

/// The channel of an operator that was started without a robot.
class SelectedPeerTest : public ChannelFixture {
 protected:
  void SetUp() override {
    ChannelFixture::SetUp();
    config.has_header = true;
    config.listen = make_address("127.0.0.1", 5000);
    auto host = network.open_host();
    workers.back().host = host.get();
    ASSERT_TRUE(add_udp_port(ports, {&config, 1}, nullptr, std::move(host)));
  }

  PortSet& ports = workers.emplace_back(*this, PortSet::Peers::selected).ports;
};

TEST_F(SelectedPeerTest, SentBytesCountForSelectedRobot) {
  ports.select_peer(PeerId{1}, 0, "r0", true);
  send_request(*config.listen, "command");
  EXPECT_EQ(ports.get_sent_byte_count(PeerId{1}), 7);
}

TEST_F(SelectedPeerTest, SelectionOfUnreachableRobotSaysSo) {
  ports.select_peer(PeerId{1}, 5, "r0", false);
  run_for(1s);
  EXPECT_THAT(read_texts(),
              ElementsAre(encode_notice({.type = RecordType::connected, .epoch = 5}),
                          encode_notice({.type = RecordType::unreachable, .epoch = 5})));
}

TEST_F(SelectedPeerTest, RefusalAfterSwitchNamesRobotOfItsDatagram) {
  const auto select_robot = [&](PeerId peer, std::string_view name) {
    ports.select_peer(peer, 0, name, true);
    ports.handle_event({peer, 0, AccessChange{}}, name);
  };
  select_robot(PeerId{1}, "r0");
  send_request(*config.listen, "expires in the send queue");
  refusal_reason = RefusalReason::too_large;
  send_request(*config.listen, "is reported at once");
  send_request(*config.listen, "is reported later");

  select_robot(PeerId{2}, "r1");
  OutcomeReport report{.count = 1, .outcome = Outcome::refused};
  report.first_token = accepted_token;
  ports.handle_event({PeerId{1}, 0, report}, "r0");
  send_request(*config.listen, "is for the new robot");
  run_for(1s);

  const HeaderRecord last{
      .type = RecordType::refused, .count = 1, .sequence = 3, .payload = to_payload("too_large")};
  EXPECT_THAT(read_texts(),
              ElementsAre(encode_refusal("too_large", 1, 1), encode_refusal("expired", 1, 1),
                          encode_refusal("too_large", 1, 2),
                          to_text(HeaderEncoder{}.encode_record(last, 0, "r1"))));
}

TEST_F(IngressTest, ReadLimitDoesNotSplitFrame) {
  config.listen = make_address("127.0.0.1", 5000);
  open_channel();
  for (int index = 0; index < 260; ++index) {
    network.send_to_daemon(index < 250 ? make_address("127.0.0.1", 9) : kApplicationAddress,
                           *config.listen, "a");
  }
  network.now += 5ms;
  run_for(10ms);
  EXPECT_EQ(sent_texts.size(), 260);
  EXPECT_EQ(batch_size, 10);
}

class SecondSenderTest : public ChannelFixture, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutUdpDiag, SecondSenderTest, testing::Bool());

TEST_P(SecondSenderTest, GetsChannelOnlyAfterFirstHasExited) {
  network.has_udp_diag = GetParam();
  config.forward.reset();
  config.listen = make_address("127.0.0.1", 5000);
  open_workers();
  const SocketAddress second_address = make_address("127.0.0.1", 6001);
  VirtualApplication& second = network.applications[second_address];
  send_request(*config.listen, "first");
  network.send_to_daemon(second_address, *config.listen, "second");
  run_for(10ms);
  write_datagram("for the first");
  EXPECT_THAT(read_texts(), ElementsAre("for the first"));

  network.applications.erase(kApplicationAddress);
  network.send_to_daemon(second_address, *config.listen, "second");
  run_for(10ms);
  write_datagram("for the second");
  EXPECT_EQ(second.read_datagram().value().text, "for the second");
}

TEST(PortTokenTest, RestoresIndexAcrossWrapAround) {
  const std::uint64_t index = 3 * PortToken::kIndexModulus - 1;
  const SendToken first_token =
      encode_token({PortKind::client, PortToken::kSenderCount - 1, index});
  const PortToken token = decode_token(advance_token(first_token, 2), index + 1000);
  EXPECT_EQ(token.kind, PortKind::client);
  EXPECT_EQ(token.sender, PortToken::kSenderCount - 1);
  EXPECT_EQ(token.index, index + 2);
  EXPECT_EQ(decode_token(first_token, index + 1000).index, index);
}

TEST(DeliveryBatchTest, HasOnePeerAndChannel) {
  DeliveryBatch batch;
  batch.append_delivery({.payload = to_payload("a")});
  EXPECT_TRUE(batch.can_append({.payload = to_payload("b")}));
  EXPECT_FALSE(batch.can_append({.peer = PeerId{1}, .payload = to_payload("b")}));
  EXPECT_FALSE(batch.can_append({.channel = 1, .payload = to_payload("b")}));
}

/// Returns the sizes of the bursts that a daemon offers if it reads each datagram as it arrives.
std::vector<std::size_t> list_burst_sizes(const std::vector<Duration>& arrival_times) {
  BurstAssembler assembler{true};
  std::vector<std::size_t> sizes;
  const auto pop_bursts = [&](TimePoint now) {
    while (!assembler.is_empty() && assembler.get_completion_time() <= now) {
      sizes.push_back(assembler.pop_burst().batch.size());
    }
  };
  for (const Duration time : arrival_times) {
    pop_bursts(kStart + time);
    assembler.append_datagram(kStart + time, {}, {});
  }
  pop_bursts(kNever);
  return sizes;
}

TEST(BurstTest, WaitsForRestOfFrameOnceApplicationHasWrittenBurst) {
  EXPECT_THAT(list_burst_sizes({0us, 20us, 40us, 33'000us, 33'020us, 33'040us, 66'000us}),
              ElementsAre(1, 2, 3, 1));
}

TEST(BurstTest, NeverDelaysEvenlySpacedDatagrams) {
  BurstAssembler assembler{true};
  for (TimePoint now = kStart; now < kStart + 100ms; now += 1ms) {
    assembler.append_datagram(now, {}, to_payload("a"));
    EXPECT_LE(assembler.get_completion_time(), now);
    EXPECT_EQ(to_text(assembler.pop_burst().batch.front()), "a");
  }
}

TEST(BurstTest, SplitsContinuousStream) {
  std::vector<Duration> arrival_times;
  for (Duration time{}; time < 10ms; time += 200us) {
    arrival_times.push_back(time);
  }
  EXPECT_THAT(list_burst_sizes(arrival_times), ElementsAre(1, 20, 20, 9));
}

TEST(BurstTest, RefusalCoversRestOfFrameOnly) {
  BurstAssembler assembler{true};
  for (const Duration time : {0us, 20us, 2000us, 4000us, 33'000us}) {
    assembler.append_datagram(kStart + time, {}, {});
  }
  EXPECT_FALSE(assembler.pop_burst().follows_refusal);
  assembler.handle_refusal();
  EXPECT_TRUE(assembler.pop_burst().follows_refusal);
  EXPECT_TRUE(assembler.pop_burst().follows_refusal);
  EXPECT_FALSE(assembler.pop_burst().follows_refusal);
}

TEST(ForwardHostTest, LeavesOnlyAddressThatFailsOrIsNoLongerListed) {
  const std::array<SocketAddress, 2> addresses{{{.port = 1}, {.port = 2}}};
  const auto moved = std::span{addresses}.last(1);
  const ForwardState silent{addresses[0], kDistantPast, kDistantPast};
  EXPECT_EQ(select_forward_address(kStart, silent, addresses), std::nullopt);
  EXPECT_EQ(select_forward_address(kStart, silent, {}), std::nullopt);
  EXPECT_EQ(select_forward_address(kStart, silent, moved), addresses[1]);
  EXPECT_EQ(select_forward_address(kStart, {addresses[0], kStart, kDistantPast}, moved),
            std::nullopt);
  EXPECT_EQ(select_forward_address(kStart, {addresses[1], kDistantPast, kStart}, addresses),
            addresses[0]);
}

}  // namespace
}  // namespace mpdgram::daemon
