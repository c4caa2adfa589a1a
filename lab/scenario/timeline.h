#pragma once

// What a scenario means for each process. All results are pure functions of the scenario, so
// separate processes and hosts agree on them.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include "lab/scenario/scenario.h"

namespace mpdgram::scenario {

struct EventWindow {
  Duration at{};
  std::optional<Duration> until;
};

/// Returns the times of event `event_index` for `robot`, shifted by its draw from the spread. An
/// event on a bottleneck or a gateway has the same times for every robot.
[[nodiscard]] EventWindow get_event_window(const Scenario& scenario, std::size_t event_index,
                                           std::uint32_t robot);

/// Returns whether `robot` is in the range of `event`, and has its path or crosses its bottleneck.
/// For an event on a gateway, the caller must also check that the robot was connected to it.
[[nodiscard]] bool is_robot_affected(const Scenario& scenario, const Event& event,
                                     std::uint32_t robot);

/// What the application of a robot has told its endpoint.
struct RobotSettings {
  struct PathSettings {
    std::size_t path = 0;      ///< Index into Scenario::paths.
    bool is_available = true;  ///< False while the state of either direction is "down".
    std::uint8_t priority = kDefaultPathPriority;
    friend bool operator==(const PathSettings&, const PathSettings&) = default;
  };
  Profile profile = Profile::resilient;
  std::uint8_t weight = 1;
  std::vector<PathSettings> paths;  ///< The paths that the robot has, always in the same order.
  friend bool operator==(const RobotSettings&, const RobotSettings&) = default;
};

/// Returns the settings of `robot` over time. A robot that starts or resumes applies the latest.
[[nodiscard]] emulation::Schedule<RobotSettings> make_robot_schedule(const Scenario& scenario,
                                                                     std::uint32_t robot);

/// Returns when the process of `robot`, or of an operator's client, starts, or nothing if it starts
/// before the traffic.
[[nodiscard]] std::optional<Duration> get_late_start(const Scenario& scenario, std::uint32_t robot);

/// The state of a gateway's machine at one time.
struct GatewayConditions {
  double capacity_pps = emulation::kUnlimitedRate;  ///< Of each worker.
  double ingress_pps = emulation::kUnlimitedRate;
  PerDirection<double> loss_ratio{};
  ApplicationState application = ApplicationState::reading;
  bool is_disk_full = false;
};

[[nodiscard]] emulation::Schedule<GatewayConditions> make_gateway_schedule(const Scenario& scenario,
                                                                           std::uint32_t gateway);

enum class ProcessRole : std::uint8_t { robot, gateway, operator_station };

enum class ProcessActionKind : std::uint8_t {
  start,   ///< A delayed first start, or a restart. Kill a process that is still draining.
  kill,    ///< SIGKILL. The process may be paused, draining, or gone after a drain.
  pause,   ///< SIGSTOP.
  resume,  ///< SIGCONT.
  drain,   ///< SIGTERM.
};

struct ProcessAction {
  Duration time{};
  ProcessRole role = ProcessRole::robot;
  std::uint32_t index = 0;
  ProcessActionKind kind = ProcessActionKind::start;
  friend bool operator==(const ProcessAction&, const ProcessAction&) = default;
};

/// Returns all actions on processes in order of time. Overlapping events are merged, so each action
/// is a change: no running process is started, and only a paused one is resumed.
[[nodiscard]] std::vector<ProcessAction> make_process_actions(const Scenario& scenario);

}  // namespace mpdgram::scenario
