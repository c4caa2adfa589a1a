#pragma once

#include <algorithm>
#include <deque>

#include "mpdgram/datagram.h"

namespace mpdgram::takeover {

/// The SendIds of a robot's recent datagrams on the channels that its operator reads. An
/// OutcomeReport names no channel.
class RelayedSendIds {
 public:
  /// `first_id` must increase from call to call.
  void add_batch(TimePoint now, SendId first_id, std::uint64_t count) {
    while (!ranges_.empty() && ranges_.front().expiry_time < now) {
      ranges_.pop_front();
    }
    if (ranges_.empty() || ranges_.back().end_id != first_id) {
      ranges_.push_back({first_id});
    }
    ranges_.back().end_id = first_id + count;
    ranges_.back().expiry_time = now + kMaxLifetime;  // No datagram is refused later.
  }

  /// Returns how many of the `count` identifiers from `first_id` were added.
  [[nodiscard]] std::uint64_t count_members(SendId first_id, std::uint64_t count) const {
    const SendId end_id = first_id + count;
    std::uint64_t member_count = 0;
    for (auto range = std::ranges::upper_bound(ranges_, first_id, {}, &Range::end_id);
         range != ranges_.end() && range->first_id < end_id; ++range) {
      member_count += std::min(range->end_id, end_id) - std::max(range->first_id, first_id);
    }
    return member_count;
  }

 private:
  struct Range {
    SendId first_id = 0;
    SendId end_id = 0;
    TimePoint expiry_time;
  };

  std::deque<Range> ranges_;
};

}  // namespace mpdgram::takeover
