#include "daemon/channels/receiver_registry.h"

#include <algorithm>

#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

constexpr Duration kMinListingInterval = 10ms;
constexpr Duration kMaxListingInterval = 200ms;
/// Between those limits, listings take a fortieth of the time.
constexpr int kListingIntervalFactor = 40;
constexpr Duration kMaxWorkerListingDuration = 500us;
/// A kernel thread reports a closed socket, usually within 50 us.
constexpr Duration kMaxClosureReportDelay = 20ms;

std::uint16_t get_local_port(const ListedSocket& socket) { return socket.local.port; }

}  // namespace

std::shared_ptr<ReceiverGroup> ReceiverRegistry::find_or_create_group(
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
  std::erase_if(groups_, [](const auto& entry) { return entry.second.use_count() == 1; });
  PortRange ports{.first = UINT16_MAX};
  for (const auto& [destination, group] : groups_) {
    ports = merge_port_ranges(ports, {destination.port, destination.port});
  }
  if (std::ranges::min(listing_durations_) > kMaxWorkerListingDuration &&
      lister_->start_thread(inspector_)) {
    if (auto listing = lister_->poll_listing(ports, listing_end_time_)) {
      listing_end_time_ = listing->start_time + listing->duration;
      listing_durations_ = {listing_durations_[1], listing->duration};
      apply_listing(std::move(*listing));
    }
    next_listing_time_ = now + kMinSampleInterval;
  } else {
    const TimePoint start_time = io::read_host_time();
    // The worker sends nothing during its own listing, which therefore counts as an instant.
    if (auto sockets = inspector_.list_sockets(ports)) {
      apply_listing({std::max(now, listing_start_time_ + 1ns), {}, ports, std::move(*sockets)});
    }
    listing_end_time_ = io::read_host_time();
    listing_durations_ = {listing_durations_[1], listing_end_time_ - start_time};
    next_listing_time_ = now + get_listing_interval();
  }
  collect_closures(ports);
}

Duration ReceiverRegistry::get_listing_interval() const {
  // The shorter of two listings counts, since the worker may have been preempted.
  return std::clamp(kListingIntervalFactor * std::ranges::min(listing_durations_),
                    kMinListingInterval, kMaxListingInterval);
}

void ReceiverRegistry::apply_listing(SocketListing listing) {
  std::ranges::sort(listing.sockets, {}, get_local_port);
  std::vector<ListedSocket> members;
  for (const auto& entry : groups_) {
    const SocketAddress& destination = entry.first;
    members.clear();
    std::ranges::copy_if(
        std::ranges::equal_range(listing.sockets, destination.port, {}, get_local_port),
        std::back_inserter(members),
        [&](const ListedSocket& socket) { return socket.accepts_destination(destination); });
    entry.second->update_members(listing.start_time, members, listing.duration);
  }
  listing_start_time_ = listing.start_time;
  recent_listings_.push_back({listing.start_time, io::read_host_time()});
}

void ReceiverRegistry::collect_closures(PortRange ports) {
  const TimePoint now = io::read_host_time();
  while (!recent_listings_.empty() &&
         now >= recent_listings_.front().end_time + kMaxClosureReportDelay) {
    known_time_ = recent_listings_.pop_front().start_time;
  }
  const auto sockets = inspector_.poll_closed_sockets(ports);
  if (!sockets) {
    report_failure_time_ = now;
    return;
  }
  for (const ListedSocket& socket : *sockets) {
    for (const auto& [destination, group] : groups_) {
      if (socket.accepts_destination(destination)) {
        group->handle_closure(now, socket.sample.cookie);
      }
    }
  }
}

Proof ReceiverRegistry::prove_sockets_known(TimePoint time) const {
  if (report_failure_time_ >= time) {
    return Proof::failed;
  }
  return known_time_ > time ? Proof::complete : Proof::pending;
}

}  // namespace mpdgram::daemon
