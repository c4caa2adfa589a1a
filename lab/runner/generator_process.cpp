#include "lab/runner/generator_process.h"

#include <deque>
#include <map>
#include <thread>

#include "base/error.h"
#include "lab/runner/socket_bridge.h"
#include "lab/scenario/network_builder.h"
#include "lab/simulator/simulated_host.h"

namespace mpdgram::runner {
namespace {

using history::ProcessId;
using history::ProcessRole;
using history::TrueTime;

/// An uplink packet leaves up to one window late.
constexpr Duration kMaxGeneratorWindow = std::chrono::milliseconds{1};

/// A further robot boots only while the generator lags by less. If thousands booted at once, their
/// key exchanges would delay each other beyond their timeouts.
constexpr Duration kMaxBootLag = std::chrono::milliseconds{50};
/// By then, the gateways have ended every connection.
constexpr Duration kMaxLag = std::chrono::seconds{15};

/// Returns `robots`, and the operators of the preceding block of robots.
std::vector<ProcessId> add_operators(const RunPlan& plan, std::span<const ProcessId> robots) {
  std::vector<ProcessId> processes{robots.begin(), robots.end()};
  const scenario::Scenario& scenario = plan.scenario;
  for (std::uint32_t index = 0; index < scenario.operators.size(); ++index) {
    const auto robot =
        (scenario.operators[index].robots.begin + plan.robot_block_size) % scenario.robot_count;
    if (std::ranges::binary_search(robots, robot, {}, &ProcessId::index)) {
      processes.push_back({ProcessRole::operator_station, index});
    }
  }
  return processes;
}

/// Returns the indices of `process` in the network.
scenario::RobotRange get_clients(const scenario::Scenario& scenario, ProcessId process) {
  return process.role == ProcessRole::robot ? scenario::RobotRange{process.index, process.index + 1}
                                            : scenario.operators[process.index].clients;
}

std::unique_ptr<emulation::VirtualNetwork> make_network_slice(
    const scenario::Scenario& scenario, std::span<const ProcessId> processes) {
  std::vector<bool> is_in_slice(scenario.get_client_count());
  for (const ProcessId process : processes) {
    const scenario::RobotRange clients = get_clients(scenario, process);
    std::fill_n(is_in_slice.begin() + clients.begin, clients.size(), true);
  }
  return emulation::make_virtual_network(
      slice_network(scenario::make_network_config(scenario),
                    [&](std::uint32_t client) -> bool { return is_in_slice[client]; }),
      {.robot_shards = std::vector<std::uint16_t>(scenario.get_client_count()),
       .gateway_shards = std::vector<std::uint16_t>(scenario.gateway_count)});
}

class Generator {
 public:
  Generator(const HostContext& host, std::span<const ProcessId> robots)
      : host_(host), processes_(add_operators(host.plan, robots)) {
    fleet_.wall_clock_origin = origin_.time_since_epoch() + io::measure_wall_clock_offset({});
    auto actions = simulator::group_process_actions(scenario_);
    for (const ProcessId process : processes_) {
      const scenario::RobotRange clients = get_clients(scenario_, process);
      std::fill_n(destinations_.begin() + clients.begin, clients.size(),
                  &hosts_.emplace_back(process, actions[process], fleet_, shard_, history_));
    }
  }

  void run_hosts() {
    const Duration window = std::min(network_->get_max_window(), kMaxGeneratorWindow);
    for (TrueTime time{}, status_time{}; time <= to_virtual_time(host_.status.get_end_time());) {
      const TrueTime start_time =
          has_started_ ? history::kEndOfTime : to_virtual_time(host_.status.get_traffic_start());
      if (start_time <= time) {
        start_traffic(time);
        continue;
      }
      boot_next_host(time, check_lag(time));
      time = std::min(time + window, start_time);
      std::this_thread::sleep_for(origin_ + time - io::read_host_time());
      run_window(time);
      if (time >= status_time) {
        status_time = time + kStatusPollInterval;
        publish_status();
      }
    }
  }

  void write_histories() {
    shard_.wire_tap.flush_ranges();
    const ProcessId harness{ProcessRole::harness, 1 + processes_.front().index};
    const history::StreamIndex streams =
        get_or_throw(history_.index_streams(scenario_.get_client_count()));
    std::map<ProcessId, std::unique_ptr<history::Recorder>> files;
    const auto write_stream = [&](const history::RecordStream* stream) {
      const ProcessId process =
          stream->get_process().role == ProcessRole::harness ? harness : stream->get_process();
      std::unique_ptr<history::Recorder>& file = files[process];
      file = file ? std::move(file) : host_.attempt.create_recorder(process, 0);
      stream->visit_records([&](history::Record record) {
        record.time += origin_.time_since_epoch();
        file->append_record(record);
      });
    };
    std::ranges::for_each(streams.without_robot, write_stream);
    for (const auto& robot_streams : streams.by_robot) {
      std::ranges::for_each(robot_streams, write_stream);
    }
  }

  void record_network_result() {
    host_.attempt.record_emulator_result({network_->get_statistics(), bridge_.get_health()});
  }

 private:
  [[nodiscard]] TrueTime to_virtual_time(TrueTime host_time) const {
    return host_time == history::kEndOfTime ? host_time : host_time - origin_.time_since_epoch();
  }

  /// Returns how long ago `time` was. Beyond kMaxLag, the hosts end at `time`, and it throws.
  [[nodiscard]] Duration check_lag(TrueTime time) {
    const Duration lag = io::read_host_time() - origin_ - time;
    if (lag > kMaxLag) {
      for (simulator::SimulatedHost& host : hosts_) {
        host.kill_process(time);
      }
      throw std::runtime_error{
          fmt::format("the generator of {} robots and operators is {} s behind; raise "
                      "--generators, or add hosts",
                      hosts_.size(), lag / std::chrono::seconds{1})};
    }
    return lag;
  }

  void boot_next_host(TrueTime time, Duration lag) {
    if (booted_count_ < hosts_.size() && lag < kMaxBootLag) {
      hosts_[booted_count_++].set_boot_time(time);
    }
  }

  void start_traffic(TrueTime time) {
    has_started_ = true;
    network_->start_traffic(TimePoint{time});
    bridge_.start_traffic(time);
    for (simulator::SimulatedHost& host : hosts_) {
      host.start_traffic(time);
    }
  }

  void run_window(TrueTime window_end) {
    arrivals_.take_packets(shard_.network, window_end, [this](emulation::Packet& packet) {
      if (packet.flow.direction == emulation::Direction::up) {
        bridge_.send_packet(packet);
      } else {
        destinations_[packet.flow.robot]->add_arrival(packet);
      }
    });
    for (std::size_t index = 0; index < booted_count_; ++index) {
      hosts_[index].run_window(window_end);
    }
    bridge_.receive_packets(window_end);
    shard_.network.finish_window(TimePoint{window_end});
  }

  void publish_status() const {
    for (std::size_t index = 0; index < processes_.size(); ++index) {
      if (processes_[index].role == ProcessRole::robot) {
        EndpointStatus& status =
            host_.status.get_endpoint(ProcessRole::robot, processes_[index].index);
        status.is_open = booted_count_ == hosts_.size();
        status.is_connected = !hosts_[index].is_connecting();
      }
    }
  }

  const HostContext& host_;
  const scenario::Scenario& scenario_ = host_.plan.scenario;
  std::vector<ProcessId> processes_;
  simulator::FleetDefinition fleet_ = host_.fleet;
  std::unique_ptr<emulation::VirtualNetwork> network_ = make_network_slice(scenario_, processes_);
  history::History history_;
  simulator::ShardContext shard_{network_->get_shard(0), history_.add_recorder({})};
  TimePoint origin_ = io::read_host_time();  ///< Of the virtual time.
  SocketBridge bridge_{scenario_, host_.plan.gateway_addresses, shard_.network,
                       history_.add_recorder({}), origin_};
  std::deque<simulator::SimulatedHost> hosts_;  ///< Of `processes_`.
  std::vector<simulator::SimulatedHost*> destinations_{
      scenario_.get_client_count()};  ///< By client.
  simulator::ArrivalBuffer arrivals_;
  std::size_t booted_count_ = 0;
  bool has_started_ = false;
};

}  // namespace

void run_generator_process(const HostContext& host, std::span<const ProcessId> robots) {
  Generator generator{host, robots};
  try {
    generator.run_hosts();
  } catch (const std::runtime_error&) {
    generator.write_histories();  // Otherwise, nobody has offered what the gateways received.
    throw;
  }
  generator.write_histories();
  generator.record_network_result();
}

}  // namespace mpdgram::runner
