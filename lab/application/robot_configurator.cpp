#include "lab/application/robot_configurator.h"

#include "base/error.h"

namespace mpdgram::application {

RobotConfigurator::RobotConfigurator(const scenario::Scenario& scenario, std::uint32_t robot_index,
                                     Robot& robot)
    : scenario_(scenario),
      robot_(robot),
      settings_(scenario::make_robot_schedule(scenario, robot_index)) {
  change_settings(nullptr, settings_.initial);
}

Duration RobotConfigurator::apply_settings(Duration scenario_time) {
  const auto& changes = settings_.changes;
  const scenario::RobotSettings& previous = get_current_settings();
  while (applied_count_ < changes.size() && changes[applied_count_].time <= scenario_time) {
    ++applied_count_;
  }
  change_settings(&previous, get_current_settings());
  return applied_count_ < changes.size() ? changes[applied_count_].time : Duration::max();
}

void RobotConfigurator::change_settings(const scenario::RobotSettings* previous,
                                        const scenario::RobotSettings& next) {
  if (previous == nullptr || previous->profile != next.profile) {
    robot_.set_profile(next.profile);
  }
  if (previous == nullptr || previous->weight != next.weight) {
    get_or_throw(robot_.set_weight(next.weight));
  }
  for (std::size_t index = 0; index < next.paths.size(); ++index) {
    const auto& path = next.paths[index];
    if (previous == nullptr || previous->paths[index] != path) {
      const std::string& name = scenario_.paths[path.path].name;
      get_or_throw(robot_.set_path_available(name, path.is_available));
      get_or_throw(robot_.set_path_priority(name, path.priority));
    }
  }
}

}  // namespace mpdgram::application
