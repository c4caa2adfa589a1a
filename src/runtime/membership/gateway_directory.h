#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "core/robot/gateway_table.h"
#include "mpdgram/gateway_list.h"

namespace mpdgram::membership {

/// Returns the index of the first of `entries` with the key of `gateway`, or else with its address.
/// That is presumably the same gateway, which has moved or has replaced its key.
[[nodiscard]] std::optional<std::size_t> find_same_gateway(std::span<const GatewayAddress> entries,
                                                           const GatewayAddress& gateway);

/// What a robot or an operator has learned about the fleet's gateways.
///
/// A list cannot be verified when it arrives, so it only sets preferences: the gateways that it
/// omits remain as fallbacks. Its revocations apply once one of its gateways has authenticated
/// itself, which proves that the list leaves a way to connect (journal/membership.md).
class GatewayDirectory {
 public:
  /// Reverses format_text. A damaged text yields its readable gateways, and the version 0.
  [[nodiscard]] static GatewayDirectory parse_text(std::string_view text);
  [[nodiscard]] std::string format_text() const;

  /// Ignores a `list` that is not newer than the present one.
  void adopt_list(const GatewayList& list);
  /// Records that `gateway` has authenticated itself.
  void record_connection(const GatewayAddress& gateway);

  /// Returns 0 if there is no list.
  [[nodiscard]] std::uint64_t get_version() const { return list_.version; }
  /// Returns the members and then the fallbacks, with possible repetitions.
  [[nodiscard]] std::vector<GatewayAddress> list_gateways() const;
  /// Without a list, every gateway is a member.
  [[nodiscard]] robot::MembershipState get_membership_state(const GatewayAddress& gateway) const;

  friend bool operator==(const GatewayDirectory&, const GatewayDirectory&) = default;

 private:
  GatewayList list_;
  // The following are bounded, and have the most recent element first.
  std::vector<GatewayAddress> former_gateways_;    ///< Those of earlier lists.
  std::vector<GatewayAddress> verified_gateways_;  ///< No series of lists can displace these.
  std::vector<PublicKey> retired_keys_;            ///< The revocations that apply.
};

}  // namespace mpdgram::membership
