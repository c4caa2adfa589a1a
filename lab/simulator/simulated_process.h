#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/random_source.h"
#include "lab/simulator/simulated_driver.h"
#include "runtime/paths/path_registry.h"

namespace mpdgram::simulator {

/// The constant inputs of all simulated processes.
struct FleetDefinition {
  FleetDefinition(const scenario::Scenario& simulated_scenario,
                  const TransportPolicy& transport_policy);

  const scenario::Scenario& scenario;
  TransportPolicy policy;
  Mechanisms mechanisms;
  std::vector<Peer> robots;
  std::vector<Peer> gateways;
  history::KeyIndex key_index;
};

/// The resources of a host that a new process uses. They must outlive it.
struct ProcessEnvironment {
  const FleetDefinition& fleet;
  ShardContext& shard;
  SimulatedDisk& disk;
  history::Recorder& recorder;
  Epoch first_epoch = 1;
};

/// A test application on the public API, over a core with a SimulatedDriver. Destroying it is a
/// kill: it sends and commits nothing more.
class SimulatedProcess {
 public:
  /// Throws std::runtime_error if the core rejects its configuration.
  SimulatedProcess(history::ProcessId id, const ProcessEnvironment& environment);
  SimulatedProcess(const SimulatedProcess&) = delete;
  SimulatedProcess& operator=(const SimulatedProcess&) = delete;
  ~SimulatedProcess() { driver_->disconnect_output(); }

  [[nodiscard]] SimulatedDriver& get_driver() { return *driver_; }
  [[nodiscard]] Endpoint& get_endpoint() { return *endpoint_; }
  [[nodiscard]] application::TestApplication& get_application() { return *application_; }
  /// Returns the greatest epoch that a robot has used, and 0 for a gateway.
  [[nodiscard]] Epoch get_latest_epoch() const;

 private:
  void open_robot(history::ProcessId id, const ProcessEnvironment& environment,
                  const SimulatedClock& clock);
  void open_gateway(history::ProcessId id, const ProcessEnvironment& environment,
                    const SimulatedClock& clock);
  [[nodiscard]] std::unique_ptr<driver::Driver> make_driver(history::ProcessId id,
                                                            const ProcessEnvironment& environment,
                                                            const SimulatedClock& clock);

  SeededRandomSource random_;
  std::unique_ptr<endpoint::EndpointCore> core_;
  std::optional<paths::PathRegistry> paths_;
  SimulatedDriver* driver_ = nullptr;  ///< Owned by `endpoint_`.
  std::unique_ptr<Endpoint> endpoint_;
  std::unique_ptr<application::TestApplication> application_;
};

}  // namespace mpdgram::simulator
