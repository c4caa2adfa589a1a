#include "lab/runner/emulator_process.h"

#include <atomic>
#include <deque>
#include <thread>

#include "base/error.h"
#include "lab/application/test_application.h"
#include "lab/history/wire_tap.h"
#include "lab/scenario/network_builder.h"

namespace mpdgram::runner {
namespace {

/// The recorder with index 0 is the supervisor's.
constexpr history::ProcessId kEmulatorId{history::ProcessRole::harness, 1};

emulator::EmulatorConfig make_emulator_config(const RunPlan& plan) {
  emulator::EmulatorConfig config{.network = scenario::make_network_config(plan.scenario),
                                  .layout = plan.emulators[*plan.local_emulator],
                                  .gateways = plan.gateway_addresses};
  config.layout.listen = plan.get_listen_address(config.layout.listen);
  if (plan.emulators.size() > 1) {
    config.network = slice_network(std::move(config.network), [&](std::uint32_t robot) {
      return plan.get_emulator_index(robot) == plan.local_emulator;
    });
  }
  return config;
}

/// Old packets postpone their receiver's timeout, so the checker's time limits depend on them.
class DelayMonitor {
 public:
  void observe_packet(history::Recorder& recorder, const emulation::Flow& flow,
                      Duration transit_time) {
    if (transit_time <= history::kDelayedPacketThreshold) {
      return;
    }
    const bool is_uplink = flow.direction == emulation::Direction::up;
    const auto receiver_role =
        is_uplink ? history::ProcessRole::gateway : history::ProcessRole::robot;
    recorder.append_record(
        {read_true_time(), flow.robot,
         history::DelayedPacketRecord{receiver_role, flow.gateway, transit_time}});
    has_backlog_ = true;
  }

  /// Lets overloaded workers forward, and so record, the packets that they still hold at the end.
  void wait_for_backlog() {
    const history::TrueTime timeout = read_true_time() + application::kDrainDuration;
    while (has_backlog_.exchange(false) && read_true_time() < timeout) {
      std::this_thread::sleep_for(kBacklogPollInterval);
    }
  }

 private:
  static constexpr Duration kBacklogPollInterval = std::chrono::milliseconds{250};

  std::atomic<bool> has_backlog_ = false;
};

}  // namespace

void run_emulator_process(const HostContext& host) {
  emulator::EmulatorConfig config = make_emulator_config(host.plan);
  std::vector<std::unique_ptr<history::Recorder>> recorders;
  std::deque<history::WireTap> taps;
  for (std::size_t index = 0; index < config.layout.worker_count; ++index) {
    taps.emplace_back(*recorders.emplace_back(host.attempt.create_recorder(kEmulatorId, index)));
  }
  config.observer = [&taps](std::size_t worker_index, TimePoint /*now*/,
                            const emulation::Flow& flow, std::span<const std::byte> packet) {
    const bool is_uplink = flow.direction == emulation::Direction::up;
    taps[worker_index].observe_packet(
        flow.robot, is_uplink ? history::ProcessRole::robot : history::ProcessRole::gateway,
        packet);
  };
  DelayMonitor delay_monitor;
  config.forward_observer = [&](std::size_t worker_index, const emulation::Flow& flow,
                                Duration transit_time) {
    delay_monitor.observe_packet(*recorders[worker_index], flow, transit_time);
  };
  const auto emulator = get_or_throw(start_emulator(std::move(config)));
  host.status.set_emulator_ready();

  while (host.status.get_traffic_start() == history::kEndOfTime) {
    std::this_thread::sleep_for(kStatusPollInterval);
  }
  emulator->start_traffic(TimePoint{host.status.get_traffic_start()});
  std::this_thread::sleep_for(host.status.get_end_time() - read_true_time());
  delay_monitor.wait_for_backlog();

  const emulator::EmulatorResult result = emulator->stop();
  for (history::WireTap& tap : taps) {
    tap.flush_ranges();
  }
  host.attempt.record_emulator_result(result);
}

}  // namespace mpdgram::runner
