#pragma once

#include <cstddef>

#include "mpdgram/clock.h"

namespace mpdgram::endpoint {

/// Decides when a driver reads its sockets once per tick instead of waking for each packet.
///
/// A wake-up costs more CPU time than the packet that causes it. Kernel timestamps keep the delay
/// estimates exact while packets wait for the tick. See journal/gateway-cpu.md.
class TickPolicy {
 public:
  static constexpr Duration kTickInterval = std::chrono::microseconds{500};

  explicit TickPolicy(TimePoint now) : window_start_(now) {}

  /// Records that a read of the sockets, which began at `now`, returned `packet_count` packets.
  void handle_read(TimePoint now, std::size_t packet_count) {
    window_packet_count_ += packet_count;
    if (const Duration elapsed = now - window_start_; elapsed >= kWindow) {
      const auto packets_per_tick = window_packet_count_ / (elapsed / kTickInterval);
      is_ticking_ = packets_per_tick >= (is_ticking_ ? kStopPacketsPerTick : kStartPacketsPerTick);
      window_start_ = now;
      window_packet_count_ = 0;
    }
    last_read_time_ = now;
  }

  [[nodiscard]] bool is_ticking() const { return is_ticking_; }
  [[nodiscard]] TimePoint get_next_tick() const {
    return is_ticking_ ? last_read_time_ + kTickInterval : kNever;
  }

 private:
  static constexpr Duration kWindow = std::chrono::milliseconds{20};
  static constexpr std::size_t kStartPacketsPerTick = 2;
  static constexpr std::size_t kStopPacketsPerTick = 1;

  TimePoint window_start_;
  TimePoint last_read_time_;
  std::size_t window_packet_count_ = 0;
  bool is_ticking_ = false;
};

}  // namespace mpdgram::endpoint
