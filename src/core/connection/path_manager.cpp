#include "core/connection/path_manager.h"

#include <algorithm>
#include <utility>

#include "core/connection/path_name.h"
#include "core/connection/subflow_handshake.h"

namespace mpdgram::connection {
namespace {

using namespace std::chrono_literals;
using subflow::State;

/// How long one join attempt waits for a Response.
constexpr Duration kRequestTimeout = 1500ms;
/// The interval between Requests doubles after each failed attempt, up to this many times.
constexpr unsigned kMaxRequestDoublingCount = 3;
constexpr Duration kInitialRequestInterval = 100ms;
/// Added to two round trips. It is short because the gateway may already list the subflow.
constexpr Duration kPartOpenTimeout = 400ms;
constexpr Duration kMinRejoinDelay = 50ms;
constexpr Duration kRejoinJitter = 100ms;
/// How long a subflow is unresponsive before the gateway's other addresses are tried.
constexpr Duration kReplacementDelay = 1s;
/// Bounds the traffic on a dead path. Successive joins take the advertised addresses in rotation.
constexpr std::size_t kAdvertisedAddressesPerJoin = 3;

void describe_subflow(const PathDescription& description, MultipathSubflow& subflow) {
  subflow.name = sanitize_path_name(description.name);
  subflow.priority = description.priority;
  subflow.is_metered = description.is_metered;
}

bool has_listed_address(const PathDescription& description, const MultipathSubflow& subflow) {
  return std::ranges::count(description.gateway_addresses, subflow.routes.get_route().remote) != 0;
}

}  // namespace

void PathManager::adopt_path(TimePoint now, MultipathSubflow& path) {
  const Route& route = path.routes.get_route();
  local_paths_.push_back({{.path_id = route.path, .gateway_addresses{route.remote}}, &path, now});
}

void PathManager::set_path(TimePoint now, const PathDescription& description) {
  const auto local = find_local_path(description.path_id);
  if (local == local_paths_.end()) {
    local_paths_.push_back({description});
    return;
  }
  const PathDescription& previous = local->description;
  if (local->subflow == nullptr && local->join != nullptr && local->join->sent.packet_count == 0) {
    describe_subflow(description, *local->join);
  } else if (description.name != previous.name || description.is_metered != previous.is_metered) {
    // Only a handshake conveys these properties.
    release_subflow(now, local->join);
    release_subflow(now, local->subflow);
    *local = {};
  } else if (!std::ranges::is_permutation(description.gateway_addresses,
                                          previous.gateway_addresses)) {
    if (!local->response_time) {
      release_subflow(now, local->join);
    }
    local->next_join_time = now;
  }
  local->description = description;
}

void PathManager::remove_path(TimePoint now, PathId path_id) {
  if (const auto local = find_local_path(path_id); local != local_paths_.end()) {
    release_subflow(now, local->join);
    release_subflow(now, local->subflow);
    local_paths_.erase(local);
  }
}

void PathManager::update_subflows(TimePoint now) {
  update_reachability(now);
  for (LocalPath& local : local_paths_) {
    if (local.join != nullptr) {
      update_join(now, local);
    }
    if (local.subflow != nullptr) {
      update_subflow(now, local);
    }
    if (!needs_join(now, local)) {
      release_subflow(now, local.join);
      local.failed_join_count = 0;
    } else if (local.join == nullptr && state_.paths.has_opened() && now >= local.next_join_time) {
      join_path(now, local);
    }
  }
}

void PathManager::update_reachability(TimePoint now) {
  const bool is_unreachable = std::ranges::none_of(
      local_paths_, [&](const LocalPath& local) { return is_responsive(now, local); });
  if (std::exchange(is_unreachable_, is_unreachable) || !is_unreachable) {
    return;
  }
  for (LocalPath& local : local_paths_) {
    if (local.failed_join_count > 0) {
      local.next_join_time = now;
      if (!local.response_time) {
        release_subflow(now, local.join);
      }
    }
  }
}

unsigned PathManager::get_doubling_count(const LocalPath& local) const {
  return is_unreachable_ ? 0 : std::min(local.failed_join_count, kMaxRequestDoublingCount);
}

void PathManager::update_join(TimePoint now, LocalPath& local) {
  if (!local.response_time && local.join->machine.get_state() != State::request) {
    local.response_time = now;
  }
  if (local.join->is_in_service) {
    release_subflow(now, local.subflow);
    local.subflow = std::exchange(local.join, nullptr);
    local.latest_responsive_time = now;
    local.has_advertised_address =
        local.subflow->nonces && !has_listed_address(local.description, *local.subflow) &&
        state_.gateway_addresses.has_ip_address(local.subflow->routes.get_route().remote);
  } else if (has_join_failed(now, local)) {
    release_subflow(now, local.join);
    defer_join(now, local);
  }
}

void PathManager::update_subflow(TimePoint now, LocalPath& local) {
  if (has_subflow_ended(now, local)) {
    release_subflow(now, local.subflow);
    defer_join(now, local);
    return;
  }
  MultipathSubflow& subflow = *local.subflow;
  if (local.answers.check_subflow(now, subflow, state_.paths.get_rtt(subflow))) {
    subflow.machine.request_answer();
  }
  if (is_responsive(now, local)) {
    local.latest_responsive_time = now;
    check_throttling(now, local);
  }
  const SocketAddress& remote = subflow.routes.get_route().remote;
  if (subflow.mtu.set_max_size(now, subflow::to_packet_size(local.description.mtu, remote))) {
    state_.paths.update_path(now, subflow);
  }
  if (subflow.is_in_service && subflow.priority != local.description.priority) {
    subflow.priority = local.description.priority;
    state_.paths.update_path(now, subflow);
    state_.outbox.queue_message(PriorityUpdate{subflow.identity.number, subflow.priority});
  }
}

void PathManager::check_throttling(TimePoint now, LocalPath& local) {
  if (!local.throttle_detector.is_sample_due(now)) {
    return;
  }
  PathStatistics statistics{.subflow_id = local.subflow->identity.get_id()};
  state_.transfer.fill_path_statistics(now, local.subflow->identity.get_slot(), statistics);
  const DatagramCounters& counters = state_.transfer.get_counters();
  const std::uint64_t refused_count =
      blocked_count_ + counters.refused[static_cast<std::size_t>(RefusalReason::would_block)] +
      counters.refused[static_cast<std::size_t>(RefusalReason::expired)];
  if (local.throttle_detector.check_path(
          now, {counters.sent, refused_count, state_.transfer.get_peer_limit()}, statistics)) {
    throttled_paths_.push_back(local.description.path_id);
  }
}

bool PathManager::has_join_failed(TimePoint now, const LocalPath& local) const {
  const MultipathSubflow& join = *local.join;
  switch (join.machine.get_state()) {
    case State::request:
      return now - join.last_receive_time >= kRequestTimeout;
    case State::part_open:
      // Nothing can replace the first subflow, so only the connection timeout ends its handshake.
      return state_.paths.has_opened() &&
             now - *local.response_time >= kPartOpenTimeout + 2 * join.machine.get_handshake_rtt();
    default:
      return join.machine.is_finished() || now - join.last_receive_time >= kRequestTimeout;
  }
}

bool PathManager::has_subflow_ended(TimePoint now, const LocalPath& local) const {
  const MultipathSubflow& subflow = *local.subflow;
  const bool is_withdrawn =
      local.has_advertised_address &&
      !state_.gateway_addresses.has_ip_address(subflow.routes.get_route().remote);
  return is_withdrawn || subflow.machine.is_finished() ||
         now - subflow.last_receive_time >= kSilentSubflowTimeout;
}

bool PathManager::is_responsive(TimePoint now, const LocalPath& local) const {
  return local.subflow != nullptr && state_.paths.is_responsive(now, *local.subflow) &&
         !local.answers.is_overdue();
}

std::optional<SocketAddress> PathManager::find_responsive_address(TimePoint now,
                                                                  PathId path_id) const {
  for (const LocalPath& local : local_paths_) {
    if (local.description.path_id == path_id && is_responsive(now, local)) {
      return local.subflow->routes.get_route().remote;
    }
  }
  return std::nullopt;
}

bool PathManager::needs_join(TimePoint now, const LocalPath& local) {
  return local.subflow == nullptr || now - local.latest_responsive_time >= kReplacementDelay ||
         !(local.has_advertised_address || has_listed_address(local.description, *local.subflow));
}

void PathManager::join_path(TimePoint now, LocalPath& local) {
  const auto address_id = state_.find_free_address_id();
  const std::vector<SocketAddress> addresses = list_join_addresses(local);
  if (!address_id || addresses.empty() || state_.paths.list_paths().size() == kMaxSubflows) {
    return;
  }
  const Duration interval = kInitialRequestInterval * (1U << get_doubling_count(local));
  local.join = &start_join(now, state_, allocate_subflow_number(), local.description.path_id,
                           addresses, interval + state_.random.draw_duration(interval / 4));
  local.join->address_id = *address_id;
  local.join->pads_requests = get_doubling_count(local) < kMaxRequestDoublingCount;
  local.response_time.reset();
  describe_subflow(local.description, *local.join);
}

void PathManager::defer_join(TimePoint now, LocalPath& local) {
  ++local.failed_join_count;
  const unsigned doubling_count = get_doubling_count(local);
  local.next_join_time =
      now + kMinRejoinDelay * (1U << doubling_count) + state_.random.draw_duration(kRejoinJitter);
}

void PathManager::release_subflow(TimePoint now, MultipathSubflow*& subflow) {
  if (subflow == nullptr) {
    return;
  }
  if (subflow->machine.get_state() != State::request) {
    state_.outbox.queue_message(wire::MpRemoveAddress{subflow->address_id, state_.draw_nonce()});
  }
  state_.paths.remove_path(now, std::exchange(subflow, nullptr)->identity.get_slot());
}

std::uint64_t PathManager::allocate_subflow_number() {
  // Slots are used in rotation, so that feedback about an old subflow has ceased before its slot
  // is used again. 0 is not a valid port.
  do {
    ++latest_subflow_number_;
  } while (state_.paths.get_path(latest_subflow_number_ % kMaxSubflows) != nullptr ||
           static_cast<std::uint16_t>(latest_subflow_number_) == 0);
  return latest_subflow_number_;
}

std::vector<SocketAddress> PathManager::list_join_addresses(const LocalPath& local) const {
  std::vector<SocketAddress> addresses = local.description.gateway_addresses;
  if (!local.description.is_relayed && (local.failed_join_count > 0 || local.subflow != nullptr)) {
    const auto& entries = state_.gateway_addresses.get_entries();
    const std::size_t first_index =
        (std::max(local.failed_join_count, 1U) - 1) * kAdvertisedAddressesPerJoin;
    const std::size_t count = std::min(entries.size(), kAdvertisedAddressesPerJoin);
    for (std::size_t offset = 0; offset < count; ++offset) {
      addresses.push_back(entries[(first_index + offset) % entries.size()].address);
      // MP_ADDADDR has no UDP port. A gateway listens on the same one at every address.
      addresses.back().port = addresses.front().port;
    }
  }
  if (local.subflow != nullptr) {
    std::erase(addresses, local.subflow->routes.get_route().remote);
  }
  return addresses;
}

bool PathManager::is_replacement(const MultipathSubflow& path) const {
  const auto local = std::ranges::find(local_paths_, &path, &LocalPath::join);
  return local != local_paths_.end() && local->subflow != nullptr;
}

std::vector<PathManager::LocalPath>::iterator PathManager::find_local_path(PathId path_id) {
  return std::ranges::find(local_paths_, path_id,
                           [](const LocalPath& local) { return local.description.path_id; });
}

void PathManager::append_statistics(std::vector<PathStatistics>& statistics) const {
  for (const LocalPath& local : local_paths_) {
    if (local.subflow == nullptr && local.join == nullptr) {
      statistics.push_back({.name = local.description.name,
                            .remote_address = local.description.gateway_addresses.front(),
                            .priority = local.description.priority});
    }
  }
}

}  // namespace mpdgram::connection
