#include "daemon/services/gateway_service.h"

#include "base/error.h"
#include "base/peer_name.h"
#include "base/prefetch.h"
#include "core/gateway/service_monitor.h"
#include "daemon/common/logging.h"

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kGatewayToken = kPortTokenCount;
constexpr std::uint64_t kMailboxToken = kGatewayToken + 1;

/// How long a disconnected robot keeps its sockets and its row in the status. The next snapshot,
/// which is taken every few seconds, removes it.
constexpr Duration kSessionTimeout = 60s;
/// A peer takes up to 10 microseconds to sample, authorize, revoke or remove.
constexpr std::size_t kPeersPerSlice = 32;

}  // namespace

GatewayService::GatewayService(GatewayContext& context, std::size_t worker_index,
                               std::unique_ptr<api::InternalGateway> gateway, io::Poller& poller)
    : context_(context),
      worker_index_(worker_index),
      gateway_(std::move(gateway)),
      poller_(poller) {
  gateway_->set_transmission_observer(std::bind_front(&PortSet::record_transmission, &ports_));
}

/// The ports' receipts call the endpoint while they are destroyed.
GatewayService::~GatewayService() { gateway_->set_transmission_observer({}); }

Result<void> GatewayService::add_descriptors() {
  return check_all(add_udp_port(ports_, context_.config.channels, &context_.channels),
                   add_client_port(ports_, context_.clients, worker_index_, gateway_.get()),
                   poller_.add_descriptor(gateway_->get_descriptor(), kGatewayToken),
                   poller_.add_descriptor(bus_.get_own_mailbox().get_descriptor(), kMailboxToken));
}

void GatewayService::set_gateway_list(const membership::SignedList& list) {
  if (const auto result = gateway_->publish_gateway_list(list); !result) {
    log_message(LogLevel::error, "cannot publish the gateway list: {}", result.error().message);
  }
}

std::span<const gateway::PeerChange> GatewayService::change_peers(
    const gateway::SharedPeerDirectory& directory, std::span<const gateway::PeerChange> changes) {
  const auto slice = changes.first(std::min(changes.size(), kPeersPerSlice));
  gateway_->change_peers(directory, slice);
  process_gateway();
  for (const gateway::PeerChange& change : slice) {
    // A name with a new key is a new peer, which needs the ports of the old one at once.
    const std::string name = get_qualified_name(directory->get_peer(change.peer));
    const std::optional<PeerId> peer = gateway_->find_robot(name);
    auto entry = session_order_.lower_bound({name, PeerId{}});
    const bool has_session = entry != session_order_.end() && entry->first == name;
    if (has_session && !peer) {
      revoked_sessions_.insert(*entry);
    } else if (has_session && entry->second != peer) {
      remove_session(entry);
    } else if (has_session) {
      revoked_sessions_.erase(*entry);
    } else if (change.is_authorized && !revoked_sessions_.empty()) {
      // The descriptors are reserved only for authorized peers.
      remove_session(session_order_.find(*revoked_sessions_.begin()));
    }
  }
  return changes.subspan(slice.size());
}

void GatewayService::poll_endpoint(endpoint::TickMode tick_mode) {
  ports_.set_tick_mode(tick_mode);
  process_gateway();
}

void GatewayService::process_gateway() {
  readable_peers_.clear();
  process_endpoint(
      *gateway_, [this](const Delivery& delivery) { handle_delivery(delivery); },
      [this](const Event& event) { handle_event(event); });
  relay_.send_notices();
  if (const std::set<PeerId> robots = gateway_->take_waiting_robots(); !robots.empty()) {
    ports_.withdraw_confirmed_copies(robots);
  }
  ports_.flush();
}

void GatewayService::handle_readable(std::uint64_t token) {
  if (token == kGatewayToken) {
    process_gateway();
  } else if (token == kMailboxToken) {
    relay_.handle_messages(bus_.get_own_mailbox().take_messages());
  } else {
    ports_.handle_readable(token);
  }
}

void GatewayService::handle_tick(TimePoint now) {
  relay_.handle_tick(now);
  ports_.flush();
  if (now >= readiness_time_) {
    readiness_time_ = now + gateway::ServiceMonitor::kReadinessInterval;
    report_readiness();
  }
}

// Only a writer that has had records knows that the disk fails.
void GatewayService::report_readiness() {
  constexpr Duration kMaxReadyLogDelay = std::chrono::seconds{1};
  const Statistics totals = gateway_->get_sampled_totals();
  const bool is_log_ready = totals.log_error.empty() && totals.log_delay < kMaxReadyLogDelay;
  if (is_log_ready != is_log_ready_) {
    is_log_ready_ = is_log_ready;
    context_.unready_log_count += is_log_ready ? -1 : 1;
  }
  if (worker_index_ == 0) {
    ChannelReadiness readiness = ports_.check_readiness();
    readiness.is_log_ready = context_.unready_log_count == 0;
    gateway_->set_readiness(readiness);
  }
}

std::optional<Snapshot> GatewayService::poll_snapshot(TimePoint now) {
  is_sampling_links_ = is_sampling_links_ || sample_peers(now);
  if (!is_sampling_links_ || !sample_links()) {
    return std::nullopt;
  }
  is_sampling_links_ = false;
  snapshot_.totals = gateway_->get_sampled_totals();
  snapshot_.arrivals = arrivals_;
  snapshot_.robot_totals = gateway_->get_robot_totals();
  snapshot_.operator_commands = operator_commands_;
  snapshot_.service_states = gateway_->get_service_states();
  return std::exchange(snapshot_, {});
}

bool GatewayService::sample_peers(TimePoint now) {
  if (snapshot_.peers.empty()) {
    snapshot_.time = now;
    snapshot_.clients = ports_.list_clients();
    snapshot_.peers.reserve(sessions_.size() + sessions_.size() / 4);
  }
  auto entry = session_order_.lower_bound(snapshot_cursor_);
  for (std::size_t count = 0; count < kPeersPerSlice && entry != session_order_.end(); ++count) {
    const PeerId peer = entry->second;
    Session& session = sessions_.at(peer);
    if (!session.state.is_connected && now > session.state.change_time + kSessionTimeout) {
      entry = remove_session(entry);
      continue;
    }
    snapshot_.peers.push_back({session.name, session.state,
                               gateway_->sample_statistics(peer).value_or(ConnectionStatistics{}),
                               ports_.copy_counters(peer),
                               std::string{relay_.get_lease_holder(peer)}});
    snapshot_.peers.back().unjoined_paths = gateway_->list_unjoined_paths(peer);
    snapshot_.peers.back().takeover = relay_.get_diagnosis(now, peer);
    snapshot_.peers.back().reported = gateway_->get_reported_counters(peer);
    if (session.role != PeerRole::robot) {
      add_operator_report(peer, session, snapshot_.peers.back().reported);
    }
    snapshot_.peers.back().has_newer_list = gateway_->has_newer_list(peer);
    add_counters(snapshot_.channel_totals, snapshot_.peers.back().channels);
    ++entry;
  }
  if (entry != session_order_.end()) {
    snapshot_cursor_ = *entry;
    return false;
  }
  snapshot_cursor_ = {};
  add_counters(snapshot_.channel_totals, other_counters_);
  return true;
}

void GatewayService::add_operator_report(PeerId peer, Session& session,
                                         const DatagramCounters& reported) {
  const DatagramCounters previous = std::exchange(session.reported, reported);
  if (!relay_.is_command_route(peer)) {
    return;
  }
  // The counts are zeros once the connection has ended.
  arrivals_.missed += reported.missed - std::min(previous.missed, reported.missed);
  for (std::size_t reason = 0; reason < kRefusalReasonCount; ++reason) {
    operator_commands_.refused[reason] +=
        reported.refused[reason] - std::min(previous.refused[reason], reported.refused[reason]);
  }
}

bool GatewayService::sample_links() {
  auto& samples = snapshot_.link_usage;
  for (std::size_t count = 0; count < kPeersPerSlice; ++count) {
    auto usage = gateway_->sample_link_usage(samples.empty() ? nullptr : &samples.back());
    if (!usage) {
      return true;
    }
    samples.push_back(std::move(*usage));
  }
  return false;
}

void GatewayService::close() {
  ports_.offer_pending_input();
  gateway_->close();
  process_gateway();
}

void GatewayService::handle_delivery(const Delivery& delivery) {
  if (readable_peers_.empty()) {
    gateway_->list_readable_peers(readable_peers_);
    prefetch_values(sessions_, readable_peers_);
    ports_.prefetch_peers(readable_peers_);
  }
  Session& session = find_or_create_session(delivery.peer);
  arrivals_.arrived += session.role == PeerRole::robot ? 1 : 0;
  if (relay_.handle_delivery(session.role, delivery)) {
    ports_.write_delivery(delivery, session.name,
                          relay_.is_channel_relayed(delivery.peer, delivery.channel));
  }
}

void GatewayService::handle_event(const Event& event) {
  Session& session = find_or_create_session(event.peer);
  session.state.handle_event(event, session.name);
  if (session.role == PeerRole::robot) {
    arrivals_.handle_event(event);
    context_.closes->handle_event(event, session.name);
  } else if (const auto* gap = std::get_if<Gap>(&event.detail);
             gap != nullptr && relay_.is_command_route(event.peer)) {
    operator_commands_.missed += gap->count;
  }
  relay_.handle_event(session.role, event);
}

SendResult GatewayService::send_batch(PeerId robot, Batch batch, const SendOptions& options) {
  if (relay_.is_channel_open(robot, options.channel)) {
    return gateway_->send_batch(robot, batch, options);
  }
  // A leased robot would discard the batch.
  gateway_->record_event(robot, make_refusal_record(RefusalReason::not_lease_holder, batch.size()));
  return ports_.reject_without_lease(robot, batch);
}

GatewayService::Session& GatewayService::find_or_create_session(PeerId peer) {
  const auto [entry, is_new] = sessions_.try_emplace(peer);
  Session& session = entry->second;
  if (is_new) {
    const Peer& identity = *gateway_->get_peer(peer);
    session.name = get_qualified_name(identity);
    session.role = identity.role;
    session_order_.emplace(session.name, peer);
  }
  return session;
}

GatewayService::SessionOrder::iterator GatewayService::remove_session(
    SessionOrder::iterator entry) {
  add_counters(other_counters_, ports_.remove_peer(entry->second));
  sessions_.erase(entry->second);
  revoked_sessions_.erase(*entry);
  return session_order_.erase(entry);
}

}  // namespace mpdgram::daemon
