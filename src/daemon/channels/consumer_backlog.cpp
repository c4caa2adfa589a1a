#include "daemon/channels/consumer_backlog.h"

namespace mpdgram::daemon {

std::shared_ptr<ConsumerBacklog> BacklogRegistry::find_or_create_backlog(std::uint64_t cookie) {
  const std::scoped_lock lock{mutex_};
  auto backlog = backlogs_[cookie].lock();
  if (!backlog) {
    backlog = std::make_shared<ConsumerBacklog>();
    backlogs_[cookie] = backlog;
    absl::erase_if(backlogs_, [](const auto& entry) { return entry.second.expired(); });
  }
  return backlog;
}

}  // namespace mpdgram::daemon
