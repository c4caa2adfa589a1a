#pragma once

#include "base/duration_math.h"

namespace mpdgram::estimation {

/// An unwrapped reading of the peer's clock. The difference between a PeerTime and a local time is
/// a relative delay: it includes the clock offset, which is unknown but the same on all paths.
using PeerTime = TimePoint;

}  // namespace mpdgram::estimation
