#pragma once

// The datagrams of a UDP channel with receipts: header version 2, and the receipt that
// answers it. docs/reference/channel-formats.md has the layouts. The preloaded library includes
// this file, so it must need no library at link time.

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include <boost/endian/buffers.hpp>

namespace mpdgram::receipts {

inline constexpr std::array<std::uint8_t, 8> kMagic{0x89, 'M', 'P', 'D', 0xc7, 0x1e, 0xb4, 0x5a};
inline constexpr std::uint8_t kVersion = 2;

/// Identifies one datagram. It is opaque to applications.
using Token = std::array<std::byte, 16>;

[[nodiscard]] inline Token complement_token(Token token) {
  std::ranges::transform(token, token.begin(), [](std::byte value) { return ~value; });
  return token;
}

/// Precedes exactly the bytes that the channel would send with `receipts = false`.
struct Header {
  static constexpr std::uint8_t kIsNotice = 1;  ///< No deadline and no token. It needs no receipt.
  static constexpr std::uint8_t kHasVersion1Header = 2;  ///< The channel has `header = true`.
  /// The notice is a gap if the application has discarded the datagram whose token is the bitwise
  /// complement of `token`.
  static constexpr std::uint8_t kIsConditionalGap = 4;

  std::array<std::uint8_t, 8> magic = kMagic;
  std::uint8_t version = kVersion;
  std::uint8_t flags = 0;
  /// Receipts go to this port of the datagram's source IP address, from any socket.
  boost::endian::big_uint16_buf_t receipt_port{0};
  /// A lower bound on the remaining lifetime when the daemon sent the datagram.
  boost::endian::big_uint32_buf_t remaining_us{0};
  /// The daemon's io::read_clock_id. Unless it is 0 or differs from the reader's, the reader can
  /// compare `deadline_ns` with io::read_host_time.
  boost::endian::big_uint64_buf_t clock_id{0};
  boost::endian::big_uint64_buf_t deadline_ns{0};
  Token token{};
};
static_assert(sizeof(Header) == 48);

/// Returns nothing unless `datagram` starts with a Header of this version.
[[nodiscard]] inline std::optional<Header> decode_header(std::span<const std::byte> datagram) {
  Header header;
  if (datagram.size() < sizeof(header)) {
    return std::nullopt;
  }
  std::copy_n(datagram.begin(), sizeof(header),
              std::as_writable_bytes(std::span{&header, 1}).begin());
  if (header.magic != kMagic || header.version != kVersion) {
    return std::nullopt;
  }
  return header;
}

enum class ReceiptType : std::uint8_t {
  read,     ///< The application has got the datagrams.
  expired,  ///< The application has discarded the datagrams unused.
};

/// A receipt is kVersion, a ReceiptType, and 1 to kMaxTokenCount tokens.
inline constexpr std::size_t kReceiptHeaderSize = 2;
inline constexpr std::size_t kMaxTokenCount = 64;
inline constexpr std::size_t kMaxReceiptSize = kReceiptHeaderSize + kMaxTokenCount * sizeof(Token);

/// Returns the receipt in `buffer`. `tokens` must have 1 to kMaxTokenCount elements.
[[nodiscard]] inline std::span<const std::byte> encode_receipt(
    ReceiptType type, std::span<const Token> tokens, std::span<std::byte, kMaxReceiptSize> buffer) {
  buffer[0] = std::byte{kVersion};
  buffer[1] = static_cast<std::byte>(type);
  std::ranges::copy(std::as_bytes(tokens), buffer.begin() + kReceiptHeaderSize);
  return buffer.first(kReceiptHeaderSize + tokens.size_bytes());
}

/// Calls `handle_token(type, token)` for each token of `datagram`, unless it is malformed.
template <typename Handler>
void decode_receipt(std::span<const std::byte> datagram, Handler handle_token) {
  if (datagram.size() % sizeof(Token) != kReceiptHeaderSize || datagram.size() > kMaxReceiptSize ||
      datagram[0] != std::byte{kVersion} ||
      datagram[1] > static_cast<std::byte>(ReceiptType::expired)) {
    return;
  }
  for (auto rest = datagram.subspan(kReceiptHeaderSize); !rest.empty();
       rest = rest.subspan(sizeof(Token))) {
    Token token{};
    std::copy_n(rest.begin(), token.size(), token.begin());
    handle_token(static_cast<ReceiptType>(datagram[1]), token);
  }
}

}  // namespace mpdgram::receipts
