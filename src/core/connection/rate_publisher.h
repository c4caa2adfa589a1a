#pragma once

#include "core/send/sender.h"

namespace mpdgram::connection {

/// Derives the rate that an application's sources may use. See journal/video-rate-control.md.
class RatePublisher {
 public:
  RatePublisher(const path::ConnectionContext& context, const send::Sender& sender)
      : context_(context), sender_(sender) {}

  /// Takes each acknowledgement of `path`, after the path's model has.
  void handle_acknowledgement(TimePoint now, const path::Path& path);
  [[nodiscard]] SendRate compute_rate(TimePoint now) const;

 private:
  const path::ConnectionContext& context_;
  const send::Sender& sender_;
  /// The throughput in bytes per second when all paths last had a queue at once, and that time.
  double saturation_rate_ = 0;
  TimePoint saturation_time_ = kDistantPast;
  TimePoint idle_time_ = kDistantPast;  ///< When the connection last sent very little.
};

}  // namespace mpdgram::connection
