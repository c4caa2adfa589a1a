#include "core/robot/gateway_learner.h"

#include <algorithm>

namespace mpdgram::robot {
namespace {

/// Bounds the memory that lists can take. A restart reclaims the PeerIds of forgotten gateways.
constexpr std::size_t kMaxPeerCount = 8 * kMaxGatewayListSize;
/// An operator keeps a revoked gateway for this time, in which its robot learns the list too and
/// leaves, so that the commands do not stop. So does a robot that has no other gateway.
constexpr Duration kSoleGatewayRevocationDelay = std::chrono::seconds{3};

}  // namespace

GatewayLearner::GatewayLearner(const RobotCoreConfig& config, const LocalPaths& paths,
                               endpoint::SessionTable& sessions, RandomSource& random)
    : config_(config), sessions_(sessions), poller_(config, paths, gateways_, random) {
  for (const Peer& gateway : config.gateways) {
    gateways_.push_back({gateway.public_key, gateway.name});
    peers_.emplace(gateways_.back(), static_cast<PeerId>(gateways_.size() - 1));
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
  if (current_gateway_ != previous_gateway) {
    poller_.set_connected_gateway(now, current_gateway_);
  }
  exchange_lists(now, current, standby_id);
  if (current_gateway_ == previous_gateway && now < revocation_time_ &&
      applied_revision_ == config_.membership->get_revision()) {
    return std::nullopt;
  }
  if (const std::uint64_t revision = config_.membership->get_revision();
      std::exchange(applied_revision_, revision) != revision) {
    list_version_ = config_.membership->get_list_version();
    durable_list_id_ = config_.membership->get_durable_list_id();
    add_gateways();
    poller_.set_gateways(now, peers_);
    exchange_lists(now, current, standby_id);
  }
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
  if (retired_ids.empty() || (has_other_gateway && !config_.is_operator) ||
      now >= revocation_time_) {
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
  if (!exchange.has_new_offer() && exchange.get_robot_list_id() == durable_list_id_) {
    return;
  }
  sessions_.modify_session(now, source.get_id(), [&](endpoint::Session& session) {
    session.get_connection().announce_gateway_list(now, durable_list_id_);
    if (const auto list_id = session.get_connection().poll_offered_gateway_list()) {
      poller_.handle_announcement(now, session.get_peer(), *list_id);
    }
  });
}

std::vector<KnownGateway> GatewayLearner::make_table() const {
  std::vector<KnownGateway> table;
  table.reserve(gateways_.size());
  for (const GatewayAddress& gateway : gateways_) {
    const Peer identity{gateway.address, gateway.public_key};
    table.push_back({identity, config_.membership->get_membership_state(gateway),
                     config_.membership->get_placement(gateway)});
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
      std::swap(table[index].placement, table[current_index].placement);
    }
  }
  return table;
}

void GatewayLearner::add_gateways() {
  for (const GatewayAddress& gateway : config_.membership->get_gateways()) {
    if (gateways_.size() < kMaxPeerCount && !peers_.contains(gateway)) {
      peers_.emplace(gateway, static_cast<PeerId>(gateways_.size()));
      gateways_.push_back(gateway);
    }
  }
}

}  // namespace mpdgram::robot
