#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "lab/emulation/network_config.h"

namespace mpdgram::emulation {

/// The IPv4 and UDP headers, which rates, queues, MTUs and wire byte counts include.
inline constexpr std::size_t kIpUdpHeaderSize = 28;

/// Identifies one NAT mapping of a link. A gateway sees each as a different source port.
using MappingId = std::uint16_t;

/// The two ends of a packet.
struct Flow {
  std::uint32_t robot = 0;
  std::uint16_t gateway = 0;
  /// The network assigns it on the uplink. A downlink packet names the mapping that it is sent to.
  MappingId mapping = 0;
  std::uint8_t path = 0;
  Direction direction = Direction::up;
  friend bool operator==(const Flow&, const Flow&) = default;
};

/// How a packet that arrives relates to what an endpoint sent.
enum class PacketOrigin : std::uint8_t {
  sent,
  duplicated,
  corrupted,
  replayed,  ///< Arrives from an address that is not the sender's.
  forged,
};

struct Packet {
  TimePoint time;       ///< When the packet enters its next stage, or arrives.
  TimePoint send_time;  ///< When the endpoint sent the packet, or the one that this is a copy of.
  /// The part of `time` that is due to an emulator thread that reached a bottleneck late.
  Duration entry_lateness{};
  Flow flow;
  std::uint32_t serial = 0;      ///< Orders packets of one link that have equal `time`.
  std::uint16_t pool_index = 0;  ///< The BufferPool that `bytes` came from.
  std::uint8_t remaining_bottleneck_count = 0;
  PacketOrigin origin = PacketOrigin::sent;
  bool is_deferred = false;      ///< The packet must enter its link again at `time`.
  bool is_redundant = false;     ///< An injected copy of a packet that arrives intact.
  std::vector<std::byte> bytes;  ///< The UDP payload.

  [[nodiscard]] std::size_t get_wire_size() const { return bytes.size() + kIpUdpHeaderSize; }
};

}  // namespace mpdgram::emulation
