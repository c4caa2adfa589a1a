#include "core/connection/address_table.h"

#include <algorithm>

#include "base/address_checks.h"

namespace mpdgram::connection {
namespace {

/// IPv4 addresses from 224.0.0.0 on are multicast, reserved or broadcast.
constexpr std::uint8_t kFirstIpv4MulticastByte = 224;
constexpr std::uint8_t kIpv6MulticastByte = 0xFF;

bool is_unicast(const SocketAddress& address) {
  const bool is_ipv4 = address.family == AddressFamily::ipv4;
  return !is_wildcard(address) &&
         address.ip[0] < (is_ipv4 ? kFirstIpv4MulticastByte : kIpv6MulticastByte);
}

}  // namespace

bool AddressTable::add_address(const PathTable::Address& entry) {
  if (has_address_id(entry.address_id) || !is_unicast(entry.address)) {
    return false;
  }
  entries_.insert(std::ranges::upper_bound(entries_, entry), entry);
  return true;
}

void AddressTable::remove_address(std::uint8_t address_id) {
  std::erase_if(entries_, [&](const auto& entry) { return entry.address_id == address_id; });
}

bool AddressTable::has_address_id(std::uint8_t address_id) const {
  return std::ranges::count(entries_, address_id, &PathTable::Address::address_id) != 0;
}

bool AddressTable::has_ip_address(const SocketAddress& address) const {
  return std::ranges::any_of(entries_,
                             [&](const auto& entry) { return entry.address.ip == address.ip; });
}

}  // namespace mpdgram::connection
