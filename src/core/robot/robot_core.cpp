// A robot has at most one session that takes datagrams (the current one) and one that is completing
// its handshake (the pending one). It searches for a gateway while there is no pending session and
// the current one is missing, silent or draining. docs/failover.md describes the rules.

#include "core/robot/robot_core.h"

#include <set>

#include "core/endpoint/basic_core.h"
#include "core/robot/gateway_search.h"

namespace mpdgram::endpoint {
namespace {

using namespace std::chrono_literals;

/// The robots of one gateway all start to search at once. Jitter spreads their handshakes.
constexpr Duration kReconnectJitter = 40ms;
constexpr Duration kDrainJitter = 500ms;
/// A robot with no other gateway leaves a draining one after this time, by when the others have
/// moved. It may be an operator's endpoint, whose robot is among them.
constexpr Duration kSoleGatewayDrainTime = kDrainJitter + 500ms;
/// A connection that ends sooner than this defers its gateway, so that reconnects cannot spin.
constexpr Duration kMinConnectionDuration = 2s;
constexpr Duration kFailedGatewayDelay = 200ms;

enum class SearchCause : std::uint8_t { none, disconnected, gateway_silent, gateway_draining };

void apply_path(TimePoint now, Session& session, PathId path_id, const LocalPath& path) {
  if (const auto addresses = get_gateway_addresses(path, session.get_peer()); !addresses.empty()) {
    session.get_connection().set_path(now, {path_id,
                                            path.name,
                                            {addresses.begin(), addresses.end()},
                                            path.priority,
                                            path.is_metered,
                                            path.is_relayed,
                                            path.mtu});
  } else {
    session.probe_peer(now);
    session.get_connection().remove_path(now, path_id);
  }
}

class RobotCoreImpl final : public BasicCore<RobotCore> {
 public:
  RobotCoreImpl(TimePoint now, RobotCoreConfig config, RandomSource& random)
      : BasicCore(random),
        config_(std::move(config)),
        random_(random),
        search_(config_, paths_, get_events(), random) {
    search_.start(now, std::nullopt);
  }

  void handle_packet(TimePoint now, const ReceivedPacket& packet) override {
    const auto view = wire::parse_packet(packet.bytes);
    if (!view) {
      count_drop(DropReason::malformed);
    } else if (!get_sessions().handle_packet(now, packet, *view)) {
      handle_handshake_packet(now, packet, *view);
    }
    update_search(now);
  }

  void handle_timeout(TimePoint now) override {
    get_sessions().handle_timeout(now);
    update_search(now);
    if (now >= departure_time_) {
      departure_time_ = kNever;
      close_drained_session(now);
    }
    if (search_.is_active() && search_.handle_timeout(now)) {
      get_sessions().modify_session(now, destination_.connection_id,
                                    [&](Session& session) { session.probe_peer(now); });
    }
  }

  std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer) override {
    if (auto transmit = get_sessions().poll_transmit(now, buffer)) {
      return transmit;
    }
    // Any call may have ended a session, and this one follows all of them.
    update_search(now);
    return search_.poll_transmit(now, buffer);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min({BasicCore::get_next_timeout(), search_.get_next_timeout(), departure_time_});
  }

  SendResult send_batch(TimePoint now, Batch batch, const SendOptions& options) override {
    return send_to(now, destination_, batch, options);
  }

  [[nodiscard]] SendRate get_send_rate(TimePoint now) const override {
    return get_rate_to(now, destination_);
  }

  void set_path(TimePoint now, PathId path_id, const LocalPath& path) override {
    const auto [entry, is_new] = paths_.try_emplace(path_id, path);
    if (!is_new && entry->second == path) {
      return;
    }
    entry->second = path;
    get_sessions().modify_sessions(
        now, [&](Session& session) { apply_path(now, session, path_id, path); });
    if (path.link_state == LinkState::up) {
      search_.handle_path_change(now);
    }
  }

  void remove_path(TimePoint now, PathId path_id) override {
    set_path(now, path_id, {.link_state = LinkState::down});
    paths_.erase(path_id);
  }

  [[nodiscard]] PathLiveness get_path_liveness(TimePoint now, PathId path_id) const override {
    const Session* current = find_current_session();
    if (current == nullptr || !current->is_reachable()) {
      return {};
    }
    return {current->get_peer(), current->get_connection().find_responsive_address(now, path_id)};
  }

  void set_profile(TimePoint now, Profile profile) override {
    config_.policy.profile = profile;
    get_sessions().modify_sessions(
        now, [&](Session& session) { session.get_connection().set_profile(now, profile); });
  }

  Result<void> set_weight(TimePoint now, unsigned weight) override {
    return validate_weight(weight).map([&] {
      config_.policy.weight = static_cast<std::uint8_t>(weight);
      get_sessions().modify_sessions(now, [&](Session& session) {
        session.get_connection().set_weight(now, config_.policy.weight);
      });
    });
  }

  [[nodiscard]] Epoch get_latest_epoch() const override { return search_.get_latest_epoch(); }

  [[nodiscard]] const Peer* get_peer(PeerId peer) const override {
    const auto index = static_cast<std::size_t>(peer);
    return index < config_.gateways.size() ? &config_.gateways[index] : nullptr;
  }

  [[nodiscard]] Statistics get_statistics(TimePoint now) const override {
    Statistics statistics = BasicCore::get_statistics(now);
    const Session* current = find_current_session();
    for (const auto& [path_id, path] : paths_) {
      if (current != nullptr && find_gateway_address(path, current->get_peer())) {
        continue;
      }
      PathStatus status = PathStatus::no_route;
      if (path.link_state == LinkState::down) {
        status = PathStatus::link_down;
      } else if (path.link_state == LinkState::up && current == nullptr) {
        status = PathStatus::joining;
      }
      statistics.unconnected_paths.push_back(
          {.name = path.name, .status = status, .priority = path.priority});
    }
    return statistics;
  }

  void close(TimePoint now) override {
    begin_closing();
    get_sessions().modify_sessions(
        now, [&](Session& session) { session.close(now, ResetReason::closed); });
    update_search(now);
  }

  void abort(TimePoint now) override {
    begin_closing();
    abort_sessions(now);
    update_search(now);
  }

 private:
  [[nodiscard]] const Session* find_current_session() const {
    return get_sessions().find_session(destination_.connection_id);
  }

  void handle_handshake_packet(TimePoint now, const ReceivedPacket& packet,
                               const wire::PacketView& view) {
    const auto result = search_.handle_packet(now, packet, view);
    if (!result) {
      // The Responses on the slower paths normally arrive after the search has ended.
      if (search_.is_active() || view.header.type != wire::PacketType::response) {
        count_drop(result.error());
      }
      return;
    }
    const auto& offer = *result;
    if (!offer || get_sessions().contains(offer->setup.config.transfer.connection_id)) {
      return;
    }
    const Session* current = find_current_session();
    if (current != nullptr && !current->get_connection().is_peer_draining()) {
      if (!offer->evidence.is_sufficient(current->get_answer_timeout())) {
        return;
      }
      abort_session(now, current->get_id(), ResetReason::gateway_failed);
    }
    open_pending_session(now, offer->setup);
  }

  void open_pending_session(TimePoint now, const SessionSetup& setup) {
    // A second session from this handshake would repeat nonces, even if this one ends at once.
    search_.stop();
    search_cause_ = SearchCause::none;
    Session& session = get_sessions().create_session(now, setup);
    for (const auto& [path_id, path] : paths_) {
      apply_path(now, session, path_id, path);
    }
    // The application may have changed these since the Request was made.
    if (setup.config.transfer.policy.profile != config_.policy.profile) {
      session.get_connection().set_profile(now, config_.policy.profile);
    }
    if (setup.config.transfer.policy.weight != config_.policy.weight) {
      session.get_connection().set_weight(now, config_.policy.weight);
    }
    pending_id_ = session.get_id();
    latest_gateway_ = session.get_peer();
    latest_open_time_ = now;
    get_sessions().commit_session(now, setup);
  }

  /// Makes the pending session the current one once it is connected. The previous session stops
  /// delivering at that moment, before the new one can deliver.
  void resolve_pending_session(TimePoint now) {
    const Session* pending = get_sessions().find_session(*pending_id_);
    if (pending == nullptr) {
      search_.defer_gateway(now, latest_gateway_, kFailedGatewayDelay);
      pending_id_.reset();
    } else if (pending->get_state() == SessionState::connected) {
      close_drained_session(now);
      destination_.connection_id = *pending_id_;
      pending_id_.reset();
    }
  }

  void close_drained_session(TimePoint now) {
    get_sessions().modify_session(now, destination_.connection_id, [&](Session& session) {
      session.close(now, ResetReason::drained);
    });
  }

  [[nodiscard]] SearchCause get_search_cause() const {
    if (is_closing() || pending_id_) {
      return SearchCause::none;
    }
    const Session* current = find_current_session();
    if (current == nullptr) {
      return SearchCause::disconnected;
    }
    if (!current->is_reachable()) {
      return SearchCause::gateway_silent;
    }
    return current->get_connection().is_peer_draining() ? SearchCause::gateway_draining
                                                        : SearchCause::none;
  }

  void update_search(TimePoint now) {
    if (pending_id_) {
      resolve_pending_session(now);
    }
    const SearchCause cause = get_search_cause();
    if (cause == std::exchange(search_cause_, cause)) {
      return;
    }
    departure_time_ = kNever;
    if (cause == SearchCause::none) {
      search_.stop();
    } else if (cause == SearchCause::disconnected) {
      if (now - latest_open_time_ < kMinConnectionDuration) {
        search_.defer_gateway(now, latest_gateway_, kFailedGatewayDelay);
      }
      search_.start(now + random_.draw_duration(kReconnectJitter), std::nullopt);
    } else if (config_.gateways.size() > 1) {
      const auto jitter = cause == SearchCause::gateway_draining ? kDrainJitter : kReconnectJitter;
      search_.start(now + random_.draw_duration(jitter), find_current_session()->get_peer());
    } else if (cause == SearchCause::gateway_draining) {
      departure_time_ = now + kSoleGatewayDrainTime;
    }
  }

  Destination destination_;
  std::optional<ConnectionId> pending_id_;
  SearchCause search_cause_ = SearchCause::disconnected;
  TimePoint departure_time_ = kNever;  ///< When to leave the only gateway, which is draining.
  RobotCoreConfig config_;
  RandomSource& random_;
  LocalPaths paths_;
  GatewaySearch search_;
  /// The gateway and the creation time of the latest session.
  PeerId latest_gateway_{};
  TimePoint latest_open_time_;
};

Result<void> validate_config(const RobotCoreConfig& config) {
  if (config.gateways.empty()) {
    return make_error("a robot needs at least one gateway");
  }
  if (config.first_epoch == 0 || config.first_epoch > kMaxEpoch) {
    return make_error("invalid first epoch {}: expected 1 to {}", config.first_epoch, kMaxEpoch);
  }
  std::set<PublicKey> public_keys;
  for (const auto& [name, public_key] : config.gateways) {
    if (crypto::has_small_order(public_key)) {
      return make_error("gateway {}: {} is not a valid public key", name, to_string(public_key));
    }
    // Gateways with one key could reset each other's connections.
    if (!public_keys.insert(public_key).second) {
      return make_error("gateway {}: the public key {} is repeated; each gateway needs its own key",
                        name, to_string(public_key));
    }
  }
  return validate_private_key(config.private_key).and_then([&] {
    return validate_weight(config.policy.weight);
  });
}

}  // namespace

Result<std::unique_ptr<RobotCore>> make_robot_core(TimePoint now, const RobotCoreConfig& config,
                                                   RandomSource& random) {
  return validate_config(config).map([&]() -> std::unique_ptr<RobotCore> {
    return std::make_unique<RobotCoreImpl>(now, config, random);
  });
}

}  // namespace mpdgram::endpoint
