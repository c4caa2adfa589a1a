#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

namespace mpdgram::report {

struct Point {
  double x = 0;
  double y = 0;
};

struct Series {
  std::string name;
  std::vector<Point> points;  ///< In increasing order of x.
};

/// A labelled position on the x axis, or a shaded interval if it has an `end`.
struct Marker {
  std::string label;
  std::string description;
  double start = 0;
  std::optional<double> end;
};

struct Axis {
  double min = 0;
  double max = 1;
  double tick_step = 1;
  const char* unit = "";  ///< The suffix of each tick label.
};

/// Returns an axis that covers [`min`, `max`], with about `tick_count` ticks at round values and a
/// tick at each end.
[[nodiscard]] Axis make_axis(double min, double max, int tick_count, const char* unit);

struct Chart {
  std::string title;
  std::string subtitle;
  Axis x_axis;
  Axis y_axis;
  std::span<const Series> series;
  std::vector<Marker> markers;
};

/// Returns a <figure> with a legend and an inline SVG line chart. It escapes all text.
[[nodiscard]] std::string render_chart(const Chart& chart);

}  // namespace mpdgram::report
