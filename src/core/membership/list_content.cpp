#include "core/membership/list_content.h"

#include <algorithm>
#include <charconv>
#include <set>

#include "base/address_checks.h"
#include "base/error.h"
#include "base/peer_name.h"
#include "base/quote.h"
#include "core/crypto/key_pair.h"
#include "mpdgram/address.h"

namespace mpdgram::membership {
namespace {

/// A DNS name and a port.
constexpr std::size_t kMaxAddressSize = 253 + 6;

Result<void> validate_gateway(const GatewayAddress& gateway) {
  const std::string& address = gateway.address;
  if (address.size() > kMaxAddressSize) {
    return make_error("an address has {} bytes, and the limit is {}", address.size(),
                      kMaxAddressSize);
  }
  if (!std::ranges::all_of(address, [](char byte) { return byte > '#' && byte <= '~'; })) {
    return make_error("{} contains a character that no address has", quote_text(address));
  }
  if (crypto::has_small_order(gateway.public_key)) {
    return make_error(ErrorCode::invalid_key, "the public key of {} is not valid", address);
  }
  return split_host_port(address).and_then([&](const HostPort& parts) -> Result<void> {
    if (const auto ip_address = parse_ip_address(parts.host);
        parts.port == 0 || (ip_address && is_wildcard(*ip_address))) {
      return make_error("{} is not an address that robots can send to", address);
    }
    return {};
  });
}

Result<std::uint32_t> parse_weight(std::string_view text) {
  std::uint32_t weight = 0;
  if (std::from_chars(text.begin(), text.end(), weight).ptr != text.end() || weight == 0 ||
      weight > kMaxGatewayWeight) {
    return make_error("{} is not an integer from 1 to {}", quote_text(text), kMaxGatewayWeight);
  }
  return weight;
}

Result<void> apply_attribute(std::string_view name, std::string_view value, Placement& placement) {
  if (name == "weight") {
    return parse_weight(value).map([&](std::uint32_t weight) { placement.weight = weight; });
  }
  return parse_label(value).map([&](const std::string& label) {
    (name == "zone" ? placement.zone : placement.region) = label;
  });
}

}  // namespace

bool GatewayList::has_key(const PublicKey& key) const {
  return std::ranges::any_of(
      entries, [&](const ListEntry& entry) { return entry.gateway.public_key == key; });
}

Result<GatewayAddress> parse_gateway_entry(std::string_view text) {
  const auto separator = text.find('@');
  if (separator == std::string_view::npos) {
    return make_error(
        "expected PUBLIC_KEY@HOST:PORT, \"version NUMBER\" or \"revoked PUBLIC_KEY\"");
  }
  return parse_public_key(text.substr(0, separator)).and_then([&](const PublicKey& key) {
    GatewayAddress gateway{key, std::string{text.substr(separator + 1)}};
    return validate_gateway(gateway).map([&] { return gateway; });
  });
}

std::string format_gateway_entry(const GatewayAddress& gateway) {
  return to_string(gateway.public_key) + '@' + gateway.address;
}

Result<std::string> parse_label(std::string_view text) {
  if (!is_peer_name(text)) {
    return make_error("{} is not a name of 1 to {} ASCII letters, digits and \"._-:@\"",
                      quote_text(text), kMaxPeerNameSize);
  }
  return std::string{text};
}

bool is_known_attribute(std::string_view attribute) {
  return attribute.starts_with("zone=") || attribute.starts_with("region=") ||
         attribute.starts_with("weight=");
}

Result<Placement> parse_placement(const ListEntry& entry) {
  Placement placement;
  std::set<std::string_view> names;
  for (const std::string_view attribute : entry.attributes) {
    if (!is_known_attribute(attribute)) {
      continue;
    }
    const std::string_view name = attribute.substr(0, attribute.find('='));
    if (!names.insert(name).second) {
      return make_error("{} has a second {}", entry.gateway.address, name);
    }
    if (const auto result = apply_attribute(name, attribute.substr(name.size() + 1), placement);
        !result) {
      return make_error("the {} of {}: {}", name, entry.gateway.address, result.error().message);
    }
  }
  return placement;
}

Result<void> validate_gateway_list(const GatewayList& list) {
  if (list.version == 0) {
    return make_error("the gateway list needs a version, such as \"version 1\"");
  }
  if (list.entries.empty() ||
      std::max(list.entries.size(), list.revoked_keys.size()) > kMaxGatewayListSize) {
    return make_error(
        "the list has {0} gateways and {1} revoked keys; expected 1 to {2}, and 0 to {2}",
        list.entries.size(), list.revoked_keys.size(), kMaxGatewayListSize);
  }
  const std::set<PublicKey> revoked_keys{list.revoked_keys.begin(), list.revoked_keys.end()};
  std::set<PublicKey> keys;
  std::set<std::string_view> addresses;
  for (const ListEntry& entry : list.entries) {
    if (auto result = check_all(validate_gateway(entry.gateway), parse_placement(entry)); !result) {
      return result;
    }
    const auto& [key, address] = entry.gateway;
    if (!addresses.insert(address).second) {
      return make_error("the address {} is listed twice", address);
    }
    if (!keys.insert(key).second) {
      return make_error(ErrorCode::invalid_key, "the public key of {} is listed twice", address);
    }
    if (revoked_keys.contains(key)) {
      return make_error(ErrorCode::invalid_key, "the public key of {} is revoked", address);
    }
  }
  return {};
}

}  // namespace mpdgram::membership
