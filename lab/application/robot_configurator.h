#pragma once

#include "lab/scenario/timeline.h"
#include "mpdgram/robot.h"

namespace mpdgram::application {

/// Applies a robot's schedule of link notifications, path priorities, profile and weight.
class RobotConfigurator {
 public:
  /// Applies the initial settings.
  RobotConfigurator(const scenario::Scenario& scenario, std::uint32_t robot_index, Robot& robot);

  /// Applies the settings for `scenario_time`. Returns the time of their next change.
  Duration apply_settings(Duration scenario_time);

 private:
  [[nodiscard]] const scenario::RobotSettings& get_current_settings() const {
    return applied_count_ == 0 ? settings_.initial : settings_.changes[applied_count_ - 1].value;
  }
  /// Applies the members of `next` that differ from `previous`, or all if `previous` is null.
  void change_settings(const scenario::RobotSettings* previous,
                       const scenario::RobotSettings& next);

  const scenario::Scenario& scenario_;
  Robot& robot_;
  emulation::Schedule<scenario::RobotSettings> settings_;
  std::size_t applied_count_ = 0;
};

}  // namespace mpdgram::application
