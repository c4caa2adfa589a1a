#include "core/membership/gateway_directory.h"

#include <algorithm>

#include <fmt/format.h>

#include "core/membership/gateway_list_text.h"

namespace mpdgram::membership {
namespace {

/// Of the former gateways, and of the verified ones.
constexpr std::size_t kMaxFallbackCount = 128;
constexpr std::size_t kMaxRetiredKeyCount = 4 * kMaxGatewayListSize;

void move_to_front(std::vector<GatewayAddress>& gateways, const GatewayAddress& gateway) {
  std::erase(gateways, gateway);
  gateways.insert(gateways.begin(), gateway);
  gateways.resize(std::min(gateways.size(), kMaxFallbackCount));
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
  const auto [keyword, value] = split_keyword(line);
  if (keyword == "former" || keyword == "verified") {
    if (const auto gateway = parse_gateway_entry(value)) {
      (keyword == "former" ? former_gateways_ : verified_gateways_).push_back(*gateway);
    }
  } else if (keyword == "retired") {
    if (const auto key = parse_public_key(value); key && retired_keys_.insert(*key).second) {
      retirement_order_.push_back(*key);
    }
  } else if (const auto gateway = parse_gateway_entry(line)) {
    members_.try_emplace(*gateway);
  }
}

std::string GatewayDirectory::format_text() const {
  std::string text;
  for (const auto& [gateway, placement] : members_) {
    text += format_gateway_entry(gateway) + '\n';
  }
  for (const GatewayAddress& gateway : former_gateways_) {
    text += fmt::format("former {}\n", format_gateway_entry(gateway));
  }
  for (const GatewayAddress& gateway : verified_gateways_) {
    text += fmt::format("verified {}\n", format_gateway_entry(gateway));
  }
  for (const PublicKey& key : retirement_order_) {
    text += fmt::format("retired {}\n", to_string(key));
  }
  return text;
}

void GatewayDirectory::adopt_list(const GatewayList& list) {
  const auto previous_members = std::exchange(members_, {});
  for (const ListEntry& entry : list.entries) {
    members_.emplace(entry.gateway, parse_placement(entry).value_or(Placement{}));
  }
  std::erase_if(former_gateways_,
                [&](const GatewayAddress& gateway) { return members_.contains(gateway); });
  for (const auto& [gateway, placement] : previous_members) {
    add_fallback(gateway);
  }
  retire_keys(list.revoked_keys);
}

void GatewayDirectory::retire_keys(std::span<const PublicKey> keys) {
  const std::set<PublicKey> new_keys{keys.begin(), keys.end()};
  std::erase_if(retirement_order_, [&](const PublicKey& key) { return new_keys.contains(key); });
  retirement_order_.insert(retirement_order_.begin(), new_keys.begin(), new_keys.end());
  retired_keys_.insert(new_keys.begin(), new_keys.end());
}

void GatewayDirectory::reinstate_keys(absl::FunctionRef<bool(const PublicKey&)> is_ended) {
  std::erase_if(retired_keys_, is_ended);
  std::erase_if(retirement_order_,
                [&](const PublicKey& key) { return !retired_keys_.contains(key); });
}

void GatewayDirectory::evict_retired_keys(std::span<const PublicKey> configured_keys) {
  std::set<PublicKey> known_keys{configured_keys.begin(), configured_keys.end()};
  for (const GatewayAddress& gateway : list_gateways()) {
    known_keys.insert(gateway.public_key);
  }
  std::set<PublicKey> evicted_keys;
  for (auto key = retirement_order_.rbegin();
       key != retirement_order_.rend() &&
       retired_keys_.size() - evicted_keys.size() > kMaxRetiredKeyCount;
       ++key) {
    if (!known_keys.contains(*key)) {
      evicted_keys.insert(*key);
    }
  }
  reinstate_keys([&](const PublicKey& key) { return evicted_keys.contains(key); });
}

void GatewayDirectory::add_fallback(const GatewayAddress& gateway) {
  if (!members_.contains(gateway)) {
    move_to_front(former_gateways_, gateway);
  }
}

bool GatewayDirectory::record_connection(const GatewayAddress& gateway) {
  // A gateway that only the configuration names is not kept: deleting it there must take effect.
  // A known one keeps its position, so that a move does not rewrite the file.
  if (!has_gateway(gateway) || std::ranges::count(verified_gateways_, gateway) > 0) {
    return false;
  }
  move_to_front(verified_gateways_, gateway);
  return true;
}

bool GatewayDirectory::has_member_key(const PublicKey& key) const {
  const auto member = members_.lower_bound({key, ""});
  return member != members_.end() && member->first.public_key == key;
}

bool GatewayDirectory::has_gateway(const GatewayAddress& gateway) const {
  return members_.contains(gateway) || std::ranges::count(verified_gateways_, gateway) > 0 ||
         std::ranges::count(former_gateways_, gateway) > 0;
}

std::vector<GatewayAddress> GatewayDirectory::list_gateways() const {
  std::vector<GatewayAddress> gateways;
  gateways.reserve(members_.size() + verified_gateways_.size() + former_gateways_.size());
  for (const auto& [gateway, placement] : members_) {
    gateways.push_back(gateway);
  }
  gateways.insert(gateways.end(), verified_gateways_.begin(), verified_gateways_.end());
  gateways.insert(gateways.end(), former_gateways_.begin(), former_gateways_.end());
  return gateways;
}

}  // namespace mpdgram::membership
