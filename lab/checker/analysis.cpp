#include "lab/checker/analysis.h"

#include <algorithm>
#include <future>
#include <iterator>
#include <thread>

#include "base/error.h"
#include "lab/checker/outages.h"
#include "lab/checker/takeover_violations.h"
#include "lab/checker/writable_events.h"
#include "lab/scenario/network_builder.h"

namespace mpdgram::checker {
namespace {

constexpr std::size_t kMinRobotsPerThread = 50;

struct AnalysisInput {
  const scenario::Scenario& scenario;
  const history::StreamIndex& streams;
  const Lifecycle& lifecycle;
  const emulation::NetworkConfig& network;
  std::vector<std::vector<const emulation::LinkConfig*>> links_by_robot;
  Duration clock_error{};
  bool is_simulated =
      false;  ///< Real processes also stall at times that the scenario does not list.
};

void measure_outcome_delays(const AnalysisInput& input, history::ProcessId sender,
                            const auto& datagrams, Duration& max_delay) {
  for (const auto& datagram : datagrams) {
    const TimeSpan span{datagram.offer_time + input.scenario.get_lifetime(datagram.flow),
                        datagram.outcome_time};
    if (datagram.outcome_count > 0 && span.end - span.begin > max_delay) {
      max_delay = std::max(max_delay, input.lifecycle.measure_running_time(sender, span));
    }
  }
}

Result<RobotAnalysis> analyze_robots(const AnalysisInput& input, scenario::RobotRange robots) {
  const history::TrueTime traffic_start = input.lifecycle.get_traffic_start().value();
  RobotAnalysis analysis{input.scenario};
  for (std::uint32_t robot = robots.begin; robot < robots.end; ++robot) {
    std::vector<const history::RecordStream*> streams = input.streams.by_robot[robot];
    analysis.violations.merge_with(find_missing_writable_events(robot, streams, input.lifecycle));
    if (input.scenario.has_operator(robot)) {
      const TakeoverHistory takeover =
          read_takeover_history(robot, std::exchange(streams, {}), input.scenario);
      analysis.violations.merge_with(find_takeover_violations(
          takeover, input.lifecycle, input.scenario, input.clock_error, input.is_simulated));
      analysis.takeovers.add_robot(takeover, input.lifecycle, input.scenario);
      analysis.bystanders.add_robot(takeover, traffic_start);
      analysis.balance.add_robot(takeover, input.scenario, traffic_start + input.scenario.duration);
      for (const auto& [sender, datagrams] : takeover.senders) {
        measure_outcome_delays(input, sender, datagrams, analysis.max_outcome_delay);
      }
    }
    const auto history = read_robot_history(robot, streams, input.scenario.traffic.size());
    if (!history) {
      return tl::unexpected{history.error()};
    }
    for (const auto& [sender, offers] : history->senders) {
      measure_outcome_delays(input, sender, offers.datagrams, analysis.max_outcome_delay);
    }
    const std::vector<TimeSpan> outages = find_outages(input.links_by_robot[robot], traffic_start);
    const PromiseWindows promise{input.scenario, input.network, robot, input.links_by_robot[robot],
                                 traffic_start};
    analysis.violations.merge_with(find_violations(*history, input.lifecycle, outages,
                                                   input.is_simulated ? &promise : nullptr,
                                                   input.scenario, input.clock_error));
    analysis.connections.merge_with(measure_connections(*history, input.lifecycle, outages));
    analysis.robots.push_back(
        measure_traffic(input.scenario, *history, promise, traffic_start, analysis.totals));
    analysis.bystanders.add_robot(*history, traffic_start);
    analysis.balance.add_robot(*history, input.lifecycle, input.scenario,
                               traffic_start + input.scenario.duration);
  }
  return analysis;
}

Result<RobotAnalysis> analyze_fleet(const AnalysisInput& input, std::size_t max_thread_count) {
  const std::size_t robot_count = input.scenario.robot_count;
  const std::size_t thread_count =
      std::max<std::size_t>(std::min(max_thread_count, robot_count / kMinRobotsPerThread), 1);
  std::vector<std::future<Result<RobotAnalysis>>> futures;
  for (std::size_t index = 0; index < thread_count; ++index) {
    const scenario::RobotRange robots{
        static_cast<std::uint32_t>(robot_count * index / thread_count),
        static_cast<std::uint32_t>(robot_count * (index + 1) / thread_count)};
    futures.push_back(std::async(std::launch::async, analyze_robots, std::cref(input), robots));
  }
  RobotAnalysis fleet{input.scenario};
  for (auto& future : futures) {
    Result<RobotAnalysis> part = future.get();
    if (!part) {
      return part;
    }
    fleet.violations.merge_with(part->violations);
    fleet.takeovers.merge_with(part->takeovers);
    fleet.max_outcome_delay = std::max(fleet.max_outcome_delay, part->max_outcome_delay);
    fleet.bystanders.merge_with(part->bystanders);
    fleet.totals.merge_with(part->totals);
    fleet.balance.merge_with(part->balance);
    fleet.connections.merge_with(part->connections);
    std::ranges::move(part->robots, std::back_inserter(fleet.robots));
  }
  return fleet;
}

SampledStatistics sum_statistics(const AnalysisInput& input) {
  SampledStatistics statistics;
  statistics.timeline.resize(
      ((input.scenario.duration - Duration{1}) / history::kStatisticsInterval) + 1);
  for (const history::RecordStream* stream : input.streams.without_robot) {
    stream->visit_records([&](const history::Record& record) {
      const auto* sample = std::get_if<history::StatisticsRecord>(&record.detail);
      const Duration time = record.time - input.lifecycle.get_traffic_start().value();
      if (sample == nullptr || time < Duration{}) {
        return;
      }
      statistics.expired_count += time >= input.scenario.warmup ? sample->expired_count : 0;
      if (time < input.scenario.duration) {
        PathSamples& sum =
            statistics.timeline[time / history::kStatisticsInterval][stream->get_process().role];
        sum.path_count += sample->path_count;
        sum.shared_bottleneck_path_count += sample->shared_bottleneck_path_count;
      }
    });
  }
  return statistics;
}

}  // namespace

Result<Analysis> analyze_history(const scenario::Scenario& scenario,
                                 const history::History& history, const ReportOptions& options) {
  const Result<history::StreamIndex> streams = history.index_streams(scenario.get_client_count());
  if (!streams) {
    return tl::unexpected{streams.error()};
  }
  const Lifecycle lifecycle{streams->without_robot};
  if (!lifecycle.get_traffic_start()) {
    return make_error("the history has no record of the start of traffic");
  }
  const emulation::NetworkConfig network = scenario::make_network_config(scenario);
  AnalysisInput input{
      scenario, *streams, lifecycle, network, {}, options.clock_error, options.mode == "sim"};
  input.links_by_robot.resize(scenario.get_client_count());
  for (const emulation::LinkConfig& link : network.links) {
    input.links_by_robot[link.robot].push_back(&link);
  }
  const std::size_t thread_count =
      options.thread_count > 0 ? options.thread_count : std::thread::hardware_concurrency();
  return analyze_fleet(input, thread_count).map([&](RobotAnalysis fleet) {
    const history::TrueTime end_time = *lifecycle.get_traffic_start() + scenario.duration;
    const double imbalance =
        fleet.balance.compute_imbalance(lifecycle, scenario.gateway_count, end_time);
    const double load_imbalance =
        fleet.balance.compute_load_imbalance(lifecycle, scenario, end_time);
    return Analysis{std::move(fleet), sum_statistics(input), lifecycle.get_crashed_processes(),
                    imbalance, load_imbalance};
  });
}

}  // namespace mpdgram::checker
