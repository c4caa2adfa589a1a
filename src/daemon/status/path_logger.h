#pragma once

#include <set>
#include <string>

#include "base/log_record.h"

namespace mpdgram::daemon {

/// An EventObserver that logs the events in which a path stops or resumes working, so that a
/// robot's log explains an outage. It omits the frequent ones in which a path only gets worse.
class PathLogger {
 public:
  void operator()(const EventRecord& record);

 private:
  std::set<std::string> working_paths_;
};

}  // namespace mpdgram::daemon
