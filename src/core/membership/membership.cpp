#include "core/membership/membership.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/text_lines.h"
#include "core/membership/gateway_list_text.h"
#include "core/membership/rendezvous.h"

namespace mpdgram::membership {
namespace {

constexpr std::size_t kQuorum = 2;
constexpr std::string_view kUnconfirmedKeyword = "unconfirmed";

std::string format_checksum_line(std::string_view text) {
  return fmt::format("checksum {:08x}\n", compute_checksum(text));
}

bool has_key(std::span<const GatewayAddress> gateways, const PublicKey& key) {
  return std::ranges::count(gateways, key, &GatewayAddress::public_key) > 0;
}

}  // namespace

Membership::Membership(const PublicKey& own_key, std::vector<GatewayAddress> configured_gateways,
                       std::string_view saved_text)
    : own_key_(own_key), configured_gateways_(std::move(configured_gateways)) {
  const bool is_intact =
      saved_text.starts_with(format_checksum_line(saved_text.substr(saved_text.find('\n') + 1)));
  for (const TextLine& line : split_content_lines(saved_text)) {
    if (const auto [keyword, rest] = split_keyword(line.text); keyword != kUnconfirmedKeyword) {
      confirmed_.parse_line(line.text);
    } else if (is_intact) {
      (unconfirmed_ ? *unconfirmed_ : unconfirmed_.emplace()).parse_line(rest);
    }
  }
  if (!is_intact) {
    confirmed_.clear_version();
  }
}

std::string Membership::format_text() const {
  std::string text = confirmed_.format_text();
  const std::string unconfirmed_text = unconfirmed_ ? unconfirmed_->format_text() : "";
  for (const TextLine& line : split_content_lines(unconfirmed_text)) {
    text += fmt::format("{} {}\n", kUnconfirmedKeyword, line.text);
  }
  return format_checksum_line(text) + text;
}

void Membership::handle_list(TimePoint now, const GatewayAddress& source, std::string_view text) {
  const auto list = parse_gateway_list(text, "the gateway list from " + source.address);
  if (!list) {
    notices_.push_back({true, list.error().message});
    return;
  }
  if (!is_newer_version(list->version, get_directory().get_list().version)) {
    return;
  }
  std::erase_if(waiting_lists_, [&](const ReceivedList& waiting) {
    return waiting.source.public_key == source.public_key;
  });
  waiting_lists_.push_back({source, *list});
  if (!propose_next_list(now)) {
    record_answer(source, compute_list_id(*list));
  }
  update_state(now);
}

bool Membership::propose_next_list(TimePoint now) {
  while (decision_time_ == kNever && !waiting_lists_.empty()) {
    const auto [source, list] = std::move(waiting_lists_.front());
    waiting_lists_.pop_front();
    const wire::GatewayListId list_id = compute_list_id(list);
    if (is_newer_version(list.version, get_directory().get_list().version) &&
        list_id != get_queried_list() && get_membership_state(source) != MembershipState::retired) {
      proposed_ = get_directory();
      proposed_->adopt_list(list);
      answers_.clear();
      decision_time_ = now + (std::ssize(list_witnesses()) + kQueryRoundCount + 1) * kQueryInterval;
      record_answer(source, list_id);
      return true;
    }
  }
  return false;
}

void Membership::handle_answer(TimePoint now, const GatewayAddress& gateway,
                               const wire::GatewayListId& list_id) {
  record_answer(gateway, list_id);
  update_state(now);
}

void Membership::record_answer(const GatewayAddress& gateway, const wire::GatewayListId& list_id) {
  handle_connection(gateway);
  if (get_queried_list() && has_key(list_witnesses(), gateway.public_key)) {
    const Answer& answer = answers_[gateway.public_key] = {gateway.address, list_id};
    if (proposed_ && decision_time_ == kNever && list_id != get_queried_list()) {
      report_dispute(proposed_->get_list(), answer);
    }
  }
}

void Membership::handle_connection(const GatewayAddress& gateway) {
  (unconfirmed_ ? *unconfirmed_ : confirmed_).record_connection(gateway);
  if (proposed_) {
    proposed_->record_connection(gateway);
  }
  ++revision_;
}

void Membership::handle_timeout(TimePoint now) {
  if (now >= decision_time_) {
    update_state(now);
  }
}

MembershipState Membership::get_membership_state(const GatewayAddress& gateway) const {
  const bool is_known =
      std::ranges::count(configured_gateways_, gateway) > 0 || get_directory().has_gateway(gateway);
  return is_known ? get_directory().get_membership_state(gateway) : MembershipState::retired;
}

std::optional<wire::GatewayListId> Membership::get_queried_list() const {
  const auto& directory = proposed_ ? proposed_ : unconfirmed_;
  return directory ? std::optional{compute_list_id(directory->get_list())} : std::nullopt;
}

std::vector<GatewayAddress> Membership::list_due_witnesses() const {
  const auto list_id = get_queried_list();
  std::vector<GatewayAddress> witnesses = list_witnesses();
  const GatewayList& list = proposed_ ? proposed_->get_list() : get_directory().get_list();
  // A revoked gateway can send its correction only as an answer, so it is always asked again.
  std::erase_if(witnesses, [&](const GatewayAddress& witness) {
    const auto answer = answers_.find(witness.public_key);
    return !list_id || (answer != answers_.end() && answer->second.list_id == list_id &&
                        std::ranges::count(list.revoked_keys, witness.public_key) == 0);
  });
  // Those that the new list omits have often been switched off.
  std::ranges::stable_partition(witnesses, [&](const GatewayAddress& witness) {
    return has_key(list.gateways, witness.public_key);
  });
  return witnesses;
}

std::vector<GatewayAddress> Membership::list_witnesses() const {
  std::vector<GatewayAddress> gateways = confirmed_.list_gateways();
  gateways.insert(gateways.end(), configured_gateways_.begin(), configured_gateways_.end());
  std::map<std::tuple<MembershipState, crypto::Digest, std::string>, GatewayAddress> ranking;
  for (const GatewayAddress& gateway : gateways) {
    const MembershipState state = confirmed_.get_membership_state(gateway);
    if (state != MembershipState::retired) {
      const crypto::Digest score = compute_rendezvous_score(own_key_, gateway.public_key);
      ranking[{state, score, gateway.address}] = gateway;
    }
  }
  gateways.clear();
  for (const auto& [rank, gateway] : ranking) {
    gateways.push_back(gateway);
  }
  return gateways;
}

bool Membership::is_confirmed(const GatewayList& list) const {
  // Keys from different sets may be the current and the previous key of one gateway.
  const auto& listed_gateways = confirmed_.get_list().gateways;
  return has_quorum(list, listed_gateways, listed_gateways.size() == 1 ? 1 : kQuorum) ||
         has_quorum(list, configured_gateways_,
                    configured_gateways_.size() == 1 && listed_gateways.size() <= 1 ? 1 : kQuorum);
}

bool Membership::has_quorum(const GatewayList& list, std::span<const GatewayAddress> gateways,
                            std::size_t quorum) const {
  const wire::GatewayListId list_id = compute_list_id(list);
  const auto is_revoked = [&](const GatewayAddress& gateway) {
    return std::ranges::count(list.revoked_keys, gateway.public_key) > 0;
  };
  // A key can confirm its own revocation, which its thief then cannot undo. A list that revokes
  // several is more likely wrong, and they must remain able to publish its correction.
  const bool counts_revoked_keys = std::ranges::count_if(gateways, is_revoked) == 1;
  std::set<std::string_view> addresses;
  for (const GatewayAddress& gateway : gateways) {
    const auto answer = answers_.find(gateway.public_key);
    if (answer != answers_.end() && answer->second.list_id == list_id &&
        (counts_revoked_keys || !is_revoked(gateway))) {
      addresses.insert(gateway.address);
    }
  }
  return addresses.size() >= quorum;
}

const Membership::Answer* Membership::find_dispute(const GatewayList& list) const {
  const wire::GatewayListId list_id = compute_list_id(list);
  const auto queried_list_id = get_queried_list();
  const std::vector<GatewayAddress> witnesses = list_witnesses();
  // One gateway cannot veto its revocation with an old list, unless the list also adds a key.
  bool can_overrule = std::ranges::all_of(list.gateways, [&](const GatewayAddress& gateway) {
    return has_key(witnesses, gateway.public_key);
  });
  for (const auto& [key, answer] : answers_) {
    if (answer.list_id == list_id || answer.list_id == queried_list_id) {
      continue;
    }
    if (!std::exchange(can_overrule, false) || std::ranges::count(list.revoked_keys, key) == 0 ||
        is_newer_version(answer.list_id.version, list.version)) {
      return &answer;
    }
  }
  return nullptr;
}

void Membership::update_state(TimePoint now) {
  ++revision_;
  evaluate_answers(now);
  while (propose_next_list(now)) {
    evaluate_answers(now);
  }
}

void Membership::evaluate_answers(TimePoint now) {
  const bool is_decision_due = now >= decision_time_;
  if (is_decision_due) {
    decision_time_ = kNever;
  }
  if (proposed_) {
    const Answer* dispute = find_dispute(proposed_->get_list());
    if (is_confirmed(proposed_->get_list()) || (decision_time_ == kNever && dispute == nullptr)) {
      use_proposal();
    } else if (is_decision_due) {
      report_dispute(proposed_->get_list(), *dispute);
    }
  }
  if (!unconfirmed_) {
    return;
  }
  if (is_confirmed(unconfirmed_->get_list())) {
    confirmed_ = *std::exchange(unconfirmed_, std::nullopt);
  } else if (const Answer* dispute = find_dispute(unconfirmed_->get_list())) {
    report_dispute(unconfirmed_->get_list(), *dispute);
    proposed_ = proposed_.value_or(*unconfirmed_);
    unconfirmed_.reset();
  }
}

void Membership::use_proposal() {
  unconfirmed_ = std::exchange(proposed_, std::nullopt);
  decision_time_ = kNever;
  const GatewayList& list = unconfirmed_->get_list();
  std::string text = fmt::format("learned version {} of the gateway list", list.version);
  for (const GatewayAddress& witness : list_witnesses()) {
    if (std::ranges::count(list.revoked_keys, witness.public_key) > 0) {
      text += "; it revokes " + format_gateway_entry(witness);
    }
  }
  notices_.push_back({false, text});
}

void Membership::report_dispute(const GatewayList& list, const Answer& dispute) {
  notices_.push_back(
      {true, fmt::format("version {} of the gateway list is not used until two gateways publish "
                         "it, because {} publishes another list, of version {}",
                         list.version, dispute.address, dispute.list_id.version)});
}

}  // namespace mpdgram::membership
