#pragma once

#include "base/duration_math.h"
#include "core/endpoint/incident_detector.h"
#include "mpdgram/robot.h"

namespace mpdgram::takeover {

/// Decides when a robot tells its driver and its observers the state of its paths.
class LinkReporter {
 public:
  void handle_request(TimePoint now) { request_time_ = now; }

  /// Returns the LinkQuality of the connection `epoch` if a report is due.
  [[nodiscard]] std::optional<LinkQuality> poll_report(const Robot& robot, Epoch epoch);

 private:
  TimePoint request_time_ = kDistantPast;
  TimePoint report_time_ = kDistantPast;  ///< Of the next report.
  std::vector<bool> outages_;             ///< Of each path, in the latest report.
};

}  // namespace mpdgram::takeover
