#pragma once

#include "base/duration_math.h"
#include "core/wire/transfer_options.h"

namespace mpdgram::transfer {

/// Decides when the receiving side of one subflow sends feedback: to acknowledge packets, and as
/// the heartbeats whose absence tells the sender within milliseconds that the path has died.
class FeedbackTimer {
 public:
  void handle_data(TimePoint now, const wire::FeedbackRequest& request);
  void request_acknowledgement(TimePoint time) {
    acknowledgement_time_ = std::min(acknowledgement_time_, time);
  }

  /// Notes a packet sent on the subflow, and returns the heartbeat interval that it promises.
  /// A Data packet serves as a heartbeat but acknowledges nothing.
  Duration handle_packet_sent(TimePoint now, bool is_data);

  [[nodiscard]] TimePoint get_due_time() const {
    return std::min(acknowledgement_time_, heartbeat_time_);
  }

 private:
  TimePoint acknowledgement_time_ = kNever;
  TimePoint heartbeat_time_ = kNever;
  TimePoint heartbeat_end_ = kDistantPast;
  Duration heartbeat_interval_{};
  unsigned unacknowledged_count_ = 0;
};

}  // namespace mpdgram::transfer
