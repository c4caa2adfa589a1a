// Stall protection, fairness and the detection of dead applications, in virtual time.

#include "daemon/channel_fixture.h"
#include "known_issues/expected_failure.h"

namespace mpdgram::daemon {
namespace {

using enum Disposition;
using ConsumerMonitorTest = ChannelFixture;

TEST_F(ConsumerMonitorTest, StopsForApplicationWithLargeBufferThatHasNeverRead) {
  get_application().buffer_size = 8 << 20;
  open_workers();
  write_datagram("unread");
  run_for(kInitialStallTimeout);
  write_datagram("stale");
  EXPECT_THAT(dispositions, ElementsAre(forwarded, dropped));
}

TEST_F(ConsumerMonitorTest, StallAppliesToOtherWorkerAfterFirstFlowIsRemoved) {
  open_channel(2);
  write_datagram("unread", 0);
  get_ports(0).remove_peer(PeerId{0});
  run_for(kMaxLifetime + 2s);
  write_datagram("stale", 1);
  EXPECT_THAT(read_texts(), ElementsAre("unread"));
  run_for(10ms);
  write_datagram("resumed", 1);
  EXPECT_THAT(dispositions, ElementsAre(forwarded, dropped, forwarded));
}

TEST_F(ConsumerMonitorTest, ReadThatSeveralWorkersSeeCountsOnce) {
  open_workers(16);
  for (std::size_t robot_index = 0; robot_index < 16; ++robot_index) {
    write_datagram("read", robot_index);
  }
  read_texts();
  run_for(20ms);
  write_datagram("unread");
  run_for(kInitialStallTimeout - 10ms);
  write_datagram("within the initial timeout");
  EXPECT_THAT(dispositions, Each(forwarded));
}

TEST_F(ConsumerMonitorTest, UnreadNoticesAreNoStall) {
  config.has_header = true;
  open_channel();
  write_datagram("late", 0, lifetime + 1ns);
  get_ports().handle_event({.detail = Connected{}}, "r0");
  run_for(1s);
  write_datagram("fresh");
  EXPECT_THAT(dispositions, ElementsAre(dropped, forwarded));
}

TEST_F(ConsumerMonitorTest, ApplicationThatReadsFiveTimesPerSecondLosesNothing) {
  open_workers(3);
  for (std::size_t step = 1; step <= 3000; ++step) {
    write_datagram("polled", step % 3);
    run_for(20ms);
    if (step % 10 == 0) {
      ASSERT_EQ(read_texts().size(), 10) << step;
    }
  }
}

TEST_F(ConsumerMonitorTest, HungMemberOfGroupDoesNotStopRobotsOfOthers) {
  const SocketAddress hung_address = make_address("127.0.0.1", 6001);
  network.members[open_channel(2)] = hung_address;
  network.applications[hung_address];
  for (int step = 0; step < 1000; ++step) {
    write_datagram("to the hung member", 0);
    write_datagram("to the other", 1);
    ASSERT_THAT(read_texts(), ElementsAre("to the other"));
    run_for(5ms);
  }
  EXPECT_LE(network.applications[hung_address].get_unread_count(), kInitialStallTimeout / 5ms + 1);
}

/// r0 and r1 reach different members of an SO_REUSEPORT group. Without udp_diag, the daemon sees
/// only the shorter queue, so the datagrams for the other member pass for reads, and it detects a
/// stall of both members later.
class ReusePortGroupFixture : public ChannelFixture {
 protected:
  void open_group(bool has_udp_diag) {
    const SocketAddress member_address = make_address("127.0.0.1", 6001);
    network.has_udp_diag = has_udp_diag;
    open_workers(1);
    write_datagram("first");
    network.members[get_application().read_datagram().value().source] = member_address;
    members = {&network.applications[member_address], &get_application()};
    members[0]->buffer_size = members[1]->buffer_size = 8 << 20;
  }

  /// Returns false if the daemon drops the datagram.
  bool forward_datagram(std::size_t robot_index) {
    write_datagram(std::string(1200, 'x'), robot_index);
    return dispositions.back() == forwarded;
  }

  void drain_member(std::size_t index) {
    while (members.at(index)->read_datagram()) {
    }
  }

  std::array<VirtualApplication*, 2> members{};
};

/// The parameters are `has_udp_diag`, the members' read interval, and the offset between their
/// reads.
class IntervalGroupTest : public ReusePortGroupFixture,
                          public testing::WithParamInterface<std::tuple<bool, int, int>> {};

TEST_P(IntervalGroupTest, MembersLoseNothingAfterTwoIntervalsUntilTheyHang) {
  const auto [has_udp_diag, interval_ms, offset_ms] = GetParam();
  const Duration interval = interval_ms * 1ms;
  const std::array<Duration, 2> offsets{0ms, offset_ms * 1ms};
  const Duration max_send_time = 10s + (has_udp_diag ? 1 : 2) * kMaxStallTimeout;
  open_group(has_udp_diag);
  int drop_count = 0;
  int stale_count = 0;
  for (Duration time{}; time < 14s; time += 10ms) {
    for (const std::size_t index : {0, 0, 0, 0, 0, 0, 1}) {
      const bool is_sent = forward_datagram(index);
      drop_count += !is_sent && time > 2 * interval + offsets[1] + 20ms && time < 10s ? 1 : 0;
      stale_count += is_sent && time > max_send_time ? 1 : 0;
    }
    for (const std::size_t index : {0, 1}) {
      if (time % interval == offsets.at(index) && time < 10s) {
        drain_member(index);
      }
    }
    run_for(10ms);
  }
  EXPECT_EQ(drop_count, 0);
  EXPECT_EQ(stale_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, IntervalGroupTest,
                         testing::Combine(testing::Bool(), testing::Values(250, 500, 1000),
                                          testing::Values(50, 200)));

class PausedGroupTest : public ReusePortGroupFixture, public testing::WithParamInterface<bool> {};

TEST_P(PausedGroupTest, RarePausesDoNotProlongStallTimeout) {
  const bool has_udp_diag = GetParam();
  open_group(has_udp_diag);
  Duration max_send_time{};
  for (Duration time{}; time < 20s; time += 10ms) {
    const Duration pause_time = time % 5s - 4s;
    for (const std::size_t index : {0, 1}) {
      if (forward_datagram(index)) {
        max_send_time = std::max(max_send_time, pause_time);
      }
      if (pause_time < 0s) {
        drain_member(index);
      }
    }
    run_for(10ms);
  }
  EXPECT_LE(max_send_time, (has_udp_diag ? 1 : 3) * kMinStallTimeout);
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutUdpDiag, PausedGroupTest, testing::Bool());

TEST_F(ConsumerMonitorTest, WorkersDoNotOverfillSocketTogether) {
  open_channel(16);
  for (std::size_t index = 0; index < 400; ++index) {
    write_datagram(std::string(1200, 'x'), index % 16);
  }
  EXPECT_EQ(get_application().drop_count, 0);
  EXPECT_GT(read_texts().size(), 50);
}

TEST_F(ConsumerMonitorTest, FloodingRobotLeavesSpaceForOthers) {
  open_channel(2);
  write_datagram("first", 1);
  for (int count = 0; count < 500; ++count) {
    write_datagram(std::string(1200, 'x'), 0);
  }
  EXPECT_EQ(dispositions.back(), dropped);
  write_datagram(std::string(1200, 'x'), 1);
  EXPECT_EQ(dispositions.back(), forwarded);
}

TEST_F(ConsumerMonitorTest, SamplesDoNotGrowWithNumberOfWorkersOrRobots) {
  get_application().buffer_size = 8 << 20;
  open_channel(8);
  network.sample_count = 0;
  for (std::size_t step = 0; step < 1000; ++step) {
    for (std::size_t index = 0; index < 20; ++index) {
      write_datagram(std::string(1200, 'x'), step % 5 * 20 + index);
    }
    read_texts();
    run_for(1ms);
  }
  EXPECT_THAT(dispositions, Each(forwarded));
  EXPECT_LE(network.sample_count, 1s / kMinSampleInterval + 2 * 100);
}

TEST_F(ConsumerMonitorTest, ApplicationThatPollsIsReadyForEveryWorkerUntilItStops) {
  open_workers(2);
  const auto run_application = [&](bool is_reading) {
    for (int step = 0; step < 10; ++step) {
      if (is_reading) {
        read_texts();
      }
      run_for(10ms);
      write_datagram("polled", 1);
      run_for(90ms);
    }
    return get_ports(0).check_readiness().ready.test(0);
  };
  EXPECT_FALSE(run_application(false));
  EXPECT_TRUE(run_application(true));
  EXPECT_FALSE(run_application(false));
}

class ClosedPortTest : public ChannelFixture,
                       public testing::WithParamInterface<std::tuple<bool, bool>> {};

TEST_P(ClosedPortTest, DatagramsAreGapsUntilApplicationReturns) {
  const auto [has_listen, has_receipts] = GetParam();
  config.listen = has_listen ? std::optional{make_address("127.0.0.1", 5000)} : std::nullopt;
  config.receipt_mode = has_receipts ? ReceiptMode::always : ReceiptMode::automatic;
  open_channel();
  network.applications.clear();
  for (int index = 0; index < 4; ++index) {
    write_datagram("lost");
    run_for(5ms);
  }
  // The first was sent, since NAT could have led it to a socket that the daemon cannot see.
  EXPECT_THAT(dispositions, ElementsAre(unknown, dropped, dropped, dropped));
  EXPECT_EQ(get_drop_count(ChannelDropReason::port_unreachable), 4);

  network.applications[kApplicationAddress];
  write_datagram("resumed");
  EXPECT_THAT(read_texts(), ElementsAre(HasSubstr("resumed")));
}

INSTANTIATE_TEST_SUITE_P(ListenAndReceipts, ClosedPortTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(ConsumerMonitorTest, IcmpErrorsOfAnotherHostDecideNoOutcomeButReachEveryWorker) {
  config.forward = kRemoteAddress;
  open_workers(2);
  const auto send_for = [&](Duration duration) {
    for (; duration > 0s; duration -= 10ms) {
      write_datagram("a", 1);
      run_for(10ms);
    }
    return get_ports(0).check_readiness();
  };
  const ChannelReadiness dead = send_for(3s);
  EXPECT_TRUE(dead.unreachable.test(0) && !dead.ready.test(0));
  EXPECT_EQ(get_drop_count(ChannelDropReason::port_unreachable, 1), 3);

  network.applications[kRemoteAddress].buffer_size = 8 << 20;
  const ChannelReadiness restarted = send_for(4s);
  EXPECT_TRUE(!restarted.unreachable.test(0) && restarted.ready.test(0));
  EXPECT_EQ(read_texts().size(), 400);
  EXPECT_THAT(dispositions, Each(forwarded));
}

/// r0 floods an application, of which r1 on another worker needs one datagram per millisecond.
class FloodTest : public ChannelFixture {
 protected:
  struct Load {
    int flood_count = 0;  ///< These two are per millisecond.
    int read_count = 0;
    std::size_t payload_size = 1200;
    bool discards_expired = false;
  };

  /// Returns how many datagrams of each robot the application read in time within 10 s.
  std::array<int, 2> count_timely_reads(const Load& load) {
    open_channel(2);
    std::array<int, 2> counts{};
    for (int step = 0; step < 10'000; ++step) {
      for (int count = 0; count < load.read_count && get_application().get_unread_count() > 0;) {
        const VirtualDatagram datagram = get_application().read_datagram().value();
        const bool is_timely = network.now - datagram.arrival_time < lifetime;
        const bool is_used = is_timely || !load.discards_expired;
        counts.at(datagram.text.back() - '0') += is_timely ? 1 : 0;
        count += is_used ? 1 : 0;
        if (requires_receipts(config)) {
          send_receipt(datagram,
                       is_used ? receipts::ReceiptType::read : receipts::ReceiptType::expired);
        }
      }
      write_datagram(std::string(load.payload_size, '1'), 1);
      for (int count = 0; count < load.flood_count; ++count) {
        write_datagram(std::string(load.payload_size, '0'), 0);
      }
      run_for(1ms);
    }
    return counts;
  }
};

TEST_F(FloodTest, FloodingRobotDoesNotDelayOthers) {
  get_application().buffer_size = 8 << 20;
  const auto [flooding_count, other_count] = count_timely_reads({20, 10});
  EXPECT_GT(other_count, 9'900);
  EXPECT_GT(flooding_count, 85'000);
}

TEST_F(FloodTest, OnsetOfFloodDoesNotStopOthers) {
  get_application().buffer_size = 8 << 20;
  count_timely_reads({25, 3, 16});
  const auto drop_count = get_drop_count(ChannelDropReason::application_stalled, 1) +
                          get_drop_count(ChannelDropReason::application_overflow, 1);
  expect_known_issue("The onset of a flood stalls a UDP application for all robots",
                     drop_count < 100, std::to_string(drop_count) + " of 10,000 were dropped");
}

/// The parameters are whether the application is on another host, and its buffer size.
class ReceiptWindowTest : public FloodTest,
                          public testing::WithParamInterface<std::tuple<bool, std::size_t>> {
 protected:
  void SetUp() override {
    config.receipt_mode = ReceiptMode::always;
    config.forward = std::get<bool>(GetParam()) ? kRemoteAddress : kApplicationAddress;
    network.applications[*config.forward].buffer_size = std::get<std::size_t>(GetParam());
  }
};

TEST_P(ReceiptWindowTest, FloodingRobotDoesNotDelayOthers) {
  const auto [flooding_count, other_count] = count_timely_reads({20, 10});
  EXPECT_GT(other_count, 9'900);
  EXPECT_GT(flooding_count, 85'000);
}

TEST_P(ReceiptWindowTest, OnsetOfFloodDoesNotStopOthers) {
  const auto [flooding_count, other_count] = count_timely_reads({25, 3, 16, true});
  // Receipts show the overflow of another host's buffer only after the wait in it.
  EXPECT_GT(other_count, 10'000 - lifetime / 1ms);
  EXPECT_GT(flooding_count, 17'000);
}

TEST_P(ReceiptWindowTest, FramesThatWaitWithinTheirLifetimeLoseNothing) {
  open_channel(2);
  for (int step = 0; step < 100; ++step) {
    for (std::size_t index = 0; index < 44; ++index) {
      write_datagram(std::string(1200, 'x'), index < 40 ? 0 : 1);
    }
    run_for(85ms);
    while (const auto datagram = get_application().read_datagram()) {
      send_receipt(*datagram);
    }
    run_for(15ms);
  }
  EXPECT_THAT(dispositions, Each(delivered));
}

INSTANTIATE_TEST_SUITE_P(LocalAndRemote, ReceiptWindowTest,
                         testing::Combine(testing::Bool(), testing::Values(212'992, 8 << 20)));

/// Four robots send 200 datagrams per second each. The application reads 4 in 3 ms until its socket
/// is empty, and then sleeps for 100 ms. It is stopped once, for 400 ms.
class BusyIntervalReaderTest : public ChannelFixture {
 protected:
  /// Returns the longest time from the end of a pause to a robot's latest overflow.
  Duration measure_recovery_time(ReceiptMode mode) {
    Duration recovery_time{};
    for (Duration pause_end = 3400ms; pause_end < 3640ms; pause_end += 60ms) {
      workers.clear();
      get_application() = {};
      get_application().buffer_size = 2 << 20;
      config.receipt_mode = mode;
      lifetime = 250ms;
      open_channel(4);
      for (Duration time{}, wake_time{}; time < 9s; time += 1ms) {
        wake_time = time == pause_end - 400ms ? pause_end : wake_time;
        if (time >= wake_time && !read_datagrams(time % 3ms == 0ms ? 2 : 1)) {
          wake_time = time + 100ms;
        }
        if (const std::size_t robot_index = time / 1ms % 5;
            robot_index < 4 && has_overflow_at_write(robot_index)) {
          recovery_time = std::max(recovery_time, time - pause_end);
        }
        run_for(1ms);
      }
    }
    return recovery_time;
  }

 private:
  /// Returns false if the socket has fewer than `count` datagrams that the application uses.
  bool read_datagrams(int count) {
    while (count > 0 && get_application().get_unread_count() > 0) {
      const VirtualDatagram datagram = get_application().read_datagram().value();
      const bool is_used =
          !requires_receipts(config) || network.now - datagram.arrival_time < lifetime;
      count -= is_used ? 1 : 0;
      if (requires_receipts(config)) {
        send_receipt(datagram,
                     is_used ? receipts::ReceiptType::read : receipts::ReceiptType::expired);
      }
    }
    return count == 0;
  }

  bool has_overflow_at_write(std::size_t robot_index) {
    const auto drop_count = get_drop_count(ChannelDropReason::application_overflow, robot_index);
    write_datagram(std::string(1200, 'x'), robot_index);
    return get_drop_count(ChannelDropReason::application_overflow, robot_index) > drop_count;
  }
};

TEST_F(BusyIntervalReaderTest, WindowEndsAfterPause) {
  EXPECT_LT(measure_recovery_time(ReceiptMode::always), 3s);
  EXPECT_LT(measure_recovery_time(ReceiptMode::never), 3s);
}

TEST_F(BusyIntervalReaderTest, PauseLimitsNoRobotAfterwards) {
  const Duration time = measure_recovery_time(ReceiptMode::always);
  expect_known_issue("A pause of a busy application that reads at intervals limits robots for 2 s",
                     time < 500ms, std::to_string(time / 1ms) + " ms");
}

/// Frames of 20 datagrams, and an application that empties its socket 85 ms after each.
TEST_F(ConsumerMonitorTest, WindowEndsAfterSlowdownOfIntervalReader) {
  open_workers();
  Duration latest_drop_time{};
  for (Duration time{}; time < 20s; time += 1ms) {
    if (const bool is_slow = time > 3s && time < 4500ms; is_slow && time % 10ms == 0ms) {
      get_application().read_datagram();
    } else if (!is_slow && time % 100ms == 85ms) {
      read_texts();
    }
    for (int count = time % 100ms == 0ms ? 20 : 0; count > 0; --count) {
      write_datagram(std::string(1200, 'x'));
      latest_drop_time = dispositions.back() == dropped ? time : latest_drop_time;
    }
    run_for(1ms);
  }
  EXPECT_GT(latest_drop_time, 3s);
  EXPECT_LT(latest_drop_time, 7s);
}

}  // namespace
}  // namespace mpdgram::daemon
