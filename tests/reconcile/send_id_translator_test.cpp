#include <random>

#include "base/logged_send_id.h"
#include "reconcile/reconciler_fixture.h"

namespace mpdgram::reconcile {
namespace {

/// The client `id.client` has sent the datagrams from `first` to `end`.
RangeRecord make_sent_range(DaemonSendId id, SequenceNumber first, SequenceNumber end) {
  RangeRecord record = make_range(RangeKind::sent, first, end);
  record.first_send_id = encode_logged_send_id(id);
  return record;
}

class SendIdTranslatorTest : public ReconcilerTest {
 protected:
  /// Returns each finding as "FIRST_SEQUENCE+COUNT SEND_ID", and "CLIENT:SEND_ID" if it has a
  /// client.
  std::vector<std::string> list_send_ids() {
    resolve_ranges();
    std::vector<std::string> descriptions;
    for (const Finding& finding : findings) {
      const ResolvedRange& range = finding.range;
      descriptions.push_back(
          fmt::format("{}+{} {}", range.first_sequence, range.count,
                      range.first_send_id ? fmt::to_string(*range.first_send_id) : "none"));
      if (const auto id = finding.first_client_send) {
        descriptions.back() += fmt::format(" {}:{}", id->client, id->send_id);
      }
    }
    return descriptions;
  }
};

TEST_F(SendIdTranslatorTest, OmitsIdentifiersOfDaemonAndOfSeveralClients) {
  write_segment(Role::robot,
                {make_sent_range({2, 0}, 0, 10), make_sent_range({3, 4}, 10, 13),
                 make_sent_range({DaemonSendId::kNoClient, 13}, 13, 15)},
                {{kOpened.connection_id}});
  EXPECT_THAT(list_send_ids(), testing::ElementsAre("0+4 0 2:0", "4+3 none 2:4", "7+3 7 2:7",
                                                    "10+3 none 3:4", "13+2 none"));
}

TEST_F(SendIdTranslatorTest, KeepsIdentifiersOfOnlyClient) {
  write_segment(Role::robot, {make_sent_range({}, 0, 10), make_sent_range({2, 4}, 10, 13)},
                {{kOpened.connection_id}});
  EXPECT_THAT(list_send_ids(), testing::ElementsAre("0+10 none", "10+3 4 2:4"));
}

// Another client may have sent the datagrams 10 to 13 as its 0 to 3, after the last commit.
TEST_F(SendIdTranslatorTest, OmitsIdentifiersWithoutCloseRecord) {
  write_segment(Role::robot, {make_sent_range({2, 0}, 0, 10)});
  write_segment(Role::gateway,
                {make_range(RangeKind::gap, 0, 10), make_range(RangeKind::delivered, 10, 13)});
  EXPECT_THAT(list_send_ids(), testing::ElementsAre("0+10 none 2:0", "10+3 none"));
}

TEST_F(SendIdTranslatorTest, OmitsIdentifiersIfAnySegmentOfConnectionIsMissing) {
  {
    log::SegmentWriter writer{make_rotating_config(Role::robot)};
    ASSERT_TRUE(writer.commit_batch({}, {.opened = {opened}}));
    ASSERT_TRUE(writer.commit_batch({}, {.ranges = {make_sent_range({2, 0}, 0, 10)}}));
    ASSERT_TRUE(writer.commit_batch({}, {.ranges = {make_sent_range({3, 0}, 10, 12)}}));
    ASSERT_TRUE(writer.commit_batch({}, {.closed = {{opened.connection_id}}}));
  }
  remove(log::find_segments(directory.get_path())->at(2));
  EXPECT_THAT(list_send_ids(), testing::ElementsAre("0+10 none 2:0"));
}

TEST_F(SendIdTranslatorTest, OmitsIdentifiersIfBacklogHasDroppedClients) {
  write_segment(
      Role::robot,
      {make_sent_range({2, 0}, 0, 10), make_sent_range({DaemonSendId::kUnknownClient}, 10, 13)},
      {{kOpened.connection_id}});
  EXPECT_THAT(list_send_ids(), testing::ElementsAre("0+10 none 2:0", "10+3 none"));
}

TEST_F(SendIdTranslatorTest, OmitsIdentifiersOfOperator) {
  for (const std::uint64_t first_id : {0U, 8U}) {
    ++opened.epoch;
    EventRecord pending = encode_pending_commands({first_id << 32U, 1, first_id << 32U, 0});
    pending.connection_id = opened.connection_id;
    log::SegmentWriter writer{make_config(Role::robot)};
    ASSERT_TRUE(writer.commit_batch({}, {.opened = {opened},
                                         .ranges = {make_sent_range({2, first_id}, 0, 10)},
                                         .closed = {{opened.connection_id}},
                                         .events = {pending}}));
  }
  EXPECT_THAT(list_send_ids(), testing::ElementsAre("0+10 none 2:0", "0+10 none 2:8"));
}

TEST(DaemonSendIdTest, AlternatingClientsCostHalfABytePerDatagram) {
  LogBatch batch{.opened = {kOpened}};
  for (std::uint64_t index = 0; index < 1000; ++index) {
    batch.ranges.push_back(make_sent_range({index % 5, 1'000'000 + index / 5}, index, index + 1));
  }
  // These share a counter with client 2, precede its end, and are far beyond that.
  for (const DaemonSendId id : {DaemonSendId{18, 7}, {2, 5}, {2, 3}, {2, 900}, {2, 9000}}) {
    batch.ranges.push_back(make_sent_range(id, 0, 1));
  }
  log::CommitEncoder encoder;
  const auto payload = encoder.encode_commit({}, batch);
  log::Commit commit;
  ASSERT_TRUE(log::CommitDecoder{log::kFormatVersion}.decode_commit(payload, commit));
  EXPECT_EQ(commit.batch.ranges, batch.ranges);
  EXPECT_LT(payload.size(), 700);
}

TEST(DaemonSendIdTest, RandomRangesAreDecodedUnchanged) {
  std::mt19937_64 random{1};
  LogBatch batch{.opened = {kOpened, log::make_opened_record(2)}};
  std::array<std::uint64_t, 19> next_ids{};
  for (SequenceNumber sequence = 0; sequence < 50'000;) {
    const std::uint64_t client = random() % next_ids.size();
    next_ids[client] += random() % 16 == 0 ? random() % 2000 : 0;
    sequence += random() % 16 == 0 ? 1 : 0;
    const std::uint64_t count = 1 + random() % 8;
    batch.ranges.push_back(make_sent_range({client, next_ids[client]}, sequence, sequence + count));
    batch.ranges.back().connection_id = batch.opened[random() % 16 == 0 ? 1 : 0].connection_id;
    sequence += count;
    next_ids[client] += count;
  }
  log::CommitEncoder encoder;
  log::Commit commit;
  ASSERT_TRUE(log::CommitDecoder{log::kFormatVersion}.decode_commit(
      encoder.encode_commit({}, batch), commit));
  EXPECT_TRUE(commit.batch.ranges == batch.ranges);
}

}  // namespace
}  // namespace mpdgram::reconcile
