#include "base/gap_accumulator.h"

#include <gmock/gmock.h>

namespace mpdgram {
namespace {

using testing::ElementsAre;

std::vector<Gap> pop_gaps(GapAccumulator& accumulator) {
  std::vector<Gap> gaps;
  while (const auto gap = accumulator.pop_gap()) {
    gaps.push_back(*gap);
  }
  return gaps;
}

TEST(GapAccumulatorTest, ReportsNumbersBetweenDeliveries) {
  GapAccumulator accumulator{10};
  for (const SequenceNumber sequence : {10U, 13U, 14U, 16U}) {
    accumulator.add_delivery(sequence);
  }
  accumulator.skip_to(19);
  accumulator.skip_to(18);
  EXPECT_THAT(pop_gaps(accumulator), ElementsAre(Gap{11, 2}, Gap{15, 1}, Gap{17, 2}));
  EXPECT_EQ(accumulator.get_next_sequence(), 19U);
}

TEST(GapAccumulatorTest, SortsGapsAndMergesThoseThatTouch) {
  GapAccumulator accumulator;
  for (const Gap gap : {Gap{20, 1}, {5, 2}, {9, 3}, {7, 3}, {1, 1}, {15, 0}}) {
    accumulator.add_gap(gap);
  }
  EXPECT_THAT(pop_gaps(accumulator), ElementsAre(Gap{1, 1}, Gap{5, 7}, Gap{20, 1}));
}

}  // namespace
}  // namespace mpdgram
