#pragma once

#include "core/path/congestion/controller.h"

namespace mpdgram::congestion {

/// TCP-like congestion control (RFC 4341), the reference MP-DCCP behaviour. It counts packets.
///
/// It is not the default because it fills queues and treats random loss as congestion. Select it to
/// compare with standard MP-DCCP; see journal/congestion-control.md.
class Ccid2 final : public Controller {
 public:
  void handle_packet_sent(const estimation::SentPacket& packet,
                          const estimation::SentPackets& packets) override;
  void handle_resolution(const PathConditions& path, const estimation::SentPacket& packet) override;
  [[nodiscard]] SendLimit get_limit(TimePoint now, Priority priority,
                                    const estimation::SentPackets& packets) const override;
  [[nodiscard]] double get_rate_limit(TimePoint /*now*/, Duration rtt) const override {
    return window_ * kSegmentSize / to_seconds(rtt);
  }
  [[nodiscard]] wire::LimitSummary summarize_limit(TimePoint now) const override;
  void inherit_limit(const PathConditions& path, const wire::LimitSummary& limit) override;

 private:
  static constexpr double kInitialWindow = 3;

  [[nodiscard]] bool has_timed_out(TimePoint now) const { return now - timer_start_ >= timeout_; }

  double window_ = kInitialWindow;
  double slow_start_threshold_ = kUnlimited;
  Duration timeout_ = 1s;
  TimePoint timer_start_ = kDistantPast;
  TimePoint reduction_time_ = kDistantPast;
  TimePoint window_limited_time_ = kDistantPast;
};

}  // namespace mpdgram::congestion
