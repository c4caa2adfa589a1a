#include "core/robot/robot_core.h"

#include <set>

#include "base/duration_math.h"
#include "base/prefetch.h"
#include "core/endpoint/basic_core.h"
#include "core/robot/connector.h"
#include "core/robot/gateway_learner.h"
#include "core/robot/hold_queue.h"

namespace mpdgram::robot {
namespace {

constexpr Duration kMinSleepTime = std::chrono::microseconds{400};

class RobotCoreImpl final : public endpoint::BasicCore<RobotCore> {
 public:
  RobotCoreImpl(TimePoint now, RobotCoreConfig config, RandomSource& random)
      : BasicCore(random, config.policy.stated_clock_error),
        config_(std::move(config)),
        connector_(now, config_, paths_, get_sessions(), get_events(), random),
        learner_(config_, paths_, get_sessions(), random) {
    update_gateways(now);
    get_sessions().set_unconnected_path_lister(
        [this](std::vector<PathStatistics>& paths) { append_unconnected_paths(paths); });
  }

  void handle_packet(TimePoint now, const ReceivedPacket& packet) override {
    const auto view = wire::parse_packet(packet.bytes);
    if (!view) {
      count_drop(DropReason::malformed);
    } else if (get_sessions().handle_packet(now, packet, *view) == nullptr &&
               !learner_.handle_packet(now, packet, *view)) {
      count_drop(connector_.handle_packet(now, packet, *view));
    }
    update_state(now);
  }

  void prefetch_state(const ReceivedPacket& packet) override {
    prefetch_after_sleep(packet.arrival_time);
  }

  void handle_timeout(TimePoint now) override {
    prefetch_after_sleep(now);
    handle_session_timeouts(now);
    connector_.handle_timeout(now);
    learner_.handle_timeout(now);
    release_batches(now);
  }

  std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer) override {
    auto transmit = get_sessions().poll_transmit(now, buffer);
    if (!transmit) {
      // Any call may have changed a session, and this one follows all of them.
      update_state(now);
      transmit = get_sessions().poll_transmit(now, buffer);
    }
    if (auto& queues = get_endpoint_context().local_queues;
        transmit && queues.contains(transmit->route.path)) {
      queues[transmit->route.path].handle_packet_sent(
          now,
          static_cast<double>(transmit->size + get_ip_udp_header_size(transmit->route.remote)));
    }
    transmit = transmit ? transmit : connector_.poll_transmit(now, buffer);
    return transmit ? transmit : learner_.poll_transmit(now, buffer);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min({BasicCore::get_next_timeout(), connector_.get_next_timeout(),
                     learner_.get_next_timeout(),
                     held_.empty() ? kNever : get_next_release_time()});
  }

  SendResult send_batch(TimePoint now, Batch batch, const SendOptions& options) override {
    connector_.get_delay_monitor().record_lifetime(now, options.lifetime);
    prefetch_after_sleep(now);
    if (!connector_.is_moving(now) || get_uplink_hold().is_exempt(options.channel) ||
        send::validate_batch(now, batch, options)) {
      const SendResult result = send_to(now, destination_, batch, options);
      if (result) {
        get_uplink_hold().record_batch(now, options);
      }
      return result;
    }
    const SendId first_send_id = destination_.allocate_send_ids(batch.size());
    if (get_uplink_hold().is_active()) {
      const Handover& handover = connector_.get_handover();
      const TimePoint release_time = get_uplink_hold().predict_release_time(now, options.channel);
      if (!held_.can_admit(now, batch, options, release_time + handover.get_transit_time(),
                           handover.get_old_rate())) {
        const RefusalReason reason = request_writable(now, options.channel)
                                         ? RefusalReason::would_block
                                         : RefusalReason::not_connected;
        offer_batch(now, destination_, first_send_id, batch, options, reason);
        return tl::unexpected{Refusal{reason, first_send_id}};
      }
      admitted_end_ = destination_.next_send_id;
    }
    held_.push_batch(now, first_send_id, batch, options);
    release_batches(now);
    return first_send_id;
  }

  SendResult send_at_once(TimePoint now, Batch batch, const SendOptions& options) override {
    return send_to(now, destination_, batch, options);
  }

  void set_relay_delay(Duration delay) override {
    get_endpoint_context().relay_delay = delay;
    connector_.get_handover().set_relay_delay(delay);
    connector_.get_delay_monitor().set_relay_delay(delay);
  }

  void set_operator_contact(TimePoint now, OperatorContact contact) override {
    connector_.set_operator_contact(now, contact);
  }
  [[nodiscard]] bool awaits_old_applications() const override {
    return connector_.get_handover().awaits_old_applications();
  }
  [[nodiscard]] bool has_old_downlink_ended() const override {
    return connector_.get_handover().has_old_downlink_ended();
  }
  void set_move_permitted(bool is_permitted) override {
    connector_.set_move_permitted(is_permitted);
  }

  [[nodiscard]] wire::Capabilities get_peer_capabilities() const override {
    const endpoint::Session* current = find_current_session();
    return current != nullptr ? current->get_connection().get_peer_capabilities()
                              : wire::Capabilities{};
  }

  [[nodiscard]] bool has_queued_datagrams() const override {
    const endpoint::Session* current = find_current_session();
    return !held_.empty() ||
           (current != nullptr && current->get_connection().get_transfer().has_queued_datagrams());
  }

  [[nodiscard]] SendRate get_send_rate(TimePoint now) const override {
    return get_rate_to(now, destination_);
  }

  void report_loss(TimePoint now, Epoch epoch, SequenceNumber first_sequence,
                   std::uint64_t count) override {
    get_sessions().modify_session(now, destination_.connection_id, [&](endpoint::Session& session) {
      if (session.get_epoch() == epoch) {
        session.get_connection().get_transfer().report_loss(first_sequence, count);
      }
    });
  }

  void set_path(TimePoint now, PathId path_id, const LocalPath& path) override {
    const auto [entry, is_new] = paths_.try_emplace(path_id, path);
    if (!is_new && entry->second == path) {
      return;
    }
    entry->second = path;
    connector_.handle_path_change(now, path_id);
  }

  void report_path_queue(TimePoint now, PathId path_id, std::size_t queued_bytes) override {
    // A gigabyte is as good as a stall, and keeps the predicted delays finite.
    get_endpoint_context().local_queues[path_id].add_report(
        now, std::min(static_cast<double>(queued_bytes), 1e9));
  }

  void remove_path(TimePoint now, PathId path_id) override {
    set_path(now, path_id, {.name = paths_[path_id].name, .link_state = LinkState::down});
    paths_.erase(path_id);
    get_endpoint_context().local_queues.erase(path_id);
  }

  [[nodiscard]] PathReachability get_path_reachability(TimePoint now,
                                                       PathId path_id) const override {
    const endpoint::Session* current = find_current_session();
    if (current == nullptr || !current->is_reachable()) {
      return {};
    }
    return {current->get_peer(), current->get_connection().find_responsive_address(now, path_id),
            connector_.is_search_unanswered(now)};
  }

  std::vector<PathId> take_throttled_paths(TimePoint now) override {
    std::vector<PathId> path_ids;
    if (const endpoint::Session* current = find_current_session();
        current != nullptr && current->get_connection().has_throttled_path()) {
      get_sessions().modify_session(now, current->get_id(), [&](endpoint::Session& session) {
        path_ids = session.get_connection().take_throttled_paths();
      });
    }
    return path_ids;
  }

  void set_profile(TimePoint now, Profile profile) override {
    config_.policy.profile = profile;
    get_sessions().modify_sessions(now, [&](endpoint::Session& session) {
      session.get_connection().set_profile(now, profile);
    });
  }

  Result<void> set_weight(TimePoint now, unsigned weight) override {
    return endpoint::validate_weight(weight).map([&] {
      config_.policy.weight = static_cast<std::uint8_t>(weight);
      get_sessions().modify_sessions(now, [&](endpoint::Session& session) {
        session.get_connection().set_weight(now, config_.policy.weight);
      });
    });
  }

  [[nodiscard]] Epoch get_latest_epoch() const override { return connector_.get_latest_epoch(); }
  void set_epoch_limit(Epoch limit) override { connector_.set_epoch_limit(limit); }

  [[nodiscard]] const Peer* get_peer(PeerId peer) const override {
    return connector_.get_gateways().find_identity(peer);
  }

  [[nodiscard]] Statistics get_statistics(TimePoint now) const override {
    Statistics statistics = BasicCore::get_statistics(now);
    statistics.gateway_list_version = learner_.get_list_version();
    append_unconnected_paths(statistics.unconnected_paths);
    return statistics;
  }

  void close(TimePoint now) override {
    stop_connecting(now);
    get_sessions().modify_sessions(
        now, [&](endpoint::Session& session) { session.close(now, ResetReason::closed); });
  }

  void abort(TimePoint now) override {
    stop_connecting(now);
    abort_sessions(now);
  }

 private:
  [[nodiscard]] const endpoint::Session* find_current_session() const {
    return get_sessions().find_session(destination_.connection_id);
  }

  [[nodiscard]] UplinkHold& get_uplink_hold() {
    return connector_.get_handover().get_uplink_hold();
  }
  [[nodiscard]] const UplinkHold& get_uplink_hold() const {
    return connector_.get_handover().get_uplink_hold();
  }

  /// Schedules a Writable event for the release of `channel`. Returns false without a connection.
  bool request_writable(TimePoint now, ChannelId channel) {
    const TimePoint release_time = get_uplink_hold().get_release_time(channel);
    return get_sessions().modify_session(
        now, destination_.connection_id, [&](endpoint::Session& session) {
          session.request_writable(now, release_time > now ? release_time : kNever);
        });
  }

  /// An input after a sleep starts with a cold cache. With a warm one, prefetching only costs time.
  void prefetch_after_sleep(TimePoint now) {
    if (now < std::exchange(input_time_, now) + kMinSleepTime) {
      return;
    }
    prefetch_object(*this);
    learner_.prefetch_state();
    get_sessions().prefetch_session(destination_.connection_id);
  }

  void append_unconnected_paths(std::vector<PathStatistics>& paths) const {
    const endpoint::Session* current = find_current_session();
    for (const auto& [path_id, path] : paths_) {
      if (current == nullptr || !find_gateway_address(path, current->get_peer())) {
        paths.push_back(make_unconnected_statistics(path, current != nullptr));
      }
    }
  }

  [[nodiscard]] Duration get_transit_time() const {
    return connector_.get_transit_time() + get_endpoint_context().relay_delay;
  }

  [[nodiscard]] auto make_release_time_getter() const {
    return [this](ChannelId channel) { return get_uplink_hold().get_release_time(channel); };
  }

  [[nodiscard]] TimePoint get_next_release_time() const {
    return get_uplink_hold().is_active()
               ? held_.find_earliest_release_time(make_release_time_getter())
               : held_.get_earliest_deadline() - get_transit_time();
  }

  /// In a planned move, a batch waits until it can overtake nothing. In any other move, it waits
  /// for as long as its lifetime allows.
  [[nodiscard]] std::optional<HeldBatch> pop_held_batch(TimePoint now) {
    if (get_uplink_hold().is_active()) {
      return held_.pop_released_batch(now, make_release_time_getter());
    }
    return held_.pop_due_batch(connector_.is_moving(now) ? now + get_transit_time() : kNever);
  }

  void update_state(TimePoint now) {
    connector_.update_state(now);
    if (update_gateways(now)) {
      connector_.update_state(now);
    }
    release_batches(now);
  }

  /// Returns true if the gateways, and with them the sessions, may have changed.
  bool update_gateways(TimePoint now) {
    const auto gateways = learner_.update_gateways(now, connector_.get_current_id(),
                                                   connector_.get_permanent_standby_id());
    if (gateways) {
      connector_.set_gateways(now, *gateways);
    }
    return gateways.has_value();
  }

  void stop_connecting(TimePoint now) {
    begin_closing();
    release_batches(now);
    // The remaining batches of a planned move could overtake earlier ones.
    while (const auto held =
               get_uplink_hold().is_active() ? held_.pop_due_batch(kNever) : std::nullopt) {
      offer_held_batch(now, *held, RefusalReason::not_connected);
    }
    connector_.stop(now);
    release_batches(now);
  }

  /// Offers the held batches that are due to the current session.
  void release_batches(TimePoint now) {
    destination_.connection_id = connector_.get_current_id();
    while (const auto held = held_.empty() ? std::nullopt : pop_held_batch(now)) {
      offer_held_batch(now, *held);
    }
  }

  void offer_held_batch(TimePoint now, const HeldBatch& held,
                        std::optional<RefusalReason> refusal = std::nullopt) {
    if (held.first_send_id < admitted_end_) {
      get_sessions().modify_session(
          now, destination_.connection_id, [&](endpoint::Session& session) {
            session.get_connection().get_transfer().reserve_admission(held.first_send_id);
          });
    }
    const std::vector<Payload> batch{held.payloads.begin(), held.payloads.end()};
    if (const auto reason =
            offer_batch(now, destination_, held.first_send_id, batch, held.options, refusal)) {
      push_event(OutcomeReport{.first_send_id = held.first_send_id,
                               .count = batch.size(),
                               .outcome = Outcome::refused,
                               .refusal_reason = *reason,
                               .first_token = held.options.token});
    } else {
      get_uplink_hold().record_batch(now, held.options);
    }
  }

  void push_event(EventDetail detail) {
    const endpoint::Session* session = find_current_session();
    get_events().push_back({session != nullptr ? session->get_peer() : PeerId{},
                            session != nullptr ? session->get_epoch() : Epoch{},
                            std::move(detail)});
  }

  endpoint::Destination destination_;
  RobotCoreConfig config_;
  LocalPaths paths_;
  Connector connector_;
  GatewayLearner learner_;
  HoldQueue held_;
  SendId admitted_end_ = 0;  ///< Follows the latest batch that a planned move has admitted.
  TimePoint input_time_ = kDistantPast;
};

}  // namespace

Result<void> validate_config(const RobotCoreConfig& config) {
  if (config.gateways.empty()) {
    return make_error("a robot needs at least one gateway");
  }
  if (config.first_epoch == 0 || config.first_epoch > handshake::kMaxEpoch) {
    return make_error("invalid first epoch {}: expected 1 to {}", config.first_epoch,
                      handshake::kMaxEpoch);
  }
  std::set<PublicKey> public_keys;
  for (const auto& [name, public_key, role] : config.gateways) {
    if (crypto::has_small_order(public_key)) {
      return make_error(ErrorCode::invalid_key, "gateway {}: {} is not a valid public key", name,
                        to_string(public_key));
    }
    // Gateways with one key could reset each other's connections.
    if (!public_keys.insert(public_key).second) {
      return make_error(ErrorCode::invalid_key,
                        "gateway {}: the public key {} is repeated; each gateway needs its own key",
                        name, to_string(public_key));
    }
  }
  return endpoint::validate_private_key(config.private_key).and_then([&] {
    return endpoint::validate_policy(config.policy);
  });
}

Result<std::unique_ptr<RobotCore>> make_robot_core(TimePoint now, const RobotCoreConfig& config,
                                                   RandomSource& random) {
  return validate_config(config).map([&]() -> std::unique_ptr<RobotCore> {
    return std::make_unique<RobotCoreImpl>(now, config, random);
  });
}

}  // namespace mpdgram::robot
