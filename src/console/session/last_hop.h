#pragma once

#include <deque>
#include <optional>

#include "base/duration_math.h"

namespace mpdgram::console {

/// Models the TCP connection to a page from the acknowledgements of the page's script, so a busy
/// page counts like a slow link. See journal/console-last-hop.md.
///
/// The hop has no known capacity until a queue has stood for two intervals. A loss or a stall
/// delays messages too, but that delay ends at once, and so lowers no rate.
class LastHop {
 public:
  /// Nothing is admitted while an acknowledgement is this late. TCP's first timeout is shorter, and
  /// each frame that is not sent costs a keyframe.
  static constexpr Duration kMaxAcknowledgementDelay = 250ms;

  void record_message(TimePoint now, std::size_t size);
  /// Returns false if every message has had its acknowledgement.
  [[nodiscard]] bool handle_acknowledgement(TimePoint now);
  /// Returns true, and reserves the capacity, if `size` bytes would arrive within `max_delay`.
  [[nodiscard]] bool admit_bytes(TimePoint now, std::size_t size, Duration max_delay);

  /// Returns for how long the oldest message has waited for its acknowledgement.
  [[nodiscard]] Duration get_silence(TimePoint now) const {
    return messages_.empty() ? Duration{} : now - messages_.front().send_time;
  }
  [[nodiscard]] bool is_idle() const { return messages_.empty(); }
  [[nodiscard]] bool has_credit(TimePoint now) const {
    return get_silence(now) <= get_min_rtt() + kMaxAcknowledgementDelay;
  }
  /// Returns 0 before the first acknowledgement.
  [[nodiscard]] Duration get_min_rtt() const;
  /// Returns the bits per second that a sender should not exceed, or 0 if none are known.
  [[nodiscard]] std::uint64_t get_rate_limit() const;

 private:
  struct Message {
    TimePoint send_time;
    std::size_t size = 0;
  };

  struct Interval {
    TimePoint start_time = kDistantPast;
    std::size_t acknowledged_bytes = 0;
    Duration min_rtt = Duration::max();
  };

  void finish_interval(TimePoint now);

  std::deque<Message> messages_;
  std::size_t unacknowledged_bytes_ = 0;
  Interval interval_;
  std::deque<Duration> interval_rtts_;  ///< The least of each recent interval, the latest last.
  /// While a queue stands, its least delay since the latest measurement.
  std::optional<Duration> standing_delay_;
  std::optional<double> capacity_;          ///< In bytes per second.
  double slow_growth_end_ = 0;              ///< A value of `capacity_`.
  TimePoint busy_end_time_ = kDistantPast;  ///< When the admitted bytes have passed.
};

}  // namespace mpdgram::console
