#include "core/path/congestion/ccid2.h"

#include <algorithm>

namespace mpdgram::congestion {
namespace {

/// The default delayed-acknowledgement time, which a timeout must exceed (RFC 4340 section 11.3).
constexpr Duration kTimeoutMargin = 200ms;
constexpr Duration kMaxTimeout = 4s;
/// How many datagrams may wait for the window, so that it can open for a batch larger than itself.
constexpr double kQueuePackets = 32;

}  // namespace

void Ccid2::handle_data_sent(TimePoint now, std::size_t /*size*/,
                             const estimation::Flight& flight) {
  const auto pipe = static_cast<double>(flight.get_data_packet_count());
  if (pipe == 1) {
    // RFC 4341 section 5.1: restart slowly after an idle period.
    window_ = has_timed_out(now) ? std::min(window_, kInitialWindow) : window_;
    timer_start_ = now;
  } else if (has_timed_out(now)) {
    slow_start_threshold_ = std::max(window_ / 2, 2.0);
    window_ = 1;
    timeout_ = std::min(2 * timeout_, kMaxTimeout);
    timer_start_ = now;
    reduction_time_ = now;
  }
  if (2 * pipe >= window_) {
    window_limited_time_ = now;
  }
}

void Ccid2::handle_feedback(const Feedback& feedback) {
  if (feedback.acknowledged_count > 0) {
    timer_start_ = feedback.now;
    timeout_ = feedback.base_rtt + feedback.queue_delay + 4 * feedback.jitter + kTimeoutMargin;
  }
  if (feedback.latest_loss_send_time > reduction_time_) {
    window_ = std::max(window_ / 2, 1.0);
    slow_start_threshold_ = std::max(window_, 2.0);
    reduction_time_ = feedback.now;
  } else if (window_limited_time_ >= feedback.latest_packet.send_time) {
    const double packets_per_increment = window_ < slow_start_threshold_ ? 2 : window_;
    window_ += static_cast<double>(feedback.acknowledged_count) / packets_per_increment;
  }
}

double Ccid2::get_admissible_bytes(TimePoint /*now*/, const estimation::Flight& flight,
                                   Priority /*priority*/) const {
  return (window_ + kQueuePackets - static_cast<double>(flight.get_data_packet_count())) *
         kSegmentSize;
}

bool Ccid2::may_transmit(TimePoint now, const estimation::Flight& flight) const {
  return flight.get_data_packet_count() < static_cast<std::size_t>(window_) || has_timed_out(now);
}

}  // namespace mpdgram::congestion
