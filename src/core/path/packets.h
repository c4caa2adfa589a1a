#pragma once

// The values that a connection and its Transfer exchange.

#include <optional>

#include "base/packet_io.h"
#include "base/path_slot.h"
#include "core/path/estimation/sent_packets.h"
#include "mpdgram/policy.h"

namespace mpdgram::path {

/// What path management knows about an open subflow.
struct PathProperties {
  SocketAddress remote_address;
  std::uint8_t priority = kDefaultPathPriority;
  bool is_metered = false;
  /// The largest UDP payload to send, and the largest that is not known to exceed the path MTU.
  std::size_t max_packet_size = kMaxPacketSize;
  std::size_t mtu_packet_size = kMaxPacketSize;
  std::size_t tentative_packet_size = 0;  ///< See MtuProber::get_tentative_size.
  /// The largest UDP payload that is known to pass. A larger datagram prefers another path.
  std::size_t validated_packet_size = 0;
  PathId local_path{};
};

/// An authenticated, sequence-valid Data, DataAck or Ack packet that is not a duplicate.
struct IncomingPacket {
  PathSlot slot = 0;
  TimePoint arrival_time;
  PacketNumber number = 0;
  std::optional<PacketNumber> acknowledgement_number;
  /// The 48-bit MP_SEQ of a Data or DataAck packet.
  std::optional<std::uint64_t> datagram_sequence;
  Payload payload;
};

/// The content of a Data packet if `datagram_sequence` is set, and of an Ack packet otherwise.
struct OutgoingPacket {
  PathSlot slot = 0;
  wire::TransferOptions options;
  /// Its low 48 bits are the MP_SEQ. A fragment other than the last has the next sequence number,
  /// which it does not take.
  std::optional<SequenceNumber> datagram_sequence;
  /// Valid until the next call of poll_packet.
  Payload payload;
  /// If not 0, an Ack packet is padded to this UDP payload size.
  std::size_t padded_size = 0;
  bool may_coalesce = false;  ///< See Transmit.
  /// What the subflow remembers of the packet, except for its number and size.
  estimation::SentPacket record;
};

}  // namespace mpdgram::path
