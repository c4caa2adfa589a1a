#include "core/send/peer_limiter.h"

#include "core/path/congestion/controller.h"

namespace mpdgram::send {
namespace {

/// Any credit admits this many datagrams, so that PathGate can collect a burst.
constexpr double kMinBurstSize = 8;
/// All senders lose their limits together, and their padding would renew the peer's overload.
constexpr Duration kMaxPaddingDelay = std::chrono::seconds{5};

}  // namespace

void PeerLimiter::set_limit(TimePoint now, std::optional<wire::ReceiveLimit> limit) {
  if (limit) {
    const int rate = std::max<int>(limit->high_priority_rate, 1);
    // The burst covers 250 ms.
    high_priority_limit_ = {.events_per_second = rate, .burst_size = 1 + rate / 4};
  }
  if (limit_ && !limit) {
    defer_padding(now + scale_duration(kMaxPaddingDelay, context_.draw_fraction()));
  }
  const double previous_rate = get_max_rate();
  if (std::exchange(limit_, limit ? std::optional{limit->rate} : std::nullopt)) {
    pacer_.scale_waits(now, previous_rate / get_max_rate());
  }
}

void PeerLimiter::handle_batch_started(TimePoint now, Priority priority, std::size_t packet_count) {
  if (limit_ && priority == Priority::high) {
    high_priority_limiter_.charge_tokens(
        now, high_priority_limit_,
        std::min(static_cast<int>(packet_count), high_priority_limit_.events_per_second));
  }
  // High priority may exceed the limit, so its debt must be bounded.
  if (limit_ && (priority != Priority::high ||
                 pacer_.get_transmit_time(Priority::high) < now + kDefaultLifetime)) {
    // A random cost keeps the bursts of peers that were limited together from arriving together.
    if (priority != Priority::high && std::exchange(burst_time_, now) != now) {
      burst_factor_ = 2 * context_.draw_fraction();
    }
    const double factor = priority == Priority::high ? 1 : burst_factor_;
    pacer_.handle_packet_sent(now, from_seconds(factor * packet_count / get_max_rate()), priority);
  }
}

bool PeerLimiter::is_exceeded(TimePoint now, Priority priority, double queued_bytes) const {
  if (priority == Priority::high) {
    return limit_ && !high_priority_limiter_.has_token(now, high_priority_limit_);
  }
  if (!limit_ || limit_ == 0) {
    return limit_.has_value();
  }
  const double credit = *limit_ * to_seconds(pacer_.get_admissible_cost(now, priority));
  return credit <= 0 || queued_bytes / congestion::kSegmentSize >= std::max(credit, kMinBurstSize);
}

double PeerLimiter::get_max_rate() const {
  return limit_ ? std::max(*limit_, 1U) : std::numeric_limits<double>::infinity();
}

}  // namespace mpdgram::send
