#pragma once

// A robot's and a gateway's Connection, joined by simulated links in virtual time.

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "core/connection/connection.h"
#include "wire/wire_test_support.h"

namespace mpdgram::connection {

using namespace std::chrono_literals;

inline constexpr std::size_t kLinkCount = 10;

struct Link {
  Duration delay = 15ms;  ///< One way.
  Duration jitter{};      ///< A uniform extra delay, which reorders packets.
  double uplink_loss_ratio = 0;
  double downlink_loss_ratio = 0;
  std::size_t uplink_mtu = 1500;
  std::size_t downlink_mtu = 1500;
  /// The robot's UDP port after NAT. Downlink packets to another port are lost.
  std::uint16_t nat_port = 40000;
  std::optional<SocketAddress> unreachable_address;

  void set_loss_ratio(double ratio) { uplink_loss_ratio = downlink_loss_ratio = ratio; }
};

/// A packet on a link. `route` is as the gateway sees it, whatever the direction.
struct LinkPacket {
  bool is_uplink = false;
  std::size_t link_index = 0;
  Route route;
  wire::Bytes bytes;

  [[nodiscard]] wire::PacketView get_view() const { return wire::parse_packet(bytes).value(); }
  [[nodiscard]] wire::PacketType get_type() const { return get_view().header.type; }
  template <typename Suboption>
  [[nodiscard]] std::optional<Suboption> find_option() const {
    return wire::find_multipath_option<Suboption>(get_view().options);
  }
};

/// One end of the connection, with what its application has observed.
struct Host {
  path::EndpointContext context;
  std::unique_ptr<Connection> connection;
  PathTable table;
  std::size_t table_event_count = 0;
  std::size_t delivered_count = 0;
  SendId next_send_id = 0;
};

struct PairConfig {
  std::uint64_t seed = 1;
  /// The initial sequence number of the first subflow, at both ends.
  PacketNumber initial_number = 1000;
  wire::Bytes init_cookie;
  TransportPolicy policy;
};

/// Starts after the first Response, with the first subflow on link 0.
class ConnectionPair {
 public:
  using PacketEditor = std::function<void(wire::PacketHeader&, wire::Bytes& options)>;

  explicit ConnectionPair(const PairConfig& config = {});

  [[nodiscard]] static PathDescription describe_path(std::size_t link_index);
  void set_path(std::size_t link_index, std::uint8_t priority = kDefaultPathPriority) const;
  void remove_path(std::size_t link_index) const;
  /// Opens subflows on the first `path_count` links and lets their MTU validation finish.
  void open_paths(std::size_t path_count);

  void advance_time(Duration duration);
  /// Advances time until `condition` holds, for at most `timeout`. Returns whether it holds.
  bool wait_until(const std::function<bool()>& condition, Duration timeout);
  /// Waits until both ends have equal tables with `subflow_count` subflows.
  bool wait_for_agreement(std::size_t subflow_count, Duration timeout = 1s);

  std::optional<RefusalReason> send_datagram(Host& sender, std::size_t size = 100);
  /// Sends `count` datagrams each way, one per 20 ms. Returns how many were not delivered.
  std::size_t count_missed_datagrams(std::size_t count, std::size_t size = 100);

  /// Delivers `packet` after `delay`, whatever the state of its link.
  void inject_packet(const LinkPacket& packet, Duration delay = {});
  std::optional<DropReason> deliver_packet(LinkPacket packet);
  /// Changes the header of `packet` and seals it again, as a faulty peer would have sent it.
  void edit_packet(LinkPacket& packet, const PacketEditor& edit) const;
  [[nodiscard]] PathStatistics get_path_statistics(const Host& host, std::size_t link_index) const;

  TimePoint now{1h};
  SeededRandomSource random;
  crypto::ConnectionSecret secret;
  std::array<Link, kLinkCount> links;
  Host robot;
  Host gateway;
  /// Sees every packet that is sent, and may change it. Returns false to drop it.
  std::function<bool(LinkPacket&)> filter;

 private:
  [[nodiscard]] SocketAddress get_nat_address(std::size_t link_index) const;
  void poll_outputs(Host& host);
  void transmit_packet(LinkPacket packet);
  void run_next_event(TimePoint limit);

  std::multimap<TimePoint, LinkPacket> packets_in_flight_;
};

}  // namespace mpdgram::connection
