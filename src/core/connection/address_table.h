#pragma once

#include <vector>

#include "mpdgram/events.h"

namespace mpdgram::connection {

/// The gateway's advertised addresses. Both ends apply the same rules, so their tables agree.
class AddressTable {
 public:
  /// Returns false, and changes nothing, if `entry` has a known Address ID or
  /// its address is not unicast (RFC 9897 section 3.2.8).
  bool add_address(const PathTable::Address& entry);
  void remove_address(std::uint8_t address_id);
  /// Returns the entries, sorted by Address ID.
  [[nodiscard]] const std::vector<PathTable::Address>& get_entries() const { return entries_; }
  [[nodiscard]] bool has_address_id(std::uint8_t address_id) const;
  /// Ignores the port of `address`.
  [[nodiscard]] bool has_ip_address(const SocketAddress& address) const;

 private:
  std::vector<PathTable::Address> entries_;
};

}  // namespace mpdgram::connection
