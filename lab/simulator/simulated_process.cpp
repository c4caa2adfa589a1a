#include "lab/simulator/simulated_process.h"

#include "api/adapter.h"
#include "base/error.h"
#include "lab/application/fleet_identity.h"
#include "lab/application/keyed_draw.h"
#include "lab/emulation/virtual_address.h"
#include "lab/scenario/timeline.h"

namespace mpdgram::simulator {
namespace {

/// Moves the core in `result` to `owner`, and returns it with its derived type.
template <typename Core>
Core& adopt_core(Result<std::unique_ptr<Core>> result,
                 std::unique_ptr<endpoint::EndpointCore>& owner) {
  std::unique_ptr<Core> pointer = get_or_throw(std::move(result));
  Core& core = *pointer;
  owner = std::move(pointer);
  return core;
}

}  // namespace

FleetDefinition::FleetDefinition(const scenario::Scenario& simulated_scenario,
                                 const TransportPolicy& transport_policy)
    : scenario(simulated_scenario),
      policy(application::apply_scenario_policy(transport_policy, scenario)),
      robots(application::make_test_peers(scenario.seed, history::ProcessRole::robot,
                                          scenario.robot_count)),
      gateways(application::make_test_peers(scenario.seed, history::ProcessRole::gateway,
                                            scenario.gateway_count)),
      key_index(application::make_key_index(robots, gateways)) {}

SimulatedProcess::SimulatedProcess(history::ProcessId id, const ProcessEnvironment& environment)
    : random_(application::make_stream(application::DrawPurpose::core_seed,
                                       environment.fleet.scenario.seed, id.role, id.index,
                                       id.incarnation)
                  .draw_integer()) {
  const SimulatedClock clock{application::draw_clock_error(environment.fleet.scenario, id)};
  if (id.role == history::ProcessRole::robot) {
    open_robot(id, environment, clock);
  } else {
    open_gateway(id, environment, clock);
  }
}

Epoch SimulatedProcess::get_latest_epoch() const {
  const auto* robot_core = dynamic_cast<const robot::RobotCore*>(core_.get());
  return robot_core == nullptr ? Epoch{} : robot_core->get_latest_epoch();
}

void SimulatedProcess::open_robot(history::ProcessId id, const ProcessEnvironment& environment,
                                  const SimulatedClock& clock) {
  const scenario::Scenario& scenario = environment.fleet.scenario;
  const TimePoint now = clock.to_local_time(environment.shard.now);
  const robot::RobotCoreConfig config{
      .private_key = application::derive_test_key(scenario.seed, id.role, id.index),
      .gateways = environment.fleet.gateways,
      .first_epoch = environment.first_epoch,
      .policy = environment.fleet.policy};
  robot::RobotCore& core = adopt_core(robot::make_robot_core(now, config, random_), core_);

  robot::LocalPath path;
  for (std::uint32_t gateway = 0; gateway < scenario.gateway_count; ++gateway) {
    path.gateway_addresses.push_back({emulation::get_gateway_address(gateway)});
  }
  paths_.emplace(core);
  const auto schedule = scenario::make_robot_schedule(scenario, id.index);
  for (const scenario::RobotSettings::PathSettings& settings : schedule.initial.paths) {
    path.name = scenario.paths[settings.path].name;
    paths_->set_path(now, static_cast<PathId>(settings.path), path);
  }

  auto robot = api::make_robot_adapter(core, *paths_, make_driver(id, environment, clock));
  application_ = application::make_robot_application(
      {scenario, id, environment.shard, environment.recorder}, *robot);
  endpoint_ = std::move(robot);
}

void SimulatedProcess::open_gateway(history::ProcessId id, const ProcessEnvironment& environment,
                                    const SimulatedClock& clock) {
  const scenario::Scenario& scenario = environment.fleet.scenario;
  const TimePoint now = clock.to_local_time(environment.shard.now);
  const gateway::GatewayCoreConfig config{
      .private_keys = {application::derive_test_key(scenario.seed, id.role, id.index)},
      .robots = environment.fleet.robots,
      .policy = environment.fleet.policy};
  gateway::GatewayCore& core = adopt_core(gateway::make_gateway_core(now, config, random_), core_);

  auto gateway = api::make_gateway_adapter(core, emulation::get_gateway_address(id.index),
                                           make_driver(id, environment, clock));
  application_ = application::make_gateway_application(
      {scenario, id, environment.shard, environment.recorder}, *gateway);
  endpoint_ = std::move(gateway);
}

std::unique_ptr<driver::Driver> SimulatedProcess::make_driver(history::ProcessId id,
                                                              const ProcessEnvironment& environment,
                                                              const SimulatedClock& clock) {
  core_->set_mechanisms(environment.fleet.mechanisms);
  auto driver =
      std::make_unique<SimulatedDriver>(id, clock, *core_, environment.disk, environment.shard);
  driver_ = driver.get();
  return driver;
}

}  // namespace mpdgram::simulator
