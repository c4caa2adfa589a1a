#include "core/receive/reorder/reorder_buffer.h"

#include <map>
#include <set>

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include "base/duration_math.h"

namespace mpdgram::reorder {
namespace {

using testing::ElementsAre;

constexpr TimePoint kStart{1h};
constexpr std::array kKinds{ReorderKind::deadline, ReorderKind::fixed_timeout, ReorderKind::none};

struct Packet {
  SequenceNumber sequence = 0;
  TimePoint deadline = kStart + kDefaultLifetime;
  PathSlot slot = 0;
  std::vector<PathSlot> predecessor_slots;
  Duration reorder_tolerance{};
  Duration lifetime{};
};

/// A buffer, its timer and its reader.
struct Reader {
  explicit Reader(ReorderKind kind = ReorderKind::deadline) : buffer(get_policy(kind)) {}

  std::optional<DropReason> insert_packet(const Packet& packet) {
    const auto drop_reason =
        buffer.insert_datagram(now, packet.sequence,
                               {pool.copy_payload(std::as_bytes(std::span{&packet.sequence, 1})),
                                packet.deadline, packet.lifetime},
                               {packet.slot, packet.reorder_tolerance, packet.predecessor_slots});
    read_datagrams();
    return drop_reason;
  }

  void read_datagrams() {
    while (is_reading && buffer.is_readable()) {
      if (const auto datagram = buffer.pop_datagram(now)) {
        const SequenceNumber sequence = delivered.emplace_back(buffer.get_next_sequence() - 1);
        const bool is_intact = std::ranges::equal(datagram->payload->get_payload(),
                                                  std::as_bytes(std::span{&sequence, 1}));
        late_or_corrupt_count += now > datagram->deadline || !is_intact ? 1 : 0;
      }
    }
  }

  void advance_to(TimePoint time) {
    while (buffer.get_next_timeout() <= time) {
      now = std::max(now, buffer.get_next_timeout());
      buffer.handle_timeout(now);
      read_datagrams();
    }
    now = time;
    read_datagrams();
  }

  PayloadPool pool;
  ReorderBuffer buffer;
  TimePoint now = kStart;
  bool is_reading = true;
  std::vector<SequenceNumber> delivered;
  std::size_t late_or_corrupt_count = 0;
};

int draw_below(int limit) { return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(0, limit)); }

struct TraceOptions {
  int loss_percent = 0;
  int max_delay_ms = 0;
  /// Mixed lifetimes, duplicates, false hints, sequence jumps and reordering within a path.
  bool is_irregular = false;
};

/// Returns packets by arrival time. They were sent over three paths, in the order of their numbers.
std::multimap<TimePoint, Packet> draw_arrivals(const TraceOptions& options) {
  std::multimap<TimePoint, Packet> arrivals;
  std::array<TimePoint, 3> latest_arrivals{};
  TimePoint send_time = kStart;
  Packet packet;
  const auto draw_irregularity = [&] { return options.is_irregular && draw_below(16) == 15; };
  for (int count = *rc::gen::inRange(1, 150); count > 0; --count) {
    send_time += draw_below(30) * 1ms;
    packet.slot = draw_below(3);
    packet.deadline = send_time + (draw_irregularity() ? draw_below(2000) * 1ms : kDefaultLifetime);
    TimePoint& arrival = latest_arrivals[packet.slot];
    arrival = std::max(draw_irregularity() ? send_time : arrival,
                       send_time + draw_below(options.max_delay_ms) * 1ms);
    if (99 - draw_below(100) >= options.loss_percent) {
      arrivals.emplace(arrival, packet);
    }
    if (draw_irregularity()) {
      arrivals.emplace(arrival + draw_below(50) * 1ms, packet);
    }
    auto& slots = packet.predecessor_slots;
    slots.insert(slots.begin(), draw_irregularity() ? draw_below(kMaxSubflows) : packet.slot);
    slots.resize(std::min<std::size_t>(slots.size(), 5));
    packet.sequence += 1 + (draw_irregularity() ? draw_below(ReorderBuffer::kCapacity + 2) : 0);
  }
  return arrivals;
}

RC_GTEST_PROP(ReorderProperty, StoredDatagramsAreDeliveredInOrderAndOnTimeOrCountedAsExpired, ()) {
  Reader reader{kKinds[draw_below(3)]};
  const bool has_pauses = draw_below(2) == 1;
  std::set<SequenceNumber> stored;
  SequenceNumber end = 0;
  for (const auto& [time, packet] : draw_arrivals({draw_below(50), 250, true})) {
    reader.is_reading = !has_pauses || draw_below(8) == 0;
    reader.advance_to(time);
    RC_ASSERT(reader.buffer.get_next_sequence() <= end);
    end = std::max(end, packet.sequence + 1);
    if (!reader.insert_packet(packet)) {
      RC_ASSERT(stored.insert(packet.sequence).second);
    }
  }
  end += draw_below(3);
  reader.buffer.expect_datagrams(reader.now, end, reader.now + kDefaultLifetime);
  reader.is_reading = true;
  reader.read_datagrams();
  reader.advance_to(reader.now + kMaxLifetime);

  RC_ASSERT(reader.buffer.get_next_sequence() == end);
  RC_ASSERT(reader.late_or_corrupt_count == 0U);
  RC_ASSERT(std::ranges::is_sorted(reader.delivered));
  RC_ASSERT(std::ranges::includes(stored, reader.delivered));
  RC_ASSERT(reader.delivered.size() + reader.buffer.get_expired_count() == stored.size());
  // Only the reader's own pauses make a stored datagram expire, and never the wait for a gap.
  RC_ASSERT(has_pauses || reader.buffer.get_expired_count() == 0U);
}

RC_GTEST_PROP(ReorderProperty, DelayDifferenceWithinPolicyLimitCostsNoDatagram, (bool is_fixed)) {
  Reader reader{is_fixed ? ReorderKind::fixed_timeout : ReorderKind::deadline};
  const auto arrivals = draw_arrivals({draw_below(50), is_fixed ? 40 : 135});
  for (const auto& [time, packet] : arrivals) {
    reader.advance_to(time);
    reader.insert_packet(packet);
  }
  reader.advance_to(reader.now + kDefaultLifetime);
  RC_ASSERT(reader.delivered.size() == arrivals.size());
}

RC_GTEST_PROP(ReorderProperty, PolicyNoneDeliversOnArrivalAndDropsOlderDatagrams, ()) {
  Reader reader{ReorderKind::none};
  std::vector<SequenceNumber> expected;
  for (const auto& [time, packet] : draw_arrivals({10, 140})) {
    reader.advance_to(time);
    reader.insert_packet(packet);
    if (expected.empty() || packet.sequence > expected.back()) {
      expected.push_back(packet.sequence);
    }
    RC_ASSERT(reader.delivered == expected);
  }
}

class ReorderBufferTest : public testing::Test, public Reader {};

TEST_F(ReorderBufferTest, LaterDatagramOnSamePathProvesLossAtOnce) {
  insert_packet({.sequence = 1, .slot = 1, .predecessor_slots = {0}});
  EXPECT_THAT(delivered, ElementsAre());
  insert_packet({.sequence = 2, .slot = 0, .predecessor_slots = {1, 0}});
  EXPECT_THAT(delivered, ElementsAre(1, 2));
}

TEST_F(ReorderBufferTest, PathThatReordersGetsItsTolerance) {
  insert_packet({.sequence = 2, .predecessor_slots = {0, 0}, .reorder_tolerance = 20ms});
  advance_to(kStart + 19ms);
  insert_packet({.sequence = 0, .reorder_tolerance = 20ms});
  advance_to(kStart + 40ms);
  EXPECT_THAT(delivered, ElementsAre(0, 2));
}

TEST_F(ReorderBufferTest, ExpiredArrivalDoesNotEndWaitForPredecessor) {
  EXPECT_EQ(insert_packet({1, kStart - 1ns}), DropReason::expired);
  advance_to(kStart + 50ms);
  insert_packet({0});
  insert_packet({2});
  EXPECT_THAT(delivered, ElementsAre(0, 2));
}

TEST_F(ReorderBufferTest, WaitDoesNotInterruptContinuousStreamForLifetime) {
  for (SequenceNumber sequence = 0; sequence < 5; ++sequence) {
    advance_to(now + 30ms);
    insert_packet({.sequence = sequence, .deadline = now + 140ms, .lifetime = kDefaultLifetime});
  }
  const TimePoint delivery_time = now;
  advance_to(now + 100ms);
  insert_packet({.sequence = 6, .deadline = now + 140ms, .lifetime = kDefaultLifetime});
  advance_to(delivery_time + kDefaultLifetime);
  EXPECT_THAT(delivered, ElementsAre(0, 1, 2, 3, 4, 6));
}

TEST_F(ReorderBufferTest, StreamThatHasResumedWaitsForSlowerPath) {
  for (SequenceNumber sequence = 0; sequence < 5; ++sequence) {
    advance_to(now + 30ms);
    insert_packet({.sequence = sequence, .deadline = now + 140ms, .lifetime = kDefaultLifetime});
  }
  advance_to(now + 120ms);
  const TimePoint deadline = now + 140ms;
  insert_packet({.sequence = 7, .deadline = deadline, .lifetime = kDefaultLifetime});
  insert_packet({.sequence = 5, .deadline = deadline, .lifetime = kDefaultLifetime});
  advance_to(now + 80ms);
  EXPECT_EQ(insert_packet({6, deadline}), std::nullopt);
  EXPECT_THAT(delivered, ElementsAre(0, 1, 2, 3, 4, 5, 6, 7));
}

TEST_F(ReorderBufferTest, BurstWaitsForSlowerPathOneLifetimeAfterPreviousBurst) {
  for (SequenceNumber sequence = 0; sequence < 3; ++sequence) {
    insert_packet({.sequence = sequence, .deadline = now + 140ms, .lifetime = kDefaultLifetime});
    advance_to(now + 125ms);
  }
  insert_packet({.sequence = 4, .deadline = now + 140ms, .lifetime = kDefaultLifetime});
  advance_to(now + 40ms);
  EXPECT_EQ(insert_packet({3, now + 100ms}), std::nullopt);
  EXPECT_THAT(delivered, ElementsAre(0, 1, 2, 3, 4));
}

TEST_F(ReorderBufferTest, AnnouncedDatagramsBecomeGapAtTheirDeadline) {
  buffer.expect_datagrams(now, 3, kStart + 100ms);
  advance_to(kStart + 99ms);
  EXPECT_EQ(buffer.get_next_sequence(), 0U);
  advance_to(kStart + 100ms);
  EXPECT_EQ(buffer.get_next_sequence(), 3U);
  EXPECT_EQ(insert_packet({1}), DropReason::after_gap);
}

class ReorderPolicyTest : public testing::TestWithParam<ReorderKind>, public Reader {
 protected:
  ReorderPolicyTest() : Reader(GetParam()) { is_reading = false; }
};

INSTANTIATE_TEST_SUITE_P(Kinds, ReorderPolicyTest, testing::ValuesIn(kKinds));

TEST_P(ReorderPolicyTest, DeadlineIsCheckedWhenDatagramIsPopped) {
  insert_packet({0, kStart + 100ms - 1ns});
  insert_packet({1, kStart + 100ms});
  is_reading = true;
  advance_to(kStart + 100ms);
  EXPECT_THAT(delivered, ElementsAre(1));
  EXPECT_EQ(buffer.get_expired_count(), 1U);
}

TEST_P(ReorderPolicyTest, OverflowBoundsStoredDatagramsAndKeepsOrder) {
  constexpr SequenceNumber kCapacity = ReorderBuffer::kCapacity;
  for (SequenceNumber sequence = 1; sequence < 3 * kCapacity; ++sequence) {
    ASSERT_EQ(insert_packet({sequence}) == DropReason::buffer_full, sequence >= kCapacity);
  }
  is_reading = true;
  read_datagrams();
  EXPECT_EQ(insert_packet({3 * kCapacity}), std::nullopt);
  EXPECT_EQ(delivered.size(), kCapacity);
  EXPECT_TRUE(std::ranges::is_sorted(delivered));
}

TEST_P(ReorderPolicyTest, DiscardPassesEveryKnownSequenceNumber) {
  insert_packet({5});
  insert_packet({1ULL << 40U});
  buffer.discard_all();
  EXPECT_EQ(buffer.get_next_sequence(), (1ULL << 40U) + 1);
  EXPECT_FALSE(buffer.is_readable());
  EXPECT_EQ(buffer.get_next_timeout(), kNever);
}

TEST(ReorderMarginTest, DatagramWithLittleSlackWaitsBrieflyForItsPredecessor) {
  for (const auto& [slack, wait] : {std::pair{8ms, 4ms}, {18ms, 12ms}, {60ms, 52ms}}) {
    Reader reader;
    reader.insert_packet({.sequence = 1, .deadline = kStart + slack});
    reader.advance_to(kStart + wait - 1us);
    EXPECT_TRUE(reader.delivered.empty());
    reader.advance_to(kStart + wait);
    EXPECT_THAT(reader.delivered, ElementsAre(1));
  }
}

}  // namespace
}  // namespace mpdgram::reorder
