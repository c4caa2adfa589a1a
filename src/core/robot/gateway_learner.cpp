#include "core/robot/gateway_learner.h"

#include <algorithm>

namespace mpdgram::robot {
namespace {

/// Bounds the memory that lists can take. A restart reclaims the PeerIds of forgotten gateways.
constexpr std::size_t kMaxPeerCount = 8 * kMaxGatewayListSize;
/// Each later generation has its own limit, so that a thief's lists leave space for the fleet's.
constexpr std::size_t kMaxUnconfirmedPeerCount = 2 * kMaxGatewayListSize;
/// An endpoint with no other gateway is an operator's link. It keeps a revoked gateway for this
/// time, in which its robot confirms the list too and leaves, so that the commands do not stop.
constexpr Duration kSoleGatewayRevocationDelay = std::chrono::seconds{3};

}  // namespace

GatewayLearner::GatewayLearner(TimePoint now, const RobotCoreConfig& config,
                               const LocalPaths& paths, endpoint::SessionTable& sessions,
                               RandomSource& random)
    : config_(config), sessions_(sessions), poller_(now, config, paths, random) {
  for (const Peer& gateway : config.gateways) {
    gateways_.push_back({gateway.public_key, gateway.name});
  }
}

std::optional<std::vector<KnownGateway>> GatewayLearner::update_gateways(
    TimePoint now, ConnectionId current_id, std::optional<ConnectionId> standby_id) {
  if (!config_.membership) {
    return std::nullopt;
  }
  const endpoint::Session* current = sessions_.find_session(current_id);
  const auto previous_gateway = std::exchange(current_gateway_, std::nullopt);
  if (current != nullptr) {
    current_gateway_ = current->get_peer();
    if (current_gateway_ != previous_gateway) {
      config_.membership->handle_connection(get_gateway(*current_gateway_));
    }
  }
  exchange_lists(now, current, standby_id);
  if (current_gateway_ == previous_gateway && now < revocation_time_ &&
      applied_revision_ == config_.membership->get_revision()) {
    return std::nullopt;
  }
  applied_revision_ = config_.membership->get_revision();
  list_version_ = config_.membership->get_directory().get_list().version;
  confirmed_list_id_ = config_.membership->get_durable_list_id();
  update_witnesses(now);
  exchange_lists(now, current, standby_id);
  std::vector<KnownGateway> table = make_table();
  abort_retired_sessions(now, table);
  return table;
}

void GatewayLearner::abort_retired_sessions(TimePoint now, std::span<const KnownGateway> table) {
  std::vector<ConnectionId> retired_ids;
  sessions_.modify_sessions(now, [&](const endpoint::Session& session) {
    if (table[static_cast<std::size_t>(session.get_peer())].membership_state ==
        MembershipState::retired) {
      retired_ids.push_back(session.get_id());
    }
  });
  const bool has_other_gateway = std::ranges::any_of(table, [](const KnownGateway& gateway) {
    return gateway.membership_state != MembershipState::retired;
  });
  revocation_time_ = std::min(revocation_time_, now + kSoleGatewayRevocationDelay);
  if (retired_ids.empty() || has_other_gateway || now >= revocation_time_) {
    revocation_time_ = kNever;
    for (const ConnectionId id : retired_ids) {
      sessions_.abort_session(now, id, ResetReason::revoked);
    }
  }
}

void GatewayLearner::exchange_lists(TimePoint now, const endpoint::Session* current,
                                    std::optional<ConnectionId> standby_id) {
  for (const endpoint::Session* session :
       {current, standby_id ? sessions_.find_session(*standby_id) : nullptr}) {
    if (session != nullptr) {
      exchange_list(now, *session);
    }
  }
}

void GatewayLearner::exchange_list(TimePoint now, const endpoint::Session& source) {
  const auto& exchange = source.get_connection().get_gateway_list_exchange();
  if (!exchange.has_list() && exchange.get_robot_list_id() == confirmed_list_id_) {
    return;
  }
  sessions_.modify_session(now, source.get_id(), [&](endpoint::Session& session) {
    session.get_connection().announce_gateway_list(now, confirmed_list_id_);
    if (const auto text = session.get_connection().poll_gateway_list()) {
      config_.membership->handle_list(now, get_gateway(session.get_peer()), *text);
    }
  });
}

std::vector<KnownGateway> GatewayLearner::make_table() const {
  std::vector<KnownGateway> table;
  table.reserve(gateways_.size());
  for (const GatewayAddress& gateway : gateways_) {
    const Peer identity{gateway.address, gateway.public_key};
    table.push_back({identity, config_.membership->get_membership_state(gateway)});
  }
  if (!current_gateway_) {
    return table;
  }
  // A member may be the current gateway under a new key or address. The connection then represents
  // it, because a second one would be no standby, and would supersede the first.
  const auto current_index = static_cast<std::size_t>(*current_gateway_);
  for (std::size_t index = 0; index < table.size(); ++index) {
    if (table[current_index].membership_state == MembershipState::fallback &&
        table[index].membership_state == MembershipState::member &&
        membership::find_same_gateway({&gateways_[index], 1}, gateways_[current_index])) {
      std::swap(table[index].membership_state, table[current_index].membership_state);
    }
  }
  return table;
}

void GatewayLearner::update_witnesses(TimePoint now) {
  std::vector<ListPoller::Target> targets;
  for (const membership::Witness& witness : config_.membership->get_witnesses()) {
    const std::size_t index = std::ranges::find(gateways_, witness.gateway) - gateways_.begin();
    std::size_t& peer_count = peer_counts_.at(witness.generation_index);
    if (index == gateways_.size() &&
        peer_count < (witness.generation_index == 0 ? kMaxPeerCount : kMaxUnconfirmedPeerCount) &&
        (!config_.is_in_scope || config_.is_in_scope(witness.gateway))) {
      gateways_.push_back(witness.gateway);
      ++peer_count;
    }
    if (index < gateways_.size()) {
      targets.push_back({static_cast<PeerId>(index), witness});
    }
  }
  poller_.set_targets(now, targets);
}

void GatewayLearner::handle_timeout(TimePoint now) {
  if (config_.membership) {
    config_.membership->handle_timeout(now);
    poller_.handle_timeout(now);
  }
}

}  // namespace mpdgram::robot
