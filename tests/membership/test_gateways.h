#pragma once

#include <algorithm>

#include <fmt/format.h>

#include "base/checksum.h"
#include "core/membership/fleet_identity.h"

namespace mpdgram::membership {

/// Returns a gateway whose key and address depend only on `number`.
inline GatewayAddress make_gateway(unsigned number) {
  return {{{static_cast<std::byte>(number), static_cast<std::byte>(number >> 8U), std::byte{1}}},
          "gateway-" + std::to_string(number) + ".example:7000"};
}

inline std::vector<GatewayAddress> make_gateways(const std::vector<unsigned>& numbers) {
  std::vector<GatewayAddress> gateways;
  std::ranges::transform(numbers, std::back_inserter(gateways), make_gateway);
  return gateways;
}

/// The authorities of get_test_fleet have the numbers 0 and 1.
inline crypto::SigningKey make_authority(unsigned number) {
  return {{{static_cast<std::byte>(number + 1)}}};
}

inline PublicKey get_authority_key(unsigned number) {
  return crypto::derive_verifying_key(make_authority(number));
}

inline FleetIdentity get_test_fleet() { return {{get_authority_key(0), get_authority_key(1)}}; }

inline GatewayList make_list(std::uint64_t version, const std::vector<GatewayAddress>& gateways,
                             const std::vector<GatewayAddress>& revoked_gateways = {}) {
  GatewayList list{.version = version};
  for (const GatewayAddress& gateway : gateways) {
    list.entries.push_back({gateway});
  }
  for (const GatewayAddress& gateway : revoked_gateways) {
    list.revoked_keys.push_back(gateway.public_key);
  }
  return list;
}

inline SignedList sign_test_list(const GatewayList& list, unsigned authority_number = 0) {
  return sign_list(list, make_authority(authority_number)).value();
}

/// Returns the text of `list` as a person would write it, without a signature.
inline std::string format_list_text(const GatewayList& list) {
  std::string text = fmt::format("version {}\n", list.version);
  for (const ListEntry& entry : list.entries) {
    text += format_gateway_entry(entry.gateway);
    for (const std::string& attribute : entry.attributes) {
      text += ' ' + attribute;
    }
    text += '\n';
  }
  for (const PublicKey& key : list.revoked_keys) {
    text += fmt::format("revoked {}\n", to_string(key));
  }
  return text;
}

/// Returns an intact `learned-gateways` with `lines`, in which "G7" stands for the entry of
/// make_gateway(7), and "K7" for its key.
inline std::string make_saved_text(std::string_view lines) {
  std::string text;
  for (std::size_t index = 0; index < lines.size(); ++index) {
    if (const char letter = lines[index]; letter == 'G' || letter == 'K') {
      const GatewayAddress gateway = make_gateway(lines[++index] - '0');
      text += letter == 'G' ? format_gateway_entry(gateway) : to_string(gateway.public_key);
    } else {
      text += letter;
    }
  }
  return fmt::format("checksum {:08x}\n{}", compute_checksum(text), text);
}

}  // namespace mpdgram::membership
