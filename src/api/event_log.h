#pragma once

#include <optional>

#include "base/log_record.h"
#include "mpdgram/endpoint.h"

namespace mpdgram::api {

/// Lets a daemon add to an endpoint's log. Every Robot and Gateway of this library implements it.
class EventLog {
 public:
  virtual ~EventLog() = default;

  /// Sets the time of `record`, and its connection to the newest one with `peer`, or with any peer.
  virtual void record_event(std::optional<PeerId> peer, const EventRecord& record) = 0;
};

/// Does nothing if `endpoint` has no log of its own.
inline void record_event(Endpoint& endpoint, std::optional<PeerId> peer,
                         const EventRecord& record) {
  if (auto* event_log = dynamic_cast<EventLog*>(&endpoint)) {
    event_log->record_event(peer, record);
  }
}

}  // namespace mpdgram::api
