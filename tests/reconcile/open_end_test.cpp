#include "reconcile/reconciler_fixture.h"

namespace mpdgram::reconcile {
namespace {

/// The robot has logged 5 datagrams, and has then crashed.
class OpenEndTest : public ReconcilerTest {
 protected:
  void write_crashed_log(const std::vector<ConnectionClosedRecord>& closed = {}) {
    const auto path = write_segment(Role::robot, {make_range(RangeKind::sent, 0, 5)}, closed);
    std::filesystem::resize_file(path, std::filesystem::file_size(path) - log::kSegmentTrailerSize);
  }
};

TEST_F(OpenEndTest, IsNotDeliveredAfterCloseOfReceiver) {
  write_crashed_log();
  write_segment(Role::gateway, {make_range(RangeKind::gap, 0, 5)},
                {{kOpened.connection_id, ResetReason::timeout, 5}});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-5 not_delivered"));
  expect_open_ends({"5- not_delivered"});
  EXPECT_EQ(counts, (ResolutionCounts{0, 5}));
}

TEST_F(OpenEndTest, IsIndeterminateWithoutCloseOfReceiver) {
  write_crashed_log();
  write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 7)});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-5 delivered", "5-7 delivered"));
  expect_open_ends({"7- indeterminate"});
}

TEST_F(OpenEndTest, FollowsArrivalsThatReceiverCouldNotConfirm) {
  write_crashed_log();
  write_segment(Role::gateway,
                {make_range(RangeKind::delivered, 0, 5), make_range(RangeKind::delivered, 7, 8)},
                {{kOpened.connection_id, ResetReason::timeout, 10}});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-5 delivered", "5-7 indeterminate",
                                                     "7-8 delivered", "8-10 indeterminate"));
  expect_open_ends({"10- not_delivered"});
}

TEST_F(OpenEndTest, ExplainsConnectionThatOnlyReceiverHasLogged) {
  write_crashed_log();
  ++opened.epoch;
  write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 3)});
  EXPECT_THAT(resolve_ranges(),
              testing::UnorderedElementsAre("0-3 delivered", "0-5 indeterminate"));
  expect_open_ends({"5- indeterminate"});
}

TEST_F(OpenEndTest, CountsNoDatagramOfArchivedSegments) {
  remove(write_segment(Role::robot, {make_range(RangeKind::sent, 0, 500)}));
  opened.is_repeated = true;
  const auto path = write_segment(Role::robot, {});
  resize_file(path, file_size(path) - log::kSegmentTrailerSize);
  write_segment(Role::gateway, {make_range(RangeKind::delivered, 0, 100)},
                {{kOpened.connection_id, ResetReason::timeout, 500}});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-100 received"));
  expect_open_ends({"500- not_delivered"});
}

TEST_F(OpenEndTest, FollowsCrashBetweenTwoSegmentsOnceSenderHasRestarted) {
  write_segment(Role::robot, {make_range(RangeKind::sent, 0, 5)});
  resolve_ranges();
  expect_open_ends({});
  ++opened.epoch;
  write_segment(Role::robot, {}, {{kOpened.connection_id}});
  resolve_ranges();
  expect_open_ends({"5- indeterminate"});
}

TEST_F(OpenEndTest, IsAbsentIfSenderClosedBeforeItsCrash) {
  write_crashed_log({{kOpened.connection_id}});
  EXPECT_THAT(resolve_ranges(), testing::ElementsAre("0-5 indeterminate"));
  expect_open_ends({});
}

}  // namespace
}  // namespace mpdgram::reconcile
