#pragma once

#include "takeover/relay/relay.h"

#include "takeover/relay/robot_directory.h"
#include "takeover/support.h"

namespace mpdgram::takeover {

inline constexpr PeerId kRobot{0};
inline constexpr PeerId kOtherRobot{1};
inline constexpr PeerId kAlice{2};
inline constexpr PeerId kBob{3};
inline constexpr PeerId kSupervisor{4};
inline constexpr PeerId kObserver{5};
inline constexpr LeaseId kLeaseId{7};
inline const LeaseStatus kAliceHoldsLease{
    .lease_id = kLeaseId, .remaining_time = 3s, .operator_name = "alice"};

inline LeaseRequest make_acquisition(LeaseId lease_id = kLeaseId) {
  return {.lease_id = lease_id, .action = LeaseAction::acquire, .name = "r1", .read_channels = {2}};
}

inline LeaseRequest make_renewal() {
  LeaseRequest request = make_acquisition();
  request.action = LeaseAction::renew;
  request.is_command_route = true;
  return request;
}

class FakeReceiver final : public api::ForwardingReceiver {
 public:
  std::optional<TakenDatagram> take_datagram() override { return std::nullopt; }
  void settle_datagram(const DeliveryId& /*id*/, Disposition disposition) override {
    dispositions.push_back(disposition);
  }

  std::vector<Disposition> dispositions;
};

struct SentDatagram {
  PeerId peer{};
  std::string bytes;
  SendOptions options;

  template <typename Message>
  [[nodiscard]] Message decode_message() const {
    return decode_message_as<Message>(to_payload(bytes)).value();
  }
  template <typename Message>
  [[nodiscard]] Message decode_relayed() const {
    return decode_message_as<Message>(decode_message<RelayedMessage>().message).value();
  }
};

class FakeGateway : public api::InternalGateway {
 public:
  void list_readable_peers(std::vector<PeerId>& /*peers*/) const override {}
  [[nodiscard]] bool has_standby(PeerId robot) const override { return robot == standby_robot; }
  [[nodiscard]] bool has_any_standby(PeerId robot) const override {
    return robot == standby_robot || robot == idle_standby_robot;
  }
  std::set<PeerId> take_arrived_peers() override { return std::exchange(arrived_peers, {}); }
  std::set<PeerId> take_waiting_robots() override { return {}; }
  [[nodiscard]] bool has_duplicate(PeerId /*robot*/) const override { return false; }
  [[nodiscard]] bool has_left(PeerId robot) const override { return robot == departed_robot; }
  [[nodiscard]] bool has_queued_datagrams(PeerId robot) const override {
    return robot == backlogged_robot;
  }
  void set_subscriber_count(PeerId /*robot*/, std::size_t /*count*/) override {}
  void set_application_channels(PeerId /*robot*/, const ChannelSet& /*channels*/) override {}
  [[nodiscard]] std::size_t get_worker_index(PeerId /*robot*/) const override { return 1; }
  void announce_operator(PeerId /*robot*/, OperatorPresence /*presence*/, Duration /*rtt*/,
                         std::uint32_t /*observer_count*/) override {}
  void set_downlink_source(PeerId /*robot*/, DownlinkSource source) override {
    downlink_source = source;
  }
  void set_read_channels(PeerId /*robot*/, const ChannelSet& channels,
                         const ChannelSet& new_channels) override {
    const bool has_changed =
        std::exchange(read_channels, list_channels(channels)) != list_channels(channels);
    read_change_count += has_changed || (channels & new_channels).any() ? 1 : 0;
  }
  SendResult send_batch(PeerId peer, Batch batch, const SendOptions& options) override {
    if (is_refusing || peer == refusing_peer) {
      return tl::unexpected{Refusal{RefusalReason::would_block}};
    }
    batch_sizes.push_back(batch.size());
    for (const Payload payload : batch) {
      sent.push_back({peer, to_text(payload), options});
    }
    return std::exchange(next_send_id, next_send_id + batch.size());
  }
  [[nodiscard]] std::optional<PeerId> find_robot(std::string_view name) const override {
    if (name == "r1" || name == "r2") {
      return name == "r1" ? kRobot : kOtherRobot;
    }
    return std::nullopt;
  }
  [[nodiscard]] const Peer* get_peer(PeerId peer) const override {
    return &peers_.at(static_cast<std::size_t>(peer));
  }
  [[nodiscard]] const Grant* find_grant(PeerId peer) const override {
    return grants.contains(peer) ? &grants.at(peer) : nullptr;
  }
  [[nodiscard]] TimePoint get_time() const override { return now; }

  void record_event(std::optional<PeerId> /*peer*/, const EventRecord& record) override {
    if (const auto range = decode_relayed_range(record)) {
      relayed_ranges.push_back(*range);
    }
  }

  MOCK_METHOD(void, set_transmission_observer, (TransmissionObserver), (override));
  MOCK_METHOD(void, set_event_observer, (const EventObserver&), (override));
  MOCK_METHOD(void, change_peers,
              (const gateway::SharedPeerDirectory&, std::span<const gateway::PeerChange>),
              (override));
  MOCK_METHOD(std::optional<ConnectionStatistics>, sample_statistics, (PeerId), (override));
  MOCK_METHOD(std::optional<LinkUsage>, sample_link_usage, (const LinkUsage*), (override));
  MOCK_METHOD(void, set_credential_verifier, (gateway::SharedCredentialVerifier), (override));
  MOCK_METHOD(GrantError, renew_grant, (PeerId, Payload), (override));
  MOCK_METHOD(void, set_readiness, (const ChannelReadiness&), (override));
  MOCK_METHOD(gateway::ServiceStates, get_service_states, (), (const, override));
  MOCK_METHOD(RobotCounters, get_robot_totals, (), (const, override));
  MOCK_METHOD(DatagramCounters, get_reported_counters, (PeerId), (const, override));
  MOCK_METHOD(std::vector<std::string>, list_unjoined_paths, (PeerId), (const, override));
  MOCK_METHOD(bool, has_newer_list, (PeerId), (const, override));
  MOCK_METHOD(Statistics, get_sampled_totals, (), (const, override));
  MOCK_METHOD(std::optional<TakenDatagram>, take_datagram, (), (override));
  MOCK_METHOD(void, settle_datagram, (const DeliveryId&, Disposition), (override));
  MOCK_METHOD(int, get_descriptor, (), (const, override));
  MOCK_METHOD(TimePoint, get_next_timeout, (), (const, override));
  MOCK_METHOD(void, process, (), (override));
  MOCK_METHOD(std::optional<Datagram>, receive, (), (override));
  MOCK_METHOD(std::optional<Event>, poll_event, (), (override));
  MOCK_METHOD(Statistics, get_statistics, (), (const, override));
  MOCK_METHOD(void, close, (), (override));
  MOCK_METHOD(bool, is_closed, (), (const, override));
  MOCK_METHOD(SendRate, get_send_rate, (PeerId), (const, override));
  MOCK_METHOD(SocketAddress, get_listen_address, (), (const, override));
  MOCK_METHOD(Result<void>, set_profile, (PeerId, Profile), (override));
  MOCK_METHOD(Result<void>, set_weight, (PeerId, unsigned), (override));
  MOCK_METHOD(Result<void>, set_gateway_list, (std::string_view), (override));
  MOCK_METHOD(Result<void>, publish_gateway_list, (const membership::SignedList&), (override));
  MOCK_METHOD(Result<void>, set_robots, (const std::vector<Peer>&), (override));

  template <typename Message>
  [[nodiscard]] std::vector<Message> list_messages() const {
    std::vector<Message> messages;
    for (const SentDatagram& datagram : sent) {
      if (const auto message = decode_message_as<Message>(to_payload(datagram.bytes))) {
        messages.push_back(*message);
      }
    }
    return messages;
  }

  TimePoint now = kStart;
  std::vector<SentDatagram> sent;
  std::vector<std::size_t> batch_sizes;
  std::vector<RelayedRange> relayed_ranges;
  bool is_refusing = false;
  std::optional<PeerId> refusing_peer;
  std::set<PeerId> arrived_peers;
  std::optional<PeerId> idle_standby_robot;
  int read_change_count = 0;
  std::optional<PeerId> standby_robot;
  std::vector<ChannelId> read_channels;
  std::optional<PeerId> departed_robot;
  std::optional<PeerId> backlogged_robot;
  DownlinkSource downlink_source = DownlinkSource::applications;
  SendId next_send_id = 0;
  std::map<PeerId, Grant> grants;

 private:
  std::vector<Peer> peers_{{"r1"},
                           {"r2"},
                           {"alice", {}, PeerRole::operator_station},
                           {"bob", {}, PeerRole::operator_station},
                           {"sue", {}, PeerRole::supervisor},
                           {"olga", {}, PeerRole::observer},
                           {"alice#01", {}, PeerRole::operator_station},
                           {"alice#02", {}, PeerRole::operator_station}};
};

class FakeBus final : public WorkerBus {
 public:
  static constexpr std::size_t kCapacity = 8;
  using Queues = std::array<std::vector<RelayMessage>, 2>;

  FakeBus(Queues& queues, RobotDirectory& directory, std::size_t index)
      : queues_(queues), directory_(directory), index_(index) {}

  [[nodiscard]] std::size_t get_worker_index() const override { return index_; }
  void access_directory(const std::function<void(RobotDirectory&)>& operation) override {
    operation(directory_);
  }
  [[nodiscard]] bool post_message(std::size_t worker_index, const RelayMessage& message,
                                  std::size_t capacity) override {
    const bool has_space =
        queues_.at(worker_index).size() < capacity * kCapacity / kWorkerQueueCapacity;
    if (has_space) {
      queues_.at(worker_index).push_back(message);
    }
    return has_space;
  }

 private:
  Queues& queues_;
  RobotDirectory& directory_;
  std::size_t index_;
};

/// The operators are on worker 0, and the robots on worker 1.
class RelayTest : public testing::Test {
 protected:
  RelayTest() { handle_event({kRobot, 1, Connected{}}); }

  Relay& get_relay(PeerId peer) { return peer >= kAlice ? operator_relay : robot_relay; }
  void handle_event(const Event& event) {
    get_relay(event.peer).handle_event(robot_side.get_peer(event.peer)->role, event);
  }
  bool handle_delivery(const Delivery& delivery) {
    return get_relay(delivery.peer)
        .handle_delivery(robot_side.get_peer(delivery.peer)->role, delivery);
  }

  Delivery make_delivery(PeerId peer, ChannelId channel, Payload payload) {
    return {
        peer,         1, 42, channel, kStart, kStart + 150ms, payload, api::Receipt{receiver, {}},
        Priority::low};
  }

  /// Returns a datagram of kRobot's stream, on channel 2.
  Delivery make_uplink_delivery() {
    static const EncodedMessage header = prepend_stream_header({2}, {});
    Delivery delivery = make_delivery(kRobot, 2, {});
    delivery.relay_header = header;
    return delivery;
  }

  void clear_records() {
    operator_side.sent.clear();
    operator_side.batch_sizes.clear();
    robot_side.sent.clear();
    receiver.dispositions.clear();
  }

  void run_workers() {
    while (!queues[0].empty() || !queues[1].empty()) {
      robot_relay.handle_messages(std::exchange(queues[1], {}));
      operator_relay.handle_messages(std::exchange(queues[0], {}));
    }
  }

  void receive_message(PeerId peer, const ControlMessage& message) {
    clear_records();
    const EncodedMessage bytes = encode_control_message(message);
    handle_delivery(make_delivery(peer, kControlChannel, bytes));
    run_workers();
  }

  void receive_uplink(PeerId robot, const std::string& text, ChannelId channel = 2) {
    clear_records();
    const EncodedMessage header = prepend_stream_header({channel}, {});
    Delivery delivery = make_delivery(robot, channel, to_payload(text));
    delivery.relay_header = header;
    handle_delivery(std::exchange(delivery, {}));
    run_workers();
  }

  /// Receives those datagrams of frames of three that have the given sequence numbers.
  void receive_slices(std::initializer_list<std::uint64_t> sequences,
                      Priority priority = Priority::low) {
    for (const std::uint64_t sequence : sequences) {
      const EncodedMessage header =
          prepend_stream_header({2, 0, sequence, 0, sequence % 3 == 0, sequence % 3 == 2}, {});
      Delivery delivery = make_delivery(kRobot, 2, {});
      delivery.relay_header = header;
      delivery.sequence = sequence;
      delivery.priority = priority;
      delivery.starts_batch = sequence % 3 == 0;
      delivery.ends_batch = sequence % 3 == 2;
      handle_delivery(delivery);
      run_workers();
    }
  }

  void acquire_lease_for_alice() {
    receive_message(kAlice, make_acquisition());
    receive_message(kRobot, kAliceHoldsLease);
  }

  FakeReceiver receiver;
  FakeHost host;
  FakeBus::Queues queues;
  RobotDirectory directory;
  FakeBus operator_bus{queues, directory, 0};
  FakeBus robot_bus{queues, directory, 1};
  testing::NiceMock<FakeGateway> operator_side;
  testing::NiceMock<FakeGateway> robot_side;
  Relay operator_relay{operator_side, operator_bus, host};
  Relay robot_relay{robot_side, robot_bus, host};
};

}  // namespace mpdgram::takeover
