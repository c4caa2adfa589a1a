#include "lab/application/test_application.h"

#include "lab/application/recording_application.h"
#include "lab/application/robot_configurator.h"

namespace mpdgram::application {
namespace {

class RobotApplication final : public RecordingApplication {
 public:
  RobotApplication(const ApplicationContext& context, Robot& robot)
      : RecordingApplication(context, robot),
        robot_(robot),
        configurator_(context.scenario, context.process.index, robot) {}

 private:
  SendResult send_batch(std::uint32_t /*robot*/, Batch batch, const SendOptions& options) override {
    return robot_.send_batch(batch, options);
  }

  [[nodiscard]] std::optional<SendRate> get_send_rate() const override {
    return robot_.get_send_rate();
  }

  Duration apply_settings(Duration scenario_time) override {
    return configurator_.apply_settings(scenario_time);
  }

  Robot& robot_;
  RobotConfigurator configurator_;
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
