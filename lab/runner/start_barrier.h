#pragma once

// The hosts of a run pass through the phases of the start together, and get one start time. Every
// host polls host 0 over UDP, and each exchange also measures its clock. The messages are fixed
// sets of integers: no host can make another run anything but the scenario that it was given.

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "lab/runner/clock_mapping.h"
#include "lab/runner/run_plan.h"
#include "runtime/io/poller.h"

namespace mpdgram::runner {

enum class Phase : std::uint8_t {
  waiting_for_hosts,
  starting_gateways,  ///< The emulators start too.
  starting_robots,
  connecting,
  running,
};

struct BarrierState {
  Phase phase = Phase::waiting_for_hosts;  ///< Every host has completed the earlier phases.
  std::uint64_t run_id = 0;                ///< Random, and known after the first phase.
  /// On the local clock. Known once `phase` is `running`.
  history::TrueTime traffic_start = history::kEndOfTime;
};

class StartBarrier {
 public:
  virtual ~StartBarrier() = default;

  /// Declares that this host has completed `phase`.
  virtual void complete_phase(Phase phase) = 0;
  /// Handles the waiting messages and sends those that are due. Call it until the run ends.
  virtual void exchange_messages() = 0;
  [[nodiscard]] virtual const BarrierState& get_state() const = 0;
  /// Returns what the current phase is waiting for.
  [[nodiscard]] virtual std::string describe_delay() const = 0;
};

using ClockSampleHandler = std::function<void(const ClockSample&)>;

/// Adds the barrier's socket, if it needs one, to `poller`. `plan` must outlive the barrier.
[[nodiscard]] std::unique_ptr<StartBarrier> open_start_barrier(const RunPlan& plan,
                                                               io::Poller& poller,
                                                               ClockSampleHandler sample_handler);

}  // namespace mpdgram::runner
