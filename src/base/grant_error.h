#pragma once

#include <cstdint>
#include <string_view>

namespace mpdgram {

/// Why a gateway refuses a credential. The values are on the wire.
enum class GrantError : std::uint8_t {
  none,
  unsupported,  ///< It is malformed, or has an error that only a later release knows.
  unknown_issuer,
  invalid_signature,
  wrong_audience,
  wrong_key,
  not_yet_valid,
  expired,
  invalid_delegation,
  expired_delegation,
};

/// Returns the cause and the remedy.
[[nodiscard]] std::string_view describe_grant_error(GrantError error);

}  // namespace mpdgram
