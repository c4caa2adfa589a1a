#pragma once

#include <algorithm>
#include <optional>

#include "base/rate_limiter.h"
#include "core/path/congestion/pacer.h"
#include "core/path/connection_context.h"
#include "core/wire/transfer_options.h"

namespace mpdgram::send {

/// Keeps a sender within the datagrams per second that its peer takes.
class PeerLimiter {
 public:
  /// `context` must outlive this object.
  explicit PeerLimiter(path::ConnectionContext& context) : context_(context) {}

  void set_limit(TimePoint now, std::optional<wire::ReceiveLimit> limit);
  /// Until `time`, only a refusal starts a train of padding.
  void defer_padding(TimePoint time) { padding_time_ = std::max(padding_time_, time); }
  /// Charges a batch whose first packet is being transmitted.
  void handle_batch_started(TimePoint now, Priority priority, std::size_t packet_count);

  /// Returns true if no batch of `priority` may be admitted behind `queued_bytes`.
  [[nodiscard]] bool is_exceeded(TimePoint now, Priority priority, double queued_bytes) const;
  /// Returns true if padded packets may measure a link. That `is_urgent` after a refusal.
  [[nodiscard]] bool allows_padding(TimePoint now, bool is_urgent) const {
    return !limit_ && (is_urgent || now >= padding_time_);
  }
  [[nodiscard]] std::optional<std::uint32_t> get_limit() const { return limit_; }
  /// Returns infinity without a limit, and at least 1.
  [[nodiscard]] double get_max_rate() const;

 private:
  path::ConnectionContext& context_;
  std::optional<std::uint32_t> limit_;
  congestion::Pacer pacer_;
  TimePoint padding_time_ = kDistantPast;
  TimePoint burst_time_ = kDistantPast;  ///< Of the latest batches below `high`.
  double burst_factor_ = 1;              ///< Multiplies their cost.
  RateLimit high_priority_limit_;
  RateLimiter high_priority_limiter_;
};

}  // namespace mpdgram::send
