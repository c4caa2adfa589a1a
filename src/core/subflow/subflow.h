#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "core/crypto/packet_key.h"
#include "core/subflow/mtu_prober.h"
#include "core/subflow/route_validator.h"
#include "core/subflow/state_machine.h"

namespace mpdgram::subflow {

[[nodiscard]] constexpr crypto::Role to_role(bool is_robot) {
  return is_robot ? crypto::Role::robot : crypto::Role::gateway;
}

/// Returns the largest UDP payload to `remote` that `mtu` allows, within the range of MtuProber.
[[nodiscard]] constexpr std::size_t to_packet_size(std::size_t mtu, const SocketAddress& remote) {
  const std::size_t header_size = get_ip_udp_header_size(remote);
  return std::clamp(mtu, MtuProber::kMinLimit + header_size, kMaxMtu) - header_size;
}

struct SubflowIdentity {
  ConnectionId connection_id{};
  /// Chosen by the robot, increasing within a connection. Selects the keys.
  std::uint64_t number = 0;
  bool is_robot = false;

  /// Returns the robot's DCCP port.
  [[nodiscard]] std::uint16_t get_id() const { return static_cast<std::uint16_t>(number); }
  [[nodiscard]] PathSlot get_slot() const { return number % kMaxSubflows; }
};

/// Counts the packets of one direction. Sizes include the IP and UDP headers.
struct TrafficCounter {
  std::uint64_t packet_count = 0;
  std::uint64_t byte_count = 0;

  void count_packet(const Route& route, std::size_t udp_payload_size) {
    ++packet_count;
    byte_count += udp_payload_size + get_ip_udp_header_size(route.remote);
  }
};

/// One DCCP connection with its keys, route and path MTU.
struct Subflow {
  Subflow(const SubflowIdentity& subflow_identity, const crypto::ConnectionSecret& secret,
          StateMachine state_machine, const Route& route, TimePoint mtu_probe_time);

  MtuProber mtu;
  StateMachine machine;
  crypto::PacketKey send_key;
  // Each received packet needs the members below.
  crypto::PacketKey receive_key;
  RouteValidator routes;
  SubflowIdentity identity;
  TrafficCounter sent;
  TrafficCounter received;
};

/// Builds the next packet of a subflow in a buffer of at least kMaxPacketSize bytes.
class PacketBuilder {
 public:
  /// Allocates a sequence number and writes the header of `packet`, up to the connection option.
  PacketBuilder(Subflow& subflow, const ControlPacket& packet, std::span<std::byte> buffer);

  /// Returns the writer for the packet's options.
  [[nodiscard]] wire::ByteWriter& get_writer() { return writer_; }
  [[nodiscard]] PacketNumber get_number() const { return number_; }

  /// Appends `payload`, which must fit, and seals the packet for `route`.
  [[nodiscard]] Transmit finish_packet(const Route& route, Payload payload = {});
  /// Pads the packet to `packet_size` bytes, and seals it for `route`.
  [[nodiscard]] Transmit finish_padded_packet(const Route& route, std::size_t packet_size);

 private:
  Transmit seal_packet(const Route& route, std::size_t header_size);

  Subflow& subflow_;
  std::span<std::byte> buffer_;
  wire::ByteWriter writer_;
  PacketNumber number_;
};

}  // namespace mpdgram::subflow
