#pragma once

#include <utility>

#include <absl/container/btree_map.h>
#include <boost/range/iterator_range_core.hpp>

#include "mpdgram/events.h"

namespace mpdgram::daemon {

/// Associates a value with accepted datagrams of one endpoint, until their outcomes are reported.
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

  /// Visits the datagrams of `report`, and removes them.
  template <typename Handler>
  void remove_datagrams(PeerId peer, const OutcomeReport& report, Handler handle) {
    visit_datagrams(peer, report, handle);
    const auto entries = find_entries(peer, report);
    values_.erase(entries.begin(), entries.end());
  }

 private:
  using Key = std::pair<PeerId, SendId>;

  template <typename Range>
  [[nodiscard]] auto find_entries(PeerId peer, const Range& range) const {
    return boost::make_iterator_range(
        values_.lower_bound(Key{peer, range.first_send_id}),
        values_.lower_bound(Key{peer, range.first_send_id + range.count}));
  }

  absl::btree_map<Key, Value> values_;
};

}  // namespace mpdgram::daemon
