#include "lab/application/test_application.h"

#include "base/error.h"
#include "lab/application/recording_application.h"
#include "lab/scenario/timeline.h"

namespace mpdgram::application {
namespace {

class RobotApplication final : public RecordingApplication {
 public:
  RobotApplication(const ApplicationContext& context, Robot& robot)
      : RecordingApplication(context, robot),
        scenario_(context.scenario),
        robot_(robot),
        settings_(scenario::make_robot_schedule(context.scenario, context.process.index)) {
    change_settings(nullptr, settings_.initial);
  }

 private:
  SendResult send_batch(std::uint32_t /*robot*/, Batch batch, const SendOptions& options) override {
    return robot_.send_batch(batch, options);
  }

  Duration apply_settings(Duration scenario_time) override {
    const auto& changes = settings_.changes;
    const scenario::RobotSettings& previous = get_current_settings();
    while (applied_count_ < changes.size() && changes[applied_count_].time <= scenario_time) {
      ++applied_count_;
    }
    change_settings(&previous, get_current_settings());
    return applied_count_ < changes.size() ? changes[applied_count_].time : Duration::max();
  }

  [[nodiscard]] const scenario::RobotSettings& get_current_settings() const {
    return applied_count_ == 0 ? settings_.initial : settings_.changes[applied_count_ - 1].value;
  }

  /// Applies the members of `next` that differ from `previous`, or all if `previous` is null.
  void change_settings(const scenario::RobotSettings* previous,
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

  const scenario::Scenario& scenario_;
  Robot& robot_;
  emulation::Schedule<scenario::RobotSettings> settings_;
  std::size_t applied_count_ = 0;
};

class GatewayApplication final : public RecordingApplication {
 public:
  GatewayApplication(const ApplicationContext& context, Gateway& gateway)
      : RecordingApplication(context, gateway), gateway_(gateway) {}

 private:
  SendResult send_batch(std::uint32_t robot, Batch batch, const SendOptions& options) override {
    return gateway_.send_batch(PeerId{robot}, batch, options);
  }

  Gateway& gateway_;
};

}  // namespace

TransportPolicy apply_scenario_policy(TransportPolicy policy, const scenario::Scenario& scenario) {
  policy.profile = scenario.profile;
  policy.stated_clock_error = scenario.stated_clock_error;
  return policy;
}

std::unique_ptr<TestApplication> make_robot_application(const ApplicationContext& context,
                                                        Robot& robot) {
  return std::make_unique<RobotApplication>(context, robot);
}

std::unique_ptr<TestApplication> make_gateway_application(const ApplicationContext& context,
                                                          Gateway& gateway) {
  return std::make_unique<GatewayApplication>(context, gateway);
}

}  // namespace mpdgram::application
