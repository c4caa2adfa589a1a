#include "lab/report/chart.h"

#include <algorithm>
#include <cmath>

#include <fmt/format.h>

#include "lab/report/escape.h"

namespace mpdgram::report {
namespace {

// The view box, and the edges of the plot area in it.
constexpr double kWidth = 640;
constexpr double kHeight = 190;
constexpr double kLeft = 58;
constexpr double kRight = 618;
constexpr double kTop = 18;
constexpr double kBottom = 168;

constexpr double kLabelCharacterWidth = 8;
/// The number of "color-N" classes in the style sheet.
constexpr std::size_t kColorCount = 6;

double project_value(const Axis& axis, double value, double start, double end) {
  return std::lerp(start, end, std::clamp((value - axis.min) / (axis.max - axis.min), 0.0, 1.0));
}

double project_x(const Chart& chart, double x) {
  return project_value(chart.x_axis, x, kLeft, kRight);
}
double project_y(const Chart& chart, double y) {
  return project_value(chart.y_axis, y, kBottom, kTop);
}

std::vector<double> list_ticks(const Axis& axis) {
  constexpr int kMaxTickCount = 20;
  std::vector<double> ticks;
  for (int index = 0; index < kMaxTickCount; ++index) {
    const double tick = axis.min + index * axis.tick_step;
    if (tick <= axis.max + axis.tick_step / 1000) {
      ticks.push_back(tick);
    }
  }
  return ticks;
}

std::string render_axes(const Chart& chart) {
  std::string svg;
  for (const double tick : list_ticks(chart.y_axis)) {
    svg += fmt::format(
        R"(<path class="grid" d="M{0} {1:.1f}H{2}"/><text class="y" x="{3}" y="{1:.1f}">{4:g}{5}</text>)",
        kLeft, project_y(chart, tick), kRight, kLeft - 8, tick, escape_text(chart.y_axis.unit));
  }
  for (const double tick : list_ticks(chart.x_axis)) {
    svg += fmt::format(
        R"(<path class="grid" d="M{0:.1f} {1}v5"/><text x="{0:.1f}" y="{2}">{3:g}{4}</text>)",
        project_x(chart, tick), kBottom, kBottom + 18, tick, escape_text(chart.x_axis.unit));
  }
  return svg;
}

/// Omits a label that would overlap the previous one. Overlapping intervals share one shade.
std::string render_markers(const Chart& chart) {
  std::vector<Marker> markers = chart.markers;
  std::ranges::stable_sort(markers, {}, &Marker::start);
  std::string intervals;
  std::string labels;
  double label_end = 0;
  for (const Marker& marker : markers) {
    const double x = project_x(chart, marker.start);
    const std::string title = fmt::format("<title>{}</title>", escape_text(marker.description));
    const double width = project_x(chart, marker.end.value_or(marker.start)) - x;
    intervals += fmt::format(R"(<rect x="{:.1f}" y="{}" width="{:.1f}" height="{}">{}</rect>)", x,
                             kTop, std::max(width, 1.0), kBottom - kTop, title);
    if (const double half_width = kLabelCharacterWidth * (marker.label.size() + 0.5) / 2;
        x - half_width >= label_end) {
      label_end = x + half_width;
      labels +=
          fmt::format(R"(<path d="M{0:.1f} {1}V{2}"/><text x="{0:.1f}" y="{3}">{4}{5}</text>)", x,
                      kTop - 3, kBottom, kTop - 7, escape_text(marker.label), title);
    }
  }
  return fmt::format(R"(<g class="intervals">{}</g><g class="markers">{}</g>)", intervals, labels);
}

/// Keeps only the extremes of each pixel column, so a long run stays small and keeps its spikes.
std::string render_line(const Chart& chart, std::size_t series_index) {
  const std::vector<Point>& points = chart.series[series_index].points;
  std::string coordinates;
  for (auto start = points.begin(); start != points.end();) {
    const double column_end = project_x(chart, start->x) + 1;
    const auto end = std::find_if(start + 1, points.end(), [&](const Point& point) {
      return project_x(chart, point.x) >= column_end;
    });
    const auto [lowest, highest] = std::ranges::minmax_element(start, end, {}, &Point::y);
    for (; start != end; ++start) {
      if (start == lowest || start == highest) {
        coordinates +=
            fmt::format("{:.1f},{:.1f} ", project_x(chart, start->x), project_y(chart, start->y));
      }
    }
  }
  return fmt::format(R"(<polyline class="color-{}" points="{}"/>)", series_index % kColorCount,
                     coordinates);
}

}  // namespace

Axis make_axis(double min, double max, int tick_count, const char* unit) {
  max = max > min ? max : min + 1;
  const double raw_step = (max - min) / tick_count;
  const double magnitude = std::pow(10, std::floor(std::log10(raw_step)));
  double step = 10 * magnitude;
  for (const double factor : {5, 2, 1}) {
    step = factor * magnitude >= raw_step ? factor * magnitude : step;
  }
  return {std::floor(min / step) * step, std::ceil(max / step) * step, step, unit};
}

std::string render_chart(const Chart& chart) {
  std::string legend;
  std::string lines;
  for (std::size_t index = 0; index < chart.series.size(); ++index) {
    legend += fmt::format(R"(<li class="color-{}">{}</li>)", index % kColorCount,
                          escape_text(chart.series[index].name));
    lines.insert(0, render_line(chart, index));  // The first series is drawn on top.
  }
  return fmt::format(
      R"(<figure class="card"><figcaption><h3>{0} <small>{1}</small></h3><ul>{2}</ul></figcaption>)"
      R"(<svg viewBox="0 0 {3} {4}" role="img" aria-label="{0}">{5}{6}{7}</svg></figure>)",
      escape_text(chart.title), escape_text(chart.subtitle), legend, kWidth, kHeight,
      render_axes(chart), render_markers(chart), lines);
}

}  // namespace mpdgram::report
