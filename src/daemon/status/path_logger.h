#pragma once

#include <map>
#include <span>
#include <string>

#include "mpdgram/statistics.h"

namespace mpdgram::daemon {

/// Logs when a path stops or resumes working, so that a robot's log explains an outage afterwards.
class PathLogger {
 public:
  /// Logs each of `paths` whose outage differs from that in the previous call.
  void log_changes(std::span<const PathStatistics> paths);

 private:
  std::map<std::string, std::string> outages_;  ///< By path name; empty for a working path.
};

}  // namespace mpdgram::daemon
