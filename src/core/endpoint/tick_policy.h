#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

#include "mpdgram/clock.h"

namespace mpdgram::endpoint {

enum class TickMode : std::uint8_t {
  none,     ///< Each packet wakes the thread.
  prompt,   ///< There is urgent traffic.
  relaxed,  ///< Datagrams may wait a few milliseconds for a batch.
};

/// Decides when a thread reads its sockets once per tick instead of waking for each packet, and how
/// long a tick is.
///
/// A wake-up costs more CPU time than the packet that causes it. Kernel timestamps keep the delay
/// estimates exact while packets wait for the tick. See journal/shared-threads.md.
class TickPolicy {
 public:
  /// The tick at a high load.
  static constexpr Duration kTickInterval = std::chrono::microseconds{500};
  static constexpr Duration kMaxTickInterval = std::chrono::milliseconds{2};
  /// Traffic that is urgent once in this time keeps the tick short.
  static constexpr Duration kUrgencyDuration = std::chrono::seconds{2};

  /// `max_prompt_interval` bounds the tick while there is urgent traffic.
  explicit TickPolicy(TimePoint now, Duration max_prompt_interval = kTickInterval)
      : max_prompt_interval_(max_prompt_interval), window_start_(now) {}

  /// Records that a read of the sockets, which began at `now`, returned `packet_count` packets.
  void handle_read(TimePoint now, std::size_t packet_count) {
    window_packet_count_ += packet_count;
    if (const Duration elapsed = now - window_start_; elapsed >= kWindow) {
      const auto packets_per_tick = window_packet_count_ / (elapsed / kTickInterval);
      is_ticking_ = packets_per_tick >= (is_ticking_ ? kStopPacketsPerTick : kStartPacketsPerTick);
      batch_interval_ = elapsed / std::max<Duration::rep>(window_packet_count_, 1) * kBatchSize;
      window_start_ = now;
      window_packet_count_ = 0;
    }
    last_read_time_ = now;
  }

  /// Records traffic for which a millisecond matters.
  void handle_urgent_traffic(TimePoint now) { urgency_end_time_ = now + kUrgencyDuration; }

  [[nodiscard]] bool is_ticking() const { return is_ticking_; }
  [[nodiscard]] TickMode get_mode() const {
    if (!is_ticking_) {
      return TickMode::none;
    }
    return last_read_time_ < urgency_end_time_ ? TickMode::prompt : TickMode::relaxed;
  }
  /// Returns the longest time that a packet should wait for its read.
  [[nodiscard]] Duration get_interval() const {
    const bool is_relaxed = get_mode() == TickMode::relaxed;
    return std::clamp(batch_interval_, kTickInterval,
                      is_relaxed ? kMaxTickInterval : max_prompt_interval_);
  }
  [[nodiscard]] TimePoint get_next_tick() const {
    return is_ticking_ ? last_read_time_ + get_interval() : kNever;
  }

 private:
  static constexpr Duration kWindow = std::chrono::milliseconds{20};
  static constexpr std::size_t kStartPacketsPerTick = 2;
  static constexpr std::size_t kStopPacketsPerTick = 1;
  /// More packets per tick than this save no further CPU time.
  static constexpr int kBatchSize = 128;

  Duration max_prompt_interval_;
  TimePoint window_start_;
  TimePoint last_read_time_;
  TimePoint urgency_end_time_ = TimePoint::min();
  Duration batch_interval_{};  ///< In which kBatchSize packets arrive.
  std::size_t window_packet_count_ = 0;
  bool is_ticking_ = false;
};

}  // namespace mpdgram::endpoint
