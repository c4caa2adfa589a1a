#include "daemon/services/gateway_service.h"

#include "base/error.h"
#include "base/peer_name.h"
#include "daemon/common/logging.h"

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kGatewayToken = kPortTokenCount;
constexpr std::uint64_t kMailboxToken = kGatewayToken + 1;

/// How long a disconnected robot keeps its sockets and its row in the status.
constexpr Duration kSessionTimeout = 60s;
constexpr Duration kSweepInterval = 1s;

}  // namespace

GatewayService::GatewayService(GatewayContext& context, std::size_t worker_index,
                               std::unique_ptr<api::InternalGateway> gateway, io::Poller& poller)
    : context_(context),
      worker_index_(worker_index),
      gateway_(std::move(gateway)),
      poller_(poller) {}

Result<void> GatewayService::add_descriptors() {
  return check_all(
      add_udp_port(ports_, context_.config.channels, context_.ports, context_.backlogs),
      add_client_port(ports_, context_.clients, worker_index_, gateway_.get()),
      poller_.add_descriptor(gateway_->get_descriptor(), kGatewayToken),
      poller_.add_descriptor(bus_.get_own_mailbox().get_descriptor(), kMailboxToken));
}

void GatewayService::set_gateway_list(const GatewayList& list) {
  if (const auto result = gateway_->set_gateway_list(list); !result) {
    log_message(LogLevel::error, "cannot publish the gateway list: {}", result.error().message);
  }
}

void GatewayService::set_peers(const std::vector<Peer>& peers) {
  if (const auto result = gateway_->set_robots(peers); !result) {
    log_message(LogLevel::error, "cannot apply the reloaded keys: {}", result.error().message);
  }
  handle_readable(kGatewayToken);
  // A name with a new key is a new peer, which needs the ports of the old one at once.
  remove_sessions([&](PeerId peer, const Session& session) {
    return gateway_->find_robot(session.name).value_or(peer) != peer;
  });
}

void GatewayService::handle_readable(std::uint64_t token) {
  if (token == kGatewayToken) {
    process_endpoint(
        *gateway_, [this](const Delivery& delivery) { handle_delivery(delivery); },
        [this](const Event& event) { handle_event(event); });
    relay_.send_notices();
    ports_.flush();
  } else if (token == kMailboxToken) {
    relay_.handle_messages(bus_.get_own_mailbox().take_messages());
  } else {
    ports_.handle_readable(token);
  }
}

void GatewayService::handle_tick(TimePoint now) {
  relay_.remove_expired_state(now);
  ports_.flush();
  if (now < sweep_time_) {
    return;
  }
  sweep_time_ = now + kSweepInterval;
  remove_sessions([&](PeerId /*peer*/, const Session& session) {
    return !session.state.is_connected && now > session.state.change_time + kSessionTimeout;
  });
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
        {session.name, session.state,
         entry != connection_index.end() ? std::move(*entry->second) : ConnectionStatistics{},
         ports_.copy_counters(peer), std::string{relay_.get_lease_holder(peer)}});
    snapshot.peers.back().takeover = relay_.get_diagnosis(now, peer);
    add_counters(snapshot.channel_totals, snapshot.peers.back().channels);
  }
  return snapshot;
}

void GatewayService::close() {
  gateway_->close();
  handle_readable(kGatewayToken);
}

void GatewayService::handle_delivery(const Delivery& delivery) {
  Session& session = find_or_create_session(delivery.peer);
  if (relay_.handle_delivery(session.role, delivery)) {
    ports_.write_delivery(delivery, session.name);
  }
}

void GatewayService::handle_event(const Event& event) {
  Session& session = find_or_create_session(event.peer);
  session.state.handle_event(event, session.name);
  if (relay_.handle_event(session.role, event)) {
    ports_.handle_event(event, session.name);
  }
}

SendResult GatewayService::send_batch(PeerId robot, Batch batch, const SendOptions& options) {
  // A leased robot would discard the batch.
  return relay_.is_channel_open(robot, options.channel)
             ? gateway_->send_batch(robot, batch, options)
             : ports_.reject_without_lease(robot, batch);
}

GatewayService::Session& GatewayService::find_or_create_session(PeerId peer) {
  const auto [entry, is_new] = sessions_.try_emplace(peer);
  Session& session = entry->second;
  if (is_new) {
    const Peer& identity = *gateway_->get_peer(peer);
    session.name = get_qualified_name(identity);
    session.role = identity.role;
  }
  return session;
}

void GatewayService::remove_sessions(absl::FunctionRef<bool(PeerId, const Session&)> predicate) {
  absl::erase_if(sessions_, [&](const auto& entry) {
    const bool is_removed = predicate(entry.first, entry.second);
    if (is_removed) {
      add_counters(other_counters_, ports_.remove_peer(entry.first));
    }
    return is_removed;
  });
}

}  // namespace mpdgram::daemon
