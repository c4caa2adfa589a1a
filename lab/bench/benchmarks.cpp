#include "lab/bench/benchmarks.h"

#include <cmath>

#include "base/duration_math.h"
#include "lab/bench/load_test.h"

namespace mpdgram::bench {
namespace {

constexpr double kRequiredOnTimeRatio = 0.99;
constexpr double kCapacityResolution = 1.05;
constexpr double kBytesPerKibibyte = 1024;
constexpr double kBytesPerMebibyte = 1024 * 1024;

double round_to_decimals(double value, int decimal_count) {
  const double scale = std::pow(10, decimal_count);
  return std::round(value * scale) / scale;
}

double get_microseconds_per_datagram(const LoadResult& result, Duration cpu_time) {
  return round_to_decimals(
      std::chrono::duration<double, std::micro>{cpu_time}.count() / result.offered_count, 2);
}

Report describe_delivery(const LoadResult& result) {
  const double seconds = to_seconds(result.config.duration);
  const double megabits = result.gateway.on_time_count * result.config.payload_size * 8e-6;
  return {{"offered", result.offered_count},
          {"on_time_ratio", round_to_decimals(result.get_on_time_ratio(), 5)},
          {"on_time_mbit_per_second", round_to_decimals(megabits / seconds, 1)},
          {"latency_p50_ms", round_to_decimals(result.gateway.median_latency_ms, 2)},
          {"latency_p99_ms", round_to_decimals(result.gateway.p99_latency_ms, 2)},
          {"gateway_cpu_us_per_datagram",
           get_microseconds_per_datagram(result, result.gateway_usage.cpu_time)},
          {"robot_cpu_us_per_datagram",
           get_microseconds_per_datagram(
               result, result.generator_usage.cpu_time + result.robot_daemon_usage.cpu_time)}};
}

Report describe_gateway(const LoadResult& result) {
  const LoadConfig& config = result.config;
  const double core_count = result.get_core_count(result.gateway_usage);
  const double connection_kibibytes =
      (result.gateway_usage.anonymous_bytes - result.idle_gateway_bytes) / kBytesPerKibibyte;
  Report report{
      {"robots", config.robot_count},
      {"workers", config.has_default_workers ? Report("default") : Report(config.worker_count)}};
  report.update(describe_delivery(result));
  report["gateway_cores"] = round_to_decimals(core_count, 3);
  if (const double daemon_core_count = result.get_core_count(result.gateway_daemon_usage);
      daemon_core_count > 0) {
    report["gateway_daemon_cores"] = round_to_decimals(daemon_core_count, 3);
    report["application_cores"] = round_to_decimals(core_count - daemon_core_count, 3);
  }
  report["robots_per_busy_core"] = std::lround(config.robot_count / core_count);
  report["kib_per_connection"] = round_to_decimals(connection_kibibytes / config.robot_count, 1);
  // The packet counters of a failed path disappear with it.
  if (result.gateway.packets_received_per_second > 0 && !config.has_path_failure) {
    report["feedback_per_datagram"] = round_to_decimals(result.get_feedback_ratio(), 3);
    report["received_packets_per_second"] = std::lround(result.gateway.packets_received_per_second);
    report["socket_drops"] = result.gateway.socket_drop_count;
  }
  return report;
}

}  // namespace

Report measure_load(TransportFactory factory, const LoadConfig& config) {
  return describe_gateway(run_load_test(factory, config));
}

Report compare_with_bare_loop(const LoadConfig& config) {
  const LoadResult result = run_load_test(make_cpp_transport, config);
  LoadConfig bare_config = config;
  bare_config.feedback_ratio = result.get_feedback_ratio();
  bare_config.path_delays.clear();
  const LoadResult bare_result = run_load_test(make_bare_transport, bare_config);

  Report report = describe_gateway(result);
  report["cpu_ratio_to_bare_loop"] =
      round_to_decimals(result.get_core_count(result.gateway_usage) /
                            bare_result.get_core_count(bare_result.gateway_usage),
                        2);
  report["bare_loop"] = describe_gateway(bare_result);
  return report;
}

Report measure_capacity(TransportFactory factory, LoadConfig config) {
  Report trials = Report::array();
  std::size_t greatest_passed = 0;
  std::optional<std::size_t> least_failed;
  while (!least_failed || *least_failed > greatest_passed * kCapacityResolution + 1) {
    const LoadResult result = run_load_test(factory, config);
    trials.push_back(describe_gateway(result));
    const double utilization = result.get_core_count(result.gateway_usage) / config.worker_count;
    if (result.get_on_time_ratio() >= kRequiredOnTimeRatio && utilization <= 1) {
      greatest_passed = config.robot_count;
    } else {
      least_failed = config.robot_count;
    }
    const double growth_factor = std::clamp(1 / utilization, 1.2, 3.0);
    config.robot_count = least_failed
                             ? (greatest_passed + *least_failed) / 2
                             : static_cast<std::size_t>(greatest_passed * growth_factor) + 1;
  }
  return {{"capacity_robots", greatest_passed},
          {"capacity_robots_per_core", greatest_passed / config.worker_count},
          {"trials", trials}};
}

Report measure_robot_daemon(LoadConfig config) {
  config.robot_count = 1;
  const LoadResult result = run_load_test(make_channel_transport, config);
  const process::ResourceUsage& usage = result.robot_daemon_usage;
  Report report = describe_delivery(result);
  report["daemon_cpu_percent"] = round_to_decimals(100 * result.get_core_count(usage), 2);
  report["daemon_rss_mib"] = round_to_decimals(usage.resident_bytes / kBytesPerMebibyte, 1);
  report["daemon_anonymous_mib"] = round_to_decimals(usage.anonymous_bytes / kBytesPerMebibyte, 1);
  return report;
}

Report measure_relay(const LoadConfig& config) {
  const LoadResult result = run_load_test(make_relay_transport, config);
  Report report{{"robots", config.robot_count}, {"observers", config.observer_count}};
  report.update(describe_delivery(result));
  // The applications are not counted, and each subscriber gets every datagram.
  report["gateway_cpu_us_per_datagram"] =
      get_microseconds_per_datagram(result, result.gateway_daemon_usage.cpu_time);
  report["robot_cpu_us_per_datagram"] =
      get_microseconds_per_datagram(result, result.robot_daemon_usage.cpu_time);
  report["operator_cpu_us_per_datagram"] = get_microseconds_per_datagram(
      result,
      result.operator_usage.cpu_time / static_cast<Duration::rep>(1 + config.observer_count));
  return report;
}

Report measure_interfaces(LoadConfig config) {
  config.robot_count = 1;
  Report report;
  for (const char* name : {"cpp", "c", "local-client", "udp-channel"}) {
    for (const std::size_t payload_size : {64, 1200}) {
      config.payload_size = payload_size;
      report[name][std::to_string(payload_size)] =
          describe_delivery(run_load_test(kInterfaces.at(name), config));
    }
  }
  return report;
}

}  // namespace mpdgram::bench
