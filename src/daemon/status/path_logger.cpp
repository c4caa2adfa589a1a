#include "daemon/status/path_logger.h"

#include "core/endpoint/incident_detector.h"
#include "daemon/common/logging.h"

namespace mpdgram::daemon {

void PathLogger::operator()(const EventRecord& record) {
  const auto has_status = [&](PathStatus status) { return record.detail == to_string(status); };
  if (record.kind != EventKind::path || has_status(PathStatus::suspect) ||
      has_status(PathStatus::joining)) {
    return;
  }
  if (record.detail == endpoint::kWorkingPathDetail || has_status(PathStatus::slow) ||
      has_status(PathStatus::lossy) || has_status(PathStatus::disabled)) {
    if (working_paths_.insert(record.subject).second) {
      log_message(LogLevel::info, "path {} works", record.subject);
    }
    return;
  }
  working_paths_.erase(record.subject);
  if (record.detail == endpoint::kRemovedPathDetail) {
    log_message(LogLevel::info, "path {} was removed", record.subject);
  } else {
    log_message(LogLevel::warning, "path {} {}", record.subject, record.detail);
  }
}

}  // namespace mpdgram::daemon
