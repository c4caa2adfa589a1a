#include "core/robot/gateway_learner.h"

#include <algorithm>

#include "core/membership/gateway_list_text.h"

namespace mpdgram::robot {
namespace {

/// Bounds the memory that lists can take. A restart reclaims the PeerIds of forgotten gateways.
constexpr std::size_t kMaxPeerCount = 8 * kMaxGatewayListSize;
/// The pause between two passes over the witnesses doubles from the first value to the second.
constexpr Duration kMinPassInterval = std::chrono::seconds{1};
constexpr Duration kMaxPassInterval = std::chrono::seconds{60};
/// An endpoint with no other gateway is an operator's link. It keeps a revoked gateway for this
/// time, in which its robot confirms the list too and leaves, so that the commands do not stop.
constexpr Duration kSoleGatewayRevocationDelay = std::chrono::seconds{3};

}  // namespace

GatewayLearner::GatewayLearner(const RobotCoreConfig& config, const LocalPaths& paths,
                               endpoint::SessionTable& sessions, RandomSource& random)
    : config_(config), paths_(paths), sessions_(sessions), random_(random) {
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
  const membership::GatewayDirectory& directory = config_.membership->get_directory();
  list_id_ = membership::compute_list_id(directory.get_list());
  for (const GatewayAddress& gateway : directory.list_gateways()) {
    if (gateways_.size() < kMaxPeerCount && std::ranges::count(gateways_, gateway) == 0 &&
        (!config_.is_in_scope || config_.is_in_scope(gateway))) {
      gateways_.push_back(gateway);
    }
  }
  schedule_queries(now);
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
  if (!exchange.has_list() && exchange.get_robot_list_id() == list_id_) {
    return;
  }
  sessions_.modify_session(now, source.get_id(), [&](endpoint::Session& session) {
    session.get_connection().announce_gateway_list(now, list_id_);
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

void GatewayLearner::schedule_queries(TimePoint now) {
  const auto list_id = config_.membership->get_queried_list();
  if (std::exchange(queried_list_, list_id) != list_id) {
    queries_.clear();
    due_witnesses_.clear();
    pass_interval_ = kMinPassInterval;
    // The whole fleet receives a list at once.
    query_time_ = list_id ? now + random_.draw_duration(membership::kQueryInterval) : kNever;
  }
}

void GatewayLearner::handle_timeout(TimePoint now) {
  if (config_.membership) {
    config_.membership->handle_timeout(now);
  }
  if (now < query_time_) {
    return;
  }
  const bool is_new_pass = due_witnesses_.empty() && queries_.empty();
  if (is_new_pass) {
    due_witnesses_ = config_.membership->list_due_witnesses();
    std::erase_if(due_witnesses_, [&](const GatewayAddress& witness) {
      return std::ranges::count(gateways_, witness) == 0;
    });
    std::ranges::reverse(due_witnesses_);
  }
  std::erase_if(queries_, [](const HandshakeAttempt& query) {
    return query.get_round_count() == membership::kQueryRoundCount;
  });
  if (!due_witnesses_.empty()) {
    start_query(due_witnesses_.back());
    due_witnesses_.pop_back();
  }
  for (HandshakeAttempt& query : queries_) {
    query.start_round(paths_);
  }
  query_time_ = now + membership::kQueryInterval;
  if (queries_.empty()) {
    pause_queries(now);
  }
}

void GatewayLearner::pause_queries(TimePoint now) {
  query_time_ = now + pass_interval_;
  pass_interval_ = std::min(2 * pass_interval_, kMaxPassInterval);
}

void GatewayLearner::start_query(const GatewayAddress& witness) {
  const auto peer = static_cast<PeerId>(std::ranges::find(gateways_, witness) - gateways_.begin());
  queries_.emplace_back(crypto::KeyPair{config_.private_key},
                        Peer{witness.address, witness.public_key}, config_.get_cipher(),
                        path::TransferConfig{.peer = peer, .epoch = handshake::kListQueryEpoch},
                        random_);
}

bool GatewayLearner::handle_packet(TimePoint now, const ReceivedPacket& packet,
                                   const wire::PacketView& view) {
  const auto query =
      std::ranges::find(queries_, view.header.connection_id, &HandshakeAttempt::get_request_id);
  if (query == queries_.end()) {
    return false;
  }
  const auto reply = query->handle_packet(packet, view);
  if (const auto* rejection = std::get_if<handshake::Rejection>(&reply)) {
    if (rejection->code == handshake::RejectionCode::list_query) {
      config_.membership->handle_answer(now, get_gateway(query->get_gateway()), rejection->list_id);
    }
    queries_.erase(query);
    if (queries_.empty() && due_witnesses_.empty()) {
      pause_queries(now);
    }
  }
  return true;
}

std::optional<Transmit> GatewayLearner::poll_transmit(TimePoint now, std::span<std::byte> buffer) {
  for (HandshakeAttempt& query : queries_) {
    if (auto transmit = query.poll_transmit(now, buffer)) {
      return transmit;
    }
  }
  return std::nullopt;
}

}  // namespace mpdgram::robot
