#pragma once

// What an authority states in a gateway list.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "mpdgram/gateway_list.h"

namespace mpdgram::membership {

inline constexpr std::uint32_t kMaxGatewayWeight = 1000;

/// The attributes of an entry that this version knows.
struct Placement {
  std::string zone;
  std::string region;
  std::uint32_t weight = 1;
  friend bool operator==(const Placement&, const Placement&) = default;
};

struct ListEntry {
  GatewayAddress gateway;
  /// Each is "NAME=VALUE", verbatim, so that a reader can verify those that it does not know.
  std::vector<std::string> attributes;
  friend auto operator<=>(const ListEntry&, const ListEntry&) = default;
};

struct GatewayList {
  std::uint64_t version = 0;  ///< A valid list's is not 0.
  std::vector<ListEntry> entries;
  std::vector<PublicKey> revoked_keys;
  /// See FleetIdentity::is_newer.
  std::optional<PublicKey> revoked_authority;
  std::string fleet_name;
  /// The lines of later versions, as "KEYWORD VALUE".
  std::vector<std::string> unknown_lines;

  [[nodiscard]] bool has_key(const PublicKey& key) const;
  friend bool operator==(const GatewayList&, const GatewayList&) = default;
};

/// Parses "PUBLIC_KEY@HOST:PORT".
[[nodiscard]] Result<GatewayAddress> parse_gateway_entry(std::string_view text);
[[nodiscard]] std::string format_gateway_entry(const GatewayAddress& gateway);

/// Returns `text` if it is valid as the name of a fleet, a zone or a region.
[[nodiscard]] Result<std::string> parse_label(std::string_view text);
[[nodiscard]] bool is_known_attribute(std::string_view attribute);
/// Skips the attributes that it does not know.
[[nodiscard]] Result<Placement> parse_placement(const ListEntry& entry);

/// Fails unless `list` is within the limits, and has a gateway that a robot can use.
[[nodiscard]] Result<void> validate_gateway_list(const GatewayList& list);

}  // namespace mpdgram::membership
