#pragma once

#include "bindings/gstreamer/picture_analysis.h"

namespace mpdgram::gstreamer {

/// Estimates the motion of the macroblock `index` from the known motion above and below it.
[[nodiscard]] MotionVector interpolate_motion(const MotionField& field, PictureSize size,
                                              int index);

}  // namespace mpdgram::gstreamer
