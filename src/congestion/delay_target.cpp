#include "congestion/delay_target.h"

namespace mpdgram::congestion {
namespace {

constexpr Duration kTargetDelay = 30ms;
constexpr double kMinWindow = 0.5 * kSegmentSize;
constexpr double kDelayGain = 0.7;
constexpr double kAdditiveIncrease = 0.5 * kSegmentSize;
constexpr double kLossFactor = 0.7;
constexpr double kPriorityHeadroom = 1.5;

}  // namespace

void DelayTarget::handle_data_sent(TimePoint now, const estimation::Flight& flight) {
  recent_peak_.add_sample(now, static_cast<double>(flight.get_bytes()));
  sustained_peak_.add_sample(now, static_cast<double>(flight.get_bytes()));
}

void DelayTarget::handle_feedback(const Feedback& feedback) {
  if (feedback.acknowledged_bytes == 0) {
    return;
  }
  const Duration queue_delay = feedback.queue_delay;
  const Duration rtt = feedback.base_rtt + queue_delay;
  const auto bytes = static_cast<double>(feedback.acknowledged_bytes);
  if (queue_delay > kTargetDelay) {
    window_ = std::min(window_, recent_peak_.get_value() + 2 * kSegmentSize);
  }
  if (queue_delay > 2 * kTargetDelay) {
    window_ = std::min(window_, feedback.latest_packet.bytes_in_flight *
                                    divide_durations(feedback.base_rtt + kTargetDelay, rtt));
  } else {
    window_ +=
        bytes * (kDelayGain * divide_durations(kTargetDelay - queue_delay, rtt) +
                 kAdditiveIncrease * feedback.weight / std::max(window_, recent_peak_.get_value()));
  }
  if (feedback.latest_loss_send_time > reduction_time_ &&
      queue_delay > 10ms + 2 * feedback.jitter) {
    window_ = kLossFactor * std::min(window_, recent_peak_.get_value() + 2 * kSegmentSize);
    reduction_time_ = feedback.now;
  }
  window_ = std::clamp(window_, kMinWindow, std::max(kOpenWindow, 2 * sustained_peak_.get_value()));
}

double DelayTarget::get_admissible_bytes(TimePoint /*now*/, const estimation::Flight& flight,
                                         Priority priority) const {
  const double limit = priority == Priority::low ? window_ : kPriorityHeadroom * window_;
  return limit + (priority == Priority::high ? kSegmentSize : 0) -
         static_cast<double>(flight.get_bytes(priority));
}

}  // namespace mpdgram::congestion
