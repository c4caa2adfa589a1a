#pragma once

#include <algorithm>

#include "mpdgram/clock.h"

namespace mpdgram::api {

/// Decides Endpoint::is_closed, which waits until the application has polled the last events. It
/// does not wait for one that polls no event between two calls of process. If it has ever polled
/// one, those calls must be kPollTimeout apart.
class CloseTracker {
 public:
  static constexpr Duration kPollTimeout = std::chrono::milliseconds{250};

  /// Call it only once every connection has ended.
  void record_process(TimePoint now) {
    ignores_events_ |= now >= poll_deadline_;
    poll_deadline_ = std::min(poll_deadline_, now + poll_timeout_);
  }
  void record_poll() {
    poll_timeout_ = kPollTimeout;
    poll_deadline_ = kNever;
  }
  [[nodiscard]] bool is_closed(bool has_ended, bool has_events) const {
    return has_ended && (!has_events || ignores_events_);
  }

 private:
  TimePoint poll_deadline_ = kNever;
  Duration poll_timeout_{};
  bool ignores_events_ = false;
};

}  // namespace mpdgram::api
