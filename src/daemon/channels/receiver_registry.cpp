#include "daemon/channels/receiver_registry.h"

#include <algorithm>

#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

constexpr Duration kMinListingInterval = 10ms;
constexpr Duration kMaxListingInterval = 200ms;
/// Between those limits, listings take a twentieth of the time.
constexpr int kListingIntervalFactor = 20;

std::uint16_t get_local_port(const ListedSocket& socket) { return socket.local.port; }

}  // namespace

std::shared_ptr<const ReceiverGroup> ReceiverRegistry::find_or_create_group(
    const SocketAddress& destination, std::uint64_t cookie) {
  auto& group = groups_[destination];
  if (!group) {
    group = std::make_shared<ReceiverGroup>();
  }
  if (!group->has_member(cookie)) {
    next_listing_time_ = kDistantPast;
  }
  return group;
}

void ReceiverRegistry::update_groups(TimePoint now) {
  if (now < next_listing_time_) {
    return;
  }
  const TimePoint start_time = io::read_host_time();
  std::erase_if(groups_, [](const auto& entry) { return entry.second.use_count() == 1; });
  PortRange ports{.first = UINT16_MAX};
  for (const auto& [destination, group] : groups_) {
    ports = {std::min(ports.first, destination.port), std::max(ports.last, destination.port)};
  }
  if (auto sockets = inspector_.list_sockets(ports)) {
    std::ranges::sort(*sockets, {}, get_local_port);
    std::vector<ListedSocket> members;
    for (const auto& entry : groups_) {
      const SocketAddress& destination = entry.first;
      members.clear();
      std::ranges::copy_if(std::ranges::equal_range(*sockets, destination.port, {}, get_local_port),
                           std::back_inserter(members), [&](const ListedSocket& socket) {
                             return socket.accepts_destination(destination);
                           });
      entry.second->update_members(now, members);
    }
  }
  // The shorter of two listings counts, since the worker may have been preempted.
  const Duration previous = std::exchange(listing_duration_, io::read_host_time() - start_time);
  next_listing_time_ =
      now + std::clamp(kListingIntervalFactor * std::min(previous, listing_duration_),
                       kMinListingInterval, kMaxListingInterval);
}

}  // namespace mpdgram::daemon
