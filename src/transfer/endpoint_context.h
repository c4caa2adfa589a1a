#pragma once

#include <optional>

#include "base/ring_queue.h"
#include "mpdgram/events.h"

namespace mpdgram::transfer {

/// What the connections of one endpoint share. The endpoint owns it, and it outlives them.
struct EndpointContext {
  /// The events that the application has not polled yet.
  RingQueue<Event> events;
  /// The wall clock (since 1970) less the endpoint's clock. Used only with a stated clock error.
  std::optional<Duration> wall_clock_offset;
};

}  // namespace mpdgram::transfer
