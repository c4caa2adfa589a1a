// The outcomes and notices of UDP channels without receipts, in virtual time.

#include "core/wire/byte_io.h"
#include "daemon/channel_fixture.h"

namespace mpdgram::daemon {
namespace {

using enum Disposition;
using UdpChannelTest = ChannelFixture;

TEST_F(UdpChannelTest, DatagramThatExpiresBeforeHandOverIsGap) {
  open_channel();
  append_datagram("a");
  append_datagram("b", 0, lifetime + 1ns);
  write_datagram("c", 0, lifetime);
  EXPECT_THAT(read_texts(), ElementsAre("a", "c"));
  EXPECT_THAT(dispositions, ElementsAre(forwarded, dropped, forwarded));
  EXPECT_EQ(get_drop_count(ChannelDropReason::expired), 1);
}

TEST_F(UdpChannelTest, ReportsExpiryAtHandOverAsGap) {
  config.has_header = true;
  open_channel();
  write_datagram("late", 0, lifetime + 1ns);
  EXPECT_THAT(read_texts(), ElementsAre(encode_notice({RecordType::gap, 1})));
}

TEST_F(UdpChannelTest, SentDatagramIsForwardedAndNeverGapWhateverBecomesOfIt) {
  config.has_header = true;
  open_channel();
  write_datagram("read");
  read_texts();
  network.is_discarding = true;
  write_datagram("discarded");
  network.is_discarding = false;
  fill_application();
  write_datagram("overflowed");
  read_texts();
  run_for(2s);
  EXPECT_THAT(read_texts(), IsEmpty());
  write_datagram("unread");
  network.applications.clear();
  run_for(2s);
  EXPECT_THAT(dispositions, ElementsAre(forwarded, forwarded, forwarded, forwarded));
}

TEST_F(UdpChannelTest, DatagramThatEntersSocketAfterDeadlineIsUnknown) {
  open_channel();
  network.next_send_delay = lifetime + 1ns;
  write_datagram("late");
  EXPECT_THAT(dispositions, ElementsAre(unknown));
  EXPECT_EQ(get_drop_count(ChannelDropReason::unconfirmed), 1);
}

TEST_F(UdpChannelTest, BatchTakesOneCallAndEachDatagramHasHeader) {
  config.has_header = true;
  open_channel();
  network.send_call_count = 0;
  append_datagram("aa");
  write_datagram("b");
  const std::vector<std::string> texts = read_texts();
  EXPECT_EQ(texts.at(0).substr(kFixedHeaderSize), "r0aa");
  EXPECT_EQ(texts.at(1).substr(kFixedHeaderSize), "r0b");
  EXPECT_EQ(network.send_call_count, 1);
}

TEST_F(UdpChannelTest, BatchBeyondOneSendCallArrivesInOrder) {
  open_channel();
  std::vector<std::string> texts{"aa", "bb", "c", "d", "eee", "", "f"};
  for (std::size_t index = 0; index <= io::kMaxSegmentCount; ++index) {
    texts.emplace_back(kMaxPayloadSize, static_cast<char>('a' + index));
  }
  for (const std::string& text : texts) {
    append_datagram(text);
  }
  run_for(1ms);
  EXPECT_EQ(read_texts(), texts);
  EXPECT_THAT(dispositions, Each(forwarded));
}

TEST_F(UdpChannelTest, PartlySentBatchIsUnknownAndNotSentAgain) {
  open_channel();
  network.next_send_error = ENOBUFS;
  append_datagram("a");
  write_datagram("b");
  EXPECT_THAT(read_texts(), ElementsAre("a"));
  EXPECT_THAT(dispositions, ElementsAre(unknown, unknown));
}

TEST_F(UdpChannelTest, OversizedMessageDoesNotAffectOtherOutcomes) {
  config.receipt_mode = ReceiptMode::always;
  config.forward = kRemoteAddress;
  network.applications[kRemoteAddress];
  open_channel();
  write_datagram(std::string(65'490, 'x'));
  for (int index = 0; index < 10; ++index) {
    write_datagram("small");
    send_receipt(get_application().read_datagram().value());
    run_for(20ms);
  }
  EXPECT_EQ(dispositions.front(), dropped);
  EXPECT_EQ(std::ranges::count(dispositions, delivered), 10);
  EXPECT_EQ(get_drop_count(ChannelDropReason::socket_error), 1);
}

TEST_F(UdpChannelTest, ExactlyTheDatagramsThatFitReceiveBufferAreForwarded) {
  get_application().buffer_size = 32'000;
  open_channel();
  for (int index = 0; index < 100; ++index) {
    append_datagram(std::string(1200, 'x'));
  }
  run_for(1ms);
  const auto forwarded_count = std::ranges::count(dispositions, forwarded);
  EXPECT_GE(forwarded_count, 10);
  EXPECT_EQ(read_texts().size(), forwarded_count);
  EXPECT_EQ(std::ranges::count(dispositions, dropped), 100 - forwarded_count);
  EXPECT_EQ(get_drop_count(ChannelDropReason::application_overflow), 100 - forwarded_count);
}

class FullSocketTest : public ChannelFixture, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    network.has_udp_diag = GetParam();
    config.has_header = true;
    open_channel();
  }

  std::vector<std::string> read_until_idle() {
    std::vector<std::string> texts;
    for (int count = 0; count < 100; ++count) {
      std::ranges::move(read_texts(), std::back_inserter(texts));
      run_for(10ms);
    }
    return texts;
  }
};

TEST_P(FullSocketTest, NoticesWaitForSpaceInTheirOrder) {
  std::vector<std::string> expected;
  const auto write_event = [&](const Event& event) {
    get_ports().handle_event(event, "r0");
    expected.push_back(encode_notice(make_header_record(event).value()));
  };
  for (SequenceNumber sequence = 0; sequence < 800; sequence += 2) {
    write_event({.epoch = 1, .detail = Gap{sequence, 1}});
  }
  write_event({.epoch = 1, .detail = Reset{}});
  write_event({.epoch = 2, .detail = Connected{}});
  run_for(1s);
  write_datagram("must not overtake");
  expected.insert(expected.end(), encode_notice({RecordType::gap, 1}));
  EXPECT_EQ(read_until_idle(), expected);
}

TEST_P(FullSocketTest, GapNoticesNameExactlyTheDatagramsThatWereNotSent) {
  std::set<SequenceNumber> read_sequences;
  std::multiset<SequenceNumber> gap_sequences;
  const auto add_records = [&](const std::vector<std::string>& texts) {
    for (const std::string& text : texts) {
      const Payload bytes = to_payload(text);
      const auto count = wire::ByteReader{bytes.subspan(4)}.read_integer<std::uint32_t>();
      const auto first = wire::ByteReader{bytes.subspan(16)}.read_integer<SequenceNumber>();
      for (SequenceNumber sequence = first; sequence < first + count; ++sequence) {
        text[1] == 0 ? void(read_sequences.insert(sequence)) : void(gap_sequences.insert(sequence));
      }
    }
  };
  for (int step = 1; step <= 1000; ++step) {  // 10,000 datagrams/s, and a read every 50 ms.
    for (int index = 0; index < 10; ++index) {
      append_datagram(std::string(1200, 'x'));
    }
    run_for(1ms);
    add_records(step % 50 == 0 ? read_texts() : std::vector<std::string>{});
  }
  add_records(read_until_idle());

  EXPECT_GT(gap_sequences.size(), 5000);
  for (SequenceNumber sequence = 0; sequence < dispositions.size(); ++sequence) {
    ASSERT_EQ(gap_sequences.count(sequence), dispositions[sequence] == dropped ? 1 : 0) << sequence;
    ASSERT_FALSE(read_sequences.contains(sequence) && gap_sequences.contains(sequence));
  }
  // Only udp_diag reports the size of the buffer.
  EXPECT_EQ(read_sequences.size() + gap_sequences.size() == dispositions.size(), GetParam());
}

TEST_P(FullSocketTest, MergedGapNoticesNameNoSentDatagram) {
  lifetime = kMaxLifetime;
  std::vector<std::string> texts;
  for (int step = 0; step < 5000; ++step) {  // The application reads a tenth.
    for (int index = 0; index < 10; ++index) {
      append_datagram(std::string(1200, 'x'));
      dispositions.emplace_back(delivered);  // On another channel.
    }
    run_for(1ms);
    if (const auto datagram = get_application().read_datagram()) {
      texts.push_back(datagram->text);
    }
  }
  for (int count = 0; count < 3; ++count) {
    std::ranges::move(read_until_idle(), std::back_inserter(texts));
  }

  std::ptrdiff_t named_count = 0;
  for (const std::string& text : texts) {
    const Payload bytes = to_payload(text);
    const auto count = wire::ByteReader{bytes.subspan(4)}.read_integer<std::uint32_t>();
    const auto first = wire::ByteReader{bytes.subspan(16)}.read_integer<SequenceNumber>();
    const auto named = std::span{dispositions}.subspan(first, text[1] == 0 ? 0 : count);
    ASSERT_EQ(std::ranges::count(named, forwarded), 0) << first;
    named_count += std::ranges::count(named, dropped);
  }
  EXPECT_GT(named_count, 30'000);
  // Without udp_diag, the socket can overflow with a notice.
  EXPECT_TRUE(named_count == std::ranges::count(dispositions, dropped) || !GetParam());
}

TEST_P(FullSocketTest, StopsDuringStallAndReportsGapAfterwards) {
  write_datagram("unread");
  run_for(100ms);
  write_datagram("a");
  write_datagram("b");
  dispositions.emplace_back(delivered);  // On another channel.
  write_datagram("c");
  EXPECT_EQ(get_drop_count(ChannelDropReason::application_stalled), 3);

  EXPECT_THAT(read_until_idle(),
              ElementsAre(HasSubstr("unread"),
                          encode_notice({.type = RecordType::gap, .count = 2, .sequence = 1}),
                          encode_notice({.type = RecordType::gap, .count = 1, .sequence = 4})));
  write_datagram("resumed");
  EXPECT_THAT(dispositions,
              ElementsAre(forwarded, dropped, dropped, delivered, dropped, forwarded));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutUdpDiag, FullSocketTest, testing::Bool());

}  // namespace
}  // namespace mpdgram::daemon
