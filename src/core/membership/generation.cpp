#include "core/membership/generation.h"

#include <algorithm>

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/text_lines.h"
#include "core/membership/gateway_list_text.h"

namespace mpdgram::membership {
namespace {

/// A line starts with this once for each earlier generation.
constexpr std::string_view kUnconfirmedPrefix = "unconfirmed ";
constexpr std::string_view kEstablishedLine = "established";
constexpr std::string_view kConfiguredKeyword = "configured";
constexpr std::string_view kEndedRevocationKeyword = "ended-revocation";

std::string format_checksum_line(std::string_view text) {
  return fmt::format("checksum {:08x}\n", compute_checksum(text));
}

std::string format_generation(const Generation& generation) {
  std::string text = generation.directory.format_text();
  for (const InheritedRevocation& revocation : generation.ended_revocations) {
    text +=
        fmt::format("{} {}\n", kEndedRevocationKeyword, format_inherited_revocation(revocation));
  }
  return text;
}

ListStatus get_list_status(const SavedState& state, std::size_t generation_index) {
  if (generation_index == 0) {
    return ListStatus::confirmed;
  }
  return state.generations[generation_index].is_established ? ListStatus::established
                                                            : ListStatus::unconfirmed;
}

/// Returns true if `list` names two keys of `reference`, or its only one. A single shared key may
/// have moved from one fleet to another.
bool is_same_fleet(const GatewayList& list, const GatewayList& reference) {
  std::vector<PublicKey> shared_keys;
  bool has_all_keys = true;
  for (const GatewayAddress& gateway : reference.gateways) {
    if (std::ranges::count(list.gateways, gateway.public_key, &GatewayAddress::public_key) == 0) {
      has_all_keys = false;
    } else if (std::ranges::count(shared_keys, gateway.public_key) == 0) {
      shared_keys.push_back(gateway.public_key);
    }
  }
  return shared_keys.size() >= (has_all_keys ? 1U : 2U);
}

/// Returns true if the confirmed generation of `state` has ended `revocation`, which came with
/// `revoking_list`. Its version alone proves nothing: it may be of another fleet, or from before
/// the revocation. And the only configured key confirms a list alone, so it cannot end its own.
bool is_ended_by_confirmed_list(const SavedState& state, const InheritedRevocation& revocation,
                                const GatewayList& revoking_list) {
  const Generation& generation = state.generations.front();
  return std::ranges::count(generation.ended_revocations, revocation) > 0 &&
         is_same_fleet(generation.directory.get_list(), revoking_list) &&
         std::ranges::any_of(state.configured_keys,
                             [&](const PublicKey& key) { return key != revocation.key; });
}

bool is_inherited(const InheritedRevocation& revocation, const GatewayList& revoking_list,
                  std::span<const SavedState> other_states,
                  std::span<const GatewayAddress> configured_gateways) {
  // One gateway alone must not revoke the configured ones, which would leave none to dispute it.
  const bool is_configured =
      std::ranges::count(configured_gateways, revocation.key, &GatewayAddress::public_key) > 0;
  return (!is_configured || revocation.status == ListStatus::confirmed) &&
         std::ranges::none_of(other_states, [&](const SavedState& state) {
           return is_ended_by_confirmed_list(state, revocation, revoking_list);
         });
}

}  // namespace

std::string format_saved_state(const SavedState& state) {
  std::string text = format_generation(state.generations.front());
  std::string prefix;
  for (const Generation& generation : std::span{state.generations}.subspan(1)) {
    prefix += kUnconfirmedPrefix;
    const std::string generation_text = format_generation(generation);
    for (const TextLine& line : split_content_lines(generation_text)) {
      text += fmt::format("{}{}\n", prefix, line.text);
    }
    if (generation.is_established) {
      text += fmt::format("{}{}\n", prefix, kEstablishedLine);
    }
  }
  for (const PublicKey& key : state.configured_keys) {
    text += fmt::format("{} {}\n", kConfiguredKeyword, to_string(key));
  }
  return format_checksum_line(text) + text;
}

SavedState parse_saved_state(std::string_view text) {
  const bool is_intact = text.starts_with(format_checksum_line(text.substr(text.find('\n') + 1)));
  std::vector<Generation> generations{{.is_established = true}};
  std::vector<PublicKey> configured_keys;
  for (const TextLine& line : split_content_lines(text)) {
    if (const auto [keyword, value] = split_keyword(line.text); keyword == kConfiguredKeyword) {
      configured_keys.push_back(parse_public_key(value).value_or(PublicKey{}));
      continue;
    }
    std::size_t index = 0;
    std::string_view rest = line.text;
    for (; rest.starts_with(kUnconfirmedPrefix); ++index) {
      rest.remove_prefix(kUnconfirmedPrefix.size());
    }
    if (index < (is_intact ? kMaxGenerationCount : 1)) {
      generations.resize(std::max(generations.size(), index + 1));
      generations[index].is_established |= rest == kEstablishedLine;
      if (const auto [keyword, value] = split_keyword(rest); keyword != kEndedRevocationKeyword) {
        generations[index].directory.parse_line(rest);
      } else if (const auto revocation = parse_inherited_revocation(value);
                 revocation && is_intact) {
        generations[index].ended_revocations.push_back(*revocation);
      }
    }
  }
  std::optional<std::uint64_t> damaged_version;
  if (!is_intact) {
    damaged_version = generations.front().directory.get_list().version;
    generations.front().directory.clear_version();
    configured_keys.clear();
  }
  for (Generation& generation : generations) {
    generation.list_id = compute_list_id(generation.directory.get_list());
  }
  return {std::move(generations), std::move(configured_keys), damaged_version};
}

bool is_revocation_ended(const Generation& generation, const InheritedRevocation& revocation) {
  const GatewayList& list = generation.directory.get_list();
  return std::ranges::count(generation.ended_revocations, revocation) > 0 ||
         (revocation.version != 0 && is_newer_version(list.version, revocation.version) &&
          std::ranges::count(list.gateways, revocation.key, &GatewayAddress::public_key) > 0);
}

std::vector<InheritedRevocation> list_inherited_revocations(
    std::span<const SavedState> other_states, std::span<const GatewayAddress> configured_gateways) {
  std::vector<InheritedRevocation> revocations;
  for (const SavedState& state : other_states) {
    for (std::size_t index = 0; index < state.generations.size(); ++index) {
      const Generation& generation = state.generations[index];
      const GatewayList& list = generation.directory.get_list();
      for (const PublicKey& key : generation.directory.get_retired_keys()) {
        const InheritedRevocation revocation{key, state.damaged_version.value_or(list.version),
                                             get_list_status(state, index)};
        if (is_inherited(revocation, list, other_states, configured_gateways)) {
          revocations.push_back(revocation);
        }
      }
    }
  }
  return revocations;
}

}  // namespace mpdgram::membership
