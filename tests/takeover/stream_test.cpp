#include <random>

#include <fmt/format.h>

#include "takeover/stream/robot_stream.h"
#include "takeover/stream/stream_sender.h"
#include "takeover/support.h"

namespace mpdgram::takeover {
namespace {

constexpr RouteId kOldRoute{1};
constexpr RouteId kNewRoute{2};
constexpr SendOptions kCommandOptions{.channel = 1};
constexpr SendOptions kMessageOptions{.channel = 2, .lifetime = 2s};

/// A sender and a receiver, between which a test delays and drops datagrams.
class StreamTest : public testing::Test {
 protected:
  struct Datagram {
    StreamHeader header;
    TimePoint deadline;
  };

  std::vector<Datagram> send_batch(RouteId route, std::size_t count, const SendOptions& options) {
    std::vector<Datagram> datagrams;
    for (const StreamHeader& header : sender.make_headers(now, route, options, count)) {
      datagrams.push_back({header, now + options.lifetime});
    }
    sender.record_batch(now, route, options, count);
    return datagrams;
  }
  Datagram send_datagram(RouteId route, const SendOptions& options = kCommandOptions) {
    return send_batch(route, 1, options).front();
  }
  /// The payload is "CHANNEL:INDEX".
  void receive_datagram(const Datagram& datagram) {
    const std::string text = fmt::format("{}:{}", datagram.header.channel, datagram.header.index);
    receiver.insert_datagram(now, datagram.header,
                             {.deadline = datagram.deadline, .payload = to_payload(text)});
  }
  void advance_to_timeout() { receiver.handle_timeout(now = receiver.get_next_timeout()); }

  TimePoint now = kStart;
  std::vector<std::string> output;
  std::uint64_t total_miss_count = 0;
  StreamSender sender;
  StreamReceiver receiver{[this](const Delivery& delivery) {
                            EXPECT_LE(now, delivery.deadline);
                            output.push_back(to_text(delivery.payload));
                          },
                          [this](std::uint64_t count, std::uint64_t miss_count) {
                            total_miss_count += miss_count;
                            output.push_back(fmt::format("gap {}", count));
                          }};
};

TEST_F(StreamTest, LaterDatagramOfSameRouteProvesLoss) {
  send_datagram(kOldRoute);
  receive_datagram(send_datagram(kOldRoute));
  EXPECT_THAT(output, ElementsAre("gap 1", "1:1"));
}

TEST_F(StreamTest, DatagramOfNewRouteWaitsForPredecessorOnOldRoute) {
  const Datagram predecessor = send_datagram(kOldRoute);
  receive_datagram(send_datagram(kNewRoute));
  EXPECT_THAT(output, IsEmpty());
  receive_datagram(predecessor);
  EXPECT_THAT(output, ElementsAre("1:0", "1:1"));
}

TEST_F(StreamTest, EndOfOldRouteReleasesOnlyCompleteBatches) {
  send_datagram(kOldRoute);
  receive_datagram(send_datagram(kNewRoute));
  const std::vector<Datagram> batch = send_batch(kNewRoute, 2, kCommandOptions);
  receive_datagram(batch[0]);
  receiver.abandon_other_routes(now);
  EXPECT_THAT(output, ElementsAre("gap 1", "1:1"));
  receive_datagram(batch[1]);
  EXPECT_THAT(output, ElementsAre("gap 1", "1:1", "1:2", "1:3"));
}

TEST_F(StreamTest, CommandDoesNotWaitForMessageOfAnotherChannel) {
  const Datagram message = send_datagram(kOldRoute, kMessageOptions);
  receive_datagram(send_datagram(kNewRoute));
  now += 1s;
  receive_datagram(message);
  EXPECT_THAT(output, ElementsAre("1:0", "2:0"));
}

TEST_F(StreamTest, WaitEndsBeforeDeadlineAndPredecessorIsThenDropped) {
  const Datagram predecessor = send_datagram(kOldRoute, {.channel = 1, .lifetime = 2s});
  const Datagram command = send_datagram(kNewRoute);
  receive_datagram(command);
  EXPECT_EQ(receiver.get_next_timeout(), command.deadline - kReadMargin);
  advance_to_timeout();
  receive_datagram(predecessor);
  EXPECT_THAT(output, ElementsAre("gap 1", "1:1"));
}

TEST_F(StreamTest, LossOnNewRouteCausesNoWaitOnceOldRouteIsSettled) {
  receive_datagram(send_datagram(kOldRoute));
  send_datagram(kNewRoute);
  receive_datagram(send_datagram(kNewRoute));
  EXPECT_THAT(output, ElementsAre("1:0", "gap 1", "1:2"));
}

TEST_F(StreamTest, FailoverCausesNoWaitAndEndsEarlierWaits) {
  send_datagram(kOldRoute);
  send_datagram(kOldRoute, kMessageOptions);
  receive_datagram(send_datagram(kNewRoute));
  sender.abandon_other_routes(kNewRoute);
  receive_datagram(send_datagram(kNewRoute));
  receive_datagram(send_datagram(kNewRoute, kMessageOptions));
  EXPECT_THAT(output, ElementsAre("gap 1", "1:1", "1:2", "gap 1", "2:1"));
}

TEST_F(StreamTest, ProgressRevealsTailLossOnlyAfterDeadline) {
  send_batch(kOldRoute, 3, kCommandOptions);
  now += kDefaultLifetime;
  receiver.handle_progress(now, sender.collect_progress(now));
  EXPECT_THAT(output, IsEmpty());
  now += 1ms;
  receiver.handle_progress(now, sender.collect_progress(now));
  EXPECT_THAT(output, ElementsAre("gap 3"));
  EXPECT_EQ(receiver.get_settled_count(), 3);
}

TEST_F(StreamTest, CountsNoGapForDatagramsThatProgressHasOvertaken) {
  const auto batch = send_batch(kOldRoute, 10, kCommandOptions);
  receiver.handle_progress(now, sender.collect_progress(now));
  EXPECT_EQ(receiver.get_gap_count(), 0);
  for (const Datagram& datagram : batch) {
    receive_datagram(datagram);
  }
  now += 1s;
  receiver.handle_progress(now, sender.collect_progress(now));
  EXPECT_EQ(receiver.get_gap_count(), 0);
}

TEST_F(StreamTest, CountsGapsFromFirstProgressUntilReset) {
  receiver.reset_stream({});
  send_batch(kOldRoute, 100, kCommandOptions);
  receiver.handle_progress(now, sender.collect_progress(now));
  receive_datagram(send_datagram(kOldRoute));
  send_batch(kOldRoute, 3, kCommandOptions);
  now += 1s;
  receiver.handle_progress(now, sender.collect_progress(now));
  EXPECT_EQ(receiver.get_gap_count(), 3);
  receiver.reset_stream({});
  EXPECT_EQ(receiver.get_gap_count(), 0);
}

TEST_F(StreamTest, BatchesFromTwoRoutesDoNotInterleave) {
  const auto old_batch = send_batch(kOldRoute, 2, kMessageOptions);
  const auto new_batch = send_batch(kNewRoute, 2, kCommandOptions);
  for (const std::size_t index : {0, 1}) {
    receive_datagram(old_batch[index]);
    receive_datagram(new_batch[index]);
  }
  EXPECT_THAT(output, ElementsAre("2:0", "2:1", "1:0", "1:1"));
}

TEST_F(StreamTest, RestOfInterruptedBatchIsGap) {
  const auto batch = send_batch(kOldRoute, 3, kCommandOptions);
  receive_datagram(batch[0]);
  advance_to_timeout();
  receive_datagram(send_datagram(kOldRoute, {.channel = 2}));
  receive_datagram(batch[1]);
  receive_datagram(batch[2]);
  EXPECT_THAT(output, ElementsAre("1:0", "2:0", "gap 1", "gap 1"));
}

TEST_F(StreamTest, LongLifetimeWaitsForRestOfOverdueBatch) {
  const auto batch = send_batch(kOldRoute, 3, kCommandOptions);
  receive_datagram(batch[0]);
  advance_to_timeout();
  receive_datagram(send_datagram(kOldRoute, kMessageOptions));
  receive_datagram(batch[1]);
  receive_datagram(batch[2]);
  advance_to_timeout();
  EXPECT_LE(now, batch[0].deadline);
  EXPECT_THAT(output, ElementsAre("1:0", "1:1", "1:2", "2:0"));
}

TEST_F(StreamTest, LongLifetimeWaitsOnlyUntilDeadlineOfOverdueBatch) {
  const auto batch = send_batch(kOldRoute, 2, kCommandOptions);
  receive_datagram(batch[0]);
  advance_to_timeout();
  receive_datagram(send_datagram(kOldRoute, kMessageOptions));
  advance_to_timeout();
  EXPECT_EQ(now, batch[0].deadline);
  EXPECT_THAT(output, ElementsAre("1:0", "2:0"));
}

TEST_F(StreamTest, HeldDatagramIsGapIfProcessIsPausedPastItsDeadline) {
  send_datagram(kOldRoute);
  receive_datagram(send_datagram(kNewRoute));
  receiver.handle_timeout(now += 1s);
  EXPECT_THAT(output, ElementsAre("gap 1", "gap 1"));
}

TEST_F(StreamTest, IgnoresDuplicate) {
  const Datagram datagram = send_datagram(kOldRoute);
  receive_datagram(datagram);
  receive_datagram(datagram);
  EXPECT_THAT(output, ElementsAre("1:0"));
}

TEST_F(StreamTest, NewSubscriberHasGapsFromItsFirstProgress) {
  receiver.reset_stream({});
  send_batch(kOldRoute, 5, kCommandOptions);
  receiver.handle_progress(now, sender.collect_progress(now));
  send_datagram(kOldRoute);
  send_datagram(kOldRoute, kMessageOptions);
  receive_datagram(send_datagram(kOldRoute));
  receive_datagram(send_datagram(kOldRoute, kMessageOptions));
  EXPECT_THAT(output, ElementsAre("gap 1", "1:6", "gap 1", "2:1"));
}

TEST_F(StreamTest, UnexpectedChannelHasGapsOnlyBetweenItsDatagrams) {
  receiver.reset_stream({});
  for (int count = 0; count < 2; ++count) {
    send_batch(kOldRoute, 3, kCommandOptions);
    now += 1s;
    receiver.handle_progress(now, sender.collect_progress(now), {});
    receive_datagram(send_datagram(kOldRoute));
  }
  EXPECT_THAT(output, ElementsAre("1:3", "gap 3", "1:7"));
}

TEST_F(StreamTest, HolderHasGapForFirstDatagramIfFirstProgressIsLostToo) {
  receiver.reset_stream({});
  send_batch(kOldRoute, 5, kCommandOptions);
  sender.set_holder_channels(~ChannelSet{});
  send_datagram(kOldRoute);
  receive_datagram(send_datagram(kOldRoute));
  for (int count = 0; count < 2; ++count) {
    receiver.handle_progress(now, sender.collect_progress(now), ~ChannelSet{}, true);
  }
  EXPECT_THAT(output, ElementsAre("1:6", "gap 1"));
}

TEST_F(StreamTest, DatagramsBeforeSubscriptionReachesSourceAreNoMisses) {
  receiver.reset_stream({});
  sender.set_holder_channels(ChannelSet{});
  send_datagram(kOldRoute);
  receiver.handle_progress(now, sender.collect_progress(now));
  send_batch(kOldRoute, 5, kCommandOptions);
  sender.set_holder_channels(~ChannelSet{});
  receiver.handle_progress(now, sender.collect_progress(now));
  send_datagram(kOldRoute);
  receive_datagram(send_datagram(kOldRoute));
  EXPECT_THAT(output, ElementsAre("gap 6", "1:7"));
  EXPECT_EQ(total_miss_count, 1);
}

TEST_F(StreamTest, NewSubscriberOfManySubstreamsHasNoGapForTheirPast) {
  receiver.reset_stream({});
  for (std::uint16_t subchannel = 0; subchannel < 200; ++subchannel) {
    send_datagram(kOldRoute, {.channel = 1, .subchannel = subchannel});
  }
  for (int count = 0; count < 8; ++count) {
    now += 200ms;
    receiver.handle_progress(now, sender.collect_progress(now));
  }
  EXPECT_THAT(output, IsEmpty());
}

TEST_F(StreamTest, HeldDatagramsAreGapOfReplacedStream) {
  send_datagram(kOldRoute);
  receive_datagram(send_datagram(kNewRoute));
  receiver.reset_stream({});
  EXPECT_THAT(output, ElementsAre("gap 2"));
  EXPECT_EQ(receiver.get_next_timeout(), kNever);
}

TEST_F(StreamTest, ProgressRevealsTailLossOfEachOfManySubstreams) {
  for (std::uint16_t subchannel = 0; subchannel < 200; ++subchannel) {
    send_datagram(kOldRoute, {.channel = 1, .subchannel = subchannel});
  }
  for (int count = 0; count < 4; ++count) {
    now += 200ms;
    receiver.handle_progress(now, sender.collect_progress(now));
  }
  EXPECT_EQ(receiver.get_settled_count(), 200);
}

TEST_F(StreamTest, HoldsNoMoreThanOneBatchCanHave) {
  for (std::uint64_t index = 0; index <= kMaxBatchSize; ++index) {
    receive_datagram({{.index = 2 * index, .starts_batch = false, .ends_batch = false}, now + 1s});
  }
  EXPECT_GT(receiver.get_settled_count(), kMaxBatchSize);
}

TEST_F(StreamTest, LargestIndicesOfAllSubstreamsDoNotWrap) {
  EXPECT_FALSE(StreamHeader{.index = kMaxStreamIndex}.is_valid());
  for (std::uint32_t substream = 1; substream <= UINT16_MAX; ++substream) {
    const SubstreamProgress progress{static_cast<SubstreamId>(substream), kMaxStreamIndex};
    receiver.handle_progress(now, {&progress, 1});
  }
  EXPECT_EQ(receiver.get_settled_count() / UINT16_MAX, kMaxStreamIndex);
}

TEST(RobotStreamTest, FollowsInstanceAndTerm) {
  std::vector<std::string> output;
  RobotStream stream{
      "r1",
      [&](Direction direction, const Delivery& delivery) {
        output.push_back(fmt::format("{}{}", direction == Direction::commands ? "command " : "",
                                     to_text(delivery.payload)));
      },
      [&](Direction /*direction*/, std::uint64_t count, std::uint64_t /*miss_count*/) {
        output.push_back(fmt::format("gap {}", count));
      }};
  const auto receive_datagram = [&](std::string_view robot_name, std::uint64_t command_term,
                                    std::uint64_t index) {
    const std::string text = fmt::format("{}", index);
    return stream.handle_datagram(kStart, {.deadline = kStart + 1s},
                                  {get_stream_id(robot_name, InstanceId{5}),
                                   {.channel = 1, .index = index},
                                   to_payload(text),
                                   command_term});
  };
  const ChannelSet channels = ChannelSet{}.set(1);
  EXPECT_FALSE(receive_datagram("r1", 0, 0));
  stream.handle_status(
      kStart,
      {.identity = {InstanceId{5}}, .term = 1, .command_progress = {{get_substream_id(1), 7}}},
      channels, channels);
  EXPECT_FALSE(receive_datagram("r2", 0, 0));
  EXPECT_TRUE(receive_datagram("r1", 0, 0));
  receive_datagram("r1", 2, 7);
  receive_datagram("r1", 3, 1);
  receive_datagram("r1", 2, 8);
  stream.handle_status(kStart, {.identity = {InstanceId{6}}}, channels, channels);
  EXPECT_FALSE(receive_datagram("r1", 0, 1));
  EXPECT_THAT(output, ElementsAre("0", "command 7", "gap 1", "command 1"));
}

TEST(RobotStreamTest, LeaseKeepsItsGapsAcrossRestartOfRobot) {
  std::uint64_t gap_count = 0;
  RobotStream stream{"r1", [](Direction /*direction*/, const Delivery& /*delivery*/) {},
                     [&](Direction /*direction*/, std::uint64_t count,
                         std::uint64_t /*miss_count*/) { gap_count += count; }};
  const auto receive_status = [&](InstanceId instance, const LeaseProgress& lease) {
    stream.handle_status(kStart,
                         {.identity = {instance},
                          .term = lease.term,
                          .lease_progress = {lease},
                          .closed_lease_digest = 0},
                         {}, ~ChannelSet{});
  };
  receive_status(InstanceId{5}, {3, 77, {{get_substream_id(1), 100}}});
  receive_status(InstanceId{6}, {0, 77, {}, true});
  receive_status(InstanceId{6}, {0, 77, {{get_substream_id(1), 104}}});
  EXPECT_EQ(gap_count, 4);
  receive_status(InstanceId{7}, {0, 88, {}, true});
  receive_status(InstanceId{7}, {0, 88, {{get_substream_id(1), 200, 0, 190}}});
  EXPECT_EQ(gap_count, 14);
}

TEST_F(StreamTest, RandomRoutesAndLossesDeliverExactlyWhatArrivesInOrder) {
  std::mt19937 random{1};
  std::multimap<TimePoint, Datagram> arrivals;
  std::vector<std::string> expected_output;
  RouteId route{};
  Duration delay{};
  TimePoint route_time = now;  // Each route keeps the order.
  for (int step = 0; step < 5000; ++step, now += 5ms) {
    if (random() % 10 == 0) {
      route = RouteId{static_cast<std::uint64_t>(route) + 1};
      delay = Milliseconds{random() % 100};
      route_time = now;
    }
    for (const Datagram& datagram : send_batch(route, 1 + (random() % 3), kCommandOptions)) {
      if (random() % 10 != 0) {
        arrivals.emplace(route_time = std::max(route_time, now + delay), datagram);
        expected_output.push_back(fmt::format("1:{}", datagram.header.index));
      }
    }
  }
  for (const auto& [time, datagram] : arrivals) {
    while (receiver.get_next_timeout() < time) {
      advance_to_timeout();
    }
    now = time;
    receive_datagram(datagram);
  }
  receiver.flush_datagrams(now);
  std::erase_if(output, [](const std::string& text) { return text.starts_with("gap"); });
  EXPECT_EQ(output, expected_output);
}

}  // namespace
}  // namespace mpdgram::takeover
