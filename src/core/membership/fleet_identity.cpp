#include "core/membership/fleet_identity.h"

#include <algorithm>
#include <tuple>

#include "base/error.h"
#include "base/quote.h"
#include "core/crypto/key_pair.h"

namespace mpdgram::membership {
namespace {

std::string describe_fleet(const std::string& name) {
  return name.empty() ? "a fleet without a name" : "the fleet " + quote_text(name);
}

/// Returns the highest rank of `keys`, or 0. It omits the last authority, which was revoked under
/// other settings, because no list could repeat that revocation.
std::size_t get_revoked_rank(const FleetIdentity& fleet, const std::set<PublicKey>& keys) {
  std::size_t max_rank = 0;
  for (const PublicKey& key : keys) {
    const std::size_t rank = fleet.get_rank(key);
    max_rank = rank < fleet.authorities.size() ? std::max(max_rank, rank) : max_rank;
  }
  return max_rank;
}

}  // namespace

Result<void> FleetIdentity::validate() const {
  for (const PublicKey& key : authorities) {
    // This includes the key of all zeros, for which anybody can sign.
    if (crypto::has_small_order(key)) {
      return make_error(ErrorCode::invalid_key, "authority: {} is not a valid public key",
                        to_string(key));
    }
    if (std::ranges::count(authorities, key) > 1) {
      return make_error(ErrorCode::invalid_key, "authority: {} is listed twice", to_string(key));
    }
  }
  if (const auto label = parse_label(name); !name.empty() && !label) {
    return make_error("fleet: {}", label.error().message);
  }
  return {};
}

Result<void> FleetIdentity::check_list(const SignedList& list) const {
  const std::size_t signer_rank = get_rank(list.signer);
  if (signer_rank == 0) {
    return make_error(ErrorCode::invalid_key,
                      "the list is signed by {}, which is not a configured authority (--authority)",
                      to_string(list.signer));
  }
  if (list.content.fleet_name != name) {
    return make_error("the list is for {}, but this endpoint belongs to {} (--fleet)",
                      describe_fleet(list.content.fleet_name), describe_fleet(name));
  }
  if (const auto& revoked_key = list.content.revoked_authority;
      revoked_key && get_rank(*revoked_key) >= signer_rank) {
    return make_error(ErrorCode::invalid_key,
                      "the list revokes the authority {}, so a later --authority must sign it",
                      to_string(*revoked_key));
  }
  return {};
}

Result<void> FleetIdentity::check_revocations(
    const SignedList& list, const std::set<PublicKey>& revoked_authorities) const {
  if (is_disabled(list.signer, revoked_authorities)) {
    return make_error(ErrorCode::invalid_key,
                      "the list is signed by {}, which an earlier list has revoked",
                      to_string(list.signer));
  }
  if (const std::size_t rank = get_revoked_rank(*this, revoked_authorities);
      get_rank({list.id.revoked_authority}) < rank) {
    return make_error("the list lacks the line \"revoked-authority {}\" of its predecessor",
                      to_string(authorities[rank - 1]));
  }
  return {};
}

bool FleetIdentity::is_disabled(const PublicKey& signer,
                                const std::set<PublicKey>& revoked_authorities) const {
  const std::size_t rank = get_rank(signer);
  return revoked_authorities.contains(signer) ||
         (rank != 0 && rank < get_revoked_rank(*this, revoked_authorities));
}

bool FleetIdentity::is_newer(const wire::GatewayListId& id,
                             const wire::GatewayListId& reference) const {
  const auto get_position = [this](const wire::GatewayListId& list_id) {
    return std::tuple{get_rank({list_id.revoked_authority}), list_id.version, list_id.digest};
  };
  return id.version != 0 && get_position(id) > get_position(reference);
}

Result<void> FleetIdentity::check_successor(const SignedList& list,
                                            const wire::GatewayListId& previous_id) const {
  return check_list(list).and_then([&]() -> Result<void> {
    const std::size_t rank = get_rank({list.id.revoked_authority});
    const std::size_t previous_rank = get_rank({previous_id.revoked_authority});
    // The line cannot mean the signer, so without another authority it is no typing error.
    if (list.content.revoked_authority && rank == 0 && authorities.size() > 1) {
      return make_error(
          ErrorCode::invalid_key,
          "the revoked-authority {} is not a configured authority (--authority), so "
          "the line would revoke nothing; correct it, or keep that key in the settings",
          to_string(*list.content.revoked_authority));
    }
    if (rank == previous_rank && list.id != previous_id && list.id.version <= previous_id.version) {
      return make_error("the gateway list has changed, but its version {} is not newer than {}",
                        list.id.version, previous_id.version);
    }
    return rank < previous_rank ? check_revocations(list, {{previous_id.revoked_authority}})
                                : Result<void>{};
  });
}

std::size_t FleetIdentity::get_rank(const PublicKey& key) const {
  const auto position = std::ranges::find(authorities, key);
  return position == authorities.end() ? 0 : position - authorities.begin() + 1;
}

}  // namespace mpdgram::membership
