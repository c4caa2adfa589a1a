// A conservative parallel discrete-event simulation. Time advances in windows no longer than the
// smallest one-way delay, so no host can affect another within a window. Each host therefore runs
// through a whole window by itself, with its state in cache, and on any thread.

#include "lab/simulator/simulator.h"

#include <algorithm>
#include <barrier>
#include <deque>
#include <map>
#include <thread>

#include <nlohmann/json.hpp>

#include "emulation/units.h"
#include "lab/checker/report.h"
#include "lab/history/history_listing.h"
#include "lab/scenario/network_builder.h"
#include "lab/simulator/shard_assignment.h"
#include "lab/simulator/simulated_host.h"

namespace mpdgram::lab {
namespace {

constexpr Duration kProgressInterval = std::chrono::seconds{1};

/// The hosts of one thread.
struct Shard {
  Shard(emulation::NetworkShard& network, Recorder& wire_recorder)
      : context(network, wire_recorder) {}

  ShardContext context;
  std::deque<SimulatedHost> hosts;
  std::deque<emulation::Packet> arrivals;  ///< Reused in every window.
  std::optional<Error> error;
};

class Simulation {
 public:
  Simulation(const scenario::Scenario& scenario, const SimulationOptions& options, History& history)
      : options_(options), fleet_(scenario, options.policy) {
    const emulation::ShardAssignment assignment = assign_shards(scenario, options.thread_count);
    network_ = emulation::make_virtual_network(scenario::make_network_config(scenario), assignment);
    window_ = network_->get_max_window();
    window_end_ = window_;
    for (std::size_t index = 0; index < assignment.shard_count; ++index) {
      shards_.emplace_back(network_->get_shard(index), history.add_recorder({}));
    }
    add_hosts(assignment, history);
  }

  [[nodiscard]] Result<emulation::NetworkStatistics> run_to_end() {
    std::barrier window_barrier{std::ssize(shards_), [this]() noexcept { start_next_window(); }};
    std::vector<std::jthread> threads;
    threads.reserve(shards_.size());
    for (Shard& shard : shards_) {
      threads.emplace_back([&] {
        while (!is_complete_) {
          run_window(shard);
          window_barrier.arrive_and_wait();
        }
      });
    }
    threads.clear();
    for (const Shard& shard : shards_) {
      if (shard.error) {
        return tl::unexpected{*shard.error};
      }
    }
    return network_->get_statistics();
  }

  [[nodiscard]] TrueTime get_traffic_start() const { return traffic_start_.value(); }

 private:
  void add_hosts(const emulation::ShardAssignment& assignment, History& history) {
    std::map<ProcessId, std::vector<scenario::ProcessAction>> actions;
    for (const scenario::ProcessAction& action : scenario::make_process_actions(fleet_.scenario)) {
      const bool is_robot = action.role == scenario::ProcessRole::robot;
      actions[{is_robot ? ProcessRole::robot : ProcessRole::gateway, action.index}].push_back(
          action);
    }
    const auto add_role = [&](ProcessRole role, std::span<const std::uint16_t> shard_indices) {
      std::vector<SimulatedHost*> hosts;
      for (ProcessId id{role}; id.index < shard_indices.size(); ++id.index) {
        Shard& shard = shards_[shard_indices[id.index]];
        hosts.push_back(&shard.hosts.emplace_back(id, actions[id], fleet_, shard.context, history));
      }
      return hosts;
    };
    destinations_.up = add_role(ProcessRole::gateway, assignment.gateway_shards);
    destinations_.down = add_role(ProcessRole::robot, assignment.robot_shards);
  }

  void run_window(Shard& shard) {
    try {
      distribute_arrivals(shard);
      for (SimulatedHost& host : shard.hosts) {
        host.run_window(window_end_);
      }
    } catch (const std::exception& error) {
      shard.error = Error{error.what()};
    }
    shard.context.network.finish_window(TimePoint{window_end_});
  }

  void distribute_arrivals(Shard& shard) {
    std::size_t count = 0;
    while (emulation::Packet* packet =
               shard.context.network.poll_arrival(TimePoint{window_end_ - Duration{1}})) {
      if (count == shard.arrivals.size()) {
        shard.arrivals.push_back(*packet);
      }
      // The network gets a packet of the previous window in exchange, and reuses its buffer.
      emulation::Packet& arrival = shard.arrivals[count++];
      std::swap(arrival, *packet);
      const emulation::Flow& flow = arrival.flow;
      const bool is_uplink = flow.direction == emulation::Direction::up;
      destinations_[flow.direction][is_uplink ? flow.gateway : flow.robot]->add_arrival(arrival);
    }
  }

  /// Runs on one thread while the others wait.
  void start_next_window() {
    if (!traffic_start_ &&
        (window_end_ >= kConnectTimeout ||
         std::ranges::none_of(destinations_.down, &SimulatedHost::is_connecting))) {
      start_traffic();
    }
    is_complete_ =
        std::ranges::any_of(shards_, [](const Shard& shard) { return shard.error.has_value(); });
    if (traffic_start_) {
      const Duration elapsed = window_end_ - *traffic_start_;
      const Duration total = fleet_.scenario.duration + kDrainDuration;
      is_complete_ = is_complete_ || elapsed > total;
      if (options_.progress_callback && elapsed % kProgressInterval < window_) {
        options_.progress_callback(std::min(1.0 * elapsed / total, 1.0));
      }
    }
    window_end_ += window_;
  }

  void start_traffic() {
    traffic_start_ = window_end_;
    network_->start_traffic(TimePoint{window_end_});
    for (Shard& shard : shards_) {
      for (SimulatedHost& host : shard.hosts) {
        host.start_traffic(window_end_);
      }
    }
  }

  const SimulationOptions& options_;
  FleetDefinition fleet_;
  std::unique_ptr<emulation::VirtualNetwork> network_;
  std::deque<Shard> shards_;
  /// The gateways for the uplink and the robots for the downlink, by index.
  emulation::PerDirection<std::vector<SimulatedHost*>> destinations_;
  Duration window_{};
  TrueTime window_end_{};
  std::optional<TrueTime> traffic_start_;
  bool is_complete_ = false;
};

}  // namespace

Result<nlohmann::ordered_json> simulate_scenario(const scenario::Scenario& scenario,
                                                 const SimulationOptions& options) {
  History history;
  Simulation simulation{scenario, options, history};
  auto report = simulation.run_to_end().and_then([&](const emulation::NetworkStatistics& network) {
    return make_report(
        scenario, history, network,
        {.mode = "sim", .policy = options.policy, .thread_count = options.thread_count});
  });
  if (report) {
    (*report)["connect_time_s"] = emulation::to_seconds(simulation.get_traffic_start());
  }
  if (report && options.listed_robot) {
    options.listing_callback(list_robot_history(history.index_streams(scenario.robot_count).value(),
                                                *options.listed_robot,
                                                simulation.get_traffic_start()));
  }
  return report;
}

}  // namespace mpdgram::lab
