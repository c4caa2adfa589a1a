#include "core/connection/usage_meter.h"

#include <algorithm>
#include <utility>

#include "core/connection/path_set.h"

namespace mpdgram::connection {

void UsageMeter::remove_subflow(const MultipathSubflow& path) {
  const auto subflow = std::ranges::find(subflows_, &path, &MeteredSubflow::path);
  collect_counts(*subflow);
  subflows_.erase(subflow);
}

const LinkUsage& UsageMeter::sample_usage(TimePoint now) {
  for (MeteredSubflow& subflow : subflows_) {
    collect_counts(subflow);
  }
  if (std::exchange(has_changed_, false)) {
    usage_.change_time = now;
  }
  return usage_;
}

void UsageMeter::collect_counts(MeteredSubflow& subflow) {
  const MultipathSubflow& path = *subflow.path;
  if (path.name.empty()) {
    return;  // A gateway learns the name at the end of the subflow's handshake.
  }
  const std::uint64_t sent_increase = path.sent.byte_count - subflow.bytes_sent;
  const std::uint64_t received_increase = path.received.byte_count - subflow.bytes_received;
  subflow = {&path, path.sent.byte_count, path.received.byte_count};
  PathUsage& usage = find_or_create_usage(path.name);
  usage.bytes_sent += sent_increase;
  usage.bytes_received += received_increase;
  has_changed_ = has_changed_ || sent_increase + received_increase > 0;
}

PathUsage& UsageMeter::find_or_create_usage(std::string_view name) {
  std::vector<PathUsage>& paths = usage_.paths;
  auto usage = std::ranges::find(paths, name, &PathUsage::name);
  if (usage == paths.end() && paths.size() >= kMaxNameCount) {
    name = kOtherPathName;
    usage = std::ranges::find(paths, name, &PathUsage::name);
  }
  return usage != paths.end() ? *usage : paths.emplace_back(PathUsage{std::string{name}});
}

}  // namespace mpdgram::connection
