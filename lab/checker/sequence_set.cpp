#include "lab/checker/sequence_set.h"

#include <algorithm>

namespace mpdgram::checker {

void SequenceSet::add_range(SequenceNumber first, std::uint64_t count) {
  count = std::min(count, ~first);
  if (count == 0) {
    return;
  }
  if (!ranges_.empty() && ranges_.back().end == first) {
    ranges_.back().end += count;
    size_ += count;
    return;
  }
  Range merged{first, first + count};
  const std::uint64_t present_count = count_between(merged.first, merged.end);
  repeat_count_ += present_count;
  size_ += count - present_count;

  const auto first_touched = std::ranges::lower_bound(ranges_, merged.first, {}, &Range::end);
  const auto after_touched = std::ranges::upper_bound(ranges_, merged.end, {}, &Range::first);
  if (first_touched != after_touched) {
    merged.first = std::min(merged.first, first_touched->first);
    merged.end = std::max(merged.end, std::prev(after_touched)->end);
  }
  ranges_.insert(ranges_.erase(first_touched, after_touched), merged);
}

std::uint64_t SequenceSet::count_between(SequenceNumber first, SequenceNumber end) const {
  std::uint64_t count = 0;
  for (auto range = std::ranges::upper_bound(ranges_, first, {}, &Range::end);
       range != ranges_.end() && range->first < end; ++range) {
    count += std::min(range->end, end) - std::max(range->first, first);
  }
  return count;
}

std::uint64_t SequenceSet::count_common(const SequenceSet& other) const {
  return size_ - count_absent_from(other);
}

std::uint64_t SequenceSet::count_absent_from(const SequenceSet& other, SequenceNumber end) const {
  std::uint64_t count = 0;
  for (const Range& range : ranges_) {
    if (const SequenceNumber range_end = std::min(range.end, end); range.first < range_end) {
      count += range_end - range.first - other.count_between(range.first, range_end);
    }
  }
  return count;
}

}  // namespace mpdgram::checker
