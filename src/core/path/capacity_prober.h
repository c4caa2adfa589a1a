#pragma once

#include <cmath>

#include "core/path/estimation/path_model.h"

namespace mpdgram::path {

/// Plans trains of padded feedback packets, which measure a link that gets no bursts of data. A
/// refused batch would measure it too, but at the cost of making other traffic late.
class CapacityProber {
 public:
  /// Starts a train if the rate of `model` is unknown, or if a batch `was_refused` although the
  /// link is idle, or only the model says that it is busy. No packet of the train is larger than
  /// `max_packet_size`. Under a `rate_limit`, trains are short and rare: they only show whether the
  /// queue that caused it is the subflow's own.
  /// A train of over three packets occupies the link for at most `max_duration`.
  void request_train(TimePoint now, const estimation::PathModel& model, bool was_refused,
                     std::size_t max_packet_size, double rate_limit, Duration max_duration) {
    const bool is_measured = model.is_measured(now);
    const bool is_limited = !std::isinf(rate_limit);
    const estimation::LinkMeter& link = model.get_link();
    const bool is_due = (!is_measured || (was_refused && model.get_backlog(now) == 0s)) &&
                        now - std::max(start_time_, link.get_test_time()) >=
                            (is_limited ? kLimitedInterval : kInterval);
    const bool is_backlog_unconfirmed =
        was_refused &&
        now - std::max(start_time_, link.get_confirmation_time()) >= kConfirmationTimeout;
    if (!is_due && !is_backlog_unconfirmed) {
      return;
    }
    start_time_ = now;
    // A train occupies the link for a tenth of the interval.
    const double rate = is_measured ? model.get_capacity(now) : model.get_source_rate(now);
    const auto bytes = static_cast<std::size_t>(std::min(rate, rate_limit) *
                                                to_seconds(std::min(kInterval / 10, max_duration)));
    remaining_count_ =
        std::clamp<std::size_t>(bytes / max_packet_size, 3, wire::kMaxArrivalAges / 2);
    packet_size_ = std::clamp(bytes / remaining_count_, max_packet_size / 3, max_packet_size);
  }

  /// Starts a train of about `bytes`, unless that is 0.
  void start_train(TimePoint now, std::size_t bytes, std::size_t max_packet_size) {
    if (bytes > 0) {
      start_time_ = now;
      remaining_count_ = 1 + bytes / max_packet_size;
      packet_size_ = bytes / remaining_count_;
    }
  }

  /// Records a burst of `bytes`. Returns true if the path has had none of about that size before.
  bool record_burst(std::size_t bytes) {
    return bytes > 2 * std::exchange(max_burst_bytes_, std::max(max_burst_bytes_, bytes));
  }

  /// Returns the UDP payload size of the train's next packet, or 0 after its last one.
  [[nodiscard]] std::size_t poll_packet_size() {
    if (is_finished()) {
      return 0;
    }
    --remaining_count_;
    return packet_size_;
  }
  [[nodiscard]] bool is_finished() const { return remaining_count_ == 0; }

 private:
  static constexpr Duration kInterval = 280ms;
  static constexpr Duration kLimitedInterval = 2s;
  static constexpr Duration kConfirmationTimeout = 1s;

  TimePoint start_time_ = kDistantPast;
  std::size_t remaining_count_ = 0;
  std::size_t packet_size_ = 0;
  std::size_t max_burst_bytes_ = 0;
};

}  // namespace mpdgram::path
