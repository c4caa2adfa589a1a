#pragma once

#include "core/robot/gateway_pinger.h"
#include "core/robot/gateway_table.h"

namespace mpdgram::robot {

/// Notices when the route to one gateway has become slow, which the distances of the GatewayTable
/// show only per zone, and only at the next survey. It then pings that gateway and a few others
/// together, so that the delay of the robot's own links is no reason to move
/// (journal/slow-gateways.md).
class DelayMonitor {
 public:
  /// The references must outlive the monitor.
  DelayMonitor(const PublicKey& robot_key, const GatewayTable& gateways, const LocalPaths& paths,
               RandomSource& random)
      : gateways_(gateways), pinger_(robot_key, paths, random) {}

  /// Takes the lifetime of each batch that the application offers, whether or not it is accepted.
  void record_lifetime(TimePoint now, Duration lifetime);
  /// See RobotCore::set_relay_delay.
  void set_relay_delay(Duration delay) { relay_delay_ = delay; }
  /// Call it after every input to a session. `current` may be null.
  void observe_session(TimePoint now, const endpoint::Session* current);
  void handle_packet(const ReceivedPacket& packet, const wire::PacketView& view);
  /// Returns a gateway that has been clearly faster than that of `current` in consecutive rounds.
  [[nodiscard]] std::optional<PeerId> handle_timeout(TimePoint now,
                                                     const endpoint::Session& current);
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer) {
    return pinger_.poll_transmit(now, buffer);
  }
  [[nodiscard]] TimePoint get_next_timeout() const { return round_time_; }

  /// Returns true if a move from `current` to `standby` would cost more than its `cause` does.
  [[nodiscard]] bool is_too_slow(TimePoint now, const endpoint::Session& current,
                                 const endpoint::Session& standby, wire::MoveCause cause) const;

 private:
  /// The batches of one period.
  struct LifetimeRange {
    Duration min = Duration::max();
    Duration max = Duration::min();
  };

  /// Returns the range of the recent lifetimes, or the default lifetime if there were no batches.
  [[nodiscard]] LifetimeRange get_lifetime_range(TimePoint now) const;
  /// Evaluates the samples since the previous call.
  void finish_window(TimePoint now);
  void select_candidates();
  /// Removes the candidates that were not clearly faster in the latest round, and those that
  /// were clearly slower than another.
  void finish_round(Duration connection_rtt);

  std::optional<PeerId> current_gateway_;
  TimePoint sample_time_ = kDistantPast;
  TimePoint window_end_time_ = kDistantPast;
  std::optional<connection::RttRange> window_rtts_;
  /// The lowest round trip that has lasted for a window, less the distance of its gateway.
  std::optional<Duration> base_rtt_;
  Duration relay_delay_{};
  TimePoint round_time_ = kNever;
  Duration comparison_interval_{};
  unsigned round_count_ = 0;  ///< Of the current comparison.
  std::size_t next_candidate_index_ = 0;
  std::vector<PeerId> candidates_;
  std::map<PeerId, Duration> round_rtts_;
  TimePoint lifetime_period_start_ = kDistantPast;
  LifetimeRange lifetimes_;
  LifetimeRange previous_lifetimes_;
  const GatewayTable& gateways_;
  GatewayPinger pinger_;
};

/// Returns the smoothed round trip of the fastest responsive path of `session`, if there is one.
[[nodiscard]] std::optional<Duration> find_responsive_rtt(TimePoint now,
                                                          const endpoint::Session& session);
/// Returns true if `rtt` exceeds `reference_rtt` by more than equally near gateways differ.
[[nodiscard]] bool is_clearly_slower(Duration rtt, Duration reference_rtt);

}  // namespace mpdgram::robot
