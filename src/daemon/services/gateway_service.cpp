#include "daemon/services/gateway_service.h"

#include "base/error.h"
#include "daemon/common/logging.h"
#include "daemon/config/peer_file.h"

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;

// A smaller token is PeerId * kChannelTokenCount + channel index.
constexpr std::uint64_t kGatewayToken = kChannelTokenCount << 32U;
constexpr std::uint64_t kMailboxToken = kGatewayToken + 1;

/// How long a disconnected robot keeps its sockets and its row in the status.
constexpr Duration kSessionTimeout = 60s;
constexpr Duration kSweepInterval = 1s;

}  // namespace

GatewayService::GatewayService(GatewayContext& context, std::size_t worker_index,
                               std::unique_ptr<Gateway> gateway, io::Poller& poller)
    : context_(context),
      worker_index_(worker_index),
      gateway_(std::move(gateway)),
      poller_(poller),
      relay_(*gateway_, context.mailboxes, worker_index, other_counters_) {}

Result<void> GatewayService::add_descriptors() {
  return check_all(
      poller_.add_descriptor(gateway_->get_descriptor(), kGatewayToken),
      poller_.add_descriptor(context_.mailboxes[worker_index_]->get_descriptor(), kMailboxToken));
}

void GatewayService::set_peers(const std::vector<Peer>& peers) {
  if (const auto result = gateway_->set_robots(peers); !result) {
    log_message(LogLevel::error, "cannot apply the reloaded keys: {}", result.error().message);
  }
  handle_readable(kGatewayToken);
  // A name with a new key is a new peer, which needs the ports of the old one at once.
  remove_sessions([&](PeerId peer, const Session& session) {
    return gateway_->find_robot(session.identity.name).value_or(peer) != peer;
  });
}

void GatewayService::handle_readable(std::uint64_t token) {
  if (token == kGatewayToken) {
    process_endpoint(
        *gateway_, [this](const Delivery& delivery) { handle_delivery(delivery); },
        [this](const Event& event) { handle_event(event); });
    flush_egress_batches();
  } else if (token == kMailboxToken) {
    relay_.handle_messages();
  } else {
    read_replies(static_cast<PeerId>(token / kChannelTokenCount), token % kChannelTokenCount);
  }
}

void GatewayService::handle_tick(TimePoint now) {
  relay_.remove_expired_state(now);
  if (now < sweep_time_) {
    return;
  }
  sweep_time_ = now + kSweepInterval;
  remove_sessions([&](PeerId /*peer*/, const Session& session) {
    return !session.state.is_connected && now > session.state.change_time + kSessionTimeout;
  });
  for (auto& [peer, session] : sessions_) {
    if (session.channels.has_open_failed()) {
      open_channels(peer, session);
    }
  }
}

Snapshot GatewayService::get_snapshot(TimePoint now) const {
  Snapshot snapshot{now, gateway_->get_statistics(), other_counters_};
  auto connections = std::exchange(snapshot.totals.connections, {});
  absl::flat_hash_map<std::pair<PeerId, Epoch>, ConnectionStatistics*> connection_index;
  for (ConnectionStatistics& connection : connections) {
    connection_index[{connection.peer, connection.epoch}] = &connection;
  }
  snapshot.peers.reserve(sessions_.size());
  for (const auto& [peer, session] : sessions_) {
    const auto entry = connection_index.find({peer, session.state.epoch});
    snapshot.peers.push_back(
        {session.identity.name, session.state,
         entry != connection_index.end() ? std::move(*entry->second) : ConnectionStatistics{},
         session.channels.get_counters(), std::string{relay_.get_lease_holder(peer)}});
    add_counters(snapshot.channel_totals, session.channels.get_counters());
  }
  return snapshot;
}

void GatewayService::close() {
  gateway_->close();
  handle_readable(kGatewayToken);
}

void GatewayService::handle_delivery(const Delivery& delivery) {
  Session& session = find_or_create_session(delivery.peer);
  if (session.is_operator) {
    relay_.handle_operator_delivery(delivery, *get_operator_name(session.identity));
    return;
  }
  relay_.handle_robot_delivery(delivery);
  // A channel may be meant for the lease holder only.
  if (delivery.channel != kControlChannel && (session.channels.has_channel(delivery.channel) ||
                                              relay_.get_lease_holder(delivery.peer).empty())) {
    append_to_egress_batch(session, delivery);
  }
}

void GatewayService::append_to_egress_batch(Session& session, const Delivery& delivery) {
  if (session.egress_batch == nullptr) {
    if (egress_sessions_.size() == egress_batches_.size()) {
      flush_egress_batches();
    }
    session.egress_batch = &egress_batches_[egress_sessions_.size()];
    egress_sessions_.push_back(&session);
  } else if (!session.egress_batch->can_append(delivery)) {
    session.flush_egress_batch();
  }
  session.egress_batch->append_delivery(delivery);
}

void GatewayService::flush_egress_batches() {
  for (Session* session : egress_sessions_) {
    session->flush_egress_batch();
    session->egress_batch = nullptr;
  }
  egress_sessions_.clear();
}

void GatewayService::Session::flush_egress_batch() {
  channels.write_batch(*egress_batch, identity.name);
  egress_batch->clear();
}

void GatewayService::handle_event(const Event& event) {
  if (std::holds_alternative<OutcomeReport>(event.detail)) {
    return;  // The endpoint has logged it, and a UDP application has no use for it.
  }
  flush_egress_batches();  // A notice must follow the earlier deliveries.
  Session& session = find_or_create_session(event.peer);
  session.state.handle_event(event, session.identity.name);
  if (session.is_operator) {
    relay_.handle_operator_event(event, *get_operator_name(session.identity));
  } else {
    relay_.handle_robot_event(event);
    session.channels.write_notice(event, session.identity.name);
  }
}

void GatewayService::read_replies(PeerId robot, std::size_t channel_index) {
  const auto session = sessions_.find(robot);
  if (session == sessions_.end()) {
    return;  // set_peers removed it after the poller had reported the socket.
  }
  ChannelSet& channels = session->second.channels;
  channels.read_datagrams(
      channel_index, ingress_batch_, [&](Batch batch, const SendOptions& options) {
        // A leased robot would discard the batch, but would report it as delivered.
        return relay_.get_lease_holder(robot).empty() ? gateway_->send_batch(robot, batch, options)
                                                      : channels.reject_without_lease(batch);
      });
}

GatewayService::Session& GatewayService::find_or_create_session(PeerId peer) {
  const auto [entry, is_new] = sessions_.try_emplace(peer);
  Session& session = entry->second;
  if (is_new) {
    session.identity = *gateway_->get_peer(peer);
    session.is_operator = get_operator_name(session.identity).has_value();
    if (!session.is_operator) {
      open_channels(peer, session);
    }
  }
  return session;
}

void GatewayService::open_channels(PeerId robot, Session& session) {
  const auto result = session.channels.open_channels(
      context_.config.channels, poller_, static_cast<std::uint64_t>(robot) * kChannelTokenCount,
      [&](const ChannelConfig& config) {
        return context_.ports.open_channel(session.identity.name, config);
      });
  if (!result) {
    log_message(LogLevel::error, "{}: cannot open its sockets: {}", session.identity.name,
                result.error().message);
  }
}

void GatewayService::remove_sessions(absl::FunctionRef<bool(PeerId, const Session&)> predicate) {
  absl::erase_if(sessions_, [&](const auto& entry) {
    const bool is_removed = predicate(entry.first, entry.second);
    if (is_removed) {
      add_counters(other_counters_, entry.second.channels.get_counters());
    }
    return is_removed;
  });
}

}  // namespace mpdgram::daemon
