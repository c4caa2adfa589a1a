#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "core/membership/list_content.h"

namespace mpdgram::membership {

enum class MembershipState : std::uint8_t {
  member,
  fallback,  ///< Contacted after members, and only by a robot that must move.
  retired,   ///< Only asked for its list, which may reinstate it.
};

/// Returns the index of the first of `entries` with the key of `gateway`, or else with its address.
/// That is presumably the same gateway, which has moved or has replaced its key.
[[nodiscard]] std::optional<std::size_t> find_same_gateway(std::span<const GatewayAddress> entries,
                                                           const GatewayAddress& gateway);

/// The gateways and revocations of a series of lists.
///
/// A signed list may have typing errors, so the gateways that it omits remain as fallbacks. A
/// member can be retired too, because only the owner knows whether its list is the newer one.
class GatewayDirectory {
 public:
  /// Takes one line of format_text, and ignores any other.
  void parse_line(std::string_view line);
  /// Omits the attributes of the members, which only adopt_list sets.
  [[nodiscard]] std::string format_text() const;

  /// `list` must be valid.
  void adopt_list(const GatewayList& list);
  void retire_keys(std::span<const PublicKey> keys);
  /// Ends the revocation of each key for which `is_ended` returns true.
  void reinstate_keys(absl::FunctionRef<bool(const PublicKey&)> is_ended);
  /// Bounds the memory by forgetting the oldest retired keys. It keeps `configured_keys` and the
  /// keys of list_gateways, so only a later list or configuration can name a forgotten key.
  void evict_retired_keys(std::span<const PublicKey> configured_keys);
  void add_fallback(const GatewayAddress& gateway);
  /// Records that `gateway` has authenticated itself. Returns true if that is a change.
  bool record_connection(const GatewayAddress& gateway);

  [[nodiscard]] const std::map<GatewayAddress, Placement>& get_members() const { return members_; }
  [[nodiscard]] bool has_member_key(const PublicKey& key) const;
  [[nodiscard]] const std::vector<GatewayAddress>& get_verified_gateways() const {
    return verified_gateways_;
  }
  [[nodiscard]] const std::set<PublicKey>& get_retired_keys() const { return retired_keys_; }
  /// Returns true if list_gateways has `gateway`.
  [[nodiscard]] bool has_gateway(const GatewayAddress& gateway) const;
  /// Returns the members and then the gateways of earlier lists, with possible repetitions.
  [[nodiscard]] std::vector<GatewayAddress> list_gateways() const;

 private:
  std::map<GatewayAddress, Placement> members_;
  std::set<PublicKey> retired_keys_;
  // The following are bounded, and have the most recent element first.
  std::vector<GatewayAddress> former_gateways_;    ///< Those of earlier lists.
  std::vector<GatewayAddress> verified_gateways_;  ///< No series of lists can displace these.
  std::vector<PublicKey> retirement_order_;        ///< Of `retired_keys_`.
};

}  // namespace mpdgram::membership
