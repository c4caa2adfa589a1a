#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/random_source.h"
#include "core/gateway/gateway_core.h"
#include "lab/application/takeover_application.h"
#include "lab/simulator/simulated_driver.h"
#include "runtime/paths/path_registry.h"

namespace mpdgram::simulator {

/// The constant inputs of all simulated processes.
struct FleetDefinition {
  FleetDefinition(const scenario::Scenario& simulated_scenario,
                  const TransportPolicy& transport_policy);

  /// Returns the number of endpoints of a process with `role`.
  [[nodiscard]] std::size_t get_worker_count(history::ProcessRole role) const {
    return role == history::ProcessRole::gateway ? scenario.gateway_worker_count.value_or(1) : 1;
  }
  /// Returns the index in the network of a robot, or of an operator's link to the first gateway.
  [[nodiscard]] std::uint32_t get_client(history::ProcessId id) const {
    return id.role == history::ProcessRole::robot ? id.index
                                                  : scenario.operators[id.index].clients.begin;
  }

  /// Returns the entry of `gateway` in a gateway list.
  [[nodiscard]] GatewayAddress get_list_entry(std::uint32_t gateway) const {
    return {gateways[gateway].public_key, gateways[gateway].name + ":7000"};
  }

  const scenario::Scenario& scenario;
  TransportPolicy policy;
  Mechanisms mechanisms;
  Duration wall_clock_origin = std::chrono::years{57};  ///< See SimulatedClock.
  std::vector<Peer> robots;
  std::vector<Peer> gateways;
  history::KeyIndex key_index;
  gateway::SharedPeerDirectory gateway_peers;  ///< The robots and the operators.
};

/// Returns the list of `change`, with the labels of the scenario's zones.
[[nodiscard]] membership::GatewayList make_gateway_list(const FleetDefinition& fleet,
                                                        const scenario::ListChange& change);

/// What a new worker gets from its host and its process. The references must outlive it.
struct WorkerEnvironment {
  const FleetDefinition& fleet;
  ShardContext& shard;
  SimulatedDisk& disk;
  history::Recorder& recorder;
  Epoch first_epoch = 1;
  std::size_t worker_index = 0;
  /// Shared by the workers of a gateway.
  std::shared_ptr<gateway::SharedMonitors> monitors;
  application::TakeoverProcess& takeover;
  std::optional<mpdgram::takeover::StoredLease>& stored_lease;
  /// Of a robot or an operator. Null if the scenario has no gateway lists.
  std::shared_ptr<membership::Membership> membership;
};

/// One thread of a process: a test application on the public API, over a core with a
/// SimulatedDriver. Destroying it is a kill: it sends and commits nothing more.
class SimulatedWorker {
 public:
  /// Throws std::runtime_error if the core rejects its configuration.
  SimulatedWorker(history::ProcessId id, const WorkerEnvironment& environment);
  SimulatedWorker(const SimulatedWorker&) = delete;
  SimulatedWorker& operator=(const SimulatedWorker&) = delete;
  ~SimulatedWorker() { driver_->disconnect_output(); }

  [[nodiscard]] SimulatedDriver& get_driver() { return *driver_; }
  [[nodiscard]] application::TestApplication& get_application() const { return *application_; }
  /// Returns the greatest epoch that a robot or an operator has used, and 0 for a gateway.
  [[nodiscard]] Epoch get_latest_epoch() const;

  /// Makes the next call of run_if_due run the application.
  void wake_up() { wake_time_ = is_finished_ ? history::kEndOfTime : shard_.now; }
  /// The worker must be a gateway's.
  void publish_list(const membership::SignedList& list);
  /// Closes the endpoint at the next run. The worker finishes when that is complete.
  void start_drain();
  /// Runs the application once if its wake time has come, and finishes it at `end_time`. Throws
  /// std::runtime_error if it keeps reporting work without any time passing.
  void run_if_due(history::TrueTime end_time);
  /// Takes account of work that another worker of the process has caused.
  void advance_wake_time();
  [[nodiscard]] history::TrueTime get_wake_time() const { return wake_time_; }
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  /// Records the orderly end of the process, once all its workers have finished.
  void finish_run();

 private:
  void open_robot(const WorkerEnvironment& environment, const SimulatedClock& clock);
  void open_operator(const WorkerEnvironment& environment, const SimulatedClock& clock);
  /// These two are for a robot or an operator.
  [[nodiscard]] robot::RobotCoreConfig make_core_config(const WorkerEnvironment& environment) const;
  void add_paths(const WorkerEnvironment& environment, TimePoint now, robot::InitiatorCore& core);
  void open_gateway(const WorkerEnvironment& environment, const SimulatedClock& clock);
  [[nodiscard]] std::unique_ptr<driver::Driver> make_driver(const WorkerEnvironment& environment,
                                                            const SimulatedClock& clock);

  history::ProcessId id_;
  ShardContext& shard_;
  SimulatedDisk& disk_;
  history::TrueTime wake_time_;
  std::size_t immediate_wake_count_ = 0;
  bool is_close_due_ = false;
  bool is_finished_ = false;

  SeededRandomSource random_;
  std::unique_ptr<endpoint::EndpointCore> core_;
  gateway::GatewayCore* gateway_core_ = nullptr;
  robot::InitiatorCore* robot_core_ = nullptr;
  std::optional<paths::PathRegistry> paths_;
  SimulatedDriver* driver_ = nullptr;  ///< Owned by `endpoint_`.
  std::unique_ptr<Endpoint> endpoint_;
  std::unique_ptr<application::TestApplication> application_;
};

}  // namespace mpdgram::simulator
