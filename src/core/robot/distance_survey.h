#pragma once

#include "core/robot/gateway_pinger.h"

namespace mpdgram::robot {

/// Measures how far away each zone is, in a few rounds of pings on one path. The pings of a round
/// leave together, so the differences of their round trips omit the link's own delay and queue.
class DistanceSurvey {
 public:
  /// The references must outlive the survey.
  DistanceSurvey(const PublicKey& robot_key, const GatewayTable& gateways, const LocalPaths& paths,
                 RandomSource& random)
      : gateways_(gateways), pinger_(robot_key, paths, random) {}

  void start(TimePoint now, PathId path_id);
  void stop();
  [[nodiscard]] bool is_active() const { return round_time_ != kNever; }
  [[nodiscard]] PathId get_path_id() const { return path_id_; }

  void handle_packet(const ReceivedPacket& packet, const wire::PacketView& view);
  /// Returns the samples when the survey ends.
  [[nodiscard]] std::optional<std::vector<DistanceSample>> handle_timeout(TimePoint now);
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer) {
    return pinger_.poll_transmit(now, buffer);
  }
  [[nodiscard]] TimePoint get_next_timeout() const { return round_time_; }

 private:
  /// Returns up to two gateways of each zone, and other ones in each round.
  [[nodiscard]] std::vector<PeerId> list_targets() const;
  /// Returns by how much each answer exceeded the shortest round trip of its round.
  [[nodiscard]] std::vector<DistanceSample> list_samples() const;
  /// Returns the shortest round trip of all rounds.
  [[nodiscard]] Duration get_link_rtt() const;
  /// Returns true if `samples` show without doubt that all zones are in one tier.
  [[nodiscard]] bool is_single_tier(std::span<const DistanceSample> samples) const;

  TimePoint round_time_ = kNever;
  unsigned round_count_ = 0;
  PathId path_id_{};
  std::vector<GatewayPinger::Answer> answers_;
  const GatewayTable& gateways_;
  GatewayPinger pinger_;
};

}  // namespace mpdgram::robot
