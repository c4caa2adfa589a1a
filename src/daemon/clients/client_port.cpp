#include "daemon/clients/client_port.h"

#include <algorithm>
#include <set>

#include <absl/container/inlined_vector.h>

#include "base/error.h"
#include "base/prefetch.h"
#include "daemon/clients/client_session.h"
#include "daemon/clients/peer_summary.h"
#include "daemon/clients/rate_allocator.h"
#include "daemon/common/channel_ids.h"
#include "daemon/common/logging.h"
#include "daemon/ports/port_token.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

/// How often a worker looks for taken claims and for space in a socket. Notifications from the
/// client would double the worker's wake-ups, and a confirmation waits longer for the log anyway.
constexpr Duration kSessionPollInterval = std::chrono::milliseconds{4};
/// On a gateway, each worker would otherwise wake each client at every pass of its event loop.
constexpr Duration kGatewayWriteInterval = std::chrono::milliseconds{2};
/// Waking a client costs as much as several datagrams. Without urgent traffic, a busy gateway
/// therefore collects its output for this long, or up to this many bytes
/// (journal/shared-threads.md).
constexpr Duration kRelaxedWriteInterval = std::chrono::milliseconds{8};
constexpr std::size_t kFullBatchSize = std::size_t{64} << 10U;
/// Enough reads for a client's full socket. Only a flood reaches this limit.
constexpr int kMaxDrainReadCount = 32;

class ClientPort final : public ApplicationPort {
 public:
  ClientPort(PortSet& ports, std::shared_ptr<ClientMailbox> mailbox, ipc::PeerKind peer_kind,
             PeerResolver resolve_peer, DaemonControl* control, io::Poller poller, io::Timer timer)
      : ports_(ports),
        mailbox_(std::move(mailbox)),
        resolve_peer_(std::move(resolve_peer)),
        control_(control != nullptr ? *control : refusing_control_),
        is_gateway_(peer_kind == ipc::PeerKind::robots),
        poller_(std::move(poller)),
        timer_(std::move(timer)),
        context_{ports, is_gateway_ ? kGatewayWriteInterval : Duration::zero()} {
    if (!ipc::has_many_peers(peer_kind)) {
      // A robot has no gateway yet.
      peers_[kOnlyPeer].identity =
          peer_kind == ipc::PeerKind::gateways ? Peer{} : resolve_peer_(kOnlyPeer);
    }
  }

  Result<void> add_descriptors() {
    return check_all(poller_.add_descriptor(mailbox_->get_descriptor(), kAttachToken),
                     poller_.add_descriptor(timer_.get_descriptor(), kPollToken));
  }

  [[nodiscard]] int get_descriptor() const override { return poller_.get_descriptor(); }

  void handle_readable() override {
    for (const std::uint64_t token : poller_.wait_for_events(Duration::zero())) {
      if (token == kAttachToken) {
        std::ranges::for_each(mailbox_->take_messages(),
                              [this](const auto& link) { add_session(std::move(*link)); });
      } else if (token == kPollToken) {
        timer_state_ = TimerState::expired;
      } else {
        read_requests(token, sessions_.at(token));
      }
    }
    flush();
  }

  void offer_pending_input() override {
    for (auto& [client, session] : sessions_) {
      // The rest of such a client's requests follow the one that has caused this call.
      const bool is_inside_request = std::ranges::count(reading_clients_, client) > 0;
      for (int count = 0;
           !is_inside_request && count < kMaxDrainReadCount && read_requests(client, session);
           ++count) {
      }
    }
  }

  [[nodiscard]] ChannelSet get_read_channels(PeerId peer) const override {
    const Routes* const routes = find_routes(peer);
    return routes != nullptr ? routes->channels : ChannelSet{};
  }

  [[nodiscard]] std::uint64_t get_reader_version() const override {
    return context_.routing_version;
  }

  [[nodiscard]] ChannelSet take_new_readers(PeerId peer) override {
    const auto entry = peers_.find(peer);
    return entry != peers_.end() ? std::exchange(entry->second.new_channels, {}) : ChannelSet{};
  }

  void add_readiness(ChannelReadiness& readiness) override {
    for (const auto& [client, session] : sessions_) {
      const ChannelSet channels = session.has_all_peers() ? session.get_channels() : ChannelSet{};
      readiness.expected |= channels;
      readiness.ready |= session.get_record()->is_stalled() ? ChannelSet{} : channels;
    }
  }

  void prefetch_peers(std::span<const PeerId> peers) const override {
    for (const PeerId id : peers) {
      if (const auto peer = peers_.find(id); peer != peers_.end()) {
        prefetch_object(peer->second.routes);
        if (const auto position = context_.positions.find({id, peer->second.latest_epoch});
            position != context_.positions.end()) {
          prefetch_object(position->second);
        }
      }
    }
  }

  void write_delivery(const Delivery& delivery, std::string_view /*peer_name*/) override {
    const Routes& routes = *find_routes(delivery.peer);
    if (routes.suspended_channels[delivery.channel]) {
      ports_.get_counters(delivery.peer).count_drops(ChannelDropReason::application_stalled);
    }
    for (ClientSession* session : routes.receivers) {
      if (session->get_channels()[delivery.channel]) {
        session->write_delivery(delivery);
      }
    }
    advance_position(delivery.peer, delivery.epoch, delivery.sequence, 1);
  }

  void skip_delivery(const Delivery& delivery) override {
    advance_position(delivery.peer, delivery.epoch, delivery.sequence, 1);
  }

  void handle_event(const Event& event, std::string_view /*peer_name*/) override {
    const auto [entry, is_new] = peers_.try_emplace(event.peer);
    PeerState& peer = entry->second;
    if (is_new || std::holds_alternative<Connected>(event.detail) ||
        std::holds_alternative<Rejected>(event.detail)) {
      peer.identity = resolve_peer_(event.peer);
      for (auto& [client, session] : sessions_) {
        session.add_peer(event.peer, peer.identity);
      }
      peer.routes.version = 0;
    }
    if (std::holds_alternative<Connected>(event.detail)) {
      peer.latest_epoch = event.epoch;
    }
    if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
      write_to_sender(event, *report);
      return;
    }
    if (const auto* hint = std::get_if<LossHint>(&event.detail)) {
      write_to_sender(event, *hint);
      return;
    }
    peer.summary.handle_event(event, peer.identity);
    for (auto& [client, session] : sessions_) {
      session.write_event(event);
    }
    if (const auto* gap = std::get_if<Gap>(&event.detail)) {
      advance_position(event.peer, event.epoch, gap->first_sequence, gap->count);
    } else if (std::holds_alternative<Reset>(event.detail)) {
      context_.positions.erase({event.peer, event.epoch});
      start_positions_.erase({event.peer, event.epoch});
    }
  }

  void record_transmission(SendToken token, const DatagramPosition& position) override {
    if (const auto [session, send_id] = find_sender(token); session != nullptr) {
      session->get_transmissions().add_entry(send_id, position);
    }
  }

  void withdraw_confirmed_copies(const std::set<PeerId>& peers) override {
    for (auto& [client, session] : sessions_) {
      session.withdraw_confirmed_copies(peers);
    }
  }

  void flush() override {
    const TimePoint now = io::read_host_time();
    bool is_waiting = false;
    for (auto entry = sessions_.begin(); entry != sessions_.end();) {
      ClientSession& session = entry->second;
      if (!ports_.is_ticking() || session.is_write_urgent()) {
        session.flush(now);
      }
      is_waiting |= !ports_.is_ticking() && session.is_waiting();
      entry = session.has_ended() ? sessions_.erase(entry) : std::next(entry);
    }
    if (timer_state_ == TimerState::expired || (is_waiting && timer_state_ == TimerState::idle)) {
      timer_.set_expiry(now, is_waiting ? now + kSessionPollInterval : kNever);
      timer_state_ = is_waiting ? TimerState::armed : TimerState::idle;
    }
  }

  void list_deferred_writes(TimePoint now, std::vector<DeferredWrite*>& writes) override {
    const bool is_relaxed = ports_.get_tick_mode() == endpoint::TickMode::relaxed;
    const bool is_batch_complete = !is_relaxed || now >= context_.batch_end_time;
    if (is_batch_complete) {
      context_.batch_end_time = is_relaxed ? get_next_multiple(now, kRelaxedWriteInterval) : now;
    }
    for (auto& [client, session] : sessions_) {
      if (session.is_write_due(now) && session.is_waiting() &&
          (is_batch_complete || session.get_stream().get_backlog_size() >= kFullBatchSize)) {
        writes.push_back(&session);
      }
    }
  }

  void remove_peer(PeerId peer) override {
    peers_.erase(peer);
    for (auto& [client, session] : sessions_) {
      session.remove_peer(peer);
    }
  }

  void append_clients(std::vector<ClientSnapshot>& clients) const override {
    for (const auto& [client, session] : sessions_) {
      clients.push_back(session.get_snapshot());
    }
  }

 private:
  // A greater token is a ClientId.
  static constexpr std::uint64_t kAttachToken = 0;
  static constexpr std::uint64_t kPollToken = 1;

  enum class TimerState : std::uint8_t { idle, armed, expired };

  /// Where the datagrams of one peer go.
  struct Routes {
    std::uint64_t version = 0;      ///< SessionContext::routing_version when it was built.
    ChannelSet channels;            ///< Of all sessions that see the peer.
    ChannelSet suspended_channels;  ///< Of those that are suspended.
    absl::InlinedVector<ClientSession*, 2> receivers;  ///< Those that are not.
  };

  struct PeerState {
    Epoch latest_epoch = 0;  ///< Of a Connected event. It is only a hint for prefetch_peers.
    mutable Routes routes;
    Peer identity;
    PeerSummary summary;
    RateAllocator rates;
    ChannelSet new_channels;  ///< See take_new_readers.
  };

  [[nodiscard]] const Routes* find_routes(PeerId peer) const {
    const auto entry = sessions_.empty() ? peers_.end() : peers_.find(peer);
    if (entry == peers_.end()) {
      return nullptr;
    }
    Routes& routes = entry->second.routes;
    if (routes.version != context_.routing_version) {
      routes.version = context_.routing_version;
      routes.channels = routes.suspended_channels = {};
      routes.receivers.clear();
      for (auto& [client, session] : sessions_) {
        const ChannelSet channels = session.has_peer(peer) ? session.get_channels() : ChannelSet{};
        routes.channels |= channels;
        if (session.is_suspended()) {
          routes.suspended_channels |= channels;
        } else if (channels.any()) {
          routes.receivers.push_back(&session);
        }
      }
      routes.channels.reset(kReservedChannel);
    }
    return &routes;
  }

  void advance_position(PeerId peer, Epoch epoch, SequenceNumber first_sequence,
                        std::uint64_t count) {
    const auto [position, is_new] = context_.positions.try_emplace({peer, epoch});
    position->second = std::max(position->second, first_sequence + count);
    if (is_new) {
      start_positions_[position->first] = first_sequence;
    }
  }

  /// Reuses an identifier only after all others, when no outcome of its last owner can remain.
  ClientId allocate_client_id() {
    do {
      latest_client_ = std::max((latest_client_ + 1) % PortToken::kSenderCount, kPollToken + 1);
    } while (sessions_.contains(latest_client_));
    return latest_client_;
  }

  void add_session(ClientLink link) {
    const auto record = link.record;
    const ClientId client = allocate_client_id();
    auto claims = ipc::ClaimTable::map_memory(link.descriptors.claim_memory);
    auto registration = poller_.register_descriptor(link.descriptors.socket.get(), client);
    auto transmissions = ipc::TransmissionTable::map_memory(link.descriptors.claim_memory);
    if (const auto result = check_all(claims, registration, transmissions)) {
      sessions_.try_emplace(client, std::move(link), std::move(*claims), context_,
                            std::move(*registration), std::move(*transmissions));
    } else {
      log_message(LogLevel::error, "{}: {}", record->name, result.error().message);
    }
  }

  /// Returns true if more requests may be waiting.
  bool read_requests(ClientId client, ClientSession& session) {
    reading_clients_.push_back(client);
    const bool has_more = session.get_stream().read_messages<ipc::ClientMessage>(
        [&](const auto& request) { handle_request(client, session, request); });
    reading_clients_.pop_back();
    return has_more;
  }

  void handle_request(ClientId /*client*/, ClientSession& session,
                      const ipc::Subscription& subscription) {
    if (!session.set_subscription(subscription)) {
      return;
    }
    for (auto& [peer, state] : peers_) {
      session.add_peer(peer, state.identity);
      if (is_gateway_ && state.summary.is_leased() && session.has_peer(peer)) {
        state.new_channels |= session.get_channels();
      }
      for (const auto& [event, identity] : state.summary.get_entries()) {
        const bool is_connected_event = std::holds_alternative<Connected>(event.detail);
        if (is_connected_event) {
          session.add_peer(peer, identity);
        }
        session.write_event(event);
        // A client that attaches again has missed these. One that is being opened ignores the Gap.
        if (const auto position = context_.positions.find({peer, event.epoch});
            is_connected_event && position != context_.positions.end() &&
            session.get_channels().any()) {
          const SequenceNumber start = start_positions_.at(position->first);
          session.write_event({peer, event.epoch, Gap{start, position->second - start}});
        }
      }
    }
    session.write_reply(ipc::SubscriptionReply{});
  }

  void handle_request(ClientId client, ClientSession& session, const ipc::SendRequest& request) {
    session.set_latest_send_id(request.first_send_id);
    const auto refusal_reason =
        session.has_peer(request.peer) ? send_batch(client, request) : RefusalReason::not_connected;
    if (!refusal_reason) {
      session.get_record()->sent_count += request.payloads.size();
    } else if (refusal_reason == RefusalReason::would_block) {
      session.await_writable(request.peer);
    }
    session.write_reply(ipc::SendReply{request.first_send_id, request.payloads.size(),
                                       !refusal_reason, refusal_reason.value_or(RefusalReason{})});
  }

  void handle_request(ClientId client, ClientSession& session, const ipc::RateRequest& request) {
    session.write_reply(ipc::RateReply{
        request, session.has_peer(request.peer) ? allocate_rate(client, request) : SendRate{}});
  }

  /// A change of the lease follows what any application has written before it. That input may have
  /// further changes, which keep the order in which they were read.
  void handle_request(ClientId /*client*/, ClientSession& session,
                      const ipc::AccessRequest& request) {
    if (request.action == ipc::AccessAction::observe ||
        request.action == ipc::AccessAction::unobserve) {
      change_access(session, request);
      return;
    }
    lease_requests_.emplace_back(&session, &request);
    ports_.offer_pending_input();
    for (const auto& [requester, lease_request] : std::exchange(lease_requests_, {})) {
      change_access(*requester, *lease_request);
    }
  }

  void change_access(ClientSession& session, const ipc::AccessRequest& request) {
    const bool starts_access = request.action == ipc::AccessAction::acquire_lease ||
                               request.action == ipc::AccessAction::observe;
    write_result(session,
                 starts_access && io::read_host_time() > request.deadline
                     ? make_error(ErrorCode::not_connected, "the daemon read the request too late")
                     : control_.change_access(request.action, request.robot_name));
  }

  void handle_request(ClientId /*client*/, ClientSession& session, const ipc::PathHint& hint) {
    write_result(session, control_.apply_path_hint(hint));
  }

  static void write_result(ClientSession& session, const Result<void>& result) {
    session.write_reply(ipc::ControlReply{result ? std::nullopt : std::optional{result.error()}});
  }

  std::optional<RefusalReason> send_batch(ClientId client, const ipc::SendRequest& request) {
    const ipc::BatchOptions& options = request.options;
    if (options.channel == kControlChannel) {
      return RefusalReason::invalid_argument;
    }
    ports_.get_counters(request.peer).received += request.payloads.size();
    const std::uint64_t previous_byte_count = ports_.get_sent_byte_count(request.peer);
    const SendResult result = ports_.send_batch(
        request.peer, request.payloads,
        {options.channel, options.priority, options.lifetime, options.capture_time,
         encode_token({PortKind::client, client, request.first_send_id}), options.subchannel});
    if (!result) {
      return result.error().reason;
    }
    peers_.at(request.peer)
        .rates.count_sent_bytes(client,
                                ports_.get_sent_byte_count(request.peer) - previous_byte_count);
    return std::nullopt;
  }

  SendRate allocate_rate(ClientId client, const ipc::RateRequest& request) {
    SendRate rate = ports_.get_send_rate(request.peer);
    if (request.max_bits_per_second > 0) {
      const TimePoint now = io::read_host_time();
      RateAllocator& rates = peers_.at(request.peer).rates;
      rates.measure_other_traffic(now, ports_.get_sent_byte_count(request.peer));
      rates.set_demand(now, client, request.max_bits_per_second);
      rate.bits_per_second = rates.get_share(client, rate.bits_per_second);
    }
    return rate;
  }

  /// Returns the session that sent the datagram with `token`, or null, and the client's SendId.
  [[nodiscard]] std::pair<ClientSession*, SendId> find_sender(SendToken token) {
    const PortToken origin = decode_token(token);
    const auto entry =
        origin.kind == PortKind::client ? sessions_.find(origin.sender) : sessions_.end();
    if (entry == sessions_.end()) {
      return {nullptr, 0};
    }
    return {&entry->second, decode_token(token, entry->second.get_latest_send_id()).index};
  }

  /// Passes `detail`, a range of datagrams, to the client that sent them, with its SendId values.
  template <typename Detail>
  void write_to_sender(const Event& event, Detail detail) {
    if (const auto [session, send_id] = find_sender(std::exchange(detail.first_token, 0));
        session != nullptr) {
      detail.first_send_id = send_id;
      session->write_event({event.peer, event.epoch, detail});
    }
  }

  PortSet& ports_;
  std::shared_ptr<ClientMailbox> mailbox_;  ///< Keeps the listener running.
  PeerResolver resolve_peer_;
  DaemonControl refusing_control_;
  DaemonControl& control_;
  bool is_gateway_;
  io::Poller poller_;
  io::Timer timer_;
  TimerState timer_state_ = TimerState::idle;
  absl::node_hash_map<PeerId, PeerState> peers_;
  SessionContext context_;
  /// The first sequence number of each connection in `context_.positions`. An operator's daemon can
  /// continue a connection of which its predecessor has delivered the earlier ones.
  ConnectionPositions start_positions_;
  mutable std::map<ClientId, ClientSession> sessions_;  ///< Mutable for the cache of `Routes`.
  ClientId latest_client_ = 0;
  // Both are empty outside read_requests.
  std::vector<ClientId> reading_clients_;
  std::vector<std::pair<ClientSession*, const ipc::AccessRequest*>> lease_requests_;
};

}  // namespace

Result<void> add_client_port(PortSet& ports, const std::filesystem::path& socket_path,
                             ipc::PeerKind peer_kind, PeerResolver resolve_peer,
                             DaemonControl* control) {
  return ClientListener::open(socket_path, 1, peer_kind).and_then([&](const auto& listener) {
    return add_client_port(ports,
                           std::shared_ptr<ClientMailbox>{listener, &listener->get_mailbox(0)},
                           peer_kind, std::move(resolve_peer), control);
  });
}

Result<void> add_client_port(PortSet& ports, std::shared_ptr<ClientListener> listener,
                             std::size_t worker_index, const Endpoint* gateway) {
  ClientMailbox* const mailbox = &listener->get_mailbox(worker_index);
  return add_client_port(ports, std::shared_ptr<ClientMailbox>{std::move(listener), mailbox},
                         ipc::PeerKind::robots,
                         [gateway](PeerId peer) { return *gateway->get_peer(peer); });
}

Result<void> add_client_port(PortSet& ports, std::shared_ptr<ClientMailbox> mailbox,
                             ipc::PeerKind peer_kind, PeerResolver resolve_peer,
                             DaemonControl* control) {
  auto poller = io::Poller::open();
  auto timer = io::Timer::open();
  return check_all(poller, timer).and_then([&] {
    auto port =
        std::make_unique<ClientPort>(ports, std::move(mailbox), peer_kind, std::move(resolve_peer),
                                     control, std::move(*poller), std::move(*timer));
    return port->add_descriptors().and_then([&] { return ports.add_port(std::move(port)); });
  });
}

}  // namespace mpdgram::daemon
