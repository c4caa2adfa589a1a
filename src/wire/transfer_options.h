#pragma once

// The options that carry datagram metadata, feedback and delivery reports.

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include <boost/container/static_vector.hpp>

#include "base/path_slot.h"
#include "mpdgram/datagram.h"
#include "wire/byte_io.h"

namespace mpdgram::wire {

/// The size of a Data packet's UDP payload less its datagram: generic header (16), connection
/// option (10), MP_SEQ (9), datagram option (17) and AEAD tag (16).
inline constexpr std::size_t kDataPacketOverhead = 68;
/// The most bytes that encode_transfer_options writes.
inline constexpr std::size_t kMaxTransferOptionsSize = 512;

/// A clock reading in units of 10 microseconds, modulo 2^32 (RFC 4340 section 13.1).
enum class Timestamp : std::uint32_t {};

/// Accompanies the payload of a Data packet.
struct DatagramOption {
  /// A lower bound on the datagram's deadline, on the receiver's clock.
  Timestamp deadline{};
  Duration lifetime{};
  ChannelId channel = 0;
  friend bool operator==(const DatagramOption&, const DatagramOption&) = default;
};

struct TransferOptions {
  Timestamp send_time{};
  std::optional<DatagramOption> datagram;
  friend bool operator==(const TransferOptions&, const TransferOptions&) = default;
};

/// Appends complete options, without padding. Writes nothing for a default-constructed value.
void encode_transfer_options(const TransferOptions& options, ByteWriter& writer);

/// Stores the option with `type` and `body` (the bytes after its length) in `options`. Returns
/// false if `type` is not a transfer option or `body` is invalid.
bool decode_transfer_option(std::uint8_t type, std::span<const std::byte> body,
                            TransferOptions& options);

}  // namespace mpdgram::wire
