#pragma once

// All senders of a worker share its endpoint, so a SendToken names the sender of each datagram:
// 2 bits of PortKind, 22 bits of sender, and 40 bits of index among the sender's datagrams.

#include <cstdint>

#include "base/logged_send_id.h"
#include "mpdgram/datagram.h"

namespace mpdgram::daemon {

/// The value 3 belongs to operator takeover.
enum class PortKind : std::uint8_t { udp = 1, client = 2 };

struct PortToken {
  static constexpr unsigned kIndexBitCount = 40;
  static constexpr std::uint64_t kSenderCount = std::uint64_t{1} << 22U;
  /// Leaves one bit for the tokens of the rest of a batch.
  static constexpr std::uint64_t kIndexModulus = std::uint64_t{1} << (kIndexBitCount - 1);

  PortKind kind{};
  std::uint64_t sender = 0;  ///< Less than kSenderCount.
  std::uint64_t index = 0;   ///< Only its remainder modulo kIndexModulus is encoded.
};

[[nodiscard]] constexpr SendToken encode_token(const PortToken& token) {
  return (static_cast<std::uint64_t>(token.kind) * PortToken::kSenderCount + token.sender)
             << PortToken::kIndexBitCount |
         token.index % PortToken::kIndexModulus;
}

/// The index in the result is the one nearest to `nearby_index`.
[[nodiscard]] constexpr PortToken decode_token(SendToken token, std::uint64_t nearby_index = 0) {
  const std::uint64_t origin = token >> PortToken::kIndexBitCount;
  const std::uint64_t min_index = nearby_index - PortToken::kIndexModulus / 2;
  return {static_cast<PortKind>(origin / PortToken::kSenderCount), origin % PortToken::kSenderCount,
          min_index + (token - min_index) % PortToken::kIndexModulus};
}

/// Returns what a daemon logs for the datagram with `token` and the endpoint's `send_id`.
[[nodiscard]] constexpr SendId make_logged_send_id(SendToken token, SendId send_id) {
  const PortToken origin = decode_token(token, PortToken::kIndexModulus / 2);
  return encode_logged_send_id(origin.kind == PortKind::client
                                   ? DaemonSendId{origin.sender, origin.index}
                                   : DaemonSendId{.send_id = std::uint64_t{send_id}});
}

}  // namespace mpdgram::daemon
