#include "daemon/clients/client_port.h"

#include <algorithm>

#include "base/error.h"
#include "daemon/clients/client_session.h"
#include "daemon/clients/peer_summary.h"
#include "daemon/clients/rate_allocator.h"
#include "daemon/common/channel_ids.h"
#include "daemon/common/logging.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

/// How often a worker looks for taken claims and for space in a socket. Notifications from the
/// client would double the worker's wake-ups, and a confirmation waits longer for the log anyway.
constexpr Duration kSessionPollInterval = std::chrono::milliseconds{4};

class ClientPort final : public ApplicationPort {
 public:
  ClientPort(PortSet& ports, std::shared_ptr<ClientMailbox> mailbox, const Endpoint* gateway,
             io::Poller poller, io::Timer timer)
      : ports_(ports),
        mailbox_(std::move(mailbox)),
        gateway_(gateway),
        poller_(std::move(poller)),
        timer_(std::move(timer)) {
    if (gateway_ == nullptr) {
      peers_.try_emplace(kOnlyPeer);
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
        ClientSession& session = sessions_.at(token);
        session.get_stream().read_messages<ipc::ClientMessage>(
            [&](const auto& request) { handle_request(token, session, request); });
      }
    }
    flush();
  }

  [[nodiscard]] bool has_channel(PeerId peer, ChannelId channel) const override {
    return std::ranges::any_of(
        sessions_, [&](const auto& entry) { return entry.second.has_channel(peer, channel); });
  }

  void write_delivery(const Delivery& delivery, std::string_view /*peer_name*/) override {
    for (auto& [client, session] : sessions_) {
      if (session.has_channel(delivery.peer, delivery.channel)) {
        session.write_delivery(delivery);
      }
    }
  }

  void handle_event(const Event& event, std::string_view peer_name) override {
    const auto [entry, is_new] = peers_.try_emplace(event.peer);
    PeerState& peer = entry->second;
    if (is_new || (gateway_ == nullptr && std::holds_alternative<Connected>(event.detail))) {
      peer.identity = is_new ? *gateway_->get_peer(event.peer) : Peer{std::string{peer_name}};
      for (auto& [client, session] : sessions_) {
        session.add_peer(event.peer, peer.identity);
      }
    }
    if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
      write_to_senders(peer.sends, event, *report);
      peer.sends.mark_reported(report->first_send_id, report->count);
      return;
    }
    if (const auto* hint = std::get_if<LossHint>(&event.detail)) {
      write_to_senders(peer.sends, event, *hint);
      return;
    }
    peer.summary.handle_event(event);
    for (auto& [client, session] : sessions_) {
      session.write_event(event);
    }
  }

  void flush() override {
    const TimePoint now = io::read_host_time();
    bool is_waiting = false;
    for (auto entry = sessions_.begin(); entry != sessions_.end();) {
      ClientSession& session = entry->second;
      session.flush(now);
      is_waiting |= session.is_waiting();
      entry = session.has_ended() ? sessions_.erase(entry) : std::next(entry);
    }
    if (timer_state_ == TimerState::expired || (is_waiting && timer_state_ == TimerState::idle)) {
      timer_.set_expiry(now, is_waiting ? now + kSessionPollInterval : kNever);
      timer_state_ = is_waiting ? TimerState::armed : TimerState::idle;
    }
  }

  void remove_peer(PeerId peer) override {
    peers_.erase(peer);
    for (auto& [client, session] : sessions_) {
      session.remove_peer(peer);
    }
  }

 private:
  // A greater token is a ClientId.
  static constexpr std::uint64_t kAttachToken = 0;
  static constexpr std::uint64_t kPollToken = 1;

  enum class TimerState : std::uint8_t { idle, armed, expired };

  struct PeerState {
    Peer identity;
    PeerSummary summary;
    SendRegistry sends;
    RateAllocator rates;
  };

  void add_session(ClientLink link) {
    const auto name = link.name;
    const ClientId client = next_client_++;
    auto claims = ipc::ClaimTable::map_memory(link.descriptors.claim_memory);
    const auto result =
        check_all(claims, poller_.add_descriptor(link.descriptors.socket.get(), client));
    if (result) {
      sessions_.try_emplace(client, std::move(link), std::move(*claims), ports_);
    } else {
      log_message(LogLevel::error, "{}: {}", *name, result.error().message);
    }
  }

  void handle_request(ClientId /*client*/, ClientSession& session,
                      const ipc::Subscription& subscription) {
    session.set_subscription(subscription);
    for (const auto& [peer, state] : peers_) {
      session.add_peer(peer, state.identity);
      for (const Event& event : state.summary.get_events()) {
        session.write_event(event);
      }
    }
    session.write_message(ipc::SubscriptionReply{});
  }

  void handle_request(ClientId client, ClientSession& session, const ipc::SendRequest& request) {
    const auto refusal_reason =
        session.has_peer(request.peer) ? send_batch(client, request) : RefusalReason::not_connected;
    if (refusal_reason == RefusalReason::would_block) {
      session.await_writable(request.peer);
    }
    session.write_message(ipc::SendReply{request.first_send_id, request.payloads.size(),
                                         !refusal_reason,
                                         refusal_reason.value_or(RefusalReason{})});
  }

  void handle_request(ClientId client, ClientSession& session, const ipc::RateRequest& request) {
    session.write_message(ipc::RateReply{
        request, session.has_peer(request.peer) ? allocate_rate(client, request) : SendRate{}});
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
        {options.channel, options.priority, options.lifetime, options.capture_time});
    if (!result) {
      return result.error().reason;
    }
    PeerState& peer = peers_.at(request.peer);
    peer.sends.add_sends(io::read_host_time(),
                         {client, request.first_send_id, *result, request.payloads.size()});
    peer.rates.count_sent_bytes(client,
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

  /// Gives each client the part of `detail`, a range of SendId values, that it has sent.
  template <typename Detail>
  void write_to_senders(const SendRegistry& sends, const Event& event, const Detail& detail) {
    sends.visit_sends(detail.first_send_id, detail.count, [&](const ClientSends& part) {
      Detail client_detail = detail;
      client_detail.first_send_id = part.first_client_id;
      client_detail.count = part.count;
      client_detail.first_sequence += part.first_endpoint_id - detail.first_send_id;
      if (const auto session = sessions_.find(part.client); session != sessions_.end()) {
        session->second.write_event({event.peer, event.epoch, client_detail});
      }
    });
  }

  PortSet& ports_;
  std::shared_ptr<ClientMailbox> mailbox_;  ///< Keeps the listener running.
  const Endpoint* gateway_;                 ///< Null for a robot or an operator.
  io::Poller poller_;
  io::Timer timer_;
  TimerState timer_state_ = TimerState::idle;
  absl::node_hash_map<PeerId, PeerState> peers_;
  std::map<ClientId, ClientSession> sessions_;
  ClientId next_client_ = kPollToken + 1;
};

}  // namespace

Result<void> add_client_port(PortSet& ports, const std::filesystem::path& socket_path) {
  return ClientListener::open(socket_path, 1, true).and_then([&](auto listener) {
    return add_client_port(ports, std::move(listener), 0, nullptr);
  });
}

Result<void> add_client_port(PortSet& ports, std::shared_ptr<ClientListener> listener,
                             std::size_t worker_index, const Endpoint* gateway) {
  auto poller = io::Poller::open();
  auto timer = io::Timer::open();
  return check_all(poller, timer).and_then([&] {
    ClientMailbox* const mailbox = &listener->get_mailbox(worker_index);
    auto port = std::make_unique<ClientPort>(
        ports, std::shared_ptr<ClientMailbox>{std::move(listener), mailbox}, gateway,
        std::move(*poller), std::move(*timer));
    return port->add_descriptors().and_then([&] { return ports.add_port(std::move(port)); });
  });
}

}  // namespace mpdgram::daemon
