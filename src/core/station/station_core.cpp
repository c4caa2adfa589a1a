#include "core/station/station_core.h"

#include <deque>

#include "core/membership/gateway_groups.h"
#include "core/robot/gateway_learner.h"
#include "core/station/gateway_link.h"

namespace mpdgram::station {
namespace {

using membership::MembershipState;

class StationCoreImpl final : public endpoint::BasicCore<StationCore> {
 public:
  StationCoreImpl(TimePoint now, robot::RobotCoreConfig config, RandomSource& random)
      : BasicCore(random, config.policy.stated_clock_error),
        config_(std::move(config)),
        link_config_(config_),
        random_(random),
        learner_(config_, paths_, get_sessions(), random) {
    link_config_.gateways.clear();
    std::vector<GatewayAddress> configured_gateways;
    configured_gateways.reserve(config_.gateways.size());
    for (const Peer& gateway : config_.gateways) {
      configured_gateways.push_back({gateway.public_key, gateway.name});
    }
    groups_ = membership::GatewayGroups{configured_gateways};
    exchange_list(now, std::nullopt);
    get_sessions().set_unconnected_path_lister(
        [this](std::vector<PathStatistics>& paths) { append_unconnected_paths(paths); });
  }

  void handle_packet(TimePoint now, const ReceivedPacket& packet) override {
    const auto view = wire::parse_packet(packet.bytes);
    if (!view) {
      count_drop(DropReason::malformed);
    } else if (const auto* session = get_sessions().handle_packet(now, packet, *view)) {
      handle_session_input(now, *session);
    } else if (!learner_.handle_packet(now, packet, *view)) {
      count_drop(handle_handshake_packet(now, packet, *view));
    }
    update_links(now);
  }

  void handle_timeout(TimePoint now) override {
    handle_session_timeouts(now);
    learner_.handle_timeout(now);
    is_scan_due_ |= now >= scan_time_;
    update_links(now);
  }

  std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer) override {
    auto transmit = get_sessions().poll_transmit(now, buffer);
    if (!transmit) {
      update_links(now);  // Any call may have changed a session, and this one follows all of them.
      transmit = get_sessions().poll_transmit(now, buffer);
    }
    if (auto& queues = get_endpoint_context().local_queues;
        transmit && queues.contains(transmit->route.path)) {
      queues[transmit->route.path].handle_packet_sent(
          now,
          static_cast<double>(transmit->size + get_ip_udp_header_size(transmit->route.remote)));
    }
    for (auto id = changing_links_.begin(); !transmit && id != changing_links_.end();) {
      GatewayLink& link = get_link(*id);
      transmit = link.poll_transmit(now, buffer);
      if (transmit || link.find_session() != nullptr) {
        ++id;
      } else {
        waiting_links_.emplace(link.get_next_timeout(), *id);
        id = changing_links_.erase(id);
      }
    }
    return transmit ? transmit : learner_.poll_transmit(now, buffer);
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    TimePoint timeout = std::min(BasicCore::get_next_timeout(), learner_.get_next_timeout());
    for (const LinkId link : changing_links_) {
      timeout = std::min(timeout, get_link(link).get_next_timeout());
    }
    return waiting_links_.empty() ? timeout : std::min(timeout, waiting_links_.begin()->first);
  }

  [[nodiscard]] std::size_t get_link_count() const override { return links_.size(); }
  [[nodiscard]] LinkId get_link_id(PeerId gateway) const override {
    return link_ids_.at(static_cast<std::size_t>(gateway));
  }

  [[nodiscard]] LinkStatus get_link_status(TimePoint now, LinkId link) const override {
    LinkStatus status{get_link(link).get_gateway(), get_link(link).is_listed(),
                      get_link(link).find_session() != nullptr};
    if (const endpoint::Session* session = find_connected_session(link)) {
      status.is_responsive = session->get_connection().count_responsive_paths(now) > 0;
      status.rtt = session->get_connection().get_rtt_range().min;
      status.has_grant = session->get_connection().get_peer_capabilities()[wire::kGrantCapability];
    }
    status.grant_error = get_link(link).get_grant_error();
    return status;
  }

  SendResult send_batch(TimePoint now, LinkId link, Batch batch,
                        const SendOptions& options) override {
    endpoint::Destination& destination = get_link(link).get_destination();
    destination.next_send_id = std::exchange(next_send_id_, next_send_id_ + batch.size());
    return send_to(now, destination, batch, options);
  }
  [[nodiscard]] SendRate get_send_rate(TimePoint now, LinkId link) const override {
    return get_rate_to(now, get_link(link).get_destination());
  }
  [[nodiscard]] bool has_queued_datagrams(LinkId link) const override {
    const endpoint::Session* session = get_link(link).find_session();
    return session != nullptr && session->get_connection().get_transfer().has_queued_datagrams();
  }

  void report_loss(TimePoint now, LinkId link, Epoch epoch, SequenceNumber first_sequence,
                   std::uint64_t count) override {
    modify_session(now, link, [&](endpoint::Session& session) {
      if (session.get_epoch() == epoch) {
        session.get_connection().get_transfer().report_loss(first_sequence, count);
      }
    });
  }

  void inherit_paths(TimePoint now, LinkId link, LinkId previous) override {
    if (const endpoint::Session* source = get_link(previous).find_session()) {
      modify_session(now, link,
                     [&](endpoint::Session& session) { session.inherit_paths(now, *source); });
    }
  }

  void set_relay_delay(Duration delay) override { get_endpoint_context().relay_delay = delay; }

  void set_observing_only(TimePoint now, bool is_observing_only) override {
    const Profile profile = is_observing_only ? Profile::economy : config_.policy.profile;
    if (std::exchange(link_config_.policy.profile, profile) != profile) {
      get_sessions().modify_sessions(now, [&](endpoint::Session& session) {
        session.get_connection().set_profile(now, profile);
      });
    }
  }

  std::vector<std::byte> exchange_credential(TimePoint now, Payload credential) override {
    auto previous = std::exchange(config_.credential, {credential.begin(), credential.end()});
    link_config_.credential = config_.credential;
    resume_links(kNever);
    for (GatewayLink& link : links_) {
      link.handle_new_credential(now);
    }
    return previous;
  }

  void set_path(TimePoint now, PathId path_id, const robot::LocalPath& path) override {
    if (const auto entry = paths_.find(path_id); entry == paths_.end() || entry->second != path) {
      paths_[path_id] = path;
      resume_links(kNever);
      for (GatewayLink& link : links_) {
        link.handle_path_change(now, path_id);
      }
    }
  }

  void report_path_queue(TimePoint now, PathId path_id, std::size_t queued_bytes) override {
    get_endpoint_context().local_queues[path_id].add_report(now, static_cast<double>(queued_bytes));
  }

  void remove_path(TimePoint now, PathId path_id) override {
    set_path(now, path_id, {.name = paths_[path_id].name, .link_state = robot::LinkState::down});
    paths_.erase(path_id);
    get_endpoint_context().local_queues.erase(path_id);
  }

  /// The path counts as silent only if no gateway answers on it, because all share its socket.
  [[nodiscard]] robot::PathReachability get_path_reachability(TimePoint now,
                                                              PathId path_id) const override {
    robot::PathReachability reachability;
    for (const GatewayLink& link : links_) {
      const endpoint::Session* session = link.find_session();
      const auto address = session != nullptr && session->is_reachable()
                               ? session->get_connection().find_responsive_address(now, path_id)
                               : std::nullopt;
      if (address && !reachability.gateway) {
        reachability.gateway = link.get_gateway();
        reachability.responsive_address = address;
      } else if (address || link.is_listed()) {
        reachability.other_gateways.emplace(link.get_gateway(), address);
      }
    }
    return reachability;
  }

  std::vector<PathId> take_throttled_paths(TimePoint /*now*/) override {
    return std::exchange(throttled_paths_, {});
  }

  [[nodiscard]] Epoch get_latest_epoch() const override { return latest_epoch_; }
  void set_epoch_limit(Epoch limit) override { epoch_limit_ = limit; }

  [[nodiscard]] const Peer* get_peer(PeerId peer) const override {
    const auto index = static_cast<std::size_t>(peer);
    return index < gateways_.size() ? &gateways_[index].identity : nullptr;
  }

  [[nodiscard]] Statistics get_statistics(TimePoint now) const override {
    Statistics statistics = BasicCore::get_statistics(now);
    statistics.gateway_list_version = learner_.get_list_version();
    append_unconnected_paths(statistics.unconnected_paths);
    return statistics;
  }

  void close(TimePoint now) override {
    stop_connecting();
    get_sessions().modify_sessions(
        now, [&](endpoint::Session& session) { session.close(now, ResetReason::closed); });
  }

  void abort(TimePoint now) override {
    stop_connecting();
    abort_sessions(now);
  }

 private:
  /// Finds the changes that a session's timer has caused, apart from its end.
  static constexpr Duration kScanInterval = std::chrono::milliseconds{100};

  [[nodiscard]] GatewayLink& get_link(LinkId link) {
    return links_.at(static_cast<std::size_t>(link));
  }
  [[nodiscard]] const GatewayLink& get_link(LinkId link) const {
    return links_.at(static_cast<std::size_t>(link));
  }
  [[nodiscard]] const endpoint::Session* find_connected_session(LinkId link) const {
    const endpoint::Session* session = get_link(link).find_session();
    return session != nullptr && session->get_state() >= endpoint::SessionState::connected
               ? session
               : nullptr;
  }
  void modify_session(TimePoint now, LinkId link,
                      absl::FunctionRef<void(endpoint::Session&)> operation) {
    get_sessions().modify_session(now, get_link(link).get_destination().connection_id, operation);
  }

  [[nodiscard]] std::optional<DropReason> handle_handshake_packet(TimePoint now,
                                                                  const ReceivedPacket& packet,
                                                                  const wire::PacketView& view) {
    // The replies on the slower paths normally arrive after their handshake has ended.
    std::optional<DropReason> result;
    if (!wire::find_option(view.options, wire::OptionType::handshake)) {
      result = DropReason::unknown_connection;
    }
    const std::optional<DropReason> unknown_result = result;
    resume_links(kNever);
    for (const LinkId link : changing_links_) {
      if (const auto reason = get_link(link).handle_packet(now, packet, view);
          reason != unknown_result) {
        result = reason;
      }
    }
    return result;
  }

  void handle_session_input(TimePoint now, const endpoint::Session& session) {
    const LinkId id = get_link_id(session.get_peer());
    GatewayLink& link = get_link(id);
    if (link.find_session() != nullptr && !link.is_steady()) {
      changing_links_.insert(id);
    }
    // A gateway whose key and address have both changed has two links, which supersede each other.
    if (session.get_connection().get_reset_reason() == ResetReason::superseded &&
        !link.is_listed() && std::ranges::any_of(links_, [](const GatewayLink& other) {
          return other.is_listed() && other.has_been_connected();
        })) {
      link.stop();
    }
    if (session.get_connection().has_throttled_path()) {
      modify_session(now, id, [&](endpoint::Session& throttled_session) {
        throttled_paths_ = throttled_session.get_connection().take_throttled_paths();
      });
    }
    if (link.is_steady()) {
      if (get_sessions().find_session(list_source_id_) == nullptr) {
        list_source_id_ = session.get_id();
      }
      exchange_list(now, session.get_id());
    }
  }

  /// Moves the waiting links whose timers expire by `time` to `changing_links_`.
  void resume_links(TimePoint time) {
    while (!waiting_links_.empty() && waiting_links_.begin()->first <= time) {
      changing_links_.insert(waiting_links_.extract(waiting_links_.begin()).value().second);
    }
  }

  /// Takes constant time while all links are steady or waiting.
  void update_links(TimePoint now) {
    resume_links(now);
    exchange_list(now, std::nullopt);
    if (std::exchange(is_scan_due_, false) || get_sessions().get_live_count() != session_count_) {
      scan_time_ = now + kScanInterval;
      std::vector<bool> is_waiting(links_.size());
      for (const auto& [time, link] : waiting_links_) {
        is_waiting[static_cast<std::size_t>(link)] = true;
      }
      for (std::size_t index = 0; index < links_.size(); ++index) {
        if (!is_waiting[index] && !links_[index].is_steady()) {
          changing_links_.insert(static_cast<LinkId>(index));
        }
      }
    }
    std::erase_if(changing_links_, [&](LinkId link) { return update_link(now, get_link(link)); });
    session_count_ = get_sessions().get_live_count();
  }

  /// Returns true if `link` is steady.
  bool update_link(TimePoint now, GatewayLink& link) {
    link.set_epoch_limit(epoch_limit_);
    link.update_state(now);
    latest_epoch_ = std::max(latest_epoch_, link.get_latest_epoch());
    if (!link.is_steady()) {
      return false;
    }
    const Peer& gateway = *get_peer(link.get_gateway());
    config_.membership->handle_connection({gateway.public_key, gateway.name});
    return true;
  }

  /// Exchanges list identifiers on the connection `id`, and applies a changed list.
  void exchange_list(TimePoint now, std::optional<ConnectionId> id) {
    if (const auto gateways = learner_.update_gateways(now, list_source_id_, id);
        gateways && !is_closing()) {
      set_gateways(now, *gateways);
    }
  }

  void set_gateways(TimePoint now, std::span<const robot::KnownGateway> gateways) {
    resume_links(kNever);
    std::set<LinkId> changed_links;
    for (std::size_t index = 0; index < gateways.size(); ++index) {
      const auto& [identity, state, placement] = gateways[index];
      if (index == gateways_.size()) {
        gateways_.push_back(gateways[index]);
        link_ids_.push_back(static_cast<LinkId>(groups_.assign_group(
            {identity.public_key, identity.name}, config_.membership->get_directory())));
      } else if (std::exchange(gateways_[index].membership_state, state) == state) {
        continue;
      }
      changed_links.insert(link_ids_[index]);
    }
    for (const LinkId id : changed_links) {
      if (static_cast<std::size_t>(id) == links_.size()) {
        links_.emplace_back(link_config_, paths_, get_sessions(), get_events(), random_);
      }
      std::vector<robot::KnownGateway> own_gateways{gateways.begin(), gateways.end()};
      for (std::size_t index = 0; index < own_gateways.size(); ++index) {
        if (link_ids_[index] != id) {
          own_gateways[index].membership_state = MembershipState::retired;
        }
      }
      const auto first = static_cast<PeerId>(std::ranges::find(link_ids_, id) - link_ids_.begin());
      get_link(id).set_gateways(now, own_gateways, first);
      changing_links_.insert(id);
    }
  }

  /// Appends the paths that reach no gateway, and all of them if there is no connection.
  void append_unconnected_paths(std::vector<PathStatistics>& paths) const {
    const bool has_connection = get_sessions().get_live_count() > 0;
    for (const auto& [path_id, path] : paths_) {
      if (!has_connection || path.link_state != robot::LinkState::up) {
        paths.push_back(robot::make_unconnected_statistics(path, has_connection));
      }
    }
  }

  void stop_connecting() {
    begin_closing();
    resume_links(kNever);
    std::ranges::for_each(links_, &GatewayLink::stop);
  }

  robot::RobotCoreConfig config_;
  robot::RobotCoreConfig link_config_;  ///< Has no gateways, which each link gets separately.
  RandomSource& random_;
  robot::LocalPaths paths_;
  robot::GatewayLearner learner_;
  membership::GatewayGroups groups_;
  std::deque<robot::KnownGateway> gateways_;  ///< By PeerId.
  std::vector<LinkId> link_ids_;              ///< By PeerId.
  std::deque<GatewayLink> links_;
  std::set<LinkId>
      changing_links_;  ///< Has every link that is neither steady nor waiting, after a scan.
  /// The links that have no session and no packet to send, by their timers.
  std::set<std::pair<TimePoint, LinkId>> waiting_links_;
  std::size_t session_count_ = 0;  ///< After the latest update_links.
  SendId next_send_id_ = 0;  ///< For all links, because the log identifies a refusal by it alone.
  bool is_scan_due_ = false;
  TimePoint scan_time_ = kDistantPast;
  ConnectionId list_source_id_{};  ///< What the learner takes for the current connection.
  std::vector<PathId> throttled_paths_;
  Epoch latest_epoch_ = config_.first_epoch - 1;
  Epoch epoch_limit_ = UINT64_MAX;
};

}  // namespace

Result<std::unique_ptr<StationCore>> make_station_core(TimePoint now, robot::RobotCoreConfig config,
                                                       RandomSource& random) {
  config.is_operator = true;
  return robot::validate_config(config).map([&]() -> std::unique_ptr<StationCore> {
    return std::make_unique<StationCoreImpl>(now, std::move(config), random);
  });
}

}  // namespace mpdgram::station
