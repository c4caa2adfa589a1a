#include "lab/report/run_report.h"

#include <nlohmann/json.hpp>

#include "base/duration_math.h"
#include "base/error.h"
#include "lab/emulation/network_statistics.h"
#include "lab/emulation/units.h"
#include "runtime/io/text_file.h"

namespace mpdgram::report {
namespace {

using Json = nlohmann::json;

constexpr std::size_t kMaxReportSize = std::size_t{512} << 20U;
constexpr double kIntervalSeconds = to_seconds(emulation::kTimelineInterval);

std::optional<double> find_number(const Json& object, const char* key) {
  const auto value = object.find(key);
  return value == object.end() || value->is_null() ? std::nullopt
                                                   : std::optional{value->get<double>()};
}

std::string format_count(const Json& count, std::string_view noun) {
  return fmt::format("{} {}{}", count.get<std::uint64_t>(), noun, count == 1 ? "" : "s");
}

std::string describe_setup(const Json& report) {
  const auto get_policy = [&](const char* key) {
    return report.at("policy").at(key).get<std::string>();
  };
  return fmt::format("{}, {}, {}, seed {}\nprofile {}, scheduler {}, congestion {}, reorder {}",
                     report.at("mode") == "sim" ? "simulated" : "real processes",
                     format_count(report.at("robots"), "robot"),
                     format_count(report.at("gateways"), "gateway"),
                     report.at("seed").get<std::uint64_t>(), get_policy("profile"),
                     get_policy("scheduler"), get_policy("congestion"), get_policy("reorder"));
}

TrafficResult read_traffic(const std::string& name, const Json& traffic) {
  return {.name = name,
          .offered_count = traffic.at("offered"),
          .on_time_ratio = find_number(traffic, "on_time_ratio"),
          .complete_burst_ratio = find_number(traffic, "complete_burst_ratio"),
          .p50_latency_ms = find_number(traffic.at("latency_ms"), "p50"),
          .p99_latency_ms = find_number(traffic.at("latency_ms"), "p99")};
}

/// Returns `values` times `factor`, each at the middle of its interval.
Series read_timeline(const std::string& name, const Json& values, double factor) {
  Series series{name};
  for (const double value : values) {
    series.points.push_back({(series.points.size() + 0.5) * kIntervalSeconds, value * factor});
  }
  return series;
}

std::vector<Series> read_on_time_percent(const Json& timeline) {
  Series accepted{"not refused"};
  Series on_time{"on time"};
  bool has_refusals = false;
  for (const Json& interval : timeline) {
    const double time = interval.at("time_s").get<double>() + kIntervalSeconds / 2;
    const double offered = interval.at("offered");
    const double refused = interval.at("refused");
    if (offered > 0) {
      on_time.points.push_back({time, 100 * interval.at("delivered").get<double>() / offered});
      accepted.points.push_back({time, 100 * (1 - refused / offered)});
      has_refusals = has_refusals || refused > 0;
    }
  }
  return has_refusals ? std::vector{on_time, accepted} : std::vector{on_time};
}

void read_series(const Json& report, RunReport& run) {
  run.on_time_percent = read_on_time_percent(report.at("timeline"));
  Series& latency = run.latency_distribution.emplace_back(Series{"delivered"});
  for (const Json& entry : report.at("latency_quantiles")) {
    const double ratio = entry.at("quantile").get<double>() * run.total.on_time_ratio.value_or(0);
    latency.points.push_back({entry.at("latency_ms"), 100 * ratio});
  }
  for (const auto& [name, path] : report.at("paths").items()) {
    run.path_rates_mbps.push_back(read_timeline(name, path.at("wire_bytes_timeline"),
                                                emulation::kBitsPerByte / kIntervalSeconds / 1e6));
  }
  for (const auto& [key, suffix] :
       {std::pair{"paths", ""}, std::pair{"bottlenecks", " (shared)"}}) {
    for (const auto& [name, queue] : report.at(key).items()) {
      run.queue_delays_ms.push_back(
          read_timeline(name + suffix, queue.at("queue_delay_ms_timeline"), 1));
    }
  }
}

RunReport read_run(const Json& report, const std::filesystem::path& path) {
  RunReport run{.file_name = path.filename().string(),
                .scenario = report.at("scenario"),
                .setup = describe_setup(report),
                .duration_s = report.at("duration_s"),
                .deadline_ms = report.at("deadline_ms"),
                .is_valid = report.value("valid", true),
                .violations = report.at("violations"),
                .total = read_traffic("all", report),
                .longest_gap_ms = find_number(report.at("longest_gap_ms"), "max"),
                .wire_overhead_ratio = find_number(report, "wire_overhead_ratio")};
  for (const auto& [name, traffic] : report.at("traffic").items()) {
    run.traffic.push_back(read_traffic(name, traffic));
  }
  for (const Json& event : report.at("events")) {
    run.events.push_back(
        {.marker = {.label = std::to_string(run.events.size() + 1),
                    .description = event.at("description"),
                    .start = event.at("at_s"),
                    .end = find_number(event, "until_s")},
         .first_500ms_on_time_ratio = find_number(event, "first_500ms_on_time_ratio"),
         .later_on_time_ratio = find_number(event, "on_time_ratio")});
  }
  read_series(report, run);
  return run;
}

}  // namespace

Result<RunReport> load_run_report(const std::filesystem::path& path) {
  return read_text_file(path, kMaxReportSize)
      .and_then([&](const std::string& text) -> Result<RunReport> {
        try {
          return read_run(Json::parse(text), path);
        } catch (const Json::exception& error) {
          return make_error("{}: not a JSON report of sim, run or check: {}", path.string(),
                            error.what());
        }
      });
}

}  // namespace mpdgram::report
