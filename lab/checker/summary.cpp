#include <fmt/format.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include "lab/checker/report.h"

namespace mpdgram::checker {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::size_t kMaxListedEvents = 20;

std::string format_number(const Json& value, int precision = 1) {
  return value.is_number() ? fmt::format("{:.{}f}", value.get<double>(), precision) : "-";
}

std::string format_count(const Json& count) { return format_number(count, 0); }

std::string format_percent(const Json& ratio, int precision = 2) {
  return ratio.is_number() ? format_number(100 * ratio.get<double>(), precision) + "%" : "-";
}

/// Returns a string from a scenario file with its control characters escaped.
std::string format_text(const Json& text) {
  const std::string quoted = text.dump();
  return quoted.substr(1, quoted.size() - 2);
}

/// Returns the members of `counts` that are not 0, such as "3 timeout, 1 drained".
std::string format_reasons(const Json& counts) {
  std::vector<std::string> parts;
  for (const auto& [name, count] : counts.items()) {
    if (count != 0) {
      parts.push_back(fmt::format("{} {}", format_count(count), name));
    }
  }
  return parts.empty() ? "none" : fmt::to_string(fmt::join(parts, ", "));
}

std::string format_heading(const Json& report) {
  const Json& policy = report.at("policy");
  return fmt::format(
      "{} ({}, seed {}): {} s, robots {}, gateways {}, deadline {} ms\n"
      "profile {}, scheduler {}, congestion {}, reorder {}\n\n",
      format_text(report.at("scenario")), format_text(report.at("mode")), report.at("seed").dump(),
      report.at("duration_s").get<double>(), format_count(report.at("robots")),
      format_count(report.at("gateways")), report.at("deadline_ms").get<double>(),
      format_text(policy.at("profile")), format_text(policy.at("scheduler")),
      format_text(policy.at("congestion")), format_text(policy.at("reorder")));
}

std::string format_totals(const Json& report) {
  const Json& latency = report.at("latency_ms");
  const Json& gap = report.at("longest_gap_ms");
  const Json& robot_ratio = report.at("robot_on_time_ratio");
  std::string text;
  text +=
      fmt::format("on time       {} of {} offered; {} of those sent\n",
                  format_percent(report.at("on_time_ratio"), 3), format_count(report.at("offered")),
                  format_percent(report.at("sent_on_time_ratio"), 3));
  const Json& promise = report.at("promise");
  text += fmt::format("guaranteed    {} of {} offered; in failovers {} of {}\n",
                      format_percent(promise.at("steady").at("on_time_ratio"), 3),
                      format_count(promise.at("steady").at("offered")),
                      format_percent(promise.at("failover").at("on_time_ratio"), 3),
                      format_count(promise.at("failover").at("offered")));
  text += fmt::format("refused       {}\n", format_reasons(report.at("refusals")));
  text += fmt::format("unconfirmed   {} of those sent; {} dropped as late\n",
                      format_percent(report.at("unknown_ratio"), 3),
                      format_count(report.at("expired")));
  text += fmt::format("latency       p50 {}, p99 {}, p99.9 {}, max {} ms\n",
                      format_number(latency.at("p50")), format_number(latency.at("p99")),
                      format_number(latency.at("p999")), format_number(latency.at("max")));
  text += fmt::format("longest gap   p50 {}, p99 {}, max {} ms\n", format_number(gap.at("p50")),
                      format_number(gap.at("p99")), format_number(gap.at("max")));
  text +=
      fmt::format("per robot     min {}, p1 {}, p50 {}; Jain index {}\n",
                  format_percent(robot_ratio.at("min")), format_percent(robot_ratio.at("p1")),
                  format_percent(robot_ratio.at("p50")), format_number(report.at("jain_index"), 4));
  text += fmt::format("overhead      {}\n", format_percent(report.at("wire_overhead_ratio"), 1));
  text += fmt::format("path tables   differed for at most {} ms\n",
                      format_number(report.at("path_disagreement_max_ms")));
  text += fmt::format("robot resets  {}\n", format_reasons(report.at("resets").at("robot")));
  if (report.at("reset_notice_max_ms") > 0) {
    text += fmt::format("failover      reset within {} ms, delivering within {} ms\n",
                        format_number(report.at("reset_notice_max_ms")),
                        format_number(report.at("reconnect_max_ms")));
  }
  for (const auto& [name, bottleneck] : report.at("bottlenecks").items()) {
    text += fmt::format("bottleneck    {}: utilization {}, queue p99 {} ms, dropped {}\n",
                        format_text(name), format_percent(bottleneck.at("utilization"), 1),
                        format_number(bottleneck.at("queue_delay_p99_ms")),
                        format_percent(bottleneck.at("drop_ratio")));
  }
  return text;
}

std::string format_takeovers(const Json& report) {
  if (!report.contains("takeovers")) {
    return {};
  }
  const Json& takeovers = report.at("takeovers");
  std::string text =
      fmt::format("\ntakeovers     {} robots, {} grants, {} planned moves\n",
                  format_count(takeovers.at("robots")), format_count(takeovers.at("grants")),
                  format_count(takeovers.at("planned_moves")));
  for (const char* name : {"commands", "uplink"}) {
    const Json& flow = takeovers.at(name);
    text += fmt::format(
        "{:<14}{} of {} on time; latency p99 {} ms; longest gap p50 {}, max {} ms\n", name,
        format_percent(flow.at("on_time_ratio"), 3), format_count(flow.at("offered")),
        format_number(flow.at("latency_ms").at("p99")),
        format_number(flow.at("longest_gap_ms").at("p50")),
        format_number(flow.at("longest_gap_ms").at("max")));
  }
  return text;
}

std::string format_traffic(const Json& traffic) {
  constexpr std::string_view kRow = "{:<14}{:>11}{:>10}{:>14}{:>9}{:>9}\n";
  std::string text =
      '\n' + fmt::format(kRow, "traffic", "offered", "on time", "whole bursts", "p50 ms", "p99 ms");
  for (const auto& [name, flow] : traffic.items()) {
    const Json& latency = flow.at("latency_ms");
    text += fmt::format(kRow, format_text(name), format_count(flow.at("offered")),
                        format_percent(flow.at("on_time_ratio")),
                        format_percent(flow.at("complete_burst_ratio")),
                        format_number(latency.at("p50")), format_number(latency.at("p99")));
  }
  return text;
}

std::string format_events(const Json& events) {
  if (events.empty()) {
    return {};
  }
  constexpr std::string_view kRow = "{:>7}{:>8}{:>10}{:>10}{:>10}{:>12}  {}\n";
  std::string text = '\n' + fmt::format(kRow, "time s", "robots", "0-0.5 s", "0.5-1 s", "later",
                                        "lost/robot", "event");
  for (std::size_t index = 0; index < std::min(events.size(), kMaxListedEvents); ++index) {
    const Json& event = events[index];
    text += fmt::format(
        kRow, format_number(event.at("at_s"), 2), format_count(event.at("affected_robots")),
        format_percent(event.at("first_500ms_on_time_ratio")),
        format_percent(event.at("next_500ms_on_time_ratio")),
        format_percent(event.at("on_time_ratio")), format_number(event.at("lost_per_robot")),
        format_text(event.at("description")));
  }
  if (events.size() > kMaxListedEvents) {
    text += fmt::format("and {} more events\n", events.size() - kMaxListedEvents);
  }
  return text;
}

std::string format_violations(const Json& report) {
  std::string text = "\n";
  if (report.at("skipped_offers") != 0) {
    text +=
        fmt::format("warning       {} datagrams were not offered, because their process stalled\n",
                    format_count(report.at("skipped_offers")));
  }
  if (const Json& crashed = report.at("crashed_processes"); !crashed.empty()) {
    text += fmt::format("warning       {} processes ended unexpectedly, such as {}\n",
                        crashed.size(), format_text(crashed.front()));
  }
  text += fmt::format("violations    {}\n", format_reasons(report.at("violations")));
  for (const auto& [name, example] : report.at("violation_examples").items()) {
    text += fmt::format("  {}: {}\n", name, format_text(example));
  }
  return text;
}

}  // namespace

std::string format_summary(const Json& report) {
  return format_heading(report) + format_totals(report) + format_traffic(report.at("traffic")) +
         format_takeovers(report) + format_events(report.at("events")) + format_violations(report);
}

}  // namespace mpdgram::checker
