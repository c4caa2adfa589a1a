#pragma once

#include <deque>
#include <map>
#include <span>
#include <tuple>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "lab/emulation/buffer_pool.h"
#include "lab/emulation/packet_queue.h"
#include "lab/emulation/random_stream.h"
#include "lab/emulation/virtual_network.h"
#include "lab/emulator/emulator.h"
#include "lab/history/record.h"
#include "lab/scenario/timeline.h"
#include "runtime/io/poller.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::runner {

/// Takes the place of the gateways in a VirtualNetwork, and exchanges their packets with real ones.
/// Each NAT mapping of a link is a socket. It also applies the scenario's loss at a gateway.
class SocketBridge {
 public:
  /// The network's time 0 is `origin` on the host's clock. The references must outlive the object.
  SocketBridge(const scenario::Scenario& scenario, std::span<const SocketAddress> gateways,
               emulation::NetworkShard& network, history::Recorder& recorder, TimePoint origin);

  void start_traffic(history::TrueTime start_time) { traffic_start_ = start_time; }
  /// Passes the network what the gateways have sent before `window_end`, which must have passed.
  void receive_packets(history::TrueTime window_end);
  /// Takes an uplink packet that leaves the network.
  void send_packet(const emulation::Packet& packet);
  [[nodiscard]] emulator::EmulatorHealth get_health() const;

 private:
  struct Mapping {
    emulation::Flow flow;
    io::UdpSocket socket;
    history::TrueTime arrival_time{};  ///< Of the latest packet.
  };
  /// The robot, the path, the mapping, and whether the packets are replays from another address.
  using MappingKey = std::tuple<std::uint32_t, std::uint8_t, emulation::MappingId, bool>;

  [[nodiscard]] io::UdpSocket& find_or_open_socket(const emulation::Packet& packet);
  void read_socket(Mapping& mapping);
  [[nodiscard]] bool draw_gateway_loss(const emulation::Packet& packet);

  const scenario::Scenario& scenario_;
  std::span<const SocketAddress> gateways_;
  emulation::NetworkShard& network_;
  history::Recorder& recorder_;
  TimePoint origin_;
  std::map<SocketAddress, std::uint16_t> gateway_indices_;
  std::vector<emulation::Schedule<scenario::GatewayConditions>> conditions_;  ///< By gateway.
  emulation::RandomStream loss_stream_;
  std::optional<history::TrueTime> traffic_start_;
  history::TrueTime window_start_{};
  history::TrueTime read_time_{};  ///< Every packet that arrived before it has been read.

  io::Poller poller_;  ///< A token is an index into `mappings_`.
  std::deque<Mapping> mappings_;
  absl::flat_hash_map<MappingKey, io::UdpSocket*> sockets_;
  io::ReceiveBatch batch_;
  emulation::BufferPool pool_;
  emulation::PacketQueue received_packets_;  ///< Those of this window and of later ones.
  emulator::EmulatorHealth health_;
};

}  // namespace mpdgram::runner
