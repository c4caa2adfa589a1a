#pragma once

#include <memory>

#include "lab/history/record.h"
#include "lab/scenario/scenario.h"
#include "mpdgram/gateway.h"
#include "mpdgram/robot.h"

namespace mpdgram::application {

/// How long a run waits for every robot to connect before the traffic starts anyway.
inline constexpr Duration kConnectTimeout = std::chrono::seconds{5};
/// How long a run continues after the scenario's duration, so that expected events can arrive.
inline constexpr Duration kDrainDuration = std::chrono::seconds{5};

class TrueClock {
 public:
  virtual ~TrueClock() = default;
  [[nodiscard]] virtual history::TrueTime get_true_time() const = 0;
};

/// The referenced objects must outlive the application.
struct ApplicationContext {
  const scenario::Scenario& scenario;
  history::ProcessId process;
  const TrueClock& clock;
  history::Recorder& recorder;
};

/// A robot's or gateway's application in a scenario. It offers the scenario's traffic, verifies
/// what it receives, and records both with every event. A robot also applies its schedule of link
/// notifications, path priorities, profile and weight. The owner's event loop drives it:
///
///     wait until the endpoint's descriptor is readable or get_next_timeout() has come
///     run_once()
class TestApplication {
 public:
  virtual ~TestApplication() = default;

  /// Sets time 0 of the scenario, which may be in the future. Offers that were due before the call
  /// are not made, so a restarted process passes the original `start_time`.
  virtual void start_traffic(history::TrueTime start_time) = 0;
  /// Calls Endpoint::process, takes every datagram and event, and makes the offers that are due.
  virtual void run_once() = 0;
  /// Returns when the application itself next has work, or kEndOfTime.
  [[nodiscard]] virtual history::TrueTime get_next_timeout() const = 0;
  [[nodiscard]] virtual bool has_connection() const = 0;

  /// Starts an orderly shutdown, which is complete when `endpoint` is closed.
  virtual void start_shutdown(Endpoint& endpoint) { endpoint.close(); }
  /// Drops the offers that became due during a pause. Without this call, run_once drops those that
  /// are more than 100 ms overdue, and the report counts them as `skipped_offers`.
  virtual void handle_resume() = 0;
  /// Records that the process must report every outcome, gap and reset. Call it last:
  /// kDrainDuration after the scenario's duration and before closing the endpoint, or when a drain
  /// is complete.
  virtual void finish_run() = 0;
};

/// Returns `policy` with the profile and the stated clock error of `scenario`.
[[nodiscard]] TransportPolicy apply_scenario_policy(TransportPolicy policy,
                                                    const scenario::Scenario& scenario);

[[nodiscard]] std::unique_ptr<TestApplication> make_robot_application(
    const ApplicationContext& context, Robot& robot);
[[nodiscard]] std::unique_ptr<TestApplication> make_gateway_application(
    const ApplicationContext& context, Gateway& gateway);

}  // namespace mpdgram::application
