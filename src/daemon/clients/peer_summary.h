#pragma once

#include <algorithm>
#include <vector>

#include "mpdgram/events.h"

namespace mpdgram::daemon {

/// The events that bring a new client up to date with one peer's connections and lease.
class PeerSummary {
 public:
  void handle_event(const Event& event) {
    if (holds_any<Reset>(event)) {
      std::erase_if(events_, [&](const Event& earlier) {
        return earlier.epoch == event.epoch && !holds_any<LeaseChange>(earlier);
      });
    } else if (holds_any<Connected, Reachability, PathTable, LeaseChange, ReadChannels>(event)) {
      std::erase_if(events_, [&](const Event& earlier) {
        return earlier.detail.index() == event.detail.index() &&
               (earlier.epoch == event.epoch || !holds_any<Connected>(event));
      });
      events_.push_back(event);
    }
  }

  [[nodiscard]] const std::vector<Event>& get_events() const { return events_; }

 private:
  template <typename... Details>
  static bool holds_any(const Event& event) {
    return (std::holds_alternative<Details>(event.detail) || ...);
  }

  std::vector<Event> events_;
};

}  // namespace mpdgram::daemon
