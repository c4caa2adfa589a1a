#pragma once

#include <utility>

#include <absl/container/btree_map.h>

#include "mpdgram/events.h"

namespace mpdgram::daemon {

/// Associates a value with accepted datagrams of one endpoint, until their outcomes are reported.
template <typename Value>
class SendMap {
 public:
  void add_datagram(PeerId peer, SendId send_id, const Value& value) {
    values_.emplace(Key{peer, send_id}, value);
  }

  /// Removes the datagrams of `report`, and calls `handle(index in report, value)` for each.
  template <typename Handler>
  void remove_datagrams(PeerId peer, const OutcomeReport& report, Handler handle) {
    const Key end{peer, report.first_send_id + report.count};
    for (auto entry = values_.lower_bound(Key{peer, report.first_send_id});
         entry != values_.end() && entry->first < end; entry = values_.erase(entry)) {
      handle(entry->first.second - report.first_send_id, entry->second);
    }
  }

 private:
  using Key = std::pair<PeerId, SendId>;

  absl::btree_map<Key, Value> values_;
};

}  // namespace mpdgram::daemon
