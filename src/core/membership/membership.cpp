#include "core/membership/membership.h"

#include <algorithm>
#include <functional>
#include <map>

#include <fmt/format.h>

#include "core/membership/gateway_list_text.h"
#include "core/membership/rendezvous.h"

namespace mpdgram::membership {
namespace {

constexpr std::size_t kQuorum = 2;
/// Per generation. It bounds the size of the saved state.
constexpr std::size_t kMaxEndedRevocationCount = 4 * kMaxGatewayListSize;

bool has_key(std::span<const GatewayAddress> gateways, const PublicKey& key) {
  return std::ranges::count(gateways, key, &GatewayAddress::public_key) > 0;
}

bool is_revoked(const GatewayList& list, const GatewayAddress& gateway) {
  return std::ranges::count(list.revoked_keys, gateway.public_key) > 0;
}

/// Returns true if `revocation` applies in `generation`, but publishers of its list can end it.
bool can_dispute_revocation(const Generation& generation, const InheritedRevocation& revocation) {
  return revocation.status != ListStatus::confirmed &&
         has_key(generation.directory.get_list().gateways, revocation.key) &&
         !is_revocation_ended(generation, revocation);
}

template <typename Range>
bool has_list_id(const Range& elements, const wire::GatewayListId& list_id) {
  return std::ranges::any_of(elements,
                             [&](const auto& element) { return element.list_id == list_id; });
}

}  // namespace

Membership::Membership(const PublicKey& own_key, std::vector<GatewayAddress> configured_gateways,
                       std::string_view saved_text, std::vector<InheritedRevocation> revocations)
    : own_key_(own_key),
      configured_gateways_(std::move(configured_gateways)),
      inherited_revocations_(std::move(revocations)),
      generations_(parse_saved_state(saved_text).generations),
      witnesses_(list_witnesses()) {
  record_ended_revocations();
}

std::string Membership::format_text() const {
  SavedState state{generations_};
  std::ranges::transform(configured_gateways_, std::back_inserter(state.configured_keys),
                         &GatewayAddress::public_key);
  return format_saved_state(state);
}

void Membership::handle_list(TimePoint now, const GatewayAddress& source, std::string_view text) {
  const auto list = parse_gateway_list(text, "the gateway list from " + source.address);
  if (!list) {
    notices_.push_back({true, list.error().message});
    return;
  }
  const wire::GatewayListId list_id = compute_list_id(*list);
  if (needs_list(list_id)) {
    const auto pass_length = static_cast<int>(std::min(witnesses_.size(), kMaxPassLength));
    proposals_.push_back(
        {*list, list_id, now + (pass_length + kQueryRoundCount + 1) * kQueryInterval});
    ++query_revision_;
  }
  handle_answer(now, source, list_id);
}

void Membership::handle_answer(TimePoint now, const GatewayAddress& gateway,
                               const wire::GatewayListId& list_id) {
  // Most answers are those of the periodic queries, and change nothing.
  if (record_connection(gateway) || needs_answers() || is_newer_list(list_id)) {
    answers_.record_answer(gateway, list_id);
    update_state(now);
  }
}

void Membership::handle_unanswered_query(const GatewayAddress& gateway) {
  if (answers_.record_miss(gateway)) {
    ++query_revision_;
    ++revision_;
  }
}

void Membership::handle_connection(const GatewayAddress& gateway) {
  if (record_connection(gateway)) {
    witnesses_ = list_witnesses();
  }
  ++query_revision_;  // An outage may have ended.
  ++revision_;
}

bool Membership::record_connection(const GatewayAddress& gateway) {
  bool has_changed = false;
  for (Generation& generation : generations_) {
    const GatewayDirectory previous_directory = generation.directory;
    generation.directory.record_connection(gateway);
    has_changed |= generation.directory != previous_directory;
  }
  return has_changed;
}

void Membership::handle_timeout(TimePoint now) {
  if (now >= decision_time_) {
    update_state(now);
  }
}

wire::GatewayListId Membership::get_confirmed_list_id() const {
  const auto& listed_gateways = get_directory().get_list().gateways;
  if (listed_gateways.size() == 1 &&
      answers_.count_publishers(listed_gateways, generations_.back().list_id) == 1) {
    return generations_.back().list_id;
  }
  const std::size_t established_index = get_established_index();
  const GatewayList& list = generations_[established_index].directory.get_list();
  const auto is_listed = [&](const GatewayAddress& voter) {
    return has_key(list.gateways, voter.public_key);
  };
  for (std::size_t index = 0; index < established_index; ++index) {
    for (const auto& voters : list_voter_sets(index)) {
      if (generations_[index].is_established &&
          std::cmp_greater_equal(std::ranges::count_if(voters, is_listed), kQuorum)) {
        return generations_[index].list_id;
      }
    }
  }
  return generations_[established_index].list_id;
}

void Membership::set_saved_list_id(const wire::GatewayListId& list_id) {
  if (std::exchange(saved_list_id_, list_id) != list_id) {
    ++revision_;
  }
}

wire::GatewayListId Membership::get_durable_list_id() const {
  const wire::GatewayListId list_id = get_confirmed_list_id();
  return !saved_list_id_ || is_newer_version(saved_list_id_->version, list_id.version)
             ? list_id
             : *saved_list_id_;
}

MembershipState Membership::get_membership_state(const GatewayAddress& gateway) const {
  const bool is_known =
      std::ranges::count(configured_gateways_, gateway) > 0 || get_directory().has_gateway(gateway);
  return is_known && !is_retired(generations_.back(), gateway)
             ? get_directory().get_membership_state(gateway)
             : MembershipState::retired;
}

bool Membership::is_retired(const Generation& generation, const GatewayAddress& gateway) const {
  return generation.directory.get_membership_state(gateway) == MembershipState::retired ||
         std::ranges::any_of(inherited_revocations_, [&](const InheritedRevocation& revocation) {
           return revocation.key == gateway.public_key &&
                  !is_revocation_ended(generation, revocation);
         });
}

std::vector<GatewayAddress> Membership::remove_retired(const Generation& generation,
                                                       std::vector<GatewayAddress> gateways) const {
  std::erase_if(gateways,
                [&](const GatewayAddress& gateway) { return is_retired(generation, gateway); });
  return gateways;
}

bool Membership::record_ended_revocations() {
  bool has_changed = false;
  for (Generation& generation : generations_) {
    const std::size_t publisher_count = answers_.count_publishers(
        remove_retired(generation, generation.directory.get_list().gateways), generation.list_id);
    for (const InheritedRevocation& revocation : inherited_revocations_) {
      const bool is_disputed =
          can_dispute_revocation(generation, revocation) &&
          publisher_count >= (revocation.status == ListStatus::established ? kQuorum : 1);
      if ((is_disputed || is_revocation_ended(generation, revocation)) &&
          std::ranges::count(generation.ended_revocations, revocation) == 0 &&
          generation.ended_revocations.size() < kMaxEndedRevocationCount) {
        generation.ended_revocations.push_back(revocation);
        has_changed = true;
      }
    }
  }
  return has_changed;
}

std::vector<Witness> Membership::list_witnesses() const {
  using enum QueryFrequency;
  const GatewayList& newest_list =
      proposals_.empty() ? get_directory().get_list() : proposals_.back().list;
  std::map<std::tuple<bool, crypto::Digest, std::string>, Witness> ranking;
  const auto add_witnesses = [&](std::span<const GatewayAddress> gateways, std::size_t index,
                                 QueryFrequency frequency) {
    for (const GatewayAddress& gateway : gateways) {
      // Those that the newest list omits have often been switched off.
      const std::tuple rank{!has_key(newest_list.gateways, gateway.public_key),
                            compute_rendezvous_score(own_key_, gateway.public_key),
                            gateway.address};
      Witness& witness = ranking.try_emplace(rank, Witness{gateway, index}).first->second;
      witness.frequency = std::max(witness.frequency, frequency);
    }
  };
  for (std::size_t index = 0; index < generations_.size(); ++index) {
    for (const auto& voters : list_voter_sets(index)) {
      add_witnesses(voters, index, index + 1 < generations_.size() ? urgent : periodic);
    }
    add_witnesses(list_trusted_gateways(index), index, is_deciding() ? urgent : never);
  }
  std::vector<Witness> witnesses;
  witnesses.reserve(ranking.size());
  for (auto& [rank, witness] : ranking) {
    witnesses.push_back(std::move(witness));
  }
  std::ranges::stable_partition(witnesses, [&](const Witness& witness) {
    return std::ranges::count(answers_.get_answers(), witness.gateway, &Answer::gateway) == 0;
  });
  return witnesses;
}

bool Membership::needs_list(const wire::GatewayListId& list_id) const {
  return is_newer_list(list_id) && !has_list_id(proposals_, list_id);
}

bool Membership::is_newer_list(const wire::GatewayListId& list_id) const {
  return !has_list_id(generations_, list_id) &&
         std::ranges::any_of(generations_, [&](const Generation& generation) {
           return is_newer_version(list_id.version, generation.list_id.version);
         });
}

std::size_t Membership::get_established_index() const {
  std::size_t index = generations_.size() - 1;
  while (!generations_[index].is_established) {
    --index;
  }
  return index;
}

std::vector<GatewayAddress> Membership::list_trusted_gateways(std::size_t last_index) const {
  std::vector<GatewayAddress> trusted_gateways;
  for (std::size_t index = get_established_index(); index <= last_index; ++index) {
    const Generation& generation = generations_[index];
    for (const auto& gateways : {generation.directory.list_gateways(), configured_gateways_}) {
      std::ranges::move(remove_retired(generation, gateways), std::back_inserter(trusted_gateways));
    }
  }
  return trusted_gateways;
}

/// Keys from different sets may be the current and the previous key of one gateway.
std::vector<std::vector<GatewayAddress>> Membership::list_voter_sets(std::size_t index) const {
  const Generation& generation = generations_[index];
  std::vector<std::vector<GatewayAddress>> sets{
      remove_retired(generation, generation.directory.get_list().gateways)};
  if (index == 0) {
    sets.push_back(remove_retired(generation, configured_gateways_));
  }
  return sets;
}

bool Membership::is_confirmed(std::size_t index, const Proposal& proposal) const {
  const Generation& generation = generations_[index];
  if (!is_newer_version(proposal.list.version, generation.list_id.version)) {
    return false;
  }
  // In a fleet of one, that gateway decides, until a later generation has shown two.
  const auto& listed_gateways = generation.directory.get_list().gateways;
  const bool is_fleet_of_one = listed_gateways.size() <= 1 && index >= get_established_index();
  for (auto& voters : list_voter_sets(index)) {
    const bool is_sole_voter = is_fleet_of_one && voters.size() == 1 &&
                               (voters == listed_gateways || voters == configured_gateways_);
    // A key can confirm its own revocation, which its thief then cannot undo. A list that revokes
    // several is more likely wrong, and they must remain able to publish its correction.
    const auto is_revoked_voter = std::bind_front(is_revoked, std::cref(proposal.list));
    if (std::ranges::count_if(voters, is_revoked_voter) > 1) {
      std::erase_if(voters, is_revoked_voter);
    }
    if (answers_.count_publishers(voters, proposal.list_id) >= (is_sole_voter ? 1 : kQuorum)) {
      return true;
    }
  }
  return false;
}

const Membership::Answer* Membership::find_dispute(std::size_t index, const GatewayList& list,
                                                   std::span<const Answer> answers) const {
  const wire::GatewayListId list_id = compute_list_id(list);
  const std::vector<GatewayAddress> trusted_gateways = list_trusted_gateways(index);
  // One gateway cannot veto its revocation with an old list, unless the list also adds a key.
  const bool can_overrule = std::ranges::all_of(list.gateways, [&](const GatewayAddress& gateway) {
    return has_key(trusted_gateways, gateway.public_key);
  });
  std::optional<PublicKey> overruled_key;
  for (const Answer& answer : answers) {
    const PublicKey& key = answer.gateway.public_key;
    if (answer.list_id == list_id || !has_key(trusted_gateways, key)) {
      continue;
    }
    if (!can_overrule || std::exchange(overruled_key, key).value_or(key) != key ||
        !is_revoked(list, answer.gateway) ||
        is_newer_version(answer.list_id.version, list.version)) {
      return &answer;
    }
  }
  return nullptr;
}

void Membership::update_state(TimePoint now) {
  ++revision_;
  while (apply_quorum() || apply_undisputed_proposal(now) || apply_dispute(now) ||
         record_ended_revocations()) {
    ++query_revision_;
  }
  for (Generation& generation : generations_) {
    generation.is_established |= answers_.count_publishers(generation.directory.get_list().gateways,
                                                           generation.list_id) >= kQuorum;
  }
  answers_.record_list_in_use(generations_.back().list_id);
  remove_obsolete_state(now);
}

bool Membership::apply_quorum() {
  for (std::size_t index = 0; index < generations_.size(); ++index) {
    if (const auto proposal = find_confirmed_list(index)) {
      adopt_confirmed_list(index, *proposal);
      return true;
    }
    if (const Answer* dispute = find_quorum_for_old_list(index)) {
      remove_generations_after(index, *dispute);
      return true;
    }
  }
  return false;
}

std::optional<Membership::Proposal> Membership::find_confirmed_list(std::size_t index) const {
  for (const Proposal& proposal : proposals_) {
    if (is_confirmed(index, proposal)) {
      return proposal;
    }
  }
  for (const Generation& later : std::span{generations_}.subspan(index + 1)) {
    if (Proposal proposal{later.directory.get_list(), later.list_id};
        is_confirmed(index, proposal)) {
      return proposal;
    }
  }
  return std::nullopt;
}

const Membership::Answer* Membership::find_quorum_for_old_list(std::size_t index) const {
  if (index + 1 == generations_.size()) {
    return nullptr;
  }
  for (const auto& voters : list_voter_sets(index)) {
    for (const Answer& answer : answers_.get_answers()) {
      if (!is_newer_version(answer.list_id.version, generations_[index].list_id.version) &&
          has_key(voters, answer.gateway.public_key) &&
          answers_.count_publishers(voters, answer.list_id) >= kQuorum) {
        return &answer;
      }
    }
  }
  return nullptr;
}

bool Membership::apply_undisputed_proposal(TimePoint now) {
  for (const Proposal& proposal : proposals_) {
    const auto is_trusted_publisher = [&](const Answer& answer) {
      return answer.list_id == proposal.list_id &&
             get_membership_state(answer.gateway) != MembershipState::retired;
    };
    if (now < proposal.decision_time ||
        !is_newer_version(proposal.list.version, generations_.back().list_id.version) ||
        std::ranges::none_of(answers_.get_answers(), is_trusted_publisher)) {
      continue;
    }
    if (const Answer* dispute =
            find_dispute(generations_.size() - 1, proposal.list, answers_.get_answers())) {
      report_dispute(proposal.list_id, *dispute);
      continue;
    }
    report_list(proposal.list, false);
    add_generation();
    adopt_list(proposal);
    return true;
  }
  return false;
}

bool Membership::can_dispute(TimePoint now, const Answer& answer) const {
  const GatewayList& list = get_directory().get_list();
  if (std::ranges::count(list.gateways, answer.gateway) > 0 &&
      is_newer_version(answer.list_id.version, list.version) && needs_list(answer.list_id)) {
    return false;
  }
  const auto proposal = std::ranges::find(proposals_, answer.list_id, &Proposal::list_id);
  return !answer.has_agreed && (proposal == proposals_.end() || now >= proposal->decision_time);
}

bool Membership::apply_dispute(TimePoint now) {
  for (std::size_t index = get_established_index(); index + 1 < generations_.size(); ++index) {
    // A return to a generation without the disputing gateway's address could leave no working one.
    const std::vector<GatewayAddress> gateways = list_trusted_gateways(index);
    std::vector<Answer> answers;
    for (const Answer& answer : answers_.get_answers()) {
      if (std::ranges::count(gateways, answer.gateway) > 0 && can_dispute(now, answer)) {
        answers.push_back(answer);
      }
    }
    if (const Answer* dispute = find_dispute(index, get_directory().get_list(), answers)) {
      remove_generations_after(index, *dispute);
      return true;
    }
  }
  return false;
}

void Membership::add_generation() {
  Generation generation{.directory = get_directory(),
                        .ended_revocations = generations_.back().ended_revocations};
  if (generations_.size() == kMaxGenerationCount) {
    // No series of lists displaces an early generation that is established.
    const auto first = std::ranges::find(generations_, false, &Generation::is_established);
    generations_.erase(std::min(first, generations_.end() - 1));
  }
  generations_.push_back(std::move(generation));
}

void Membership::adopt_list(const Proposal& proposal) {
  Generation& generation = generations_.back();
  generation.directory.adopt_list(proposal.list);
  generation.list_id = proposal.list_id;
  reported_list_ids_.clear();
  for (const Answer& answer : answers_.get_answers()) {
    generation.directory.record_connection(answer.gateway);
  }
  std::erase_if(proposals_,
                [&](const Proposal& other) { return other.list_id == generation.list_id; });
}

void Membership::adopt_confirmed_list(std::size_t index, const Proposal& proposal) {
  if (proposal.list_id != generations_.back().list_id) {
    report_list(proposal.list, true);
  }
  // A key that only the ending generations have retired may be one of the two voters, and must not
  // end its revocation by repeating a list that no longer mentions it.
  std::vector<PublicKey> retired_keys;
  for (const Generation& later : std::span{generations_}.subspan(index + 1)) {
    std::ranges::copy(later.directory.get_retired_keys(), std::back_inserter(retired_keys));
  }
  generations_.resize(index + 1);
  generations_.back().is_established |=
      answers_.count_publishers(get_directory().get_list().gateways, proposal.list_id) >= kQuorum;
  adopt_list(proposal);
  generations_.back().directory.add_retired_keys(retired_keys);
}

void Membership::remove_generations_after(std::size_t index, const Answer& dispute) {
  std::erase(reported_list_ids_, generations_.back().list_id);
  report_dispute(generations_.back().list_id, dispute);
  generations_.resize(index + 1);
}

void Membership::remove_obsolete_state(TimePoint now) {
  std::vector<GatewayAddress> gateways;
  std::ranges::transform(list_witnesses(), std::back_inserter(gateways), &Witness::gateway);
  answers_.retain_answers(gateways);
  const auto is_unpublished = [&](const wire::GatewayListId& list_id) {
    return !has_list_id(answers_.get_answers(), list_id);
  };
  std::erase_if(reported_list_ids_, is_unpublished);
  std::erase_if(proposals_, [&](const Proposal& proposal) {
    return is_unpublished(proposal.list_id) || !is_newer_list(proposal.list_id);
  });
  if (!needs_answers()) {
    answers_ = {};  // No urgent query would keep them current.
  }
  witnesses_ = list_witnesses();
  decision_time_ = kNever;
  for (const Proposal& proposal : proposals_) {
    if (proposal.decision_time > now) {
      decision_time_ = std::min(decision_time_, proposal.decision_time);
    }
  }
}

bool Membership::is_deciding() const {
  return !generations_.back().is_established ||
         std::ranges::any_of(answers_.get_answers(),
                             [&](const Answer& answer) { return is_newer_list(answer.list_id); }) ||
         std::ranges::any_of(
             inherited_revocations_,
             std::bind_front(can_dispute_revocation, std::cref(generations_.back())));
}

void Membership::report_list(const GatewayList& list, bool is_confirmed) {
  std::string text = fmt::format("learned version {} of the gateway list{}", list.version,
                                 is_confirmed ? "" : ", which no second gateway has confirmed");
  for (const Witness& witness : witnesses_) {
    if (is_revoked(list, witness.gateway)) {
      text += "; it revokes " + format_gateway_entry(witness.gateway);
    }
  }
  notices_.push_back({false, text});
}

void Membership::report_dispute(const wire::GatewayListId& list_id, const Answer& dispute) {
  if (list_id == dispute.list_id || std::ranges::count(reported_list_ids_, list_id) > 0) {
    return;
  }
  reported_list_ids_.push_back(list_id);
  notices_.push_back(
      {true, fmt::format("version {} of the gateway list is not used until two gateways publish "
                         "it, because {} publishes another list, of version {}",
                         list_id.version, dispute.gateway.address, dispute.list_id.version)});
}

}  // namespace mpdgram::membership
