#include "bindings/gstreamer/motion_interpolation.h"

#include <algorithm>
#include <cmath>

namespace mpdgram::gstreamer {
namespace {

/// The neighbours in a row whose median is taken, to each side. An encoder's vectors have outliers.
constexpr int kWindowRadius = 2;

struct RowMotion {
  MotionVector vector;
  int distance = 0;
};

/// Returns the motion near `column` in the nearest row in the direction `step` that has any.
std::optional<RowMotion> find_row_motion(const MotionField& field, PictureSize size, int index,
                                         int step) {
  const int column = index % size.column_count;
  const int first_row = index / size.column_count;
  for (int row = first_row + step; row >= 0 && row < size.row_count; row += step) {
    std::array<std::vector<int>, 2> components;
    for (int other = std::max(column - kWindowRadius, 0);
         other <= std::min(column + kWindowRadius, size.column_count - 1); ++other) {
      if (const auto& vector = field.at(row * size.column_count + other)) {
        components[0].push_back((*vector)[0]);
        components[1].push_back((*vector)[1]);
      }
    }
    if (const std::size_t count = components[0].size(); count > 0) {
      std::ranges::for_each(components, std::ranges::sort);
      return RowMotion{{components[0][count / 2], components[1][count / 2]},
                       std::abs(row - first_row)};
    }
  }
  return std::nullopt;
}

}  // namespace

MotionVector interpolate_motion(const MotionField& field, PictureSize size, int index) {
  const auto above = find_row_motion(field, size, index, -1);
  const auto below = find_row_motion(field, size, index, 1);
  if (!above || !below) {
    return above.value_or(below.value_or(RowMotion{})).vector;
  }
  const double weight = static_cast<double>(above->distance) / (above->distance + below->distance);
  const auto interpolate = [&](int axis) {
    return static_cast<int>(
        std::lround(std::lerp(above->vector.at(axis), below->vector.at(axis), weight)));
  };
  return {interpolate(0), interpolate(1)};
}

}  // namespace mpdgram::gstreamer
