#pragma once

#include "core/endpoint/session.h"
#include "core/robot/distance_survey.h"

namespace mpdgram::robot {

/// Notices when a connected robot could have a nearer gateway, or a better permanent standby. It
/// keeps the distances of the GatewayTable up to date, and pings the gateways that the robot would
/// prefer until they answer (journal/nearest-gateways.md).
class PlacementMonitor {
 public:
  enum class Advice : std::uint8_t { none, move_nearer, replace_standby };

  /// The references must outlive the monitor.
  PlacementMonitor(const PublicKey& robot_key, GatewayTable& gateways, const LocalPaths& paths,
                   RandomSource& random);

  /// Call it after every input to a session. Either argument may be null.
  void observe_sessions(TimePoint now, const endpoint::Session* current,
                        const endpoint::Session* standby);
  /// Call it after a change of the GatewayTable's members or labels.
  void handle_table_change(TimePoint now) { restart_checks(now); }
  /// Advances the next survey, because another link may be nearer to other gateways.
  void handle_path_change(TimePoint now);
  void handle_packet(TimePoint now, const ReceivedPacket& packet, const wire::PacketView& view);
  /// `current` is the session of the latest observe_sessions.
  [[nodiscard]] Advice handle_timeout(TimePoint now, const endpoint::Session& current);
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer);
  /// Returns true if the robot will move nearer once a second survey agrees.
  [[nodiscard]] bool is_confirming_return() const {
    return return_time_ != kNever && gateways_.get_survey_count() < 2;
  }
  [[nodiscard]] TimePoint get_next_timeout() const {
    return current_gateway_ ? std::min({survey_time_, survey_.get_next_timeout(), check_time_})
                            : kNever;
  }

 private:
  void restart_checks(TimePoint now);
  void update_survey(TimePoint now, const endpoint::Session& current);
  /// Evaluates the answers of the previous check.
  [[nodiscard]] Advice finish_check(TimePoint now, const endpoint::Session& current);
  /// Pings some of the gateways that the robot would prefer, or whose distance it does not know.
  void start_check(TimePoint now, const endpoint::Session& current);
  [[nodiscard]] bool is_better_standby(PeerId gateway) const;
  /// Returns for how long nearer gateways must answer before the robot moves there.
  [[nodiscard]] Duration draw_hold_time();

  std::optional<PeerId> current_gateway_;
  std::optional<PeerId> standby_gateway_;
  TimePoint survey_time_ = kNever;
  TimePoint survey_end_time_ = kDistantPast;  ///< Of the latest survey.
  std::optional<PathId> surveyed_path_id_;
  Duration refinement_delay_{};
  TimePoint check_time_ = kNever;
  Duration check_interval_{};
  unsigned check_count_ = 0;
  std::vector<GatewayPinger::Answer> answers_;  ///< To the latest check.
  /// When the robot moves nearer if every check until then is answered, or kNever.
  TimePoint return_time_ = kNever;
  /// The number of recent moves to a farther gateway.
  unsigned setback_count_ = 0;
  TimePoint setback_time_ = kDistantPast;
  std::optional<PeerId> previous_gateway_;     ///< Outlasts a time without a connection.
  TimePoint replacement_time_ = kDistantPast;  ///< The standby is not replaced before this.
  Duration replacement_interval_{};
  GatewayTable& gateways_;
  RandomSource& random_;
  DistanceSurvey survey_;
  GatewayPinger pinger_;
};

}  // namespace mpdgram::robot
