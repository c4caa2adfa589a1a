#include "core/membership/membership.h"

#include <algorithm>

#include <fmt/format.h>

namespace mpdgram::membership {
namespace {

constexpr std::size_t kMaxRejectedListCount = 16;
/// A gateway that sends its list slowly delays the download from another by at most this time.
constexpr Duration kDownloadPriorityDuration = std::chrono::seconds{10};

}  // namespace

Membership::Membership(std::vector<GatewayAddress> configured_gateways, FleetIdentity fleet,
                       std::string_view saved_text, std::span<const SavedState> other_states)
    : configured_gateways_(std::move(configured_gateways)),
      fleet_(std::move(fleet)),
      state_(parse_saved_state(saved_text)),
      list_id_(get_accepted_list_id(state_)) {
  if (!state_.list) {
    saved_text_ = saved_text;
  }
  state_.configured_keys.clear();
  std::ranges::transform(configured_gateways_, std::back_inserter(state_.configured_keys),
                         &GatewayAddress::public_key);
  for (const SavedState& other_state : other_states) {
    inherit_revocations(other_state);
  }
  // If they are wrong, only an endpoint with an authority can learn a correction.
  if (!fleet_.authorities.empty()) {
    state_.directory.retire_keys(std::exchange(state_.unsigned_state.pending_revocations, {}));
  }
  update_gateways();
}

std::string Membership::format_text() const {
  return state_.list ? format_saved_state(state_) : saved_text_;
}

wire::GatewayListId Membership::get_accepted_list_id(const SavedState& state) const {
  return state.list && fleet_.check_list(*state.list) ? state.list->id : wire::GatewayListId{};
}

void Membership::inherit_revocations(const SavedState& other_state) {
  const RevokingList revoking_list{
      get_accepted_list_id(other_state),
      other_state.list ? other_state.list->id.version : other_state.unsigned_state.version};
  for (const PublicKey& key : other_state.directory.get_retired_keys()) {
    // One gateway alone could not revoke a configured key for the other files either.
    if (!other_state.unsigned_state.unconfirmed_keys.contains(key) ||
        std::ranges::count(state_.configured_keys, key) == 0) {
      inherited_revocations_.emplace(key, revoking_list);
    }
  }
}

bool Membership::needs_list(const wire::GatewayListId& list_id) const {
  return !fleet_.authorities.empty() && fleet_.is_newer(list_id, list_id_) &&
         std::ranges::count(rejected_list_ids_, list_id) == 0;
}

void Membership::handle_announcement(const wire::GatewayListId& list_id) {
  if (list_id.version != 0 && fleet_.authorities.empty() &&
      !std::exchange(has_reported_missing_authority_, true)) {
    notices_.push_back({true,
                        "a gateway publishes a gateway list, which is ignored, because no "
                        "authority is configured (--authority PUBLIC_KEY)"});
  }
}

bool Membership::handle_list(const GatewayAddress& source, crypto::ByteView bytes) {
  auto list = decode_signed_list(bytes);
  const auto result =
      list.and_then([&](const SignedList& value) { return fleet_.check_list(value); });
  if (!result) {
    notices_.push_back({true, fmt::format("the gateway list from {} is ignored: {}", source.address,
                                          result.error().message)});
    // Without a valid signature, the identifier could be that of the fleet's list.
    if (list) {
      rejected_list_ids_.push_front(list->id);
      rejected_list_ids_.resize(std::min(rejected_list_ids_.size(), kMaxRejectedListCount));
    }
    return false;
  }
  if (!fleet_.is_newer(list->id, list_id_)) {
    return false;
  }
  adopt_list(std::move(*list));
  return true;
}

std::vector<PublicKey> Membership::list_suspect_keys(const SignedList& list) const {
  const bool is_authority_replaced =
      state_.list && (list_id_.version == 0 || fleet_.get_rank({list.id.revoked_authority}) >
                                                   fleet_.get_rank({list_id_.revoked_authority}));
  std::vector<PublicKey> keys;
  for (const GatewayAddress& gateway : state_.directory.list_gateways()) {
    if ((is_authority_replaced ||
         state_.unsigned_state.unconfirmed_keys.contains(gateway.public_key)) &&
        !list.content.has_key(gateway.public_key) &&
        std::ranges::count(state_.configured_keys, gateway.public_key) == 0) {
      keys.push_back(gateway.public_key);
    }
  }
  return keys;
}

void Membership::adopt_list(SignedList list) {
  std::string text = fmt::format("learned version {} of the gateway list", list.id.version);
  for (const GatewayAddress& gateway : gateways_) {
    if (get_membership_state(gateway) != MembershipState::retired &&
        std::ranges::count(list.content.revoked_keys, gateway.public_key) > 0) {
      text += "; it revokes " + format_gateway_entry(gateway);
    }
  }
  notices_.push_back({false, text});
  state_.directory.retire_keys(list_suspect_keys(list));
  state_.directory.adopt_list(list.content);
  state_.unsigned_state = {};
  list_id_ = list.id;
  state_.list = std::move(list);
  saved_text_ = {};
  update_gateways();
  ++revision_;
  ++text_revision_;
}

void Membership::handle_answer(const GatewayAddress& gateway) {
  if (auto& keys = state_.unsigned_state.pending_revocations;
      !keys.empty() && state_.directory.has_member_key(gateway.public_key)) {
    state_.directory.retire_keys(std::exchange(keys, {}));
    ++revision_;
  }
}

void Membership::handle_connection(const GatewayAddress& gateway) {
  handle_answer(gateway);
  if (state_.directory.record_connection(gateway)) {
    ++text_revision_;
  }
}

bool Membership::reserve_download(TimePoint now) {
  if (download_reservation_time_ && now < *download_reservation_time_ + kDownloadPriorityDuration) {
    return false;
  }
  download_reservation_time_ = now;
  return true;
}

void Membership::release_download(TimePoint reservation_time) {
  if (download_reservation_time_ == reservation_time) {
    download_reservation_time_.reset();
  }
}

void Membership::set_saved_list_id(const wire::GatewayListId& list_id) {
  if (std::exchange(saved_list_id_, list_id) != list_id) {
    ++revision_;
  }
}

MembershipState Membership::get_membership_state(const GatewayAddress& gateway) const {
  using enum MembershipState;
  const GatewayDirectory& directory = state_.directory;
  if (directory.get_retired_keys().contains(gateway.public_key) ||
      has_inherited_revocation(gateway.public_key) ||
      !(directory.has_gateway(gateway) || is_configured(gateway))) {
    return retired;
  }
  return get_list_version() == 0 || directory.get_members().contains(gateway) ? member : fallback;
}

Placement Membership::get_placement(const GatewayAddress& gateway) const {
  const auto member = state_.directory.get_members().find(gateway);
  return member == state_.directory.get_members().end() ? Placement{} : member->second;
}

bool Membership::is_configured(const GatewayAddress& gateway) const {
  return std::ranges::count(configured_gateways_, gateway) > 0;
}

bool Membership::has_inherited_revocation(const PublicKey& key) const {
  const auto is_in_force = [&](const std::pair<const PublicKey, RevokingList>& revocation) {
    const auto& [id, version] = revocation.second;
    if (!state_.directory.has_member_key(key)) {
      return true;
    }
    if (list_id_.version != 0 || id.version != 0) {
      return !fleet_.is_newer(list_id_, id);
    }
    // Neither list is of this fleet's authorities. A version of 0 is that of a damaged file.
    return (version == 0 || get_list_version() <= version) &&
           !state_.unsigned_state.ended_revocations.contains({key, version});
  };
  const auto [begin, end] = inherited_revocations_.equal_range(key);
  return !state_.directory.get_retired_keys().contains(key) && std::any_of(begin, end, is_in_force);
}

void Membership::update_gateways() {
  gateways_ = state_.directory.list_gateways();
  gateways_.insert(gateways_.end(), configured_gateways_.begin(), configured_gateways_.end());
  std::set<GatewayAddress> seen_gateways;
  std::erase_if(gateways_, [&](const GatewayAddress& gateway) {
    return !seen_gateways.insert(gateway).second;
  });
}

}  // namespace mpdgram::membership
