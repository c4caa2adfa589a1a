#include "daemon/channels/udp_channel.h"

#include "daemon/channels/channel_header.h"
#include "daemon/support.h"
#include "runtime/io/poller.h"

namespace mpdgram::daemon {
namespace {

io::UdpSocket open_application() {
  return io::UdpSocket::open({.local_address = parse_ip_address("127.0.0.1").value()}).value();
}

class UdpChannelTest : public FileTest {
 protected:
  void send_to_channel(io::UdpSocket& sender, const std::string& text) const {
    SocketAddress address = *config.forward;
    address.port = channel.get_socket().get_local_address().port;
    ASSERT_EQ(sender.send_to(address, to_payload(text)), 0);
  }

  /// Returns the payloads that a transport with the limit kMaxPayloadSize accepts.
  std::vector<std::string> read_channel() {
    EXPECT_TRUE(io::wait_until_readable(channel.get_socket().get_descriptor(), 10s));
    std::vector<std::string> texts;
    const auto send_batch = [&](Batch batch, const SendOptions& /*options*/) -> SendResult {
      if (std::ranges::max(batch, {}, &Payload::size).size() > kMaxPayloadSize) {
        return tl::unexpected{Refusal{RefusalReason::too_large}};
      }
      std::ranges::transform(batch, std::back_inserter(texts), to_text);
      return 0;
    };
    channel.read_datagrams(storage, send_batch, counters);
    return texts;
  }

  void write_channel(std::string_view text, Duration remaining_lifetime) {
    channel.write_datagram(
        {.deadline = io::read_host_time() + remaining_lifetime, .payload = to_payload(text)}, "r1",
        counters);
  }

  void append_to_batch(std::string_view text, Duration remaining_lifetime = 1h) {
    egress_batch.append_delivery(
        {.deadline = io::read_host_time() + remaining_lifetime, .payload = to_payload(text)});
  }

  std::vector<std::string> read_application(std::size_t datagram_count) {
    std::vector<std::string> texts;
    while (texts.size() < datagram_count &&
           io::wait_until_readable(application.get_descriptor(), 10s)) {
      for (const ReceivedPacket& packet : application.receive(storage)) {
        texts.emplace_back(to_text(packet.bytes));
      }
    }
    return texts;
  }

  [[nodiscard]] std::uint64_t get_drop_count(ChannelDropReason reason) const {
    return counters.dropped[static_cast<std::size_t>(reason)];
  }

  io::UdpSocket application = open_application();
  ChannelConfig config{.forward = application.get_local_address()};
  UdpChannel channel = UdpChannel::open(config).value();
  io::ReceiveBatch storage = make_ingress_batch();
  DeliveryBatch egress_batch;
  ChannelCounters counters;
};

TEST_F(UdpChannelTest, RechecksDeadlineAtHandOver) {
  write_channel("late", -1ns);
  write_channel("fresh", 1h);
  ASSERT_TRUE(io::wait_until_readable(application.get_descriptor(), 10s));
  EXPECT_EQ(to_text(application.receive(storage).front().bytes), "fresh");
  EXPECT_EQ(get_drop_count(ChannelDropReason::expired), 1);
}

TEST_F(UdpChannelTest, ReportsExpiryAtHandOverAsGap) {
  config.has_header = true;
  write_channel("late", -1ns);
  ASSERT_TRUE(io::wait_until_readable(application.get_descriptor(), 10s));
  HeaderBuffer buffer;
  EXPECT_EQ(to_text(application.receive(storage).front().bytes),
            to_text(encode_notice({.detail = Gap{0, 1}}, 0, "r1", buffer).value()));
}

TEST_F(UdpChannelTest, AcceptsRepliesFromForwardAddressOnly) {
  io::UdpSocket other_application = open_application();
  send_to_channel(other_application, "other");
  send_to_channel(application, "reply");
  EXPECT_THAT(read_channel(), ElementsAre("reply"));
}

TEST_F(UdpChannelTest, RefusesOversizedDatagramWithoutAffectingItsBurst) {
  for (const std::string& text : {std::string{"a"}, std::string(5000, 'x'), std::string{}}) {
    send_to_channel(application, text);
  }
  std::vector<std::string> texts;
  while (counters.received < 3 && !HasFailure()) {
    std::ranges::move(read_channel(), std::back_inserter(texts));
  }
  EXPECT_THAT(texts, ElementsAre("a", ""));
}

TEST_F(UdpChannelTest, CountsClosedForwardPort) {
  application = open_application();
  write_channel("unread", 1h);
  EXPECT_THAT(read_channel(), IsEmpty());
  EXPECT_EQ(get_drop_count(ChannelDropReason::port_unreachable), 1);
}

TEST_F(UdpChannelTest, BatchArrivesAsSeparateDatagramsInOrder) {
  for (const char* text : {"aa", "bb", "c"}) {
    append_to_batch(text);
  }
  channel.write_batch(egress_batch, "r1", counters);
  EXPECT_THAT(read_application(3), ElementsAre("aa", "bb", "c"));
  EXPECT_EQ(counters.forwarded, 3);
}

TEST_F(UdpChannelTest, EachDatagramOfBatchHasHeader) {
  config.has_header = true;
  append_to_batch("aa");
  append_to_batch("b");
  channel.write_batch(egress_batch, "r1", counters);
  const std::vector<std::string> texts = read_application(2);
  ASSERT_EQ(texts.size(), 2);
  EXPECT_EQ(texts[0].substr(kFixedHeaderSize), "r1aa");
  EXPECT_EQ(texts[1].substr(kFixedHeaderSize), "r1b");
}

TEST_F(UdpChannelTest, RechecksEachDeadlineOfBatch) {
  append_to_batch("a");
  append_to_batch("b", -1ns);
  append_to_batch("c");
  channel.write_batch(egress_batch, "r1", counters);
  EXPECT_THAT(read_application(2), ElementsAre("a", "c"));
  EXPECT_EQ(get_drop_count(ChannelDropReason::expired), 1);
}

TEST_F(UdpChannelTest, SendsBatchIfKernelRefusesSegmentation) {
  // Segmentation requires UDP checksums.
  const int is_enabled = 1;
  ASSERT_EQ(setsockopt(channel.get_socket().get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &is_enabled,
                       sizeof(is_enabled)),
            0);
  append_to_batch("a");
  append_to_batch("b");
  channel.write_batch(egress_batch, "r1", counters);
  EXPECT_THAT(read_application(2), ElementsAre("a", "b"));
  EXPECT_EQ(counters.forwarded, 2);
}

TEST_F(UdpChannelTest, BatchHasOnePeerAndChannel) {
  append_to_batch("a");
  EXPECT_TRUE(egress_batch.can_append({.payload = to_payload("b")}));
  EXPECT_FALSE(egress_batch.can_append({.peer = PeerId{1}, .payload = to_payload("b")}));
  EXPECT_FALSE(egress_batch.can_append({.channel = 1, .payload = to_payload("b")}));
}

TEST_F(UdpChannelTest, BatchRejectsSizesThatSegmentationWouldChange) {
  append_to_batch("aa");
  EXPECT_FALSE(egress_batch.can_append({.payload = to_payload("bbb")}));
  EXPECT_FALSE(egress_batch.can_append({}));
  append_to_batch("b");
  EXPECT_FALSE(egress_batch.can_append({.payload = to_payload("c")}));
}

TEST_F(UdpChannelTest, BatchEndsAtMaxSegmentCount) {
  const std::string text(kMaxPayloadSize, 'x');
  while (egress_batch.can_append({.payload = to_payload(text)})) {
    append_to_batch(text);
  }
  channel.write_batch(egress_batch, "r1", counters);
  EXPECT_EQ(read_application(io::kMaxSegmentCount), std::vector(io::kMaxSegmentCount, text));
}

std::size_t get_length(const std::vector<Duration>& arrival_times) {
  std::vector<ReceivedPacket> packets;
  std::ranges::transform(arrival_times, std::back_inserter(packets), [](Duration time) {
    return ReceivedPacket{.arrival_time = kStart + time};
  });
  return get_burst_length(packets);
}

TEST(BurstTest, EndsAtGapBetweenArrivals) {
  EXPECT_EQ(get_length({0us}), 1);
  EXPECT_EQ(get_length({0us, 20us, 40us}), 3);
  EXPECT_EQ(get_length({0us, 20us, 1000us, 1020us}), 2);
}

TEST(BurstTest, IsolatesOversizedPacket) {
  std::vector<std::byte> oversized(kMaxPayloadSize + 1);
  const std::array<ReceivedPacket, 4> packets{{{}, {}, {.bytes = oversized}, {}}};
  EXPECT_EQ(get_burst_length(packets), 2);
  EXPECT_EQ(get_burst_length(std::span{packets}.subspan(2)), 1);
}

TEST(BurstTest, SplitsContinuousStream) {
  std::vector<Duration> arrival_times;
  for (Duration time{}; time < 10ms; time += 200us) {
    arrival_times.push_back(time);
  }
  EXPECT_EQ(get_length(arrival_times), 11);
}

}  // namespace
}  // namespace mpdgram::daemon
