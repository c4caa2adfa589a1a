#pragma once

#include <cstdint>
#include <vector>

#include "mpdgram/datagram.h"

namespace mpdgram::checker {

/// A set of sequence numbers, stored as ranges. Adding is fastest in nearly increasing order.
class SequenceSet {
 public:
  void add_range(SequenceNumber first, std::uint64_t count);

  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  /// Returns how many added numbers were already in the set.
  [[nodiscard]] std::uint64_t get_repeat_count() const { return repeat_count_; }
  /// Returns 1 more than the greatest number, or 0 if the set is empty.
  [[nodiscard]] SequenceNumber get_end() const {
    return ranges_.empty() ? SequenceNumber{} : ranges_.back().end;
  }

  /// Returns how many numbers of the set are in [`first`, `end`).
  [[nodiscard]] std::uint64_t count_between(SequenceNumber first, SequenceNumber end) const;
  [[nodiscard]] std::uint64_t count_common(const SequenceSet& other) const;
  /// Returns how many numbers of the set are less than `end` and not in `other`.
  [[nodiscard]] std::uint64_t count_absent_from(const SequenceSet& other,
                                                SequenceNumber end = ~SequenceNumber{0}) const;

 private:
  struct Range {
    SequenceNumber first = 0;
    SequenceNumber end = 0;
  };

  std::vector<Range> ranges_;  ///< Sorted, disjoint and not adjacent.
  std::uint64_t size_ = 0;
  std::uint64_t repeat_count_ = 0;
};

}  // namespace mpdgram::checker
