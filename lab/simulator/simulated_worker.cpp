#include "lab/simulator/simulated_worker.h"

#include <stdexcept>
#include <utility>

#include <fmt/format.h>

#include "api/adapter.h"
#include "base/duration_math.h"
#include "base/error.h"
#include "lab/application/fleet_identity.h"
#include "lab/application/keyed_draw.h"
#include "lab/emulation/virtual_address.h"
#include "lab/scenario/timeline.h"
#include "takeover/lease_policy.h"

namespace mpdgram::simulator {
namespace {

/// A worker that is due again this many times in a row, with no time passing, is in a busy loop.
constexpr std::size_t kMaxImmediateWakeCount = 10000;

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
      key_index(application::make_key_index(robots, gateways)),
      gateway_peers(gateway::PeerDirectory{}
                        .replace_peers(application::append_operators(robots, scenario))
                        .value()) {}

membership::GatewayList make_gateway_list(const FleetDefinition& fleet,
                                          const scenario::ListChange& change) {
  membership::GatewayList list{.version = change.version};
  for (const std::uint32_t gateway : change.members) {
    membership::ListEntry entry{fleet.get_list_entry(gateway)};
    if (const scenario::Zone* const zone = fleet.scenario.find_zone(gateway)) {
      if (!zone->region.empty()) {
        entry.attributes.push_back("region=" + zone->region);
      }
      if (zone->weight != 1) {
        entry.attributes.push_back(fmt::format("weight={}", zone->weight));
      }
      entry.attributes.push_back("zone=" + zone->name);
    }
    list.entries.push_back(std::move(entry));
  }
  for (const std::uint32_t gateway : change.revoked) {
    list.revoked_keys.push_back(fleet.gateways[gateway].public_key);
  }
  return list;
}

SimulatedWorker::SimulatedWorker(history::ProcessId id, const WorkerEnvironment& environment)
    : id_(id),
      shard_(environment.shard),
      disk_(environment.disk),
      wake_time_(shard_.now),
      random_(application::make_stream(application::DrawPurpose::core_seed,
                                       environment.fleet.scenario.seed, id.role, id.index,
                                       id.incarnation)
                  .draw_integer() +
              environment.worker_index) {
  const SimulatedClock clock{application::draw_clock_error(environment.fleet.scenario, id),
                             environment.fleet.wall_clock_origin};
  if (id.role == history::ProcessRole::robot) {
    open_robot(environment, clock);
  } else if (id.role == history::ProcessRole::operator_station) {
    open_operator(environment, clock);
  } else {
    open_gateway(environment, clock);
  }
}

void SimulatedWorker::publish_list(const membership::SignedList& list) {
  gateway_core_->publish_gateway_list(driver_->get_time(), list);
  wake_up();
}

void SimulatedWorker::start_drain() {
  is_close_due_ = true;
  wake_up();
}

void SimulatedWorker::run_if_due(history::TrueTime end_time) {
  if (wake_time_ > shard_.now) {
    return;
  }
  if (driver_->get_idle_time() > shard_.now) {
    wake_time_ = driver_->get_idle_time();
    immediate_wake_count_ = 0;
    return;
  }
  if (std::exchange(is_close_due_, false)) {
    application_->start_shutdown(*endpoint_);
  }
  application_->run_once();
  if (shard_.now >= end_time || endpoint_->is_closed()) {
    is_finished_ = true;
    wake_time_ = history::kEndOfTime;
    return;
  }
  wake_time_ = std::max(
      shard_.now, std::min({driver_->get_wake_time(), application_->get_next_timeout(), end_time}));
  immediate_wake_count_ = wake_time_ == shard_.now ? immediate_wake_count_ + 1 : 0;
  if (immediate_wake_count_ > kMaxImmediateWakeCount) {
    throw std::runtime_error{
        fmt::format("{} is in a busy loop {:.6f} s after the simulation began: its timeout stays "
                    "expired",
                    history::describe_process(id_), to_seconds(shard_.now))};
  }
}

void SimulatedWorker::advance_wake_time() {
  if (!is_finished_) {
    const history::TrueTime due_time =
        std::min(driver_->get_wake_time(), application_->get_next_timeout());
    wake_time_ = std::min(wake_time_, std::max({due_time, shard_.now, driver_->get_idle_time()}));
  }
}

void SimulatedWorker::finish_run() {
  application_->finish_run();
  while (disk_.get_next_commit_time() != history::kEndOfTime) {
    disk_.complete_commit();
  }
}

Epoch SimulatedWorker::get_latest_epoch() const {
  return robot_core_ == nullptr ? Epoch{} : robot_core_->get_latest_epoch();
}

void SimulatedWorker::open_robot(const WorkerEnvironment& environment,
                                 const SimulatedClock& clock) {
  const scenario::Scenario& scenario = environment.fleet.scenario;
  const TimePoint now = clock.to_local_time(environment.shard.now);
  robot::RobotCore& core =
      adopt_core(robot::make_robot_core(now, make_core_config(environment), random_), core_);
  add_paths(environment, now, core);
  auto robot = api::make_robot_adapter(core, *paths_, make_driver(environment, clock));
  const application::ApplicationContext context{scenario, id_, shard_, environment.recorder};
  application_ =
      scenario.has_operator(id_.index)
          ? application::make_operated_robot_application(context, *robot, environment.stored_lease)
          : application::make_robot_application(context, *robot);
  endpoint_ = std::move(robot);
}

void SimulatedWorker::open_operator(const WorkerEnvironment& environment,
                                    const SimulatedClock& clock) {
  const TimePoint now = clock.to_local_time(environment.shard.now);
  robot::RobotCoreConfig config = make_core_config(environment);
  config.policy = takeover::make_lease_policy(config.policy);
  station::StationCore& core =
      adopt_core(station::make_station_core(now, std::move(config), random_), core_);
  add_paths(environment, now, core);
  auto station = api::make_station_adapter(core, make_driver(environment, clock));
  application_ = application::make_operator_application(
      {environment.fleet.scenario, id_, shard_, environment.recorder}, *station);
  endpoint_ = std::move(station);
}

robot::RobotCoreConfig SimulatedWorker::make_core_config(
    const WorkerEnvironment& environment) const {
  robot::RobotCoreConfig config{.private_key = application::derive_test_key(
                                    environment.fleet.scenario.seed, id_.role, id_.index),
                                .gateways = environment.fleet.gateways,
                                .first_epoch = environment.first_epoch,
                                .policy = environment.fleet.policy,
                                .membership = environment.membership,
                                .instance = id_.incarnation};
  // The core has every gateway from the start, so that a PeerId is the gateway's index. It uses
  // only those that the membership knows.
  for (std::uint32_t gateway = 0; gateway < config.gateways.size(); ++gateway) {
    config.gateways[gateway].name = environment.fleet.get_list_entry(gateway).address;
  }
  return config;
}

void SimulatedWorker::add_paths(const WorkerEnvironment& environment, TimePoint now,
                                robot::InitiatorCore& core) {
  const scenario::Scenario& scenario = environment.fleet.scenario;
  robot_core_ = &core;
  robot::LocalPath path;
  for (std::uint32_t gateway = 0; gateway < scenario.gateway_count; ++gateway) {
    path.gateway_addresses.push_back({emulation::get_gateway_address(gateway)});
  }
  paths_.emplace(core);
  const auto schedule = scenario::make_robot_schedule(scenario, environment.fleet.get_client(id_));
  for (const scenario::RobotSettings::PathSettings& settings : schedule.initial.paths) {
    path.name = scenario.paths[settings.path].name;
    path.is_metered = scenario.paths[settings.path].is_metered;
    paths_->set_path(now, static_cast<PathId>(settings.path), path);
  }
}

void SimulatedWorker::open_gateway(const WorkerEnvironment& environment,
                                   const SimulatedClock& clock) {
  const scenario::Scenario& scenario = environment.fleet.scenario;
  const TimePoint now = clock.to_local_time(environment.shard.now);
  const gateway::GatewayCoreConfig config{
      .private_keys = {application::derive_test_key(scenario.seed, id_.role, id_.index)},
      .policy = environment.fleet.policy,
      .worker_index = environment.worker_index,
      .worker_count = environment.fleet.get_worker_count(id_.role),
      .monitors = environment.monitors,
      .directory = environment.fleet.gateway_peers};
  gateway::GatewayCore& core = adopt_core(gateway::make_gateway_core(now, config, random_), core_);
  gateway_core_ = &core;

  auto gateway = api::make_gateway_adapter(core, emulation::get_gateway_address(id_.index),
                                           make_driver(environment, clock));
  const application::ApplicationContext context{scenario, id_, shard_, environment.recorder};
  // Only a relay can leave a datagram unconfirmed.
  const bool has_application_fault = std::ranges::any_of(scenario.events, [](const auto& event) {
    return event.gateway_settings.application.has_value();
  });
  application_ = scenario.operators.empty() && !has_application_fault
                     ? application::make_gateway_application(context, *gateway)
                     : application::make_relay_application(context, *gateway, environment.takeover);
  endpoint_ = std::move(gateway);
}

std::unique_ptr<driver::Driver> SimulatedWorker::make_driver(const WorkerEnvironment& environment,
                                                             const SimulatedClock& clock) {
  core_->set_mechanisms(environment.fleet.mechanisms);
  const history::ProcessId network_id =
      id_.role == history::ProcessRole::operator_station
          ? history::ProcessId{id_.role, environment.fleet.get_client(id_)}
          : id_;
  auto driver = std::make_unique<SimulatedDriver>(network_id, clock, *core_, robot_core_,
                                                  environment.disk, environment.shard);
  driver_ = driver.get();
  return driver;
}

}  // namespace mpdgram::simulator
