#include "core/membership/gateway_directory.h"

#include <algorithm>

#include <fmt/format.h>

#include "core/membership/gateway_list_text.h"

namespace mpdgram::membership {
namespace {

template <typename Element>
void move_to_front(std::vector<Element>& elements, const Element& element) {
  std::erase(elements, element);
  elements.insert(elements.begin(), element);
  elements.resize(std::min(elements.size(), kMaxGatewayListSize));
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

void GatewayDirectory::parse_line(std::string_view line) {
  const auto append_valid = [](auto& elements, const auto& result) {
    if (result) {
      elements.push_back(*result);
    }
  };
  const auto [keyword, value] = split_keyword(line);
  if (keyword == "former") {
    append_valid(former_gateways_, parse_gateway_entry(value));
  } else if (keyword == "verified") {
    append_valid(verified_gateways_, parse_gateway_entry(value));
  } else if (keyword == "retired") {
    append_valid(retired_keys_, parse_public_key(value));
  } else {
    static_cast<void>(parse_gateway_list_line(line, list_));
  }
}

void GatewayDirectory::clear_version() {
  list_.version = 0;
  list_.revoked_keys.clear();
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
  return text;
}

void GatewayDirectory::adopt_list(const GatewayList& list) {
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

void GatewayDirectory::add_retired_keys(std::span<const PublicKey> keys) {
  for (const PublicKey& key : keys) {
    if (retired_keys_.size() < kMaxGatewayListSize && !is_listed(key) &&
        std::ranges::count(retired_keys_, key) == 0) {
      remove_fallbacks(key);
      retired_keys_.push_back(key);
    }
  }
}

void GatewayDirectory::record_connection(const GatewayAddress& gateway) {
  // A gateway that only the configuration names is not kept: deleting it there must take effect.
  // A known one keeps its position, so that the periodic queries do not rewrite the file.
  if (has_gateway(gateway) && std::ranges::count(verified_gateways_, gateway) == 0) {
    move_to_front(verified_gateways_, gateway);
  }
  if (!is_listed(gateway.public_key)) {
    return;
  }
  for (const PublicKey& key : list_.revoked_keys) {
    remove_fallbacks(key);
    move_to_front(retired_keys_, key);
  }
}

bool GatewayDirectory::is_listed(const PublicKey& key) const {
  return std::ranges::count(list_.gateways, key, &GatewayAddress::public_key) > 0;
}

void GatewayDirectory::remove_fallbacks(const PublicKey& key) {
  const auto has_key = [&](const GatewayAddress& gateway) { return gateway.public_key == key; };
  std::erase_if(former_gateways_, has_key);
  std::erase_if(verified_gateways_, has_key);
}

bool GatewayDirectory::has_gateway(const GatewayAddress& gateway) const {
  return std::ranges::count(list_.gateways, gateway) > 0 ||
         std::ranges::count(verified_gateways_, gateway) > 0 ||
         std::ranges::count(former_gateways_, gateway) > 0;
}

std::vector<GatewayAddress> GatewayDirectory::list_gateways() const {
  std::vector<GatewayAddress> gateways = list_.gateways;
  gateways.insert(gateways.end(), verified_gateways_.begin(), verified_gateways_.end());
  gateways.insert(gateways.end(), former_gateways_.begin(), former_gateways_.end());
  return gateways;
}

MembershipState GatewayDirectory::get_membership_state(const GatewayAddress& gateway) const {
  using enum MembershipState;
  if (std::ranges::count(retired_keys_, gateway.public_key) > 0) {
    return retired;
  }
  return list_.version == 0 || std::ranges::count(list_.gateways, gateway) > 0 ? member : fallback;
}

}  // namespace mpdgram::membership
