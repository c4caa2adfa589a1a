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
      state_(parse_saved_state(saved_text)) {
  if (!state_.list) {
    saved_text_ = saved_text;
  }
  state_.configured_keys.clear();
  std::ranges::transform(configured_gateways_, std::back_inserter(state_.configured_keys),
                         &GatewayAddress::public_key);
  record_authorities(state_);
  for (const SavedState& other_state : other_states) {
    inherit_revocations(other_state);
  }
  list_id_ = get_accepted_list_id(state_.list);
  if (state_.list && fleet_.is_disabled(state_.list->signer, revoked_authorities_)) {
    state_.directory.retire_keys(list_learned_keys());
    update_revocations();
  }
  record_ended_revocations();
  // If they are wrong, only an endpoint with an authority can learn a correction.
  if (!fleet_.authorities.empty()) {
    state_.directory.retire_keys(std::exchange(state_.unsigned_state.pending_revocations, {}));
  }
  update_gateways();
}

std::string Membership::format_text() const {
  return state_.list ? format_saved_state(state_) : saved_text_;
}

void Membership::merge_text(std::string_view saved_text) {
  const SavedState other_state = parse_saved_state(saved_text);
  if (fleet_.is_newer(get_accepted_list_id(other_state.list), list_id_)) {
    adopt_list(*other_state.list);
  }
  if (list_id_.version == 0) {
    return;
  }
  const RevocationRecord& record = other_state.revocations;
  std::vector<PublicKey> keys;
  for (const PublicKey& key : other_state.directory.get_retired_keys()) {
    if (!state_.directory.get_retired_keys().contains(key) &&
        !record.is_ended_by(*state_.list, key)) {
      keys.push_back(key);
      state_.revocations.raise_version(
          key, record.is_superseded_by(*state_.list) ? 0 : record.get_version(key));
    }
  }
  state_.directory.retire_keys(keys);
  for (const GatewayAddress& gateway : other_state.directory.get_verified_gateways()) {
    state_.directory.record_connection(gateway);
  }
  state_.revocations.ended_revocations.insert(record.ended_revocations.begin(),
                                              record.ended_revocations.end());
  for (const PublicKey& key : record.revoked_authorities) {
    state_.revocations.revoked_authorities.insert(key);
    revoked_authorities_.insert(key);
  }
  update_revocations();
  ++revision_;
  ++text_revision_;
}

wire::GatewayListId Membership::get_accepted_list_id(const std::optional<SignedList>& list) const {
  return list && check_list(*list) ? list->id : wire::GatewayListId{};
}

Result<void> Membership::check_list(const SignedList& list) const {
  return fleet_.check_list(list).and_then(
      [&] { return fleet_.check_revocations(list, revoked_authorities_); });
}

void Membership::record_authorities(SavedState& state) {
  RevocationRecord& record = state.revocations;
  if (state.list && fleet_.check_list(*state.list)) {
    record.add_authorities(fleet_, *state.list);
  }
  revoked_authorities_.insert(record.revoked_authorities.begin(), record.revoked_authorities.end());
}

void Membership::inherit_revocations(SavedState other_state) {
  record_authorities(other_state);
  const UnsignedState& unsigned_state = other_state.unsigned_state;
  std::set<PublicKey> keys = other_state.directory.get_retired_keys();
  // One gateway alone could not revoke a configured key for the other files either.
  for (const PublicKey& key : state_.configured_keys) {
    if (unsigned_state.unconfirmed_keys.contains(key)) {
      keys.erase(key);
    }
  }
  inherited_revocations_.push_back(
      {std::move(keys), std::move(other_state.revocations),
       other_state.list && fleet_.check_list(*other_state.list),
       other_state.list ? other_state.list->id.version : unsigned_state.version});
}

void Membership::record_ended_revocations() {
  for (const InheritedRevocations& revocations : inherited_revocations_) {
    for (const PublicKey& key : revocations.keys) {
      if (list_id_.version != 0 && state_.directory.has_member_key(key) &&
          revocations.record.is_ended_by(*state_.list, key)) {
        state_.revocations.ended_revocations.emplace(key, revocations.record.get_version(key));
      }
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
  const auto result = list.and_then([&](const SignedList& value) { return check_list(value); });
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
  std::string text = fmt::format("learned version {} of the gateway list", list->id.version);
  for (const GatewayAddress& gateway : gateways_) {
    if (get_membership_state(gateway) != MembershipState::retired &&
        std::ranges::count(list->content.revoked_keys, gateway.public_key) > 0) {
      text += "; it revokes " + format_gateway_entry(gateway);
    }
  }
  notices_.push_back({false, text});
  adopt_list(std::move(*list));
  for (const auto& [gateway, placement] : state_.directory.get_members()) {
    if (state_.directory.get_retired_keys().contains(gateway.public_key)) {
      notices_.push_back(
          {true, fmt::format("the gateway {} stays revoked until a list with a version above {} "
                             "names it, or one that revokes the authority of that version",
                             gateway.address, state_.revocations.get_version(gateway.public_key))});
    }
  }
  return true;
}

std::vector<PublicKey> Membership::list_learned_keys() const {
  std::vector<PublicKey> keys;
  for (const GatewayAddress& gateway : state_.directory.list_gateways()) {
    if (std::ranges::count(state_.configured_keys, gateway.public_key) == 0) {
      keys.push_back(gateway.public_key);
    }
  }
  return keys;
}

std::vector<PublicKey> Membership::list_suspect_keys(const SignedList& list) const {
  const bool is_authority_replaced =
      state_.list && (list_id_.version == 0 || fleet_.get_rank({list.id.revoked_authority}) >
                                                   fleet_.get_rank({list_id_.revoked_authority}));
  std::vector<PublicKey> keys = list_learned_keys();
  std::erase_if(keys, [&](const PublicKey& key) {
    return !(is_authority_replaced || state_.unsigned_state.unconfirmed_keys.contains(key)) ||
           list.content.has_key(key);
  });
  return keys;
}

void Membership::adopt_list(SignedList list) {
  RevocationRecord& record = state_.revocations;
  state_.directory.retire_keys(list_suspect_keys(list));
  state_.directory.adopt_list(list.content);
  // Of two lists with one version, the caller has found this one to be the newer.
  const bool has_same_version = list.id.version == list_id_.version;
  state_.directory.reinstate_keys([&](const PublicKey& key) {
    return state_.directory.has_member_key(key) &&
           (record.is_ended_by(list, key) ||
            (has_same_version && record.get_version(key) == list.id.version));
  });
  if (record.is_superseded_by(list)) {
    record.versions.clear();
  }
  state_.unsigned_state = {};
  list_id_ = list.id;
  state_.list = std::move(list);
  saved_text_ = {};
  record_authorities(state_);
  update_revocations();
  record_ended_revocations();
  update_gateways();
  ++revision_;
  ++text_revision_;
}

void Membership::update_revocations() {
  state_.directory.evict_retired_keys(state_.configured_keys);
  const std::set<PublicKey>& keys = state_.directory.get_retired_keys();
  std::erase_if(state_.revocations.versions,
                [&](const auto& entry) { return !keys.contains(entry.first); });
  for (const PublicKey& key : keys) {
    state_.revocations.raise_version(key, get_list_version());
  }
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
  return !state_.directory.get_retired_keys().contains(key) &&
         std::ranges::any_of(inherited_revocations_, [&](const InheritedRevocations& revocations) {
           return is_in_force(revocations, key);
         });
}

bool Membership::is_in_force(const InheritedRevocations& revocations, const PublicKey& key) const {
  if (!revocations.keys.contains(key) ||
      state_.revocations.ended_revocations.contains({key, revocations.record.get_version(key)})) {
    return false;
  }
  if (list_id_.version != 0) {
    return true;
  }
  // The list in use is not of this fleet's authorities. A version of 0 is that of a damaged file.
  return !state_.directory.has_member_key(key) || revocations.is_accepted ||
         ((revocations.version == 0 || get_list_version() <= revocations.version) &&
          !state_.unsigned_state.ended_revocations.contains({key, revocations.version}));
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
