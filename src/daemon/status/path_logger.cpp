#include "daemon/status/path_logger.h"

#include "core/endpoint/incident_detector.h"
#include "daemon/common/logging.h"
#include "daemon/status/status_report.h"

namespace mpdgram::daemon {

namespace {

/// Returns the outage that the `detail` of a path's EventRecord stands for, or an empty string.
std::string describe_recorded_outage(const std::string& detail) {
  for (const PathStatus status :
       {PathStatus::link_down, PathStatus::no_route, PathStatus::failed}) {
    if (detail == to_string(status)) {
      return describe_outage({.status = status});
    }
  }
  return detail.starts_with(to_string(PathStatus::socket_error)) ? detail : "";
}

}  // namespace

void PathLogger::operator()(const EventRecord& record) {
  if (record.kind != EventKind::path) {
    return;
  }
  if (const std::string outage = describe_recorded_outage(record.detail); !outage.empty()) {
    working_paths_.erase(record.subject);
    log_message(LogLevel::warning, "path {} {}", record.subject, outage);
  } else if (record.detail == endpoint::kRemovedPathDetail) {
    working_paths_.erase(record.subject);
    log_message(LogLevel::info, "path {} was removed", record.subject);
  } else if (record.detail == endpoint::kWorkingPathDetail &&
             working_paths_.insert(record.subject).second) {
    log_message(LogLevel::info, "path {} works", record.subject);
  }
}

}  // namespace mpdgram::daemon
