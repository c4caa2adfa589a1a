#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "mpdgram/gateway_list.h"

namespace mpdgram::membership {

/// How many gateways vouch for a list. See the rules of Membership.
enum class ListStatus : std::uint8_t { unconfirmed, established, confirmed };

/// A key that the endpoint has retired under another configuration, with a list of `version` and
/// `status`.
struct InheritedRevocation {
  PublicKey key;
  std::uint64_t version = 0;
  ListStatus status = ListStatus::confirmed;

  friend bool operator==(const InheritedRevocation&, const InheritedRevocation&) = default;
};

/// Returns "PUBLIC_KEY VERSION STATUS".
[[nodiscard]] std::string format_inherited_revocation(const InheritedRevocation& revocation);
[[nodiscard]] std::optional<InheritedRevocation> parse_inherited_revocation(std::string_view text);

}  // namespace mpdgram::membership
