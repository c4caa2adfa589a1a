#pragma once

// The optional header of the UDP datagrams to an application. docs/configuration.md has the layout.

#include <array>
#include <optional>
#include <string_view>

#include "daemon/channels/delivery.h"

namespace mpdgram::daemon {

inline constexpr std::size_t kFixedHeaderSize = 32;
inline constexpr std::size_t kMaxHeaderNameSize = 255;

using HeaderBuffer = std::array<std::byte, kFixedHeaderSize + kMaxHeaderNameSize + kMaxPayloadSize>;

/// Returns the header and the payload of `delivery` in `buffer`, with the age at `now`.
[[nodiscard]] Payload encode_delivery(const Delivery& delivery, std::string_view peer_name,
                                      TimePoint now, HeaderBuffer& buffer);
/// Returns the notice of `event` in `buffer`, or nothing if its type has no notice.
[[nodiscard]] std::optional<Payload> encode_notice(const Event& event, ChannelId channel,
                                                   std::string_view peer_name,
                                                   HeaderBuffer& buffer);

}  // namespace mpdgram::daemon
