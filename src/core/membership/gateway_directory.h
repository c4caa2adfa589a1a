#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "mpdgram/gateway_list.h"

namespace mpdgram::membership {

enum class MembershipState : std::uint8_t {
  member,
  fallback,  ///< Contacted after members, and only by a robot that must move.
  retired,   ///< Never contacted.
};

/// Returns the index of the first of `entries` with the key of `gateway`, or else with its address.
/// That is presumably the same gateway, which has moved or has replaced its key.
[[nodiscard]] std::optional<std::size_t> find_same_gateway(std::span<const GatewayAddress> entries,
                                                           const GatewayAddress& gateway);

/// The gateways that a series of lists has named.
///
/// Even a list that all gateways publish may have typing errors, so it only sets preferences: the
/// gateways that it omits remain as fallbacks. Its revocations apply once one of its keys has
/// authenticated itself, which proves that the list leaves a way to connect.
class GatewayDirectory {
 public:
  /// Takes one line of format_text, and ignores an invalid one.
  void parse_line(std::string_view line);
  [[nodiscard]] std::string format_text() const;
  /// Keeps the gateways, but makes every list newer than the present one.
  void clear_version();

  void adopt_list(const GatewayList& list);
  /// Retires those of `keys` that the list does not name, as far as they displace no other key.
  void add_retired_keys(std::span<const PublicKey> keys);
  /// Records that `gateway` has authenticated itself.
  void record_connection(const GatewayAddress& gateway);

  /// The version is 0 if there is no list.
  [[nodiscard]] const GatewayList& get_list() const { return list_; }
  [[nodiscard]] const std::vector<PublicKey>& get_retired_keys() const { return retired_keys_; }
  /// Returns true if list_gateways has `gateway`.
  [[nodiscard]] bool has_gateway(const GatewayAddress& gateway) const;
  /// Returns the members and then the fallbacks, with possible repetitions.
  [[nodiscard]] std::vector<GatewayAddress> list_gateways() const;
  /// Without a list, every gateway is a member.
  [[nodiscard]] MembershipState get_membership_state(const GatewayAddress& gateway) const;
  friend bool operator==(const GatewayDirectory&, const GatewayDirectory&) = default;

 private:
  [[nodiscard]] bool is_listed(const PublicKey& key) const;
  void remove_fallbacks(const PublicKey& key);

  GatewayList list_;
  // The following are bounded, and have the most recent element first.
  std::vector<GatewayAddress> former_gateways_;    ///< Those of earlier lists.
  std::vector<GatewayAddress> verified_gateways_;  ///< No series of lists can displace these.
  std::vector<PublicKey> retired_keys_;            ///< The revocations that apply.
};

}  // namespace mpdgram::membership
