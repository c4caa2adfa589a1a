#pragma once

#include "mpdgram/statistics.h"

namespace mpdgram {

/// A gateway's counts of the connections of robots, without those of operators.
struct RobotCounters {
  DatagramCounters local;
  DatagramCounters reported;  ///< The robots' own counts. They report `missed` and `refused`.
  std::uint64_t list_query_count = 0;
  std::uint64_t discard_count = 0;  ///< Packets of any peer that an overload left undecrypted.
};

}  // namespace mpdgram
