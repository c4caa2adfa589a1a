#pragma once

namespace mpdgram::api {

/// Decides Endpoint::is_closed, which waits until the application has polled the last events. It
/// does not wait for an application that calls process twice and polls no event in between.
class CloseTracker {
 public:
  /// `has_ended` tells whether every connection has ended.
  void record_process(bool has_ended) {
    ignores_events_ |= is_poll_due_;
    is_poll_due_ = has_ended;
  }
  void record_poll() { is_poll_due_ = false; }
  [[nodiscard]] bool is_closed(bool has_ended, bool has_events) const {
    return has_ended && (!has_events || ignores_events_);
  }

 private:
  bool is_poll_due_ = false;
  bool ignores_events_ = false;
};

}  // namespace mpdgram::api
