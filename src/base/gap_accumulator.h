#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "mpdgram/events.h"

namespace mpdgram {

/// Collects the sequence numbers of one connection that an application does not get, as sorted and
/// maximal gaps, until they can be reported.
class GapAccumulator {
 public:
  /// `next_sequence` is the first number that skip_to and add_delivery account for.
  explicit GapAccumulator(SequenceNumber next_sequence = 0) : next_sequence_(next_sequence) {}

  /// Gaps may come in any order, and may overlap.
  void add_gap(Gap gap);
  /// Makes a gap of the numbers before `end` that follow the latest delivery or gap.
  void skip_to(SequenceNumber end) {
    if (end > next_sequence_) {
      add_gap({next_sequence_, end - next_sequence_});
    }
  }
  /// Like skip_to, and notes that `sequence` itself is no gap.
  void add_delivery(SequenceNumber sequence) {
    skip_to(sequence);
    next_sequence_ = std::max(next_sequence_, sequence + 1);
  }
  /// Returns the gap with the lowest numbers.
  [[nodiscard]] std::optional<Gap> peek_gap() const {
    return gaps_.empty() ? std::nullopt : std::optional{gaps_.front()};
  }
  /// Removes and returns the result of peek_gap.
  [[nodiscard]] std::optional<Gap> pop_gap() {
    const auto gap = peek_gap();
    if (gap) {
      gaps_.erase(gaps_.begin());
    }
    return gap;
  }

  [[nodiscard]] std::span<const Gap> get_gaps() const { return gaps_; }
  [[nodiscard]] bool empty() const { return gaps_.empty(); }
  /// Returns the number after the latest delivery or gap.
  [[nodiscard]] SequenceNumber get_next_sequence() const { return next_sequence_; }

 private:
  SequenceNumber next_sequence_;
  std::vector<Gap> gaps_;
};

}  // namespace mpdgram
