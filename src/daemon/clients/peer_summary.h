#pragma once

#include <algorithm>
#include <vector>

#include "mpdgram/events.h"

namespace mpdgram::daemon {

/// The events that bring a new client up to date with one peer's connections and lease.
class PeerSummary {
 public:
  struct Entry {
    Event event;
    Peer identity;  ///< Of the peer at the time of the event.
  };

  void handle_event(const Event& event, const Peer& identity) {
    if (holds_any<Reset>(event)) {
      // A lease outlasts its connection.
      for (Entry& entry : entries_) {
        if (entry.event.epoch == event.epoch && holds_any<LeaseChange>(entry.event)) {
          entry.event.epoch = 0;
        }
      }
      std::erase_if(entries_, [&](const Entry& entry) { return entry.event.epoch == event.epoch; });
    } else if (holds_any<Connected, Reachability, PathTable, LeaseChange, ReadChannels>(event)) {
      std::erase_if(entries_, [&](const Entry& entry) {
        return entry.event.detail.index() == event.detail.index() &&
               (entry.event.epoch == event.epoch || holds_any<LeaseChange>(event));
      });
      entries_.push_back({event, identity});
    }
  }

  [[nodiscard]] const std::vector<Entry>& get_entries() const { return entries_; }

 private:
  template <typename... Details>
  static bool holds_any(const Event& event) {
    return (std::holds_alternative<Details>(event.detail) || ...);
  }

  std::vector<Entry> entries_;
};

}  // namespace mpdgram::daemon
