#include "lab/report/report_page.h"

#include <algorithm>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "lab/report/escape.h"
#include "lab/report/style_sheet.h"

namespace mpdgram::report {
namespace {

using Runs = std::span<const RunReport>;
using SeriesMember = std::vector<Series> RunReport::*;

constexpr int kXTickCount = 8;
constexpr int kYTickCount = 5;

std::string format_percent(std::optional<double> ratio, int precision = 2) {
  return ratio ? fmt::format("{:.{}f}%", 100 * *ratio, precision) : "&ndash;";
}

std::string format_milliseconds(std::optional<double> value) {
  return value ? fmt::format("{:.{}f} ms", *value, *value < 10 ? 1 : 0) : "&ndash;";
}

std::string render_figure(std::string_view name, std::string_view value,
                          std::string_view style = "") {
  return fmt::format(R"(<div><dt>{}</dt><dd class="{}">{}</dd></div>)", name, style, value);
}

std::string render_header(Runs /*runs*/, const RunReport& run) {
  std::string warnings = run.is_valid ? "" : "This run is marked invalid.\n";
  std::uint64_t violation_count = 0;
  for (const auto& [name, count] : run.violations) {
    violation_count += count;
    warnings +=
        count > 0 ? fmt::format("Violations of kind {}: {}\n", escape_text(name), count) : "";
  }
  const std::string figures =
      render_figure("On time", format_percent(run.total.on_time_ratio)) +
      render_figure("Latency p50", format_milliseconds(run.total.p50_latency_ms)) +
      render_figure("Latency p99", format_milliseconds(run.total.p99_latency_ms)) +
      render_figure("Longest gap", format_milliseconds(run.longest_gap_ms)) +
      render_figure("Overhead", format_percent(run.wire_overhead_ratio, 1)) +
      render_figure("Violations", fmt::to_string(violation_count),
                    violation_count > 0 ? "bad" : "good");
  return fmt::format(
      R"(<header><h2>{} <small>{}</small></h2><p>{}</p><dl class="card">{}</dl><p class="bad">{}</p></header>)",
      escape_text(run.scenario), escape_text(run.file_name), escape_text(run.setup), figures,
      warnings);
}

/// Returns an axis that covers [`min`, `max`] and the `coordinate` of every point in all `runs`.
Axis fit_axis(Runs runs, SeriesMember member, double Point::*coordinate, double min, double max,
              const char* unit) {
  for (const RunReport& run : runs) {
    for (const Series& series : run.*member) {
      for (const Point& point : series.points) {
        min = std::min(min, point.*coordinate);
        max = std::max(max, point.*coordinate);
      }
    }
  }
  return make_axis(min, max, coordinate == &Point::x ? kXTickCount : kYTickCount, unit);
}

/// Renders `chart` with the time axis and the events of `run`.
std::string render_time_chart(Runs runs, const RunReport& run, Chart chart) {
  const double duration = std::ranges::max_element(runs, {}, &RunReport::duration_s)->duration_s;
  chart.x_axis = make_axis(0, duration, kXTickCount, " s");
  chart.x_axis.max = duration;
  for (const EventResult& event : run.events) {
    chart.markers.push_back(event.marker);
  }
  return render_chart(chart);
}

std::string render_on_time_chart(Runs runs, const RunReport& run) {
  return render_time_chart(
      runs, run,
      {.title = "On-time ratio",
       .subtitle = "per 100 ms of offer time",
       .y_axis = fit_axis(runs, &RunReport::on_time_percent, &Point::y, 95, 100, "%"),
       .series = run.on_time_percent});
}

std::string render_path_chart(Runs runs, const RunReport& run) {
  return render_time_chart(
      runs, run,
      {.title = "Traffic per path",
       .subtitle = "Mbit/s sent, both directions",
       .y_axis = fit_axis(runs, &RunReport::path_rates_mbps, &Point::y, 0, 0, ""),
       .series = run.path_rates_mbps});
}

std::string render_queue_chart(Runs runs, const RunReport& run) {
  return render_time_chart(
      runs, run,
      {.title = "Queue delay",
       .subtitle = "uplink mean",
       .y_axis = fit_axis(runs, &RunReport::queue_delays_ms, &Point::y, 0, 5, " ms"),
       .series = run.queue_delays_ms});
}

std::string render_latency_chart(Runs runs, const RunReport& run) {
  // The margin leaves space for the label of the deadline.
  const double max_ms =
      1.05 * std::ranges::max_element(runs, {}, &RunReport::deadline_ms)->deadline_ms;
  return render_chart(
      {.title = "Latency distribution",
       .subtitle = "cumulative share of offered datagrams",
       .x_axis = fit_axis(runs, &RunReport::latency_distribution, &Point::x, 0, max_ms, " ms"),
       .y_axis = make_axis(0, 100, kYTickCount, "%"),
       .series = run.latency_distribution,
       .markers = {{"deadline", fmt::format("{:g} ms", run.deadline_ms), run.deadline_ms}}});
}

std::string render_table(std::string_view title, std::initializer_list<std::string_view> columns,
                         std::string_view rows) {
  return fmt::format(
      R"(<section class="card"><h3>{}</h3><table><tr><th>{}</th></tr>{}</table></section>)", title,
      fmt::join(columns, "</th><th>"), rows);
}

/// `cells` are markup.
std::string render_row(std::initializer_list<std::string> cells) {
  return fmt::format(R"(<tr><td class="name">{}</td></tr>)", fmt::join(cells, "</td><td>"));
}

std::string render_event_table(Runs /*runs*/, const RunReport& run) {
  std::string rows = run.events.empty() ? render_row({"none", "", "", ""}) : "";
  for (const auto& [marker, first_ratio, later_ratio] : run.events) {
    rows += render_row({fmt::format(R"(<b class="bad">{}</b> {})", escape_text(marker.label),
                                    escape_text(marker.description)),
                        marker.end ? fmt::format("{:g} to {:g} s", marker.start, *marker.end)
                                   : fmt::format("{:g} s", marker.start),
                        format_percent(first_ratio), format_percent(later_ratio)});
  }
  return render_table("Events <small>on-time ratio of the affected robots</small>",
                      {"Event", "Time", "First 500 ms", "After 1 s"}, rows);
}

std::string render_traffic_table(Runs /*runs*/, const RunReport& run) {
  std::string rows;
  for (const TrafficResult& traffic : run.traffic) {
    rows += render_row(
        {escape_text(traffic.name), fmt::format("{}", fmt::group_digits(traffic.offered_count)),
         format_percent(traffic.on_time_ratio), format_percent(traffic.complete_burst_ratio),
         format_milliseconds(traffic.p50_latency_ms), format_milliseconds(traffic.p99_latency_ms)});
  }
  return render_table("Traffic", {"Flow", "Offered", "On time", "Complete bursts", "p50", "p99"},
                      rows);
}

}  // namespace

std::string render_page(Runs runs) {
  // The page is a grid of two columns, so two runs alternate and one run fills both.
  std::string sections;
  for (const auto render_section :
       {render_header, render_on_time_chart, render_path_chart, render_latency_chart,
        render_queue_chart, render_event_table, render_traffic_table}) {
    for (const RunReport& run : runs) {
      sections += render_section(runs, run) + '\n';
    }
  }
  return fmt::format(R"(<!DOCTYPE html>
<html lang="en">
<head>
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>mpdgram report: {}</title>
<style>{}</style>
</head>
<body><main class="{}">
{}</main></body>
</html>
)",
                     escape_text(runs[0].scenario), kStyleSheet,
                     runs.size() == 1 ? "single" : "comparison", sections);
}

}  // namespace mpdgram::report
