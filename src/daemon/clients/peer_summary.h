#pragma once

#include <algorithm>
#include <optional>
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
      std::erase_if(entries_, [&](const Entry& entry) { return entry.event.epoch == event.epoch; });
    } else if (holds_any<LeaseChange>(event)) {
      lease_ = event;
    } else if (holds_any<AccessChange>(event)) {
      access_ = event;
    } else if (holds_any<Connected, Reachability, PathTable, ReadChannels>(event)) {
      std::erase_if(entries_, [&](const Entry& entry) {
        return entry.event.detail.index() == event.detail.index() &&
               entry.event.epoch == event.epoch;
      });
      entries_.push_back({event, identity});
    }
  }

  /// Leases and access outlast a connection, so they come last, with the newest epoch or 0.
  [[nodiscard]] std::vector<Entry> get_entries() const {
    std::vector<Entry> entries = entries_;
    Epoch epoch = 0;
    for (const Entry& entry : entries_) {
      epoch = std::max(epoch, entry.event.epoch);
    }
    for (const std::optional<Event>& event : {lease_, access_}) {
      if (event) {
        entries.push_back({{event->peer, epoch, event->detail}});
      }
    }
    return entries;
  }

  [[nodiscard]] bool is_leased() const {
    return lease_ && !std::get<LeaseChange>(lease_->detail).operator_name.empty();
  }

 private:
  template <typename... Details>
  static bool holds_any(const Event& event) {
    return (std::holds_alternative<Details>(event.detail) || ...);
  }

  std::vector<Entry> entries_;
  std::optional<Event> lease_;
  std::optional<Event> access_;
};

}  // namespace mpdgram::daemon
