#pragma once

#include <deque>
#include <utility>

#include <absl/container/btree_map.h>
#include <boost/range/iterator_range_core.hpp>

#include "mpdgram/events.h"

namespace mpdgram::daemon {

/// Associates a value with accepted datagrams of one endpoint, for their outcomes and loss hints.
template <typename Value>
class SendMap {
 public:
  void add_datagram(PeerId peer, SendId send_id, const Value& value) {
    values_.emplace(Key{peer, send_id}, value);
  }

  /// Calls `handle(index in range, value)` for each datagram of an OutcomeReport or a LossHint.
  template <typename Range, typename Handler>
  void visit_datagrams(PeerId peer, const Range& range, Handler handle) const {
    for (const auto& [key, value] : find_entries(peer, range)) {
      handle(key.second - range.first_send_id, value);
    }
  }

  /// Visits the datagrams of `report`, and removes them. The latest with unknown outcomes remain,
  /// because a LossHint may follow the outcome.
  template <typename Handler>
  void resolve_datagrams(PeerId peer, const OutcomeReport& report, Handler handle) {
    visit_datagrams(peer, report, handle);
    if (report.outcome != Outcome::unknown) {
      erase_entries(peer, report);
    } else if (!find_entries(peer, report).empty()) {
      unknown_reports_.emplace_back(peer, report);
    }
    if (unknown_reports_.size() > kMaxUnknownReportCount) {
      erase_entries(unknown_reports_.front().first, unknown_reports_.front().second);
      unknown_reports_.pop_front();
    }
  }

 private:
  using Key = std::pair<PeerId, SendId>;

  static constexpr std::size_t kMaxUnknownReportCount = 256;

  template <typename Range>
  [[nodiscard]] auto find_entries(PeerId peer, const Range& range) const {
    return boost::make_iterator_range(
        values_.lower_bound(Key{peer, range.first_send_id}),
        values_.lower_bound(Key{peer, range.first_send_id + range.count}));
  }

  void erase_entries(PeerId peer, const OutcomeReport& report) {
    const auto entries = find_entries(peer, report);
    values_.erase(entries.begin(), entries.end());
  }

  absl::btree_map<Key, Value> values_;
  std::deque<std::pair<PeerId, OutcomeReport>> unknown_reports_;
};

}  // namespace mpdgram::daemon
