// A conservative parallel discrete-event simulation. Time advances in windows no longer than the
// smallest one-way delay, so no host can affect another within a window. Each host therefore runs
// through a whole window by itself, with its state in cache, and on any thread.

#include "lab/simulator/simulator.h"

#include <unistd.h>

#include <algorithm>
#include <barrier>
#include <deque>
#include <thread>

#include <nlohmann/json.hpp>

#include "base/duration_math.h"
#include "base/error.h"
#include "lab/checker/report.h"
#include "lab/history/history_listing.h"
#include "lab/scenario/network_builder.h"
#include "lab/simulator/shard_assignment.h"
#include "lab/simulator/simulated_host.h"

namespace mpdgram::simulator {
namespace {

/// A step is a run of windows after which progress, errors and the end of the run are checked.
/// Until the traffic starts, it is one window.
constexpr Duration kStepDuration = std::chrono::seconds{1};

/// The hosts of one thread.
struct Shard {
  Shard(emulation::NetworkShard& network, history::Recorder& wire_recorder)
      : context(network, wire_recorder) {}

  ShardContext context;
  std::deque<SimulatedHost> hosts;
  ArrivalBuffer arrivals;
  std::optional<Error> error;
};

class Simulation {
 public:
  Simulation(const scenario::Scenario& scenario, const SimulationOptions& options,
             history::History& history)
      : options_(options), fleet_(scenario, options.policy) {
    fleet_.mechanisms = options.mechanisms;
    const emulation::ShardAssignment assignment = assign_shards(scenario, options.thread_count);
    network_ = emulation::make_virtual_network(scenario::make_network_config(scenario), assignment);
    window_ = network_->get_max_window();
    step_end_ = window_;
    for (std::size_t index = 0; index < assignment.shard_count; ++index) {
      shards_.emplace_back(network_->get_shard(index), history.add_recorder({}));
    }
    add_hosts(assignment, history);
  }

  [[nodiscard]] Result<emulation::NetworkStatistics> run_to_end() {
    std::barrier step_barrier{std::ssize(shards_), [this]() noexcept { start_next_step(); }};
    std::vector<std::jthread> threads;
    threads.reserve(shards_.size());
    for (Shard& shard : shards_) {
      threads.emplace_back([&] {
        while (!is_complete_) {
          run_step(shard);
          step_barrier.arrive_and_wait();
        }
      });
    }
    threads.clear();
    for (Shard& shard : shards_) {
      if (shard.error) {
        return tl::unexpected{*shard.error};
      }
      record_packets_in_flight(shard);
    }
    return network_->get_statistics();
  }

  [[nodiscard]] history::TrueTime get_traffic_start() const { return traffic_start_.value(); }

 private:
  void add_hosts(const emulation::ShardAssignment& assignment, history::History& history) {
    auto actions = group_process_actions(fleet_.scenario);
    const auto add_role = [&](history::ProcessRole role,
                              std::span<const std::uint16_t> shard_indices) {
      std::vector<SimulatedHost*> hosts;
      for (history::ProcessId id{role}; id.index < shard_indices.size(); ++id.index) {
        Shard& shard = shards_[shard_indices[id.index]];
        hosts.push_back(&shard.hosts.emplace_back(id, actions[id], fleet_, shard.context, history));
      }
      return hosts;
    };
    destinations_.up = add_role(history::ProcessRole::gateway, assignment.gateway_shards);
    destinations_.down =
        add_role(history::ProcessRole::robot,
                 std::span{assignment.robot_shards}.first(fleet_.scenario.robot_count));
    std::vector<std::uint16_t> operator_shards;
    operator_shards.reserve(fleet_.scenario.operators.size());
    for (const scenario::Operator& entry : fleet_.scenario.operators) {
      operator_shards.push_back(assignment.robot_shards[entry.clients.begin]);
    }
    for (SimulatedHost* host : add_role(history::ProcessRole::operator_station, operator_shards)) {
      destinations_.down.insert(destinations_.down.end(), fleet_.scenario.gateway_count, host);
    }
  }

  SimulatedHost& get_destination(const emulation::Flow& flow) {
    const bool is_uplink = flow.direction == emulation::Direction::up;
    return *destinations_[flow.direction][is_uplink ? flow.gateway : flow.robot];
  }

  /// No gap is expected for datagrams that are still queued in the network at the end.
  void record_packets_in_flight(Shard& shard) {
    while (const emulation::Packet* packet = shard.context.network.poll_packet_in_flight()) {
      if (packet->origin == emulation::PacketOrigin::sent) {
        get_destination(packet->flow).record_delay(*packet, step_end_);
      }
    }
  }

  void run_step(Shard& shard) {
    for (history::TrueTime window_end = step_start_; window_end < step_end_;) {
      window_end = std::min(window_end + window_, step_end_);
      if (!shard.error) {
        run_hosts(shard, window_end);
      }
      shard.context.network.finish_window(TimePoint{window_end});
    }
  }

  void run_hosts(Shard& shard, history::TrueTime window_end) {
    try {
      shard.arrivals.take_packets(
          shard.context.network, window_end,
          [this](emulation::Packet& packet) { get_destination(packet.flow).add_arrival(packet); });
      for (SimulatedHost& host : shard.hosts) {
        host.run_window(window_end);
      }
    } catch (const std::exception& error) {
      shard.error = Error{error.what()};
    }
  }

  /// Runs on one thread while the others wait.
  void start_next_step() {
    if (!traffic_start_ &&
        (step_end_ >= application::kConnectTimeout ||
         std::ranges::none_of(destinations_.down, &SimulatedHost::is_connecting))) {
      start_traffic();
    }
    is_complete_ =
        std::ranges::any_of(shards_, [](const Shard& shard) { return shard.error.has_value(); });
    step_start_ = step_end_;
    if (!traffic_start_) {
      step_end_ += window_;
      return;
    }
    const Duration elapsed = step_start_ - *traffic_start_;
    const Duration total = fleet_.scenario.duration + application::kDrainDuration + Duration{1};
    is_complete_ = is_complete_ || elapsed == total;
    step_end_ += std::min(kStepDuration, total - elapsed);
    if (options_.progress_callback) {
      options_.progress_callback(1.0 * elapsed / total);
    }
  }

  void start_traffic() {
    traffic_start_ = step_end_;
    network_->start_traffic(TimePoint{step_end_});
    for (Shard& shard : shards_) {
      for (SimulatedHost& host : shard.hosts) {
        host.start_traffic(step_end_);
      }
    }
  }

  const SimulationOptions& options_;
  FleetDefinition fleet_;
  std::unique_ptr<emulation::VirtualNetwork> network_;
  std::deque<Shard> shards_;
  /// The gateways for the uplink and the robots and operators' clients for the downlink, by index.
  emulation::PerDirection<std::vector<SimulatedHost*>> destinations_;
  Duration window_{};
  history::TrueTime step_start_{};
  history::TrueTime step_end_{};
  std::optional<history::TrueTime> traffic_start_;
  bool is_complete_ = false;
};

}  // namespace

Result<void> check_history_size(const scenario::Scenario& scenario) {
  constexpr double kBytesPerDatagram = 25;
  constexpr double kGibibyte = 0x1p30;
  double datagram_count = 0;
  for (const scenario::Traffic& traffic : scenario.traffic) {
    const double keyframe_rate =
        traffic.keyframe_burst == 0
            ? 0
            : traffic.keyframe_burst / to_seconds(traffic.keyframe_interval);
    datagram_count += (traffic.rate_pps + keyframe_rate) * traffic.robots.size() *
                      to_seconds(traffic.stop - traffic.start);
  }
  const double required_size = datagram_count * kBytesPerDatagram;
  const double memory_size = static_cast<double>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  if (required_size > memory_size) {
    return make_error(
        "the history of {:.3g} datagrams needs {:.0f} GiB, but this machine has {:.0f} GiB: "
        "reduce robots, duration_s or rate_pps",
        datagram_count, required_size / kGibibyte, memory_size / kGibibyte);
  }
  return {};
}

Result<nlohmann::ordered_json> simulate_scenario(const scenario::Scenario& scenario,
                                                 const SimulationOptions& options) {
  history::History history;
  Simulation simulation{scenario, options, history};
  auto report = simulation.run_to_end().and_then([&](const emulation::NetworkStatistics& network) {
    return checker::make_report(
        scenario, history, network,
        {.mode = "sim", .policy = options.policy, .thread_count = options.thread_count});
  });
  if (report) {
    (*report)["connect_time_s"] = to_seconds(simulation.get_traffic_start());
  }
  if (report && options.listed_robot) {
    options.listing_callback(
        history::list_robot_history(history.index_streams(scenario.get_client_count()).value(),
                                    *options.listed_robot, simulation.get_traffic_start()));
  }
  return report;
}

}  // namespace mpdgram::simulator
