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

TimePoint BacklogRegistry::get_catch_up_time(std::uint64_t cookie) {
  const auto backlog = find_or_create_backlog(cookie);
  const std::scoped_lock lock{backlog->mutex};
  return backlog->has_caught_up ? backlog->read_time : kDistantPast;
}

void BacklogRegistry::add_error(TimePoint now, const SocketAddress& destination) {
  const std::scoped_lock lock{mutex_};
  std::erase_if(error_times_,
                [&](const auto& entry) { return now > entry.second + 2 * kIcmpErrorValidity; });
  TimePoint& error_time = error_times_.try_emplace(destination, now).first->second;
  error_time = std::max(error_time, now);
}

TimePoint BacklogRegistry::get_error_time(const SocketAddress& destination) {
  const std::scoped_lock lock{mutex_};
  const auto entry = error_times_.find(destination);
  return entry == error_times_.end() ? kDistantPast : entry->second;
}

}  // namespace mpdgram::daemon
