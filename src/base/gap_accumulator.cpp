#include "base/gap_accumulator.h"

namespace mpdgram {
namespace {

SequenceNumber get_end(const Gap& gap) { return gap.first_sequence + gap.count; }

/// Returns the smallest gap that covers both.
Gap merge_gaps(const Gap& left, const Gap& right) {
  const SequenceNumber first = std::min(left.first_sequence, right.first_sequence);
  return {first, std::max(get_end(left), get_end(right)) - first};
}

}  // namespace

void GapAccumulator::add_gap(Gap gap) {
  if (gap.count == 0) {
    return;
  }
  next_sequence_ = std::max(next_sequence_, get_end(gap));
  const auto first = std::ranges::lower_bound(gaps_, gap.first_sequence, {}, get_end);
  auto last = first;
  for (; last != gaps_.end() && last->first_sequence <= get_end(gap); ++last) {
    gap = merge_gaps(gap, *last);
  }
  gaps_.insert(gaps_.erase(first, last), gap);
}

}  // namespace mpdgram
