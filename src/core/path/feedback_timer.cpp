#include "core/path/feedback_timer.h"

namespace mpdgram::transfer {
namespace {

/// An Ack Vector covers 64 packets, so each packet is reported at least three times.
constexpr unsigned kMaxUnacknowledgedCount = 20;
/// How many heartbeats follow the last Data packet that asked for them.
constexpr int kTrailingHeartbeatCount = 14;

}  // namespace

void FeedbackTimer::handle_data(TimePoint now, const wire::FeedbackRequest& request) {
  const Duration interval = std::max<Duration>(request.interval, 1ms);
  request_acknowledgement(++unacknowledged_count_ < kMaxUnacknowledgedCount ? now + interval : now);
  if (request.needs_heartbeats) {
    heartbeat_interval_ = interval;
    heartbeat_end_ = now + kTrailingHeartbeatCount * interval;
  }
}

Duration FeedbackTimer::handle_packet_sent(TimePoint now, bool is_data) {
  if (!is_data) {
    acknowledgement_time_ = kNever;
    unacknowledged_count_ = 0;
  }
  if (now >= heartbeat_end_) {
    heartbeat_time_ = kNever;
    return Duration::zero();
  }
  heartbeat_time_ = now + heartbeat_interval_;
  return heartbeat_interval_;
}

}  // namespace mpdgram::transfer
