#pragma once

// Robot and gateway cores on a network in virtual time, whose every packet a test can see, change,
// drop or forge.

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "core/crypto/connection_secret.h"
#include "core/gateway/gateway_core.h"
#include "core/robot/robot_core.h"
#include "core/wire/packet.h"

namespace mpdgram::endpoint {

using namespace std::chrono_literals;

struct TestPacket {
  SocketAddress source;
  SocketAddress destination;
  std::vector<std::byte> bytes;

  [[nodiscard]] wire::PacketView parse() const { return wire::parse_packet(bytes).value(); }
  [[nodiscard]] bool is_uplink() const;
  /// The index of the robot's path, and that of the gateway, in either direction.
  [[nodiscard]] std::size_t get_path_index() const;
  [[nodiscard]] std::size_t get_gateway_index() const;
  [[nodiscard]] std::uint16_t get_subflow_id() const;
  [[nodiscard]] bool has_type(wire::PacketType type) const { return parse().header.type == type; }
};

[[nodiscard]] SocketAddress get_gateway_address(std::size_t gateway_index);
[[nodiscard]] SocketAddress get_robot_address(std::size_t robot_index, std::size_t path_index);
/// Packets to this address are collected in TestFleet::third_party_packets.
[[nodiscard]] SocketAddress get_third_party_address(std::size_t host_index = 0);

template <typename Value>
struct Observation {
  TimePoint time;
  PeerId peer{};
  Epoch epoch = 0;
  Value value;
};

/// A process and what its application saw, across restarts.
struct TestNode {
  std::unique_ptr<EndpointCore> core;  ///< Null while the process is not running.
  std::vector<Observation<EventDetail>> events;
  std::vector<Observation<SequenceNumber>> deliveries;
  std::vector<LogBatch> log_batches;
  std::size_t offered_count = 0;
  bool is_reading = true;
  /// What becomes of a datagram on `unread_channels`.
  Disposition unread_disposition = Disposition::dropped;
  std::set<ChannelId> unread_channels;   ///< Their datagrams are taken and dropped.
  std::set<ChannelId> stalled_channels;  ///< Likewise, but dropped only at their deadlines.
  /// Whether log commits succeed. If empty, they never complete.
  std::optional<bool> is_log_durable = true;
  bool is_paused = false;
  std::vector<TestPacket> socket_buffer;  ///< What arrived during a pause.
  Duration socket_delay{};                ///< How long each packet appears to have waited.
  TimePoint timer = kNever;

  template <typename Detail>
  [[nodiscard]] std::vector<Observation<Detail>> find_events() const {
    std::vector<Observation<Detail>> matches;
    for (const auto& [time, peer, epoch, value] : events) {
      if (const auto* detail = std::get_if<Detail>(&value)) {
        matches.push_back({time, peer, epoch, *detail});
      }
    }
    return matches;
  }
  [[nodiscard]] std::vector<ResetReason> get_reset_reasons() const;
  [[nodiscard]] std::size_t count_deliveries(PeerId peer) const;
};

struct TestRobot : TestNode {
  robot::RobotCoreConfig config;
  std::vector<robot::LocalPath> paths;
  /// The sizes that TestFleet::start_traffic cycles through, in both directions.
  std::vector<std::size_t> payload_sizes{100};
  std::vector<ChannelId> channels{0};  ///< Likewise, for the uplink.
  [[nodiscard]] robot::RobotCore& get_core() const { return static_cast<robot::RobotCore&>(*core); }
  /// Returns the gateway of the latest Connected event.
  [[nodiscard]] std::size_t get_gateway_index() const;
};

struct TestGateway : TestNode {
  gateway::GatewayCoreConfig config;
  Duration extra_delay{};  ///< Added to every path, in both directions.
  [[nodiscard]] gateway::GatewayCore& get_core() const {
    return static_cast<gateway::GatewayCore&>(*core);
  }
};

struct FleetOptions {
  std::size_t robot_count = 1;
  std::size_t gateway_count = 1;
  std::vector<Duration> path_delays{15ms, 35ms};
  double loss_ratio = 0;
  std::uint64_t seed = 1;
};

/// Remembers the latest draw with the size of a key, which reveals a gateway's ephemeral key.
class RecordingRandomSource final : public RandomSource {
 public:
  explicit RecordingRandomSource(std::uint64_t seed) : source_(seed) {}
  void fill_bytes(std::span<std::byte> output) override;
  /// Returns a source whose first draw repeats the latest key.
  [[nodiscard]] SeededRandomSource get_state_before_latest_key() const { return saved_source_; }

 private:
  SeededRandomSource source_;
  SeededRandomSource saved_source_{0};
};

/// Throws std::logic_error if a core delivers out of order or never lets time advance.
class TestFleet {
 public:
  /// Creates the configurations, which a test may change before it starts the nodes.
  explicit TestFleet(FleetOptions fleet_options = {});

  /// Starts every node that is not running, and then runs for `duration`.
  void start_all(Duration duration = 1s);
  /// Starts the node with no state. If it is running, it is killed first.
  void start_robot(std::size_t index);
  void start_gateway(std::size_t index);
  void resume_node(TestNode& node);
  /// From now on, each robot sends one datagram per `interval`, and so does each gateway to each of
  /// its robots.
  void start_traffic(Duration interval);
  void stop_traffic() { is_traffic_stopped_ = true; }

  void run_for(Duration duration);
  void schedule_action(TimePoint time, std::function<void()> action);
  /// Hands `packet` to its destination now, bypassing `filter` and loss.
  void deliver_packet(TestPacket packet);
  /// Collects the outputs of `node`. Needed after a test has called its core.
  void flush_node(TestNode& node);

  [[nodiscard]] TimePoint get_time() const { return now_; }
  [[nodiscard]] std::uint64_t count_drops(const TestNode& node, DropReason reason) const;
  /// Returns the secret of the handshake that a gateway has answered last, which `request` began.
  [[nodiscard]] crypto::ConnectionSecret recover_secret(const TestPacket& request) const;

  FleetOptions options;
  RecordingRandomSource random;
  std::vector<TestRobot> robots;
  std::vector<TestGateway> gateways;
  /// Sees each packet as it is sent. The packet is lost if it returns false.
  std::function<bool(TestPacket&)> filter;
  std::function<void(TestNode&, const Datagram&)> delivery_observer;
  /// A robot with a relay delay leaves the order between two gateways to its takeover logic.
  bool has_overlapping_downlinks = false;
  std::vector<TestPacket> third_party_packets;

 private:
  void send_packet(TestPacket packet);
  void send_traffic(std::size_t robot_index, Duration interval);
  [[nodiscard]] std::optional<Datagram> read_datagram(TestNode& node);
  void read_application_output(TestNode& node);
  void arm_timer(TestNode& node);
  [[nodiscard]] bool is_robot(const TestNode& node) const;

  bool is_traffic_stopped_ = false;
  std::uint64_t process_count_ = 0;
  TimePoint now_{1000s};
  std::multimap<TimePoint, std::function<void()>> actions_;
  /// Per receiver and robot: the epoch and sequence number of the latest delivery.
  std::map<std::pair<const TestNode*, PeerId>, std::pair<Epoch, SequenceNumber>> latest_deliveries_;
};

}  // namespace mpdgram::endpoint
