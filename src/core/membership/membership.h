#pragma once

#include <string>
#include <utility>
#include <vector>

#include "base/prefetch.h"
#include "core/membership/answer_table.h"
#include "core/membership/generation.h"
#include "mpdgram/clock.h"

namespace mpdgram::membership {

/// An endpoint asks one witness per interval for its list, and sends each query this many times.
inline constexpr Duration kQueryInterval = std::chrono::milliseconds{250};
inline constexpr unsigned kQueryRoundCount = 4;
/// It asks several per interval if all would otherwise take more intervals than this.
inline constexpr std::size_t kMaxPassLength = 32;

/// How often a witness is to be asked for its list.
enum class QueryFrequency : std::uint8_t {
  never,
  periodic,  ///< Every few minutes, in case it has a list that the robot's own gateway hides.
  urgent,    ///< After each change of the query revision, and then at least once a minute.
};

/// A gateway whose answer can affect the list in use.
struct Witness {
  GatewayAddress gateway;
  std::size_t generation_index = 0;  ///< Of the first generation that has it.
  QueryFrequency frequency = QueryFrequency::never;
};

/// Decides which gateway list a robot or an operator follows, so that no single gateway can strand
/// or redirect it. docs/guide/membership.md has the invariants, and journal/membership.md the
/// reasons. The endpoints of one thread may share it.
///
/// It keeps a series of generations, and uses the last. The voters of a generation are the gateways
/// of its list. The first has the configured gateways as a second set of voters.
/// 1. Two voters of one set that publish the same list decide: all later generations end, and their
///    own adopts that list if it is newer, and keeps their revocations.
/// 2. A newer list that no witness disputes for some seconds starts a generation.
/// 3. One witness of an earlier generation ends that by a dispute, until it is established.
class Membership {
 public:
  /// A change that the administrator should know of.
  struct Notice {
    bool is_warning = false;
    std::string text;
  };

  /// `own_key` selects the order of the witnesses. `saved_text` is a result of format_text. If it
  /// is damaged, its readable gateways are used, and the list is learned again. Each of
  /// `revocations` applies until a newer list names its key. Any list that names the key ends an
  /// unconfirmed revocation once one other gateway publishes it, and an established one with two.
  Membership(const PublicKey& own_key, std::vector<GatewayAddress> configured_gateways,
             std::string_view saved_text = {}, std::vector<InheritedRevocation> revocations = {});
  [[nodiscard]] std::string format_text() const;

  /// Takes the text of the list that `source` publishes.
  void handle_list(TimePoint now, const GatewayAddress& source, std::string_view text);
  /// Records that `gateway` has authenticated itself, and publishes the list `list_id`.
  void handle_answer(TimePoint now, const GatewayAddress& gateway,
                     const wire::GatewayListId& list_id);
  void handle_unanswered_query(const GatewayAddress& gateway);
  /// Records that `gateway` has authenticated itself.
  void handle_connection(const GatewayAddress& gateway);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return decision_time_; }

  /// Returns the directory in use.
  [[nodiscard]] const GatewayDirectory& get_directory() const {
    return generations_.back().directory;
  }
  /// Returns the latest list that none of its own gateways can undo by returning with an old file.
  [[nodiscard]] wire::GatewayListId get_confirmed_list_id() const;
  /// Records the result of get_confirmed_list_id for the latest text that is on the disk.
  void set_saved_list_id(const wire::GatewayListId& list_id);
  /// Returns the confirmed list, or the saved one if a restart would return to that.
  [[nodiscard]] wire::GatewayListId get_durable_list_id() const;
  /// A gateway that only a disputed list names is `retired`.
  [[nodiscard]] MembershipState get_membership_state(const GatewayAddress& gateway) const;
  /// Returns the witnesses, in the order in which to ask them. All usable gateways are among them.
  [[nodiscard]] const std::vector<Witness>& get_witnesses() const { return witnesses_; }
  /// Returns true if the list `list_id` could apply, but its text is missing.
  [[nodiscard]] bool needs_list(const wire::GatewayListId& list_id) const;
  /// Returns a number that changes whenever the urgent witnesses are to be asked again at once.
  [[nodiscard]] std::uint64_t get_query_revision() const { return query_revision_; }
  /// Returns a number that changes whenever another result may have.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }
  [[nodiscard]] std::vector<Notice> take_notices() { return std::exchange(notices_, {}); }
  /// Prefetches what an endpoint reads at every input.
  void prefetch_state() const { prefetch_members(decision_time_, notices_); }

 private:
  using Answer = AnswerTable::Answer;

  /// A list that a witness publishes, and no generation has.
  struct Proposal {
    GatewayList list;
    wire::GatewayListId list_id;
    TimePoint decision_time;  ///< When every witness has had the time to dispute it.
  };

  [[nodiscard]] bool is_retired(const Generation& generation, const GatewayAddress& gateway) const;
  [[nodiscard]] std::vector<GatewayAddress> remove_retired(
      const Generation& generation, std::vector<GatewayAddress> gateways) const;
  /// Records in each generation the inherited revocations that it ends, so that they outlast its
  /// list. Returns true if that has changed a generation.
  bool record_ended_revocations();
  /// Returns true if that has changed a directory.
  bool record_connection(const GatewayAddress& gateway);
  [[nodiscard]] std::vector<Witness> list_witnesses() const;
  [[nodiscard]] bool needs_answers() const { return generations_.size() > 1 || is_deciding(); }
  /// Returns true if no generation has the list `list_id`, and one could adopt it.
  [[nodiscard]] bool is_newer_list(const wire::GatewayListId& list_id) const;
  /// Returns true while a list or a revocation may start or cease to apply by an answer.
  [[nodiscard]] bool is_deciding() const;
  [[nodiscard]] std::size_t get_established_index() const;
  /// Returns the gateways that the generations from the last established one to `last_index` trust.
  [[nodiscard]] std::vector<GatewayAddress> list_trusted_gateways(std::size_t last_index) const;
  [[nodiscard]] std::vector<std::vector<GatewayAddress>> list_voter_sets(std::size_t index) const;
  [[nodiscard]] bool is_confirmed(std::size_t index, const Proposal& proposal) const;
  [[nodiscard]] std::optional<Proposal> find_confirmed_list(std::size_t index) const;
  /// Returns an answer by which the voters of the generation `index` end the later ones, or null.
  [[nodiscard]] const Answer* find_quorum_for_old_list(std::size_t index) const;
  /// Returns the first of `answers` that disputes `list` for the generation `index`, or null.
  [[nodiscard]] const Answer* find_dispute(std::size_t index, const GatewayList& list,
                                           std::span<const Answer> answers) const;
  /// Returns false for a gateway that has followed the lists so far, or is ahead of the robot.
  [[nodiscard]] bool can_dispute(TimePoint now, const Answer& answer) const;

  void update_state(TimePoint now);
  // These three are the rules above. Each returns true if it has changed the generations.
  bool apply_quorum();
  bool apply_undisputed_proposal(TimePoint now);
  bool apply_dispute(TimePoint now);
  void add_generation();
  /// Makes `proposal` the list of the last generation.
  void adopt_list(const Proposal& proposal);
  /// Makes `proposal` the list of the generation `index`, and ends the later ones.
  void adopt_confirmed_list(std::size_t index, const Proposal& proposal);
  void remove_generations_after(std::size_t index, const Answer& dispute);
  void remove_obsolete_state(TimePoint now);
  void report_list(const GatewayList& list, bool is_confirmed);
  void report_dispute(const wire::GatewayListId& list_id, const Answer& dispute);

  PublicKey own_key_;
  std::vector<GatewayAddress> configured_gateways_;
  std::vector<InheritedRevocation> inherited_revocations_;
  std::vector<Generation> generations_;
  AnswerTable answers_;
  std::vector<Proposal> proposals_;  ///< Each is named by an answer, which bounds their number.
  std::vector<wire::GatewayListId> reported_list_ids_;  ///< Disputed lists that an answer names.
  std::vector<Witness> witnesses_;
  std::optional<wire::GatewayListId> saved_list_id_;  ///< Empty without a state directory.
  std::uint64_t query_revision_ = 0;
  TimePoint decision_time_ = kNever;  ///< The earliest one of `proposals_` in the future.
  std::uint64_t revision_ = 0;
  std::vector<Notice> notices_;
};

}  // namespace mpdgram::membership
