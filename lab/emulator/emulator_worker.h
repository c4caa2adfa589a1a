#pragma once

#include <map>
#include <memory>
#include <optional>
#include <stop_token>
#include <vector>

#include "lab/emulation/link_model.h"
#include "lab/emulation/packet_queue.h"
#include "lab/emulator/emulator.h"
#include "runtime/io/poller.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::emulator {

/// By gateway, because a client may use a socket for each.
using RobotAddresses = std::map<std::uint16_t, SocketAddress>;

/// One thread of an emulator. It relays both directions of its robots' links, and shares only the
/// bottlenecks with other workers.
///
/// Robots send to the relay sockets. Each NAT mapping is a socket of its own, so a gateway sees one
/// source port per link, which changes when the mapping does.
class EmulatorWorker {
 public:
  /// `config` and `model` must outlive the worker. The network is that of `model`.
  [[nodiscard]] static Result<std::unique_ptr<EmulatorWorker>> open(const EmulatorConfig& config,
                                                                    emulation::LinkModel& model,
                                                                    std::size_t index);

  [[nodiscard]] const SocketAddress& get_relay_address(std::size_t path, std::size_t gateway) const;
  void relay_packets(const std::stop_token& stop_token);
  /// Call it after relay_packets has returned.
  [[nodiscard]] EmulatorResult get_result() const;

 private:
  /// One NAT mapping of a link.
  struct Mapping {
    emulation::Flow flow;  ///< The robot, the path and the mapping of `socket`.
    RobotAddresses robot_addresses;
    std::optional<io::UdpSocket> socket;
  };

  EmulatorWorker(const EmulatorConfig& config, emulation::LinkModel& model, std::size_t index,
                 io::Poller poller, io::UdpSocket replay_socket);

  [[nodiscard]] Result<io::UdpSocket> open_polled_socket(const SocketAddress& address,
                                                         std::size_t token);
  [[nodiscard]] std::size_t get_mapping_index(const emulation::Flow& flow) const;
  void receive_packets(std::size_t token);
  void handle_uplink_packet(std::size_t relay_index, const ReceivedPacket& received);
  /// Returns the mapping of an uplink packet from `source`, and creates one if necessary.
  [[nodiscard]] emulation::MappingId assign_mapping(TimePoint now, emulation::Flow flow,
                                                    const SocketAddress& source);
  void handle_downlink_packet(const Mapping& mapping, const ReceivedPacket& received);
  void enter_link(const emulation::Flow& flow, const ReceivedPacket& received);
  void schedule_next_stage(emulation::Packet packet, bool is_admitted);
  void process_due_packets();
  /// Returns when the next report is due.
  TimePoint report_queues(TimePoint now);
  void forward_packet(const emulation::Packet& packet);
  io::UdpSocket* find_sending_socket(const emulation::Packet& packet);

  const EmulatorConfig& config_;
  emulation::LinkModel& model_;
  std::size_t index_;
  std::size_t path_count_;
  std::map<SocketAddress, std::uint16_t> gateway_indices_;

  /// A token is an index into `relay_sockets_`, continued by one into `mappings_`.
  io::Poller poller_;
  std::vector<io::UdpSocket> relay_sockets_;  ///< By path, then gateway.
  std::vector<Mapping> mappings_;
  io::UdpSocket replay_socket_;
  io::ReceiveBatch receive_batch_;

  emulation::BufferPool pool_;
  /// Packets that wait for their next bottleneck or for their arrival.
  emulation::PacketQueue queue_;
  std::vector<emulation::Packet> injected_packets_;
  EmulatorResult result_;
};

}  // namespace mpdgram::emulator
