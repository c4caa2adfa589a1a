#pragma once

#include "core/path/congestion/controller.h"

namespace mpdgram::congestion {

/// Finds the part of a path's delay that mpdgram senders cause, by emptying the queue now and then.
///
/// A standing queue hides the base delay, and a longer route or another protocol's queue looks just
/// like it. So every sender that is limited by its window briefly sends much less. The least delay
/// that remains is the floor, which backing off cannot remove.
///
/// That works only if all senders at a bottleneck drain together. They need no common clock: each
/// counts from the last time that it saw the queue at its shortest, and they all saw the same
/// queue.
class QueueDrain {
 public:
  /// Returns the part of the delay in `feedback` that the sender should react to.
  Duration measure_queue_delay(const Feedback& feedback);
  /// Starts a drain if one is due and the window has recently refused datagrams.
  void handle_data_sent(TimePoint now);
  void handle_refusal(TimePoint now);
  void raise_floor(Duration delay) { floor_ = least_delay_ = delay; }

  /// Returns the share of the window that may be used at `now`.
  [[nodiscard]] double get_window_share(TimePoint now) const;
  /// Returns true if a packet sent at `time` meets a queue that the latest drain has shortened.
  [[nodiscard]] bool is_refilling(TimePoint time) const;

 private:
  Duration floor_ = Duration::min();
  Duration confirmed_floor_ = Duration::min();
  /// The least delay since the latest drain began, and when a packet that met it was last sent.
  Duration least_delay_ = Duration::max();
  TimePoint least_delay_time_ = kDistantPast;
  TimePoint drain_start_ = kDistantPast;
  TimePoint refusal_time_ = kDistantPast;
  bool is_awaiting_result_ = false;
};

}  // namespace mpdgram::congestion
