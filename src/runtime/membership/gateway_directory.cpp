#include "runtime/membership/gateway_directory.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/checksum.h"
#include "core/connection/gateway_list_exchange.h"
#include "runtime/io/text_file.h"
#include "runtime/membership/gateway_list_text.h"

namespace mpdgram::membership {
namespace {

template <typename Element>
void move_to_front(std::vector<Element>& elements, const Element& element) {
  std::erase(elements, element);
  elements.insert(elements.begin(), element);
  elements.resize(std::min(elements.size(), kMaxGatewayListSize));
}

std::string format_checksum_line(std::string_view text) {
  return fmt::format("checksum {:08x}\n", compute_checksum(text));
}

}  // namespace

std::optional<std::size_t> find_same_gateway(std::span<const GatewayAddress> entries,
                                             const GatewayAddress& gateway) {
  auto match = std::ranges::find(entries, gateway.public_key, &GatewayAddress::public_key);
  if (match == entries.end()) {
    match = std::ranges::find(entries, gateway.address, &GatewayAddress::address);
  }
  return match == entries.end() ? std::nullopt
                                : std::optional<std::size_t>{match - entries.begin()};
}

GatewayDirectory GatewayDirectory::parse_text(std::string_view text) {
  GatewayDirectory directory;
  const auto append_valid = [](auto& elements, const auto& result) {
    if (result) {
      elements.push_back(*result);
    }
  };
  for (const TextLine& line : split_content_lines(text)) {
    const auto [keyword, value] = split_keyword(line.text);
    if (keyword == "former") {
      append_valid(directory.former_gateways_, parse_gateway_entry(value));
    } else if (keyword == "verified") {
      append_valid(directory.verified_gateways_, parse_gateway_entry(value));
    } else if (keyword == "retired") {
      append_valid(directory.retired_keys_, parse_public_key(value));
    } else {
      static_cast<void>(parse_gateway_list_line(line.text, directory.list_));
    }
  }
  // With the version 0, the next gateway sends its list again.
  if (!text.starts_with(format_checksum_line(text.substr(text.find('\n') + 1)))) {
    directory.list_.version = 0;
    directory.list_.revoked_keys.clear();
  }
  return directory;
}

std::string GatewayDirectory::format_text() const {
  std::string text = format_gateway_list(list_);
  for (const GatewayAddress& gateway : former_gateways_) {
    text += fmt::format("former {}\n", format_gateway_entry(gateway));
  }
  for (const GatewayAddress& gateway : verified_gateways_) {
    text += fmt::format("verified {}\n", format_gateway_entry(gateway));
  }
  for (const PublicKey& key : retired_keys_) {
    text += fmt::format("retired {}\n", to_string(key));
  }
  return format_checksum_line(text) + text;
}

void GatewayDirectory::adopt_list(const GatewayList& list) {
  if (!connection::is_newer_version(list.version, list_.version)) {
    return;
  }
  for (const GatewayAddress& gateway : list.gateways) {
    std::erase(former_gateways_, gateway);
    std::erase(retired_keys_, gateway.public_key);
    std::erase(list_.gateways, gateway);
  }
  for (const GatewayAddress& omitted_gateway : list_.gateways) {
    move_to_front(former_gateways_, omitted_gateway);
  }
  list_ = list;
}

void GatewayDirectory::record_connection(const GatewayAddress& gateway) {
  if (list_.version == 0 || std::ranges::count(list_gateways(), gateway) == 0) {
    return;  // Only the configuration names it, and deleting it there must take effect.
  }
  move_to_front(verified_gateways_, gateway);
  if (get_membership_state(gateway) != robot::MembershipState::member) {
    return;
  }
  for (const PublicKey& key : list_.revoked_keys) {
    const auto has_key = [&](const GatewayAddress& other) { return other.public_key == key; };
    std::erase_if(former_gateways_, has_key);
    std::erase_if(verified_gateways_, has_key);
    move_to_front(retired_keys_, key);
  }
}

std::vector<GatewayAddress> GatewayDirectory::list_gateways() const {
  std::vector<GatewayAddress> gateways = list_.gateways;
  gateways.insert(gateways.end(), verified_gateways_.begin(), verified_gateways_.end());
  gateways.insert(gateways.end(), former_gateways_.begin(), former_gateways_.end());
  return gateways;
}

robot::MembershipState GatewayDirectory::get_membership_state(const GatewayAddress& gateway) const {
  using enum robot::MembershipState;
  if (std::ranges::count(retired_keys_, gateway.public_key) > 0) {
    return retired;
  }
  return list_.version == 0 || std::ranges::count(list_.gateways, gateway) > 0 ? member : fallback;
}

}  // namespace mpdgram::membership
