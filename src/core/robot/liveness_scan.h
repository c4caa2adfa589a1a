#pragma once

#include <algorithm>
#include <set>

#include "base/rate_limiter.h"
#include "core/robot/gateway_pinger.h"

namespace mpdgram::robot {

/// Finds out in one round trip which gateways answer, so that a search need not wait for the failed
/// ones in turn. It pings in waves, whose interval doubles (journal/zone-failover.md).
class LivenessScan {
 public:
  /// Answers that follow the first one within this time are from gateways that are as near.
  static constexpr Duration kGatheringTime = GatewayTable::kNearMargin;

  /// The references must outlive the scan.
  LivenessScan(const PublicKey& robot_key, const GatewayTable& gateways, const LocalPaths& paths,
               RandomSource& random)
      : gateways_(gateways), pinger_(robot_key, paths, random) {}

  /// Schedules the first two waves, unless the scan is active. `current_gateway` gets no ping.
  void start(TimePoint start_time, Duration interval, std::optional<PeerId> current_gateway);
  /// Like `start`, for an alarm about `current_gateway` at `alarm_time`, which may be a false one.
  void start_after_alarm(TimePoint alarm_time, Duration answer_timeout, PeerId current_gateway);
  /// Sends the next wave of an active scan at `now`, and restarts the backoff.
  void restart(TimePoint now);
  /// Sends no wave before `time`.
  void postpone_waves(TimePoint time) { wave_time_ = std::max(wave_time_, time); }
  void stop();
  [[nodiscard]] bool is_active() const { return wave_time_ != kNever; }

  /// Returns the gateway that `packet` is from, if it is that gateway's first answer to its wave.
  [[nodiscard]] std::optional<PeerId> handle_packet(TimePoint now, const ReceivedPacket& packet,
                                                    const wire::PacketView& view);
  void handle_timeout(TimePoint now);
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer) {
    return pinger_.poll_transmit(now, buffer);
  }
  [[nodiscard]] TimePoint get_next_timeout() const { return wave_time_; }

  /// Returns true if `gateway` has answered since the latest discard_answer for it.
  [[nodiscard]] bool has_answered(PeerId gateway) const { return responders_.contains(gateway); }
  void discard_answer(PeerId gateway) { responders_.erase(gateway); }
  void restore_answer(PeerId gateway) { responders_.insert(gateway); }
  /// Returns kGatheringTime after the first answer, or kNever.
  [[nodiscard]] TimePoint get_result_time() const { return result_time_; }

 private:
  TimePoint wave_time_ = kNever;
  TimePoint result_time_ = kNever;
  Duration initial_interval_{};
  Duration interval_{};
  unsigned wave_count_ = 0;
  std::size_t next_index_ = 0;  ///< Of the first gateway of the next wide wave.
  std::optional<PeerId> current_gateway_;
  bool is_early_ = false;  ///< Whether the next wave closely follows an alarm.
  RateLimiter early_waves_;
  std::set<PeerId> responders_;
  const GatewayTable& gateways_;
  GatewayPinger pinger_;
};

}  // namespace mpdgram::robot
