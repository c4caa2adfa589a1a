#pragma once

#include <list>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "core/membership/gateway_directory.h"
#include "core/wire/control_options.h"
#include "mpdgram/clock.h"

namespace mpdgram::membership {

/// An endpoint asks one witness per interval for its list, and sends each query this many times.
inline constexpr Duration kQueryInterval = std::chrono::milliseconds{250};
inline constexpr unsigned kQueryRoundCount = 4;

/// Decides which gateway list a robot or an operator follows, so that no single gateway can strand
/// or redirect it (journal/membership.md). The endpoints of one thread may share it.
///
/// The witnesses are the gateways of the configuration and of the confirmed lists. A received list
/// passes through these states:
/// - waiting: another list is proposed, and its witnesses have not had the time to answer. So no
///   series of lists from one gateway can displace that of another.
/// - proposed: it has no effect, while the endpoints ask the witnesses which list they publish.
/// - confirmed: two gateways of the configuration, or two of the latest confirmed list, publish it.
///   That is final.
/// - unconfirmed: no witness that answers disputes it, so it applies. The queries continue, and a
///   later dispute restores the confirmed list.
class Membership {
 public:
  /// A change that the administrator should know of.
  struct Notice {
    bool is_warning = false;
    std::string text;
  };

  /// `own_key` selects the order of the witnesses. `saved_text` is a result of format_text. If it
  /// is damaged, its readable gateways are used, and the list is learned again.
  Membership(const PublicKey& own_key, std::vector<GatewayAddress> configured_gateways,
             std::string_view saved_text = {});
  [[nodiscard]] std::string format_text() const;

  /// Takes the text of a list that `source` has sent. Ignores one that is not newer than that in
  /// use.
  void handle_list(TimePoint now, const GatewayAddress& source, std::string_view text);
  /// Records that `gateway` has authenticated itself, and publishes the list `list_id`.
  void handle_answer(TimePoint now, const GatewayAddress& gateway,
                     const wire::GatewayListId& list_id);
  /// Records that `gateway` has authenticated itself.
  void handle_connection(const GatewayAddress& gateway);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return decision_time_; }

  /// Returns the directory in use.
  [[nodiscard]] const GatewayDirectory& get_directory() const {
    return unconfirmed_ ? *unconfirmed_ : confirmed_;
  }
  /// A gateway that only a disputed list names is `retired`.
  [[nodiscard]] MembershipState get_membership_state(const GatewayAddress& gateway) const;
  /// Returns the list that still needs witnesses, if there is one.
  [[nodiscard]] std::optional<wire::GatewayListId> get_queried_list() const;
  /// Returns the witnesses to ask about that list, in order.
  [[nodiscard]] std::vector<GatewayAddress> list_due_witnesses() const;
  /// Returns a number that changes whenever another result may have.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }
  [[nodiscard]] std::vector<Notice> take_notices() { return std::exchange(notices_, {}); }
  /// Prefetches what an endpoint reads at every input.
  void prefetch_state() const { prefetch_members(decision_time_, notices_); }

 private:
  struct Answer {
    std::string address;
    wire::GatewayListId list_id;
  };

  struct ReceivedList {
    GatewayAddress source;
    GatewayList list;
  };

  /// Returns true if a waiting list has become `proposed_`.
  bool propose_next_list(TimePoint now);
  void record_answer(const GatewayAddress& gateway, const wire::GatewayListId& list_id);
  [[nodiscard]] std::vector<GatewayAddress> list_witnesses() const;
  [[nodiscard]] bool is_confirmed(const GatewayList& list) const;
  /// Returns true if `quorum` of `gateways` publish `list`.
  [[nodiscard]] bool has_quorum(const GatewayList& list, std::span<const GatewayAddress> gateways,
                                std::size_t quorum) const;
  /// Returns the answer of a witness that disputes `list`, or null.
  [[nodiscard]] const Answer* find_dispute(const GatewayList& list) const;
  void update_state(TimePoint now);
  void evaluate_answers(TimePoint now);
  void use_proposal();
  void report_dispute(const GatewayList& list, const Answer& dispute);

  PublicKey own_key_;
  std::vector<GatewayAddress> configured_gateways_;
  GatewayDirectory confirmed_;
  std::optional<GatewayDirectory> unconfirmed_;
  std::optional<GatewayDirectory> proposed_;
  std::list<ReceivedList> waiting_lists_;  ///< The latest of each source, in order of arrival.
  /// When every witness has had the time to dispute `proposed_`. kNever afterwards.
  TimePoint decision_time_ = kNever;
  std::map<PublicKey, Answer> answers_;  ///< Of the witnesses, since the latest proposal.
  std::uint64_t revision_ = 0;
  std::vector<Notice> notices_;
};

}  // namespace mpdgram::membership
