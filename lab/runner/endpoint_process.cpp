#include "lab/runner/endpoint_process.h"

#include <future>

#include "api/socket_endpoints.h"
#include "base/error.h"
#include "lab/application/clock_error.h"
#include "lab/runner/application_loop.h"
#include "lab/runner/gateway_daemon.h"
#include "lab/runner/generator_process.h"
#include "lab/scenario/timeline.h"
#include "lab/simulator/simulated_host.h"

namespace mpdgram::runner {
namespace {

class HostClock final : public application::TrueClock {
 public:
  history::TrueTime get_true_time() const override { return read_true_time(); }
};

const HostClock kHostClock;

/// Counts datagrams for the progress display, and passes every record on.
class CountingRecorder final : public history::Recorder {
 public:
  CountingRecorder(EndpointStatus& status, std::unique_ptr<history::Recorder> recorder)
      : status_(status), recorder_(std::move(recorder)) {}

  void append_record(const history::Record& record) override {
    recorder_->append_record(record);
    if (const auto* offer = std::get_if<history::OfferRecord>(&record.detail)) {
      status_.offered_count.fetch_add(offer->count, std::memory_order_relaxed);
    } else if (std::holds_alternative<history::DeliveryRecord>(record.detail)) {
      status_.delivered_count.fetch_add(1, std::memory_order_relaxed);
    }
  }

 private:
  EndpointStatus& status_;
  std::unique_ptr<history::Recorder> recorder_;
};

io::Clock make_endpoint_clock(const scenario::Scenario& scenario, history::ProcessId process) {
  const application::ClockError error = application::draw_clock_error(scenario, process);
  return {
      .offset = error.offset, .drift_ppm = error.drift_ppm, .drift_origin = io::read_host_time()};
}

std::vector<PublicKey> list_authorities(const scenario::Scenario& scenario) {
  if (scenario.list_changes.empty()) {
    return {};
  }
  return {crypto::derive_verifying_key(simulator::make_authority_key(false))};
}

/// Returns the list of `change`, with the addresses that the robots are configured with.
membership::SignedList make_signed_list(const HostContext& host,
                                        const scenario::ListChange& change) {
  membership::GatewayList list = make_gateway_list(host.fleet, change);
  for (std::size_t index = 0; index < list.entries.size(); ++index) {
    list.entries[index].gateway.address =
        to_string(host.plan.gateway_addresses[change.members[index]]);
  }
  return get_or_throw(membership::sign_list(list, simulator::make_authority_key(false)));
}

RobotConfig make_robot_config(const HostContext& host, history::ProcessId robot) {
  const RunPlan& plan = host.plan;
  const scenario::Scenario& scenario = plan.scenario;
  RobotConfig config{
      .private_key = application::derive_test_key(scenario.seed, robot.role, robot.index),
      .state_directory = host.get_state_directory(robot),
      .policy = plan.policy,
      .authorities = list_authorities(scenario)};
  for (std::size_t index = 0; index < scenario.gateway_count; ++index) {
    config.gateways.push_back(
        {host.fleet.gateways[index].public_key, to_string(plan.gateway_addresses[index])});
  }
  const auto& layout = plan.emulators[plan.get_emulator_index(robot.index)];
  const scenario::RobotSettings settings = make_robot_schedule(scenario, robot.index).initial;
  config.policy.profile = settings.profile;
  config.policy.weight = settings.weight;
  for (const auto& path : settings.paths) {
    auto [bind, via] = get_relayed_path(layout, scenario.paths.size(), scenario.gateway_count,
                                        robot.index, path.path);
    config.paths.push_back({.name = scenario.paths[path.path].name,
                            .bind = std::move(bind),
                            .via = std::move(via),
                            .priority = path.priority,
                            .is_metered = scenario.paths[path.path].is_metered});
  }
  return config;
}

GatewayConfig make_gateway_config(const HostContext& host, history::ProcessId gateway) {
  const RunPlan& plan = host.plan;
  return {
      .private_key = application::derive_test_key(plan.scenario.seed, gateway.role, gateway.index),
      .state_directory = host.get_state_directory(gateway),
      .listen = to_string(plan.get_listen_address(plan.gateway_addresses[gateway.index])),
      .robots = host.fleet.robots,
      .policy = plan.policy,
      .authorities = list_authorities(plan.scenario)};
}

template <typename EndpointType, typename ApplicationFactory>
HostedApplication host_application(const HostContext& host, history::ProcessId process,
                                   std::size_t worker_index, std::unique_ptr<EndpointType> endpoint,
                                   ApplicationFactory make_application) {
  EndpointStatus& status = host.status.get_endpoint(process.role, process.index);
  auto recorder = std::make_unique<CountingRecorder>(
      status, host.attempt.create_recorder(process, worker_index));
  auto application =
      make_application({host.plan.scenario, process, kHostClock, *recorder}, *endpoint);
  return {&status, std::move(recorder), std::move(endpoint), std::move(application)};
}

void run_robots(const HostContext& host, std::span<const history::ProcessId> robots) {
  ApplicationLoop loop{host.status};
  for (const history::ProcessId process : robots) {
    auto robot = get_or_throw(api::open_socket_robot(
        make_robot_config(host, process), make_endpoint_clock(host.plan.scenario, process)));
    loop.add_application(
        host_application(host, process, 0, std::move(robot), application::make_robot_application));
  }
  loop.run_applications();
}

void run_gateway(const HostContext& host, history::ProcessId process) {
  auto workers = get_or_throw(api::open_socket_gateways(
      make_gateway_config(host, process), host.plan.options.gateway_worker_count,
      make_endpoint_clock(host.plan.scenario, process)));
  // The only list of such a run is the one that labels the zones.
  for (const scenario::ListChange& change : host.plan.scenario.list_changes) {
    for (const auto& worker : workers) {
      get_or_throw(worker->publish_gateway_list(make_signed_list(host, change)));
    }
  }
  const auto run_worker = [&](std::size_t index) {
    ApplicationLoop loop{host.status};
    loop.add_application(host_application(host, process, index, std::move(workers[index]),
                                          application::make_gateway_application));
    loop.run_applications();
  };
  std::vector<std::future<void>> other_workers;
  for (std::size_t index = 1; index < workers.size(); ++index) {
    other_workers.push_back(std::async(std::launch::async, run_worker, index));
  }
  run_worker(0);
  for (auto& worker : other_workers) {
    worker.get();
  }
}

void run_gateway_daemon(const HostContext& host, history::ProcessId process) {
  GatewayDaemon daemon{host, process};
  ApplicationLoop loop{host.status};
  loop.add_application(
      host_application(host, process, 0, daemon.attach_client(),
                       [&](const application::ApplicationContext& context, Client& client) {
                         return daemon.make_application(context, client);
                       }));
  loop.run_applications();
}

}  // namespace

void run_endpoint_process(const HostContext& host, std::span<const history::ProcessId> endpoints) {
  install_application_signal_handlers();
  const bool has_daemons = host.plan.options.has_daemons;
  if (endpoints.front().role == history::ProcessRole::robot) {
    (has_daemons ? run_generator_process : run_robots)(host, endpoints);
  } else {
    (has_daemons ? run_gateway_daemon : run_gateway)(host, endpoints.front());
  }
}

}  // namespace mpdgram::runner
