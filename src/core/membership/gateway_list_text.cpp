#include "core/membership/gateway_list_text.h"

#include <algorithm>
#include <charconv>

#include "base/address_checks.h"
#include "base/error.h"
#include "base/quote.h"
#include "base/text_lines.h"
#include "core/crypto/hash.h"
#include "core/crypto/key_pair.h"
#include "mpdgram/address.h"

namespace mpdgram::membership {
namespace {

/// A DNS name and a port.
constexpr std::size_t kMaxAddressSize = 253 + 6;

Result<void> validate_entry(const GatewayAddress& gateway) {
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

Result<void> parse_version(std::string_view text, std::uint64_t& version) {
  if (version != 0) {
    return make_error("the list has a second version");
  }
  if (std::from_chars(text.begin(), text.end(), version).ptr != text.end() || version == 0) {
    version = 0;
    return make_error("the version {} is not an integer from 1 to {}", quote_text(text),
                      UINT64_MAX);
  }
  return {};
}

}  // namespace

Result<GatewayAddress> parse_gateway_entry(std::string_view text) {
  const auto separator = text.find('@');
  if (separator == std::string_view::npos) {
    return make_error(
        "expected PUBLIC_KEY@HOST:PORT, \"version NUMBER\" or \"revoked PUBLIC_KEY\"");
  }
  return parse_public_key(text.substr(0, separator)).and_then([&](const PublicKey& key) {
    GatewayAddress gateway{key, std::string{text.substr(separator + 1)}};
    return validate_entry(gateway).map([&] { return gateway; });
  });
}

std::string format_gateway_entry(const GatewayAddress& gateway) {
  return to_string(gateway.public_key) + '@' + gateway.address;
}

std::pair<std::string_view, std::string_view> split_keyword(std::string_view line) {
  const std::string_view keyword = line.substr(0, line.find_first_of(" \t"));
  return {keyword,
          line.substr(std::min(line.find_first_not_of(" \t", keyword.size()), line.size()))};
}

Result<void> parse_gateway_list_line(std::string_view line, GatewayList& list) {
  const auto [keyword, value] = split_keyword(line);
  if (keyword == "version") {
    return parse_version(value, list.version);
  }
  if (keyword == "revoked") {
    return parse_public_key(value).map(
        [&](const PublicKey& key) { list.revoked_keys.push_back(key); });
  }
  return parse_gateway_entry(line).map(
      [&](const GatewayAddress& gateway) { list.gateways.push_back(gateway); });
}

Result<void> validate_gateway_list(const GatewayList& list) {
  const auto& [version, gateways, revoked_keys] = list;
  if (version == 0) {
    return make_error("the gateway list needs a version, such as \"version 1\"");
  }
  if (gateways.empty() || std::max(gateways.size(), revoked_keys.size()) > kMaxGatewayListSize) {
    return make_error(
        "the list has {0} gateways and {1} revoked keys; expected 1 to {2}, and 0 to {2}",
        gateways.size(), revoked_keys.size(), kMaxGatewayListSize);
  }
  for (const GatewayAddress& gateway : gateways) {
    if (auto result = validate_entry(gateway); !result) {
      return result;
    }
    const auto& [key, address] = gateway;
    if (std::ranges::count(gateways, address, &GatewayAddress::address) > 1) {
      return make_error("the address {} is listed twice", address);
    }
    if (std::ranges::count(gateways, key, &GatewayAddress::public_key) > 1) {
      return make_error(ErrorCode::invalid_key, "the public key of {} is listed twice", address);
    }
    if (std::ranges::count(revoked_keys, key) > 0) {
      return make_error(ErrorCode::invalid_key, "the public key of {} is revoked", address);
    }
  }
  return {};
}

Result<void> validate_successor(const GatewayList& list, const GatewayList& previous_list) {
  return validate_gateway_list(list).and_then([&]() -> Result<void> {
    if (list != previous_list && !is_newer_version(list.version, previous_list.version)) {
      return make_error("the gateway list has changed, but its version {} is not newer than {}",
                        list.version, previous_list.version);
    }
    return {};
  });
}

Result<GatewayList> parse_gateway_list(std::string_view text, std::string_view source_name) {
  GatewayList list;
  for (const TextLine& line : split_content_lines(text)) {
    if (const auto result = parse_gateway_list_line(line.text, list); !result) {
      return make_error(result.error().code, "{}:{}: {}", source_name, line.number,
                        result.error().message);
    }
  }
  if (const auto result = validate_gateway_list(list); !result) {
    return make_error(result.error().code, "{}: {}", source_name, result.error().message);
  }
  return list;
}

std::string format_gateway_list(const GatewayList& list) {
  std::string text = fmt::format("version {}\n", list.version);
  for (const GatewayAddress& gateway : list.gateways) {
    text += format_gateway_entry(gateway) + '\n';
  }
  for (const PublicKey& key : list.revoked_keys) {
    text += fmt::format("revoked {}\n", to_string(key));
  }
  return text;
}

wire::GatewayListId compute_list_id(GatewayList list) {
  wire::GatewayListId list_id{.version = list.version};
  if (list.version != 0) {
    std::ranges::sort(list.gateways, {}, &GatewayAddress::public_key);
    std::ranges::sort(list.revoked_keys);
    const auto digest = crypto::compute_sha256({crypto::to_bytes(format_gateway_list(list))});
    std::copy_n(digest.begin(), list_id.digest.size(), list_id.digest.begin());
  }
  return list_id;
}

}  // namespace mpdgram::membership
