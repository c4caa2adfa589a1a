#include "daemon/status/path_logger.h"

#include <utility>

#include "daemon/common/logging.h"
#include "daemon/status/status_report.h"

namespace mpdgram::daemon {

void PathLogger::log_changes(std::span<const PathStatistics> paths) {
  auto previous_outages = std::exchange(outages_, {});
  for (const PathStatistics& path : paths) {
    outages_.emplace(path.name, describe_outage(path));
  }
  for (const auto& [name, outage] : outages_) {
    const auto previous = previous_outages.extract(name);
    if (previous && previous.mapped() == outage) {
      continue;
    }
    if (outage.empty()) {
      log_message(LogLevel::info, "path {} works", name);
    } else {
      log_message(LogLevel::warning, "path {} {}", name, outage);
    }
  }
  for (const auto& [name, outage] : previous_outages) {
    log_message(LogLevel::info, "path {} was removed", name);
  }
}

}  // namespace mpdgram::daemon
