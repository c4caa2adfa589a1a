#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

namespace mpdgram::console {

/// Numbers a page's commands from 0, and follows each until the page has handled its outcome.
class CommandLedger {
 public:
  /// Returns the number of a new command.
  std::uint64_t add_command() {
    outcome_indexes_.push_back(kNoOutcome);
    return get_count() - 1;
  }
  /// `record_index` is that of the PageOutput's record with the outcome of these commands.
  void add_outcome(std::uint64_t first_number, std::uint64_t count, std::uint64_t record_index) {
    const std::uint64_t end = std::min(first_number + count, get_count());
    for (std::uint64_t number = std::max(first_number, reported_count_); number < end; ++number) {
      outcome_indexes_[number - reported_count_] = record_index;
    }
  }
  /// Returns the first command whose outcome is not among the first `handled_record_count` records.
  std::uint64_t find_first_unreported(std::uint64_t handled_record_count) {
    while (!outcome_indexes_.empty() && outcome_indexes_.front() < handled_record_count) {
      outcome_indexes_.pop_front();
      ++reported_count_;
    }
    return reported_count_;
  }
  [[nodiscard]] std::uint64_t get_count() const {
    return reported_count_ + outcome_indexes_.size();
  }

 private:
  static constexpr std::uint64_t kNoOutcome = UINT64_MAX;

  std::uint64_t reported_count_ = 0;
  std::deque<std::uint64_t> outcome_indexes_;  ///< Of the commands from `reported_count_` on.
};

}  // namespace mpdgram::console
