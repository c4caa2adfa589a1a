#include "core/connection/path_manager.h"

#include <algorithm>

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

void describe_subflow(const PathDescription& description, Path& subflow) {
  subflow.name = sanitize_path_name(description.name);
  subflow.priority = description.priority;
  subflow.is_metered = description.is_metered;
}

}  // namespace

void PathManager::adopt_path(TimePoint now, Path& path) {
  const Route& route = path.routes.get_route();
  local_paths_.push_back({{.path_id = route.path, .gateway_address = route.remote}, &path, now});
}

void PathManager::set_path(TimePoint now, const PathDescription& description) {
  const auto local = find_local_path(description.path_id);
  if (local == local_paths_.end()) {
    local_paths_.push_back({description});
    return;
  }
  const PathDescription& previous = local->description;
  if (local->subflow != nullptr && local->subflow->sent.packet_count == 0) {
    describe_subflow(description, *local->subflow);
  } else if (description.gateway_address != previous.gateway_address ||
             description.name != previous.name || description.is_metered != previous.is_metered) {
    // Only a handshake conveys these properties.
    release_subflow(now, *local);
    *local = {};
  }
  local->description = description;
}

void PathManager::remove_path(TimePoint now, PathId path_id) {
  if (const auto local = find_local_path(path_id); local != local_paths_.end()) {
    release_subflow(now, *local);
    local_paths_.erase(local);
  }
}

void PathManager::update_subflows(TimePoint now) {
  for (LocalPath& local : local_paths_) {
    if (local.subflow != nullptr) {
      update_subflow(now, local);
    } else if (state_.paths.has_opened() && now >= local.next_join_time) {
      join_path(now, local);
    }
  }
}

void PathManager::update_subflow(TimePoint now, LocalPath& local) {
  Path& subflow = *local.subflow;
  if (!local.response_time && subflow.machine.get_state() != State::request) {
    local.response_time = now;
  }
  if (has_failed(now, local) || has_withdrawn_address(local)) {
    release_subflow(now, local);
    local.failed_join_count = std::min(local.failed_join_count + 1, kMaxRequestDoublingCount);
    ++local.address_index;
    local.next_join_time = now + kMinRejoinDelay * (1U << local.failed_join_count) +
                           state_.random.draw_duration(kRejoinJitter);
  } else if (subflow.is_in_service) {
    local.failed_join_count = 0;
    if (subflow.priority != local.description.priority) {
      subflow.priority = local.description.priority;
      state_.paths.update_path(now, subflow);
      state_.outbox.queue_message(PriorityUpdate{subflow.identity.number, subflow.priority});
    }
  }
}

bool PathManager::has_failed(TimePoint now, const LocalPath& local) const {
  const Path& subflow = *local.subflow;
  switch (subflow.machine.get_state()) {
    case State::request:
      return now - subflow.last_receive_time >= kRequestTimeout;
    case State::part_open:
      // Nothing can replace the first subflow, so only the connection timeout ends its handshake.
      return state_.paths.has_opened() &&
             now - *local.response_time >=
                 kPartOpenTimeout + 2 * subflow.machine.get_handshake_rtt();
    default:
      return subflow.machine.is_finished() ||
             now - subflow.last_receive_time >= kSilentSubflowTimeout;
  }
}

bool PathManager::has_withdrawn_address(const LocalPath& local) const {
  const SocketAddress& remote = local.subflow->routes.get_route().remote;
  return local.subflow->nonces && remote != local.description.gateway_address &&
         std::ranges::none_of(state_.gateway_addresses.get_entries(),
                              [&](const auto& entry) { return entry.address.ip == remote.ip; });
}

void PathManager::join_path(TimePoint now, LocalPath& local) {
  const auto address_id = state_.find_free_address_id();
  if (!address_id || state_.paths.list_paths().size() == kMaxSubflows) {
    return;
  }
  const std::vector<SocketAddress> addresses = list_gateway_addresses(local);
  const Route route{.path = local.description.path_id,
                    .remote = addresses[local.address_index % addresses.size()]};
  const Duration interval = kInitialRequestInterval * (1U << local.failed_join_count);
  local.subflow = &start_join(now, state_, allocate_subflow_number(), route,
                              interval + state_.random.draw_duration(interval / 4));
  local.subflow->address_id = *address_id;
  describe_subflow(local.description, *local.subflow);
}

void PathManager::release_subflow(TimePoint now, LocalPath& local) {
  if (local.subflow == nullptr) {
    return;
  }
  if (local.subflow->machine.get_state() != State::request) {
    state_.outbox.queue_message(
        wire::MpRemoveAddress{local.subflow->address_id, state_.draw_nonce()});
  }
  state_.paths.remove_path(now, local.subflow->identity.get_slot());
  local.subflow = nullptr;
  local.response_time.reset();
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

std::vector<SocketAddress> PathManager::list_gateway_addresses(const LocalPath& local) const {
  std::vector<SocketAddress> addresses{local.description.gateway_address};
  if (!local.description.is_relayed) {
    for (const PathTable::Address& entry : state_.gateway_addresses.get_entries()) {
      // MP_ADDADDR has no UDP port. A gateway listens on the same one at every address.
      addresses.push_back(entry.address);
      addresses.back().port = local.description.gateway_address.port;
    }
  }
  return addresses;
}

std::vector<PathManager::LocalPath>::iterator PathManager::find_local_path(PathId path_id) {
  return std::ranges::find(local_paths_, path_id,
                           [](const LocalPath& local) { return local.description.path_id; });
}

void PathManager::append_statistics(std::vector<PathStatistics>& statistics) const {
  for (const LocalPath& local : local_paths_) {
    if (local.subflow == nullptr) {
      statistics.push_back({.name = local.description.name,
                            .remote_address = local.description.gateway_address,
                            .priority = local.description.priority});
    }
  }
}

}  // namespace mpdgram::connection
