#include "core/connection/path_set.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace mpdgram::connection {
namespace {

/// Lets the smoothed RTT converge before the first MP_RTT.
constexpr Duration kFirstRttReportDelay = std::chrono::seconds{1};

}  // namespace

PathSet::~PathSet() {
  for (auto& path : slots_) {
    destroy_path(path);
  }
}

PathSet::List PathSet::list_paths() const {
  List paths;
  for (const auto& path : slots_) {
    if (path) {
      paths.push_back(path.get());
    }
  }
  return paths;
}

bool PathSet::is_unused_number(std::uint64_t subflow_number) const {
  return subflow_number > latest_numbers_[subflow_number % kMaxSubflows];
}

MultipathSubflow& PathSet::add_path(TimePoint now, std::unique_ptr<MultipathSubflow> path) {
  const PathSlot slot = path->identity.get_slot();
  remove_path(now, slot);
  latest_numbers_[slot] = path->identity.number;
  path->last_receive_time = now;
  if (meter_ != nullptr) {
    meter_->add_subflow(*path);
  }
  slots_[slot] = std::move(path);
  return *slots_[slot];
}

void PathSet::remove_path(TimePoint now, PathSlot slot) {
  if (is_in_service(slot)) {
    transfer_.close_path(now, slot);
  }
  destroy_path(slots_[slot]);
}

void PathSet::destroy_path(std::unique_ptr<MultipathSubflow>& path) {
  if (path && meter_ != nullptr) {
    meter_->remove_subflow(*path);
  }
  path.reset();
}

void PathSet::update_path(TimePoint now, MultipathSubflow& path) {
  const PathSlot slot = path.identity.get_slot();
  const subflow::State state = path.machine.get_state();
  const bool is_usable =
      state == subflow::State::open || (state == subflow::State::part_open && path.may_send_early);
  const bool was_in_service = std::exchange(path.is_in_service, is_usable);
  if (state == subflow::State::open) {
    has_opened_ = true;
    path.init_cookie = {};
  }
  const path::PathProperties properties{.remote_address = path.routes.get_route().remote,
                                        .priority = path.priority,
                                        .is_metered = path.is_metered,
                                        .max_packet_size = path.mtu.get_data_size(),
                                        .mtu_packet_size = path.mtu.get_limit(),
                                        .tentative_packet_size = path.mtu.get_tentative_size(),
                                        .validated_packet_size = path.mtu.get_validated_size(),
                                        .local_path = path.routes.get_route().path};
  if (is_usable && was_in_service) {
    transfer_.update_path(now, slot, properties);
  } else if (is_usable) {
    path.next_rtt_report_time = now + kFirstRttReportDelay;
    transfer_.open_path(now, slot, path.machine.get_sequence().get_history(),
                        path.machine.get_handshake_rtt(), properties);
  } else if (was_in_service) {
    transfer_.close_path(now, slot);
  }
}

void PathSet::detach_transfer() {
  for (const auto& path : slots_) {
    if (path) {
      path->is_in_service = false;
    }
  }
}

Duration PathSet::get_rtt(const MultipathSubflow& path) const {
  return path.is_in_service ? transfer_.get_smoothed_rtt(path.identity.get_slot())
                            : path.machine.get_handshake_rtt();
}

bool PathSet::is_responsive(TimePoint now, const MultipathSubflow& path) const {
  return path.is_in_service && transfer_.is_path_responsive(now, path.identity.get_slot());
}

MultipathSubflow* PathSet::select_control_path(TimePoint now, std::uint64_t attempt) const {
  List responsive_paths;
  List other_paths;
  for (MultipathSubflow* path : list_paths()) {
    if (path->is_in_service) {
      (is_responsive(now, *path) ? responsive_paths : other_paths).push_back(path);
    }
  }
  const bool is_third_attempt = attempt % 3 == 2;
  const bool needs_other_path =
      responsive_paths.empty() || (is_third_attempt && !other_paths.empty());
  List& candidates = needs_other_path ? other_paths : responsive_paths;
  if (candidates.empty()) {
    return nullptr;
  }
  const std::uint64_t index = is_third_attempt ? attempt / 3 : attempt - attempt / 3;
  const auto selected = candidates.nth(index % candidates.size());
  std::ranges::nth_element(candidates, selected, {}, [&](const MultipathSubflow* path) {
    return std::tuple{path->priority == 0,
                      transfer_.is_congested_by_move(now, path->identity.get_slot()),
                      -path->priority, get_rtt(*path), path->identity.number};
  });
  return *selected;
}

}  // namespace mpdgram::connection
