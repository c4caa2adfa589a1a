#pragma once

#include <deque>
#include <string>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "core/membership/fleet_identity.h"
#include "core/membership/saved_state.h"
#include "mpdgram/clock.h"

namespace mpdgram::membership {

/// The gateways that a robot or an operator may use: those of its configuration, and of the newest
/// list that an authority of its fleet has signed.
class Membership {
 public:
  /// A change that the administrator should know of.
  struct Notice {
    bool is_warning = false;
    std::string text;
  };

  /// `saved_text` is a result of format_text, in any release. Its gateways and revocations apply
  /// even if `fleet` does not accept its list, which any list of `fleet` then replaces. A
  /// revocation ends only with a newer list that names its key, as RevocationRecord defines.
  /// `other_states` were learned under other configurations, and only their revocations apply.
  Membership(std::vector<GatewayAddress> configured_gateways, FleetIdentity fleet,
             std::string_view saved_text = {}, std::span<const SavedState> other_states = {});
  /// Returns `saved_text` until there is a signed list.
  [[nodiscard]] std::string format_text() const;
  /// Adds what another Membership with the same configuration has learned. `saved_text` is the
  /// result of its format_text.
  void merge_text(std::string_view saved_text);

  /// Returns true if the list `list_id` is worth a download.
  [[nodiscard]] bool needs_list(const wire::GatewayListId& list_id) const;
  /// Records that a gateway claims to have the list `list_id`.
  void handle_announcement(const wire::GatewayListId& list_id);
  /// Adopts the list with the SignedList::bytes `bytes`, and returns true, if it is valid and
  /// newer.
  bool handle_list(const GatewayAddress& source, crypto::ByteView bytes);
  /// Records that `gateway` has authenticated itself, in the answer to a query.
  void handle_answer(const GatewayAddress& gateway);
  /// Likewise for a connection, after which no list can make the endpoint forget `gateway`.
  void handle_connection(const GatewayAddress& gateway);

  /// Returns false while another download has priority, which it keeps for a few seconds at most.
  [[nodiscard]] bool reserve_download(TimePoint now);
  /// Ends the priority that reserve_download gave at `reservation_time`.
  void release_download(TimePoint reservation_time);

  [[nodiscard]] const GatewayDirectory& get_directory() const { return state_.directory; }
  /// Returns all zeros without a list of the fleet's authorities.
  [[nodiscard]] const wire::GatewayListId& get_list_id() const { return list_id_; }
  /// Returns the version of the list in use, also of an unsigned one, or 0.
  [[nodiscard]] std::uint64_t get_list_version() const {
    return state_.list ? state_.list->id.version : state_.unsigned_state.version;
  }
  /// Records the result of get_list_id for the latest text that is on the disk.
  void set_saved_list_id(const wire::GatewayListId& list_id);
  /// Returns the list that a restart would return to.
  [[nodiscard]] wire::GatewayListId get_durable_list_id() const {
    return saved_list_id_.value_or(list_id_);
  }
  /// Without a list, every configured gateway is a member. An unknown gateway is `retired`.
  [[nodiscard]] MembershipState get_membership_state(const GatewayAddress& gateway) const;
  /// Returns the defaults unless the list has `gateway`.
  [[nodiscard]] Placement get_placement(const GatewayAddress& gateway) const;
  [[nodiscard]] bool is_configured(const GatewayAddress& gateway) const;
  /// Returns true if only a revocation of `other_states` retires `key`.
  [[nodiscard]] bool has_inherited_revocation(const PublicKey& key) const;
  /// Returns each known gateway once, also the retired ones. The members of the list come first.
  [[nodiscard]] const std::vector<GatewayAddress>& get_gateways() const { return gateways_; }

  /// Returns a number that changes whenever the result of a getter may have.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }
  /// Likewise for the result of format_text.
  [[nodiscard]] std::uint64_t get_text_revision() const { return text_revision_; }
  [[nodiscard]] std::vector<Notice> take_notices() { return std::exchange(notices_, {}); }
  /// Prefetches what an endpoint reads at every input.
  void prefetch_state() const {
    prefetch_members<&Membership::revision_, &Membership::notices_>(*this);
  }

 private:
  /// The revocations of another file.
  struct InheritedRevocations {
    std::set<PublicKey> keys;
    RevocationRecord record;
    bool is_accepted = false;   ///< Whether an authority of this fleet has signed its list.
    std::uint64_t version = 0;  ///< Of its list.
  };

  /// Returns all zeros unless `list` may be used.
  [[nodiscard]] wire::GatewayListId get_accepted_list_id(
      const std::optional<SignedList>& list) const;
  [[nodiscard]] Result<void> check_list(const SignedList& list) const;
  /// Adds the fleet's authorities to the record of `state`, if they accept its list.
  void record_authorities(SavedState& state);
  void inherit_revocations(SavedState other_state);
  /// Remembers the inherited revocations that the list in use ends, for a later list that omits the
  /// key.
  void record_ended_revocations();
  /// Returns true if `revocations` retires `key` despite the list in use.
  [[nodiscard]] bool is_in_force(const InheritedRevocations& revocations,
                                 const PublicKey& key) const;
  /// Returns the keys of the learned gateways that the configuration does not have.
  [[nodiscard]] std::vector<PublicKey> list_learned_keys() const;
  /// Returns the learned keys that the adoption of `list` retires, because a thief may have listed
  /// them. The configuration vouches for its own keys.
  [[nodiscard]] std::vector<PublicKey> list_suspect_keys(const SignedList& list) const;
  void adopt_list(SignedList list);
  /// Applies the bound of the retired keys, and gives each at least the version of the list.
  void update_revocations();
  void update_gateways();

  std::vector<GatewayAddress> configured_gateways_;
  FleetIdentity fleet_;
  std::string saved_text_;  ///< Only while there is no signed list.
  SavedState state_;
  std::vector<GatewayAddress> gateways_;
  wire::GatewayListId list_id_;
  std::optional<wire::GatewayListId> saved_list_id_;  ///< Empty without a state directory.
  std::vector<InheritedRevocations> inherited_revocations_;
  std::set<PublicKey> revoked_authorities_;            ///< Of all files.
  std::deque<wire::GatewayListId> rejected_list_ids_;  ///< The latest lists of other fleets.
  std::optional<TimePoint> download_reservation_time_;
  bool has_reported_missing_authority_ = false;
  std::uint64_t revision_ = 0;
  std::uint64_t text_revision_ = 0;
  std::vector<Notice> notices_;
};

}  // namespace mpdgram::membership
