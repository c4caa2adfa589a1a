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

void Ccid2::handle_packet_sent(const estimation::SentPacket& packet,
                               const estimation::SentPackets& packets) {
  if (!packet.is_data) {
    return;
  }
  const TimePoint now = packet.send_time;
  const auto pipe = static_cast<double>(packets.get_count_in_flight());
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

void Ccid2::handle_resolution(const PathConditions& path, const estimation::SentPacket& packet) {
  if (!packet.is_data) {
    return;
  }
  if (packet.status == estimation::PacketStatus::acknowledged) {
    timer_start_ = path.now;
    timeout_ = path.rtt + 4 * path.model.get_jitter() + kTimeoutMargin;
    if (window_limited_time_ >= packet.send_time && path.now > reduction_time_) {
      window_ += 1 / (window_ < slow_start_threshold_ ? 2 : window_);
    }
  } else if (packet.send_time > reduction_time_) {
    window_ = std::max(window_ / 2, 1.0);
    slow_start_threshold_ = std::max(window_, 2.0);
    reduction_time_ = path.now;
  }
}

SendLimit Ccid2::get_limit(TimePoint now, Priority /*priority*/,
                           const estimation::SentPackets& packets) const {
  const std::size_t pipe = packets.get_count_in_flight();
  return {.credit = (window_ + kQueuePackets - static_cast<double>(pipe)) * kSegmentSize,
          .has_window = pipe < static_cast<std::size_t>(window_) || has_timed_out(now)};
}

wire::LimitSummary Ccid2::summarize_limit(TimePoint now) const {
  return {.kind = wire::LimitSummary::Kind::window,
          .size = wire::to_summary_field((has_timed_out(now) ? 0 : window_) * kSegmentSize)};
}

void Ccid2::inherit_limit(const PathConditions& path, const wire::LimitSummary& limit) {
  if (limit.kind == wire::LimitSummary::Kind::window) {
    window_ = std::max(limit.size / kSegmentSize, kInitialWindow);
    timer_start_ = path.now;
  }
}

}  // namespace mpdgram::congestion
