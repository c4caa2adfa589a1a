#include "core/robot/poll_schedule.h"

#include <algorithm>

#include "core/membership/rendezvous.h"

namespace mpdgram::robot {
namespace {

/// A cycle of few gateways takes this long, except the first time.
constexpr Duration kMinCycleDuration = std::chrono::seconds{280};
constexpr Duration kMinPollInterval = std::chrono::seconds{20};
/// Former gateways have usually been switched off.
constexpr Duration kMinFormerPollInterval = std::chrono::seconds{60};
constexpr Duration kUnansweredPollInterval = std::chrono::seconds{60};
/// The interval of the retired gateways grows by the first value, up to the second.
constexpr Duration kRetiredPollIntervalStep = std::chrono::seconds{1};
constexpr Duration kMaxRetiredPollInterval = std::chrono::seconds{10};

}  // namespace

void PollSchedule::set_gateways(TimePoint now, const membership::Membership& membership,
                                const std::map<GatewayAddress, PeerId>& peers) {
  using membership::MembershipState;
  // The order differs between robots, and a new list does not reorder the remaining gateways.
  std::array<std::multimap<membership::RendezvousScore, PeerId>, category_count> rankings;
  for (const GatewayAddress& gateway : membership.get_gateways()) {
    const auto add_gateway = [&](Category category) {
      if (const auto peer = peers.find(gateway); peer != peers.end()) {
        rankings.at(category).emplace(
            membership::compute_rendezvous_score(robot_key_, gateway.public_key), peer->second);
      }
    };
    const MembershipState state = membership.get_membership_state(gateway);
    if (state == MembershipState::member) {
      add_gateway(member);
    } else {
      add_gateway(membership.is_configured(gateway) ? configured : former);
    }
    if (state == MembershipState::retired) {
      add_gateway(retired);
    }
  }
  for (std::size_t category = 0; category < category_count; ++category) {
    Cycle& cycle = cycles_.at(category);
    cycle.gateways.clear();
    for (const auto& [score, peer] : rankings.at(category)) {
      cycle.gateways.push_back(peer);
    }
  }
  update_cycles(now);
}

void PollSchedule::set_connected_gateway(TimePoint now, std::optional<PeerId> gateway) {
  connected_gateway_ = gateway;
  update_cycles(now);
}

void PollSchedule::update_cycles(TimePoint now) {
  for (const Category category : {member, configured, former, retired}) {
    Cycle& cycle = cycles_.at(category);
    if (cycle.gateways.empty() || (category == retired && connected_gateway_)) {
      cycle.next_time = kNever;
      cycle.query_count = 0;
    } else if (cycle.next_time == kNever) {
      // A robot that restarts often must not always ask the same gateways.
      cycle.next_index = random_() % cycle.gateways.size();
      const Duration interval = get_interval(category);
      cycle.next_time =
          now + interval - interval / 2000 * static_cast<Duration::rep>(random_() % 1000);
    }
  }
}

Duration PollSchedule::get_interval(Category category) const {
  const Cycle& cycle = cycles_.at(category);
  if (category == retired) {
    return std::min(kRetiredPollIntervalStep * static_cast<Duration::rep>(cycle.query_count + 1),
                    kMaxRetiredPollInterval);
  }
  const Duration min_interval = category == former ? kMinFormerPollInterval : kMinPollInterval;
  const bool is_first_cycle = cycle.query_count < cycle.gateways.size();
  const Duration cycle_duration =
      std::max(min_interval * static_cast<Duration::rep>(cycle.gateways.size()),
               is_first_cycle ? Duration{} : kMinCycleDuration);
  return cycle_duration / static_cast<Duration::rep>(cycle.gateways.size());
}

void PollSchedule::handle_unanswered_query(TimePoint now, PeerId gateway) {
  Cycle& cycle = cycles_[member];
  if (std::ranges::count(cycle.gateways, gateway) > 0) {
    cycle.next_time = std::min(cycle.next_time, now + kUnansweredPollInterval);
  }
}

std::optional<PeerId> PollSchedule::poll_gateway(TimePoint now) {
  for (const Category category : {member, configured, former, retired}) {
    Cycle& cycle = cycles_.at(category);
    if (now < cycle.next_time) {
      continue;
    }
    ++cycle.query_count;
    cycle.next_time = now + get_interval(category);
    for (std::size_t step = 0; step < cycle.gateways.size(); ++step) {
      cycle.next_index %= cycle.gateways.size();
      if (const PeerId gateway = cycle.gateways[cycle.next_index++];
          gateway != connected_gateway_) {
        return gateway;
      }
    }
  }
  return std::nullopt;
}

TimePoint PollSchedule::get_next_timeout() const {
  return std::ranges::min_element(cycles_, {}, &Cycle::next_time)->next_time;
}

}  // namespace mpdgram::robot
