// UDP channels with receipts, in virtual time.

#include "base/random_source.h"
#include "daemon/channel_fixture.h"
#include "known_issues/expected_failure.h"

namespace mpdgram::daemon {
namespace {

using enum Disposition;
using receipts::ReceiptType;

class ReceiptTest : public ChannelFixture {
 protected:
  ReceiptTest() { config.receipt_mode = ReceiptMode::always; }

  VirtualDatagram write_and_read(std::string_view text, std::size_t robot_index = 0) {
    write_datagram(text, robot_index);
    return get_application().read_datagram().value();
  }
};

TEST_F(ReceiptTest, HeaderHasDeadlineAndPrecedesBarePayload) {
  open_channel();
  write_datagram("payload", 0, 50ms);
  const VirtualDatagram datagram = get_application().read_datagram().value();
  const receipts::Header header = get_header(datagram);
  EXPECT_EQ(header.flags, 0);
  EXPECT_EQ(header.remaining_us.value(), 100'000);
  EXPECT_EQ(header.clock_id.value(), VirtualNetwork::kClockId);
  EXPECT_EQ(TimePoint{Duration{header.deadline_ns.value()}}, network.now + 100ms);
  EXPECT_EQ(datagram.text.substr(sizeof(header)), "payload");
}

TEST_F(ReceiptTest, ReadWithoutReceiptIsUnknown) {
  open_channel();
  write_and_read("a");
  run_for(lifetime + ReceiptTracker::kReportTimeout + 11ms);
  EXPECT_THAT(dispositions, ElementsAre(unknown));
  EXPECT_EQ(get_drop_count(ChannelDropReason::unconfirmed), 1);
}

TEST_F(ReceiptTest, OnlyReceiptThatArrivesByDeadlineConfirms) {
  open_channel();
  const std::array datagrams{write_and_read("a"), write_and_read("b")};
  network.now += lifetime;
  send_receipt(datagrams[0]);
  network.now += 1ns;
  send_receipt(datagrams[1]);
  run_for(1ms);
  EXPECT_THAT(dispositions, ElementsAre(delivered, unknown));
}

TEST_F(ReceiptTest, TimelyReceiptsConfirmAfterPauseOfDaemonAndAtItsExit) {
  get_application().buffer_size = 8 << 20;
  open_channel();
  for (int count = 0; count < 10'000; ++count) {
    send_receipt(write_and_read("before the pause"));
  }
  network.now += 1h;
  run_for(1ms);
  send_receipt(write_and_read("before the exit"));
  write_and_read("unanswered");
  workers.clear();
  EXPECT_EQ(std::ranges::count(dispositions, delivered), 10'001);
  EXPECT_EQ(dispositions.back(), unknown);
}

TEST_F(ReceiptTest, ReportOfExpiryIsCountedGapWithNotice) {
  config.has_header = true;
  open_channel();
  write_datagram("a");
  run_for(lifetime + ReceiptTracker::kReportTimeout - 1ms);
  const VirtualDatagram datagram = get_application().read_datagram().value();
  EXPECT_EQ(datagram.text.substr(sizeof(receipts::Header) + kFixedHeaderSize), "r0a");
  send_receipt(datagram, ReceiptType::expired);
  run_for(11ms);
  EXPECT_THAT(dispositions, ElementsAre(dropped));
  EXPECT_EQ(get_drop_count(ChannelDropReason::application_expired), 1);

  const VirtualDatagram notice = get_application().read_datagram().value();
  EXPECT_EQ(get_header(notice).flags,
            receipts::Header::kIsNotice | receipts::Header::kHasVersion1Header);
  EXPECT_EQ(notice.text.substr(sizeof(receipts::Header)), encode_notice({RecordType::gap, 1}));
}

TEST_F(ReceiptTest, ReportAfterLongPauseCausesOneNoticeButNoLoggedGap) {
  config.has_header = true;
  open_channel();
  for (SequenceNumber sequence = 0; sequence < 4; sequence += 2) {
    write_datagram("expires");
    run_for(1min);
    const VirtualDatagram datagram = get_application().read_datagram().value();
    run_for(1s);
    send_receipt(write_and_read("fresh"));
    send_receipt(datagram, ReceiptType::expired);
    send_receipt(datagram, ReceiptType::expired);
    run_for(11ms);
    EXPECT_THAT(read_texts(),
                ElementsAre(testing::EndsWith(encode_notice({RecordType::gap, 1, 0, sequence}))));
  }
  EXPECT_THAT(dispositions, ElementsAre(unknown, delivered, unknown, delivered));
}

TEST_F(ReceiptTest, ReportAfterChangeOfPeerCausesNoticeWithPreviousName) {
  config.has_header = true;
  open_channel();
  SequenceNumber sequence = 0;
  for (const Duration pause : std::array<Duration, 2>{lifetime + 1ms, 1min}) {
    const VirtualDatagram datagram = write_and_read("expires");
    run_for(pause);
    get_ports().handle_event({.detail = Writable{}}, "next");
    send_receipt(datagram, ReceiptType::expired);
    run_for(11ms);
    EXPECT_THAT(read_texts(),
                ElementsAre(testing::EndsWith(encode_notice({RecordType::gap, 1, 0, sequence++}))));
  }
}

TEST_F(ReceiptTest, QueuedNoticesKeepTheNamesOfTheirPeers) {
  config = {.forward = kApplicationAddress, .has_header = true};
  open_channel();
  fill_application();
  run_for(20ms);
  std::vector<std::string> expected_texts;
  for (const std::string_view name : {"r0", "next"}) {
    for (const EventDetail& detail : std::array<EventDetail, 2>{Gap{5, 1}, Reachability{true}}) {
      const Event event{.epoch = 7, .detail = detail};
      get_ports().handle_event(event, name);
      expected_texts.push_back(
          to_text(HeaderEncoder{}.encode_record(make_header_record(event).value(), 0, name)));
    }
  }
  EXPECT_THAT(read_texts(), Each("other"));
  run_for(20ms);
  EXPECT_EQ(read_texts(), expected_texts);
}

TEST_F(ReceiptTest, FirstReceiptOfDatagramDecides) {
  open_channel();
  const std::array datagrams{write_and_read("a"), write_and_read("b"), write_and_read("c")};
  for (const ReceiptType type : {ReceiptType::read, ReceiptType::expired}) {
    send_receipt(datagrams[2], type);
    send_receipt(datagrams[1],
                 type == ReceiptType::read ? ReceiptType::expired : ReceiptType::read);
  }
  run_for(1ms);
  EXPECT_THAT(dispositions, ElementsAre(std::nullopt, dropped, delivered));
}

TEST_F(ReceiptTest, LostReceiptDelaysOutcomesOnlyUntilDeadline) {
  open_channel();
  write_and_read("receipt is lost");
  send_receipt(write_and_read("b"));
  run_for(lifetime + 31ms);
  EXPECT_THAT(dispositions, ElementsAre(unknown, delivered));
}

TEST_F(ReceiptTest, PlannedMoveWaitsForUnreadDatagramUntilDeadline) {
  open_channel();
  write_datagram("unread");
  run_for(lifetime);
  EXPECT_EQ(release_count, 0);
  run_for(11ms);
  EXPECT_EQ(release_count, 1);
}

TEST_F(ReceiptTest, AlteredOrMalformedReceiptConfirmsNothing) {
  open_channel();
  const VirtualDatagram datagram = write_and_read("a");
  write_and_read("b");
  const std::string valid = encode_receipt(get_header(datagram).token);
  for (std::size_t index = 0; index < valid.size() * 8; ++index) {
    std::string altered = valid;
    altered[index / 8] = static_cast<char>(altered[index / 8] ^ 1 << index % 8);
    send_to_receipt_port(datagram, index == 8 ? "" : altered);  // Bit 8 is the other type.
    send_to_receipt_port(datagram, valid.substr(0, index / 8));
  }
  send_to_receipt_port(datagram, valid + "x");
  send_to_receipt_port(datagram, datagram.text);
  run_for(2s);
  EXPECT_THAT(dispositions, ElementsAre(unknown, unknown));
  EXPECT_THAT(sent_texts, IsEmpty());
}

TEST_F(ReceiptTest, ReceiptForEarlierProcessOrOtherWorkerConfirmsNothing) {
  open_workers(2);
  const VirtualDatagram stale = write_and_read("a");
  workers.clear();
  open_workers(2);
  const VirtualDatagram current = write_and_read("b", 0);
  const VirtualDatagram foreign = write_and_read("c", 1);
  ASSERT_EQ(get_header(stale).receipt_port.value(), get_header(current).receipt_port.value());
  send_receipt(stale);
  send_to_receipt_port(current, encode_receipt(get_header(foreign).token));
  run_for(2s);
  EXPECT_THAT(dispositions, ElementsAre(unknown, unknown, unknown));
  EXPECT_THAT(sent_texts, IsEmpty());
}

TEST_F(ReceiptTest, ReceiptAtDataPortIsIgnoredButReplyOfItsFormatIsPayload) {
  open_channel(1);
  const VirtualDatagram datagram = write_and_read("a");
  receipts::Token token = get_header(datagram).token;
  send_request(datagram.source, encode_receipt(token));
  send_request(datagram.source, encode_receipt(token, ReceiptType::expired));
  token.front() ^= std::byte{1};
  send_request(datagram.source, encode_receipt(token));
  send_request(datagram.source, datagram.text);
  run_for(2s);
  EXPECT_THAT(sent_texts, ElementsAre(encode_receipt(token), datagram.text));
  EXPECT_THAT(dispositions, ElementsAre(unknown));
}

TEST_F(ReceiptTest, ResetFollowsConditionalGapAtOnceAndNoNoticeFollowsIt) {
  config.has_header = true;
  for (const auto pause : {0s, 60s}) {
    workers.clear();
    get_application() = {};
    get_application().is_announced = true;
    open_channel();
    write_datagram("expires");
    run_for(pause);
    const Event reset{.detail = Reset{}};
    get_ports().handle_event(reset, "r0");
    const VirtualDatagram datagram = get_application().read_datagram().value();
    const VirtualDatagram notice = get_application().read_datagram().value();
    EXPECT_NE(get_header(notice).flags & receipts::Header::kIsConditionalGap, 0);
    EXPECT_EQ(get_header(notice).token, receipts::complement_token(get_header(datagram).token));
    EXPECT_THAT(notice.text, testing::EndsWith(encode_notice({RecordType::conditional_gap, 1})));
    EXPECT_THAT(read_texts(),
                ElementsAre(testing::EndsWith(encode_notice(make_header_record(reset).value()))));
    run_for(lifetime + 1ms);
    send_receipt(datagram, ReceiptType::expired);
    run_for(11ms);
    EXPECT_THAT(read_texts(), IsEmpty());
    EXPECT_THAT(dispositions, ElementsAre(pause == 0s ? dropped : unknown));
  }
}

TEST_F(ReceiptTest, UnannouncedSocketGetsGapOfDatagramThatPrecedesReset) {
  config.has_header = true;
  open_channel();
  write_datagram("expires");
  get_ports().handle_event({.detail = Reset{}}, "r0");
  run_for(lifetime + 1ms);
  send_receipt(get_application().read_datagram().value(), ReceiptType::expired);
  run_for(11ms);
  const std::vector<std::string> texts = read_texts();
  const auto is_gap = testing::EndsWith(encode_notice({RecordType::gap, 1}));
  ASSERT_THAT(texts, testing::AllOf(testing::SizeIs(2), testing::Contains(is_gap)));
  expect_known_issue("A gap notice can follow its connection's reset",
                     testing::Value(texts.front(), is_gap), "the socket is not announced");
}

TEST_F(ReceiptTest, NoNoticeFollowsResetAfterManyUnansweredDatagrams) {
  config.has_header = true;
  get_application().is_announced = true;
  get_application().buffer_size = 2 << 20;
  open_channel();
  for (int count = 0; count < 100; ++count) {
    write_datagram("expires");
  }
  get_ports().handle_event({.detail = Reset{}}, "r0");
  run_for(lifetime + 1ms);
  for (int count = 0; count < 100; ++count) {
    send_receipt(get_application().read_datagram().value(), ReceiptType::expired);
  }
  ASSERT_THAT(read_texts(), testing::Not(IsEmpty()));
  run_for(11ms);
  expect_known_issue("A gap notice can follow its connection's reset", read_texts().empty(),
                     "the gaps beyond the conditional ones follow it");
}

TEST_F(ReceiptTest, ReportThatLaterReceiptHasOvertakenCausesNotice) {
  config.has_header = true;
  open_channel();
  const VirtualDatagram datagram = write_and_read("expires");
  run_for(lifetime + 50ms);
  send_receipt(write_and_read("fresh"));
  run_for(50ms);
  send_receipt(datagram, ReceiptType::expired);
  run_for(11ms);
  EXPECT_THAT(read_texts(), ElementsAre(testing::EndsWith(encode_notice({RecordType::gap, 1}))));
}

TEST_F(ReceiptTest, ReorderedReceiptsLimitNoRobot) {
  open_channel(1);
  for (std::size_t step = 0; step < 100; ++step) {
    std::vector<VirtualDatagram> datagrams;
    for (int index = 0; index < 20; ++index) {
      write_datagram(std::string(1200, 'x'), step % 3);
    }
    while (const auto datagram = get_application().read_datagram()) {
      datagrams.insert(datagrams.begin(), *datagram);
    }
    for (const VirtualDatagram& datagram : datagrams) {
      send_receipt(datagram);
    }
    run_for(33ms);
  }
  EXPECT_THAT(dispositions, Each(delivered));
}

TEST_F(ReceiptTest, PauseOfIntervalReaderLimitsNoRobotAfterwards) {
  get_application().buffer_size = 2 << 20;
  open_channel(1);
  for (Duration time{}; time < 6s; time += 1ms) {
    if (time % 100ms == 0ms && (time < 2s || time >= 2400ms)) {
      while (const auto datagram = get_application().read_datagram()) {
        const bool is_timely = network.now - datagram->arrival_time < lifetime;
        send_receipt(*datagram, is_timely ? ReceiptType::read : ReceiptType::expired);
      }
    }
    write_datagram(std::string(1200, 'x'), time / 1ms % 5);
    run_for(1ms);
  }
  EXPECT_GT(get_drop_count(ChannelDropReason::application_expired), 0);
  for (std::size_t robot_index = 0; robot_index < 5; ++robot_index) {
    EXPECT_EQ(get_drop_count(ChannelDropReason::application_overflow, robot_index), 0);
  }
}

TEST_F(ReceiptTest, GapNoticesOfAbsenceDelayNoDatagramAfterRestart) {
  config = {.forward = kApplicationAddress, .has_header = true};
  open_channel(1);
  network.applications.clear();
  std::size_t notice_count = 0;
  Duration max_wait{};
  for (std::size_t step = 0; step < 20'000; ++step) {
    if (step >= 5000) {
      network.applications[kApplicationAddress].buffer_size = 2 << 20;
    }
    for (int count = step < 5000 ? 0 : 3; count > 0 && get_application().get_unread_count() > 0;
         --count) {
      const VirtualDatagram datagram = get_application().read_datagram().value();
      notice_count += datagram.text.ends_with("data") ? 0 : 1;
      max_wait = std::max(max_wait, network.now - datagram.arrival_time);
    }
    write_datagram("data", step % 20);
    dispositions.emplace_back();  // A sequence number of another channel.
    run_for(1ms);
  }
  EXPECT_GT(notice_count, 3900);  // The others were probes of the closed port.
  EXPECT_LT(max_wait, 75ms);
}

TEST_F(ReceiptTest, ReceiptPortAvoidsConfiguredPorts) {
  config.listen = make_address("127.0.0.1", ReceiptPort::kFirstPort);
  open_channel();
  EXPECT_EQ(get_header(write_and_read("a")).receipt_port.value(), ReceiptPort::kFirstPort + 1);
}

TEST_F(ReceiptTest, BlockedReceiptsStopNoDatagram) {
  open_channel(2);
  for (std::size_t step = 0; step < 5000; ++step) {
    write_and_read(std::string(1200, 'x'), step % 10 == 0 ? 1 : 0);
    run_for(1ms);
  }
  EXPECT_EQ(std::ranges::count(dispositions, dropped), 0);
}

/// The daemon and the application pause, and the network loses datagrams and receipts.
class ReceiptFaultTest : public ReceiptTest {
 protected:
  bool draw_event(unsigned period) { return random_.draw_integer() % period == 0; }
  Duration draw_pause(Duration maximum) {
    return draw_event(3000) ? random_.draw_duration(maximum) : 0s;
  }
  void write_random_datagram() {
    write_datagram(std::to_string(dispositions.size()), random_.draw_integer() % 7,
                   random_.draw_duration(160ms));
  }

  void read_datagram() {
    const VirtualDatagram datagram = get_application().read_datagram().value();
    const SequenceNumber sequence = std::stoul(datagram.text.substr(sizeof(receipts::Header)));
    const bool is_timely =
        network.now <= TimePoint{Duration{get_header(datagram).deadline_ns.value()}};
    const bool is_used = is_timely || draw_event(2);
    if (is_used) {
      reads.insert(sequence);
    }
    if (draw_event(100)) {
      return;
    }
    send_receipt(datagram, is_used ? ReceiptType::read : ReceiptType::expired);
    if (is_timely) {
      confirmed.insert(sequence);
    }
  }

  std::set<SequenceNumber> reads;
  std::set<SequenceNumber> confirmed;  ///< Their receipts have arrived in time.

 private:
  SeededRandomSource random_{1};
};

TEST_F(ReceiptFaultTest, OutcomesAgreeWithApplication) {
  open_channel(3);
  TimePoint resume_time = kDistantPast;
  for (int step = 0; step < 60'000; ++step) {
    network.is_discarding = draw_event(100);
    network.next_send_delay = draw_pause(300ms);
    write_random_datagram();
    resume_time = std::max(resume_time, network.now + draw_pause(2s));
    while (network.now >= resume_time && get_application().get_unread_count() > 0) {
      read_datagram();
    }
    network.now += draw_pause(2s);
    run_for(1ms);
  }
  workers.clear();

  EXPECT_GT(confirmed.size(), 30'000);
  EXPECT_GT(reads.size(), confirmed.size());
  for (SequenceNumber sequence = 0; sequence < dispositions.size(); ++sequence) {
    ASSERT_EQ(dispositions[sequence] == delivered, confirmed.contains(sequence)) << sequence;
    ASSERT_FALSE(dispositions[sequence] == dropped && reads.contains(sequence)) << sequence;
  }
}

}  // namespace
}  // namespace mpdgram::daemon
