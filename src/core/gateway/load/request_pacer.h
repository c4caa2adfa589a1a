#pragma once

#include <optional>
#include <vector>

#include "base/packet_io.h"
#include "base/rate_limiter.h"
#include "base/ring_queue.h"

namespace mpdgram::load {

/// Spreads the public-key operations of a burst of Requests over time, so that they never delay the
/// packets of established connections by much (journal/handshake-admission.md).
class RequestPacer {
 public:
  /// At 0.2 ms per handshake: 40% of a worker's time, and under 2 ms without interruption.
  static constexpr RateLimit kLimit{.events_per_second = 2000, .burst_size = 8};
  static constexpr std::size_t kCapacity = 1024;
  /// Until kLagTimeout after handle_lag, handshakes run kLagSlowdown times slower.
  static constexpr Duration kLagTimeout = std::chrono::milliseconds{20};
  static constexpr int kLagSlowdown = 8;

  struct DeferredRequest {
    Route route;
    std::vector<std::byte> bytes;
  };

  /// Returns true if a Request that arrives at `now` must be deferred.
  [[nodiscard]] bool is_busy(TimePoint now) const {
    return !requests_.empty() || !limiter_.has_token(now, kLimit);
  }
  /// The handshake counts as `cost` ordinary ones.
  void charge_handshake(TimePoint now, int cost = 1) {
    limiter_.charge_tokens(now, kLimit, cost * (is_lagging(now) ? kLagSlowdown : 1));
  }

  [[nodiscard]] bool is_lagging(TimePoint now) const { return now < lag_end_time_; }
  void handle_lag(TimePoint now) { lag_end_time_ = now + kLagTimeout; }

  [[nodiscard]] std::size_t get_queue_size() const { return requests_.size(); }
  /// Returns false if the queue is full.
  [[nodiscard]] bool defer_request(const ReceivedPacket& packet) {
    if (requests_.size() == kCapacity) {
      return false;
    }
    requests_.push_back({packet.route, {packet.bytes.begin(), packet.bytes.end()}});
    return true;
  }

  [[nodiscard]] std::optional<DeferredRequest> poll_request(TimePoint now) {
    return now < get_next_timeout() ? std::nullopt : std::optional{requests_.pop_front()};
  }

  [[nodiscard]] TimePoint get_next_timeout() const {
    return requests_.empty() ? kNever : limiter_.get_token_time(kLimit);
  }

 private:
  RateLimiter limiter_;
  TimePoint lag_end_time_ = TimePoint::min();
  RingQueue<DeferredRequest> requests_;
};

}  // namespace mpdgram::load
