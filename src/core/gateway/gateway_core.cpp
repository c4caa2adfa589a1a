#include "core/gateway/gateway_core.h"

#include "base/datagram_counters.h"
#include "core/connection/path_name.h"
#include "core/endpoint/basic_core.h"
#include "core/gateway/gateway_list_publisher.h"
#include "core/gateway/listener.h"

namespace mpdgram::gateway {
namespace {

/// How long robots have to move elsewhere before a closing gateway ends their connections.
constexpr Duration kDrainTimeout = std::chrono::seconds{4};
/// Operators, and robots that are about to leave, get this much longer. A move may wait for a
/// message.
constexpr Duration kDepartureExtension = std::chrono::seconds{1};

class GatewayCoreImpl final : public endpoint::BasicCore<GatewayCore> {
 public:
  GatewayCoreImpl(const GatewayCoreConfig& config, SharedPeerDirectory directory,
                  RandomSource& random)
      : BasicCore(random, config.policy.stated_clock_error),
        robots_(std::move(directory)),
        publisher_(derive_public_key(config.private_keys.front()), robots_, random),
        load_(get_load_monitor(), get_sessions(), random),
        monitors_(config.monitors ? config.monitors : std::make_shared<SharedMonitors>()),
        rebalancer_(get_sessions(), load_, *monitors_, config.worker_count),
        listener_(config, robots_, get_sessions(), load_, rebalancer_, publisher_, random) {}

  void handle_packet(TimePoint now, const ReceivedPacket& packet) override {
    load_.sample_socket_delay(now, packet.arrival_time);
    const auto view = wire::parse_packet(packet.bytes);
    if (!view) [[unlikely]] {
      count_drop(DropReason::malformed);
    } else if (const endpoint::Session* session = get_sessions().handle_packet(now, packet, *view);
               session == nullptr) {
      count_drop(listener_.handle_packet(now, packet, *view));
    } else if (session->is_activated_by_peer()) {
      activate_standby(now, robots_.find_or_create_record(session->get_peer()));
    } else if (session->get_service_meter().is_update_due(now) && session->is_active() &&
               !session->is_operator()) {
      get_sessions().modify_session(now, session->get_id(), [&](endpoint::Session& robot_session) {
        monitors_->services.assess_session(now, robot_session, is_log_failing(now));
      });
    } else {
      rebalancer_.observe_session(now, *session);
    }
  }

  void prefetch_state(const ReceivedPacket& packet) override {
    get_sessions().prefetch_state(packet.bytes);
  }

  void handle_timeout(TimePoint now) override {
    handle_session_timeouts(now);
    load_.handle_timeout(now);
    listener_.handle_timeout(now, get_counters());
    for (const PeerId holder : robots_.get_holders().take_ended_holders(now)) {
      revoke_peer(now, holder);
    }
    robots_.remove_idle_holders(now, get_sessions());
    if (!is_closing()) {
      rebalancer_.handle_timeout(now);
    } else if (now >= drain_deadline_) {
      const bool is_final = std::exchange(is_drain_extended_, true);
      drain_deadline_ = is_final ? kNever : now + kDepartureExtension;
      get_sessions().modify_in_slices(now, [is_final](TimePoint time, endpoint::Session& session) {
        const bool may_carry_move =
            session.is_operator() ||
            session.get_connection().get_move_intent() >= wire::MoveIntent::leave;
        if (is_final || !may_carry_move) {
          session.close(time, ResetReason::drained);
        }
      });
    }
  }

  std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer) override {
    auto transmit = get_sessions().poll_transmit(now, buffer);
    transmit = transmit ? transmit : listener_.poll_transmit(buffer);
    return transmit ? transmit : publisher_.poll_transmit(buffer);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min({BasicCore::get_next_timeout(), load_.get_next_timeout(),
                     listener_.get_next_timeout(), robots_.get_holders().get_next_timeout(),
                     is_closing() ? drain_deadline_ : rebalancer_.get_next_timeout()});
  }

  SendResult send_batch(TimePoint now, PeerId robot, Batch batch,
                        const SendOptions& options) override {
    if (!robots_.contains(robot)) {
      count_refusals(RefusalReason::invalid_argument, batch.size());
      return tl::unexpected{Refusal{RefusalReason::invalid_argument}};
    }
    return send_to(now, robots_.find_or_create_record(robot).destination, batch, options);
  }

  [[nodiscard]] SendRate get_send_rate(TimePoint now, PeerId robot) const override {
    return robots_.contains(robot) ? get_rate_to(now, robots_[robot].destination) : SendRate{};
  }

  [[nodiscard]] bool has_standby(PeerId robot) const override {
    const endpoint::Session* standby =
        robots_.contains(robot) ? get_sessions().find_session(robots_[robot].standby_id) : nullptr;
    return standby != nullptr &&
           standby->get_connection().get_move_intent() == wire::MoveIntent::activate;
  }

  [[nodiscard]] bool has_duplicate(TimePoint now, PeerId robot) const override {
    const endpoint::Session* session =
        get_sessions().find_session(robots_[robot].destination.connection_id);
    return session != nullptr && session->get_duplicate_detector().has_duplicate(now);
  }

  [[nodiscard]] bool has_any_standby(PeerId robot) const override {
    return get_sessions().find_session(robots_[robot].standby_id) != nullptr;
  }

  std::set<PeerId> take_arrived_peers() override { return listener_.take_arrived_peers(); }

  bool set_read_channels(TimePoint now, PeerId robot, const ChannelSet& channels,
                         const ChannelSet& new_channels) override {
    const ConnectionId id = robots_[robot].destination.connection_id;
    const endpoint::Session* current = get_sessions().find_session(id);
    return current != nullptr &&
           (!current->has_announced_channels(channels) || (channels & new_channels).any()) &&
           get_sessions().modify_session(now, id, [&](endpoint::Session& session) {
             session.announce_read_channels(now, channels, new_channels);
           });
  }

  [[nodiscard]] bool has_left(PeerId robot) const override {
    const endpoint::Session* session =
        get_sessions().find_session(robots_[robot].destination.connection_id);
    return session != nullptr && session->has_taken_last_datagram();
  }

  std::set<PeerId> take_waiting_robots() override { return std::exchange(get_waiting_peers(), {}); }

  [[nodiscard]] wire::Capabilities get_peer_capabilities(PeerId peer) const override {
    const endpoint::Session* session =
        get_sessions().find_session(robots_[peer].destination.connection_id);
    return session != nullptr ? session->get_connection().get_peer_capabilities()
                              : wire::Capabilities{};
  }

  [[nodiscard]] bool has_queued_datagrams(PeerId robot) const override {
    const endpoint::Session* session =
        get_sessions().find_session(robots_[robot].destination.connection_id);
    return session != nullptr && session->get_connection().get_transfer().has_queued_datagrams();
  }

  void set_downlink_source(TimePoint now, PeerId robot, DownlinkSource source) override {
    get_sessions().modify_session(
        now, robots_[robot].destination.connection_id,
        [&](endpoint::Session& session) { session.set_downlink_source(source); });
  }

  void set_subscriber_count(TimePoint now, PeerId robot, std::size_t count) override {
    get_sessions().modify_session(now, robots_[robot].destination.connection_id,
                                  [&](endpoint::Session& session) {
                                    session.get_traffic_meter().set_subscriber_count(count);
                                  });
  }

  void set_application_channels(TimePoint now, PeerId robot, const ChannelSet& channels) override {
    get_sessions().modify_session(
        now, robots_[robot].destination.connection_id,
        [&](endpoint::Session& session) { session.set_application_channels(channels); });
  }

  [[nodiscard]] std::size_t get_worker_index(PeerId robot) const override {
    return listener_.get_worker_index(robot);
  }

  void announce_operator(TimePoint now, PeerId robot, const wire::OperatorNotice& notice) override {
    listener_.set_searched(robot, notice.presence == OperatorPresence::searching);
    get_sessions().modify_session(now, robots_[robot].standby_id, [&](endpoint::Session& session) {
      session.announce_operator(now, notice);
    });
    get_sessions().modify_session(
        now, robots_[robot].destination.connection_id, [&](endpoint::Session& session) {
          session.announce_operator(now, {.observer_count = notice.observer_count});
        });
  }

  void list_readable_peers(std::vector<PeerId>& peers) const override {
    get_sessions().list_readable_peers(peers);
  }

  [[nodiscard]] std::optional<PeerId> find_robot(std::string_view name) const override {
    return robots_.find_by_name(name);
  }

  [[nodiscard]] const Peer* get_peer(PeerId peer) const override {
    return robots_.contains(peer) ? &robots_.get_identity(peer) : nullptr;
  }

  Result<void> set_profile(TimePoint now, PeerId robot, Profile profile) override {
    return modify_robot_session(now, robot, [&](endpoint::Session& session) {
      session.get_connection().set_profile(now, profile);
    });
  }

  Result<void> set_weight(TimePoint now, PeerId robot, unsigned weight) override {
    return endpoint::validate_weight(weight).and_then([&] {
      return modify_robot_session(now, robot, [&](endpoint::Session& session) {
        session.get_connection().set_weight(now, static_cast<std::uint8_t>(weight));
      });
    });
  }

  Result<void> set_robots(TimePoint now, const std::vector<Peer>& robots) override {
    return robots_.get_directory().replace_peers(robots).map([&](const SharedPeerDirectory& next) {
      change_peers(now, next, next->list_changes(robots_.get_directory()));
    });
  }

  void change_peers(TimePoint now, const SharedPeerDirectory& directory,
                    std::span<const PeerChange> changes) override {
    robots_.set_directory(directory);
    for (const PeerChange& change : changes) {
      robots_.apply_change(change);
      if (!change.is_authorized) {
        revoke_peer(now, change.peer);
      }
    }
  }

  void set_credential_verifier(TimePoint now, SharedCredentialVerifier verifier) override {
    robots_.get_holders().set_verifier(now, std::move(verifier));
  }

  [[nodiscard]] const Grant* find_grant(TimePoint now, PeerId peer) const override {
    return robots_.get_holders().find_grant(peer, now);
  }

  GrantError renew_grant(TimePoint now, PeerId peer, Payload credential) override {
    const Grant* const previous = find_grant(now, peer);
    if (previous == nullptr) {
      return GrantError::expired;
    }
    const auto grant =
        robots_.get_holders().verify_credential(credential, robots_.get_identity(peer).public_key);
    if (!grant) {
      return grant.error();
    }
    if (grant->name == previous->name) {
      robots_.get_holders().set_grant(now, peer, *grant);
    } else {
      revoke_peer(now, peer);  // Its next handshake makes it another peer.
    }
    return GrantError::none;
  }

  void publish_gateway_list(TimePoint now, const membership::SignedList& list) override {
    publisher_.set_list(list);
    get_sessions().modify_in_slices(now, [this](TimePoint /*now*/, endpoint::Session& session) {
      publisher_.announce_list(session);
    });
  }

  [[nodiscard]] Statistics get_statistics(TimePoint now) const override {
    Statistics statistics = BasicCore::get_statistics(now);
    complete_totals(statistics);
    for (ConnectionStatistics& connection : statistics.connections) {
      publisher_.complete_statistics(connection);
    }
    return statistics;
  }

  std::optional<ConnectionStatistics> sample_statistics(TimePoint now, PeerId robot) override {
    auto statistics =
        get_sessions().sample_statistics(now, robots_[robot].destination.connection_id);
    if (statistics) {
      publisher_.complete_statistics(*statistics);
    }
    return statistics;
  }

  void set_readiness(TimePoint now, const ChannelReadiness& readiness) override {
    monitors_->services.set_readiness(now, readiness);
  }

  [[nodiscard]] ServiceStates get_service_states() const override {
    ServiceStates states = monitors_->services.get_states();
    monitors_->losses[0].add_state(wire::kUplinkService, states);
    monitors_->losses[1].add_state(wire::kDownlinkService, states);
    return states;
  }

  [[nodiscard]] Statistics get_sampled_totals() const override {
    Statistics totals = get_finished_totals();
    add_counters(totals.datagrams, get_sessions().get_sampled_counters());
    complete_totals(totals);
    return totals;
  }

  [[nodiscard]] RobotCounters get_robot_totals() const override {
    RobotCounters totals = get_sessions().get_robot_totals();
    totals.list_query_count = publisher_.get_query_count();
    totals.discard_count = get_discard_count();
    return totals;
  }

  [[nodiscard]] wire::GatewayListId get_robot_list_id(PeerId robot) const override {
    const endpoint::Session* session =
        get_sessions().find_session(robots_[robot].destination.connection_id);
    return session == nullptr
               ? wire::GatewayListId{}
               : session->get_connection().get_gateway_list_exchange().get_robot_list_id().value_or(
                     wire::GatewayListId{});
  }

  [[nodiscard]] DatagramCounters get_reported_counters(PeerId robot) const override {
    const endpoint::Session* session =
        get_sessions().find_session(robots_[robot].destination.connection_id);
    return session == nullptr
               ? DatagramCounters{}
               : endpoint::to_counters(session->get_connection().get_health_report());
  }

  [[nodiscard]] std::vector<std::string> list_unjoined_paths(PeerId robot) const override {
    const endpoint::Session* session =
        get_sessions().find_session(robots_[robot].destination.connection_id);
    return session == nullptr
               ? std::vector<std::string>{}
               : connection::list_unjoined_paths(session->get_connection().get_health_report());
  }

  void close(TimePoint now) override {
    if (is_closing()) {
      return;
    }
    begin_closing();
    listener_.stop_accepting();
    drain_deadline_ = now + kDrainTimeout;
    get_sessions().modify_in_slices(now, [](TimePoint time, endpoint::Session& session) {
      session.get_connection().send_message(time, wire::MoveRequest{wire::MoveCause::drain});
    });
  }

  void abort(TimePoint now) override {
    begin_closing();
    listener_.stop_accepting();
    abort_sessions(now);
  }

 private:
  void complete_totals(Statistics& totals) const {
    totals.gateway_list_version = publisher_.get_list_id().version;
    totals.throttled_connections = load_.get_throttled_count();
  }

  void revoke_peer(TimePoint now, PeerId peer) {
    listener_.cancel_handshake(peer);
    for (const ConnectionId id :
         {robots_[peer].destination.connection_id, robots_[peer].standby_id}) {
      get_sessions().abort_session(now, id, ResetReason::revoked);
    }
  }

  void activate_standby(TimePoint now, RobotRecord& robot) {
    const ConnectionId id = std::exchange(robot.standby_id, {});
    get_sessions().abort_session(now, std::exchange(robot.destination.connection_id, id),
                                 ResetReason::superseded);
    get_sessions().modify_session(now, id,
                                  [&](endpoint::Session& session) { session.activate(now); });
  }

  template <typename Operation>
  Result<void> modify_robot_session(TimePoint now, PeerId robot, Operation operation) {
    if (!robots_.contains(robot)) {
      return make_error(ErrorCode::not_found, "no robot has the PeerId {}",
                        static_cast<std::uint32_t>(robot));
    }
    if (!get_sessions().modify_session(now, robots_[robot].destination.connection_id, operation)) {
      return make_error(ErrorCode::not_connected, "the robot '{}' is not connected",
                        robots_.get_identity(robot).name);
    }
    return {};
  }

  RobotRegistry robots_;
  GatewayListPublisher publisher_;
  load::LoadController load_;
  std::shared_ptr<SharedMonitors> monitors_;
  Rebalancer rebalancer_;
  Listener listener_;
  TimePoint drain_deadline_ = kNever;
  bool is_drain_extended_ = false;
};

Result<void> validate_config(const GatewayCoreConfig& config) {
  if (config.private_keys.empty()) {
    return make_error("a gateway needs a private key");
  }
  if (config.max_connections == 0) {
    return make_error("max_connections must be at least 1");
  }
  if (config.worker_index >= config.worker_count || config.worker_count > kMaxWorkerCount) {
    return make_error("invalid worker {} of {}: a gateway has 1 to {} workers", config.worker_index,
                      config.worker_count, kMaxWorkerCount);
  }
  for (const PrivateKey& key : config.private_keys) {
    if (auto result = endpoint::validate_private_key(key); !result) {
      return result;
    }
  }
  return endpoint::validate_policy(config.policy);
}

}  // namespace

Result<std::unique_ptr<GatewayCore>> make_gateway_core(TimePoint /*now*/,
                                                       const GatewayCoreConfig& config,
                                                       RandomSource& random) {
  if (auto result = validate_config(config); !result) {
    return tl::unexpected{result.error()};
  }
  const Result<SharedPeerDirectory> directory =
      config.directory ? config.directory : PeerDirectory{}.replace_peers(config.robots);
  return directory.map([&](const SharedPeerDirectory& peers) -> std::unique_ptr<GatewayCore> {
    return std::make_unique<GatewayCoreImpl>(config, peers, random);
  });
}

}  // namespace mpdgram::gateway
