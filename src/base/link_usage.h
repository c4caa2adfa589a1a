#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "mpdgram/clock.h"

namespace mpdgram {

/// The IP bytes of all subflows that have had the path name `name`.
struct PathUsage {
  std::string name;
  std::uint64_t bytes_sent = 0;
  std::uint64_t bytes_received = 0;
};

/// A robot chooses its path names, so those beyond a limit share this one.
inline constexpr std::string_view kOtherPathName = "other";

/// The traffic of one robot at an endpoint, over all its connections. No count ever decreases.
struct LinkUsage {
  std::string robot_name;  ///< Empty at the robot itself.
  std::vector<PathUsage> paths;
  TimePoint change_time;  ///< Of the latest sample in which a count had increased.
};

}  // namespace mpdgram
