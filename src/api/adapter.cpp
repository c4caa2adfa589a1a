#include "api/adapter.h"

#include <new>
#include <utility>

#include "api/close_tracker.h"
#include "base/error.h"
#include "core/crypto/aead.h"
#include "core/membership/gateway_list_text.h"
#include "runtime/io/process_owner.h"

namespace mpdgram::api {
namespace {

/// A longer tick could make the successors of a datagram with less remaining lifetime late.
constexpr Duration kUrgentLifetime = std::chrono::milliseconds{25};

bool is_urgent(const Datagram& datagram) {
  return datagram.priority == Priority::high || datagram.remaining_lifetime < kUrgentLifetime;
}

/// Implements the Endpoint part of `Interface`, which is one of the internal interfaces.
template <typename Interface, typename Core>
class EndpointAdapter : public Interface {
 public:
  EndpointAdapter(Core& core, std::unique_ptr<driver::Driver> driver)
      : core_(core), driver_(std::move(driver)) {
    crypto::preload_ciphers();
  }

  ~EndpointAdapter() override {
    core_.abort(driver_->get_time());
    driver_->flush();
  }

  /// A forked child leaks its memory: the destructor would reset the parent's connections, and wait
  /// for threads that the child does not have.
  // NOLINTNEXTLINE(misc-new-delete-overloads,cert-dcl54-cpp): the global operator new matches.
  static void operator delete(EndpointAdapter* adapter, std::destroying_delete_t /*tag*/) {
    if (!adapter->owner_.is_inherited()) {
      adapter->~EndpointAdapter();
      ::operator delete(adapter);
    }
  }

  [[nodiscard]] int get_descriptor() const final { return driver_->get_descriptor(); }
  [[nodiscard]] TimePoint get_time() const final { return driver_->get_time(); }
  [[nodiscard]] TimePoint get_next_timeout() const final {
    return std::min(core_.get_next_timeout(), driver_->get_next_timeout());
  }

  void process() final {
    driver_->process();
    if (core_.is_closed()) {
      close_tracker_.record_process(get_time());
    }
  }

  std::optional<Datagram> receive() final {
    auto datagram = poll_output([this] { return core_.receive(get_time()); });
    if (datagram && is_urgent(*datagram)) {
      handle_urgent_traffic();
    }
    return datagram;
  }
  std::optional<TakenDatagram> take_datagram() final {
    auto taken = poll_output([this] { return core_.take_datagram(get_time()); });
    if (taken && (is_urgent(taken->datagram) || !taken->relay_header.empty())) {
      handle_urgent_traffic();
    }
    return taken;
  }
  void settle_datagram(const DeliveryId& id, Disposition disposition) final {
    if (core_.settle_datagram(id, disposition)) {
      flush();
    }
  }
  void release_datagram(const DeliveryId& id, endpoint::ReadResult result) final {
    if (core_.release_datagram(id, result)) {
      flush();
    }
  }
  std::optional<Event> poll_event() final {
    close_tracker_.record_poll();
    auto event = poll_output([this] { return core_.poll_event(); });
    if (const auto* rejected = event ? std::get_if<Rejected>(&event->detail) : nullptr) {
      record_event(event->peer, {.kind = EventKind::rejection,
                                 .subject = get_peer(event->peer)->name,
                                 .detail = std::string{to_string(rejected->reason)}});
    }
    return event;
  }
  void record_event(std::optional<PeerId> peer, const EventRecord& record) final {
    core_.record_event(get_time(), peer, record);
    flush();
  }
  void set_transmission_observer(TransmissionObserver observer) final {
    core_.set_transmission_observer(std::move(observer));
  }
  void set_event_observer(const EventObserver& observer) final {
    driver_->set_event_observer(observer);
  }

  [[nodiscard]] const Peer* get_peer(PeerId peer) const final { return core_.get_peer(peer); }
  std::optional<LinkUsage> sample_link_usage(const LinkUsage* previous) final {
    return core_.sample_link_usage(get_time(), previous);
  }
  [[nodiscard]] Statistics get_statistics() const final {
    Statistics statistics = core_.get_statistics(get_time());
    driver_->complete_statistics(statistics);
    return statistics;
  }

  void close() final {
    is_left_to_owner_ = owner_.is_inherited();
    if (!is_left_to_owner_) {
      core_.close(get_time());
      flush();
    }
  }
  [[nodiscard]] bool is_closed() const final {
    return is_left_to_owner_ ||
           close_tracker_.is_closed(core_.is_closed(), core_.has_application_output());
  }

 protected:
  /// Returns the time of a send.
  TimePoint prepare_send() {
    const TimePoint now = get_time();
    driver_->prepare_send(now);
    return now;
  }
  [[nodiscard]] Core& get_core() const { return core_; }
  [[nodiscard]] const driver::Driver& get_driver() const { return *driver_; }
  void flush() { driver_->flush(); }
  void handle_urgent_traffic() { driver_->handle_urgent_traffic(); }

  /// Returns `result`, the value of an input to the core, after flushing that input's output.
  template <typename Value>
  Value flush_after(Value result) {
    flush();
    return result;
  }

 private:
  /// Flushes once at the end of a run of datagrams or events, not after each. The descriptor stays
  /// readable until then, so an application that stops early calls process, which flushes too.
  template <typename Poll>
  std::invoke_result_t<Poll> poll_output(Poll poll) {
    if (core_.has_application_output()) {
      is_flush_due_ = true;
      if (auto output = poll()) {
        return output;
      }
    }
    if (std::exchange(is_flush_due_, false)) {
      flush();
    }
    return std::nullopt;
  }

  Core& core_;
  std::unique_ptr<driver::Driver> driver_;
  bool is_flush_due_ = false;
  CloseTracker close_tracker_;
  io::ProcessOwner owner_;
  bool is_left_to_owner_ = false;
};

class RobotAdapter final : public EndpointAdapter<InternalRobot, robot::RobotCore> {
 public:
  RobotAdapter(robot::RobotCore& core, paths::PathRegistry& paths,
               std::unique_ptr<driver::Driver> driver)
      : EndpointAdapter(core, std::move(driver)), paths_(paths) {}

  SendResult send_batch(Batch batch, const SendOptions& options) override {
    return flush_after(get_core().send_batch(prepare_send(), batch, options));
  }
  [[nodiscard]] SendRate get_send_rate() const override {
    return get_core().get_send_rate(get_time());
  }
  SendResult send_at_once(Payload payload, const SendOptions& options) override {
    return flush_after(get_core().send_at_once(prepare_send(), {&payload, 1}, options));
  }
  void set_relay_delay(Duration delay) override { get_core().set_relay_delay(delay); }
  void set_operator_contact(OperatorContact contact) override {
    get_core().set_operator_contact(get_time(), contact);
    flush();
    flush();
  }
  [[nodiscard]] bool awaits_old_applications() const override {
    return get_core().awaits_old_applications();
  }
  [[nodiscard]] bool has_old_downlink_ended() const override {
    return get_core().has_old_downlink_ended();
  }
  void set_move_permitted(bool is_permitted) override {
    get_core().set_move_permitted(is_permitted);
    flush();
  }
  [[nodiscard]] bool has_queued_datagrams() const override {
    return get_core().has_queued_datagrams();
  }
  void abort() override {
    get_core().abort(get_time());
    flush();
  }
  void report_loss(Epoch epoch, SequenceNumber first_sequence, std::uint64_t count) override {
    get_core().report_loss(get_time(), epoch, first_sequence, count);
    flush();
  }

  void set_profile(Profile profile) override {
    get_core().set_profile(get_time(), profile);
    flush();
  }
  Result<void> set_weight(unsigned weight) override {
    return flush_after(get_core().set_weight(get_time(), weight));
  }
  Result<void> set_path_priority(std::string_view path_name, unsigned priority) override {
    return flush_after(paths_.set_priority(get_time(), path_name, priority));
  }
  Result<void> set_path_available(std::string_view path_name, bool is_available) override {
    return flush_after(paths_.set_available(get_time(), path_name, is_available));
  }
  Result<void> hint_path(std::string_view path_name, std::optional<unsigned> priority,
                         std::optional<bool> is_available, Duration lifetime) override {
    const TimePoint now = get_time();
    const auto result = check_all(
        priority ? paths_.set_priority(now, path_name, *priority, now + lifetime) : Result<void>{},
        is_available ? paths_.set_available(now, path_name, *is_available, now + lifetime)
                     : Result<void>{});
    paths_.expire_settings(now);
    return flush_after(result);
  }
  void expire_path_hints() override {
    if (paths_.expire_settings(get_time())) {
      flush();
    }
  }
  Result<void> report_path_queue(std::string_view path_name, std::size_t queued_bytes) override {
    return paths_.report_queue(get_time(), path_name, queued_bytes);
  }

 private:
  paths::PathRegistry& paths_;
};

class StationAdapter final : public EndpointAdapter<InternalStation, station::StationCore> {
 public:
  using EndpointAdapter::EndpointAdapter;

  [[nodiscard]] std::size_t get_link_count() const override { return get_core().get_link_count(); }
  [[nodiscard]] LinkId get_link_id(PeerId gateway) const override {
    return get_core().get_link_id(gateway);
  }
  [[nodiscard]] LinkStatus get_link_status(LinkId link) const override {
    return get_core().get_link_status(get_time(), link);
  }
  [[nodiscard]] std::string describe_network_fault() const override {
    return get_driver().describe_network_fault();
  }
  SendResult send_batch(LinkId link, Batch batch, const SendOptions& options) override {
    return flush_after(get_core().send_batch(prepare_send(), link, batch, options));
  }
  [[nodiscard]] SendRate get_send_rate(LinkId link) const override {
    return get_core().get_send_rate(get_time(), link);
  }
  [[nodiscard]] bool has_queued_datagrams(LinkId link) const override {
    return get_core().has_queued_datagrams(link);
  }
  void report_loss(LinkId link, Epoch epoch, SequenceNumber first_sequence,
                   std::uint64_t count) override {
    get_core().report_loss(get_time(), link, epoch, first_sequence, count);
    flush();
  }
  void set_relay_delay(Duration delay) override { get_core().set_relay_delay(delay); }
  void set_observing_only(bool is_observing_only) override {
    get_core().set_observing_only(get_time(), is_observing_only);
  }
  void inherit_paths(LinkId link, LinkId previous) override {
    get_core().inherit_paths(get_time(), link, previous);
    flush();
  }
  std::vector<std::byte> exchange_credential(Payload credential) override {
    return flush_after(get_core().exchange_credential(get_time(), credential));
  }
};

class GatewayAdapter final : public EndpointAdapter<InternalGateway, gateway::GatewayCore> {
 public:
  GatewayAdapter(gateway::GatewayCore& core, const SocketAddress& listen_address,
                 std::unique_ptr<driver::Driver> driver, membership::FleetIdentity fleet)
      : EndpointAdapter(core, std::move(driver)),
        listen_address_(listen_address),
        fleet_(std::move(fleet)) {}

  SendResult send_batch(PeerId robot, Batch batch, const SendOptions& options) override {
    handle_urgent_traffic();  // Pacing and the answer's acknowledgement would wait for the tick.
    return flush_after(get_core().send_batch(get_time(), robot, batch, options));
  }
  [[nodiscard]] SendRate get_send_rate(PeerId robot) const override {
    return get_core().get_send_rate(get_time(), robot);
  }
  void set_read_channels(PeerId robot, const ChannelSet& channels,
                         const ChannelSet& new_channels) override {
    if (get_core().set_read_channels(get_time(), robot, channels, new_channels)) {
      flush();
    }
  }
  [[nodiscard]] bool has_duplicate(PeerId robot) const override {
    return get_core().has_duplicate(get_time(), robot);
  }
  [[nodiscard]] bool has_left(PeerId robot) const override { return get_core().has_left(robot); }
  std::set<PeerId> take_waiting_robots() override { return get_core().take_waiting_robots(); }
  [[nodiscard]] bool has_queued_datagrams(PeerId robot) const override {
    return get_core().has_queued_datagrams(robot);
  }
  void set_subscriber_count(PeerId robot, std::size_t count) override {
    get_core().set_subscriber_count(get_time(), robot, count);
  }
  void set_application_channels(PeerId robot, const ChannelSet& channels) override {
    get_core().set_application_channels(get_time(), robot, channels);
  }
  [[nodiscard]] std::size_t get_worker_index(PeerId robot) const override {
    return get_core().get_worker_index(robot);
  }
  void announce_operator(PeerId robot, OperatorPresence presence, Duration rtt,
                         std::uint32_t observer_count) override {
    get_core().announce_operator(get_time(), robot, {presence, rtt, observer_count});
    flush();
  }
  void set_downlink_source(PeerId robot, DownlinkSource source) override {
    get_core().set_downlink_source(get_time(), robot, source);
    flush();
  }
  void list_readable_peers(std::vector<PeerId>& peers) const override {
    get_core().list_readable_peers(peers);
  }
  [[nodiscard]] bool has_standby(PeerId robot) const override {
    return get_core().has_standby(robot);
  }
  [[nodiscard]] bool has_any_standby(PeerId robot) const override {
    return get_core().has_any_standby(robot);
  }
  std::set<PeerId> take_arrived_peers() override { return get_core().take_arrived_peers(); }
  [[nodiscard]] std::optional<PeerId> find_robot(std::string_view name) const override {
    return get_core().find_robot(name);
  }
  [[nodiscard]] SocketAddress get_listen_address() const override { return listen_address_; }

  Result<void> set_profile(PeerId robot, Profile profile) override {
    return flush_after(get_core().set_profile(get_time(), robot, profile));
  }
  Result<void> set_weight(PeerId robot, unsigned weight) override {
    return flush_after(get_core().set_weight(get_time(), robot, weight));
  }
  Result<void> set_gateway_list(std::string_view signed_text) override {
    return membership::parse_signed_list(signed_text, "gateway list")
        .and_then([&](const membership::SignedList& list) { return publish_gateway_list(list); });
  }
  Result<void> publish_gateway_list(const membership::SignedList& list) override {
    return fleet_.check_successor(list, gateway_list_id_).map([&] {
      gateway_list_id_ = list.id;
      get_core().publish_gateway_list(get_time(), list);
      flush();
    });
  }
  Result<void> set_robots(const std::vector<Peer>& robots) override {
    return flush_after(get_core().set_robots(get_time(), robots));
  }
  void change_peers(const gateway::SharedPeerDirectory& directory,
                    std::span<const gateway::PeerChange> changes) override {
    get_core().change_peers(get_time(), directory, changes);
    flush();
  }
  void set_credential_verifier(gateway::SharedCredentialVerifier verifier) override {
    get_core().set_credential_verifier(get_time(), std::move(verifier));
    flush();
  }
  [[nodiscard]] const Grant* find_grant(PeerId peer) const override {
    return get_core().find_grant(get_time(), peer);
  }
  GrantError renew_grant(PeerId peer, Payload credential) override {
    return flush_after(get_core().renew_grant(get_time(), peer, credential));
  }

  std::optional<ConnectionStatistics> sample_statistics(PeerId robot) override {
    return get_core().sample_statistics(get_time(), robot);
  }
  void set_readiness(const ChannelReadiness& readiness) override {
    get_core().set_readiness(get_time(), readiness);
  }
  [[nodiscard]] gateway::ServiceStates get_service_states() const override {
    return get_core().get_service_states();
  }
  [[nodiscard]] Statistics get_sampled_totals() const override {
    Statistics totals = get_core().get_sampled_totals();
    get_driver().complete_statistics(totals);
    return totals;
  }
  [[nodiscard]] RobotCounters get_robot_totals() const override {
    return get_core().get_robot_totals();
  }
  [[nodiscard]] DatagramCounters get_reported_counters(PeerId robot) const override {
    return get_core().get_reported_counters(robot);
  }
  [[nodiscard]] std::vector<std::string> list_unjoined_paths(PeerId robot) const override {
    return get_core().list_unjoined_paths(robot);
  }
  [[nodiscard]] bool has_newer_list(PeerId robot) const override {
    return fleet_.is_newer(get_core().get_robot_list_id(robot), gateway_list_id_);
  }

 private:
  SocketAddress listen_address_;
  membership::FleetIdentity fleet_;
  wire::GatewayListId gateway_list_id_;
};

}  // namespace

std::unique_ptr<InternalRobot> make_robot_adapter(robot::RobotCore& core,
                                                  paths::PathRegistry& paths,
                                                  std::unique_ptr<driver::Driver> driver) {
  return std::make_unique<RobotAdapter>(core, paths, std::move(driver));
}

std::unique_ptr<InternalStation> make_station_adapter(station::StationCore& core,
                                                      std::unique_ptr<driver::Driver> driver) {
  return std::make_unique<StationAdapter>(core, std::move(driver));
}

std::unique_ptr<InternalGateway> make_gateway_adapter(gateway::GatewayCore& core,
                                                      const SocketAddress& listen_address,
                                                      std::unique_ptr<driver::Driver> driver,
                                                      membership::FleetIdentity fleet) {
  return std::make_unique<GatewayAdapter>(core, listen_address, std::move(driver),
                                          std::move(fleet));
}

}  // namespace mpdgram::api
