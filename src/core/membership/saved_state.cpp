#include "core/membership/saved_state.h"

#include <charconv>

#include <fmt/format.h>

#include "base/checksum.h"
#include "base/text_lines.h"
#include "core/crypto/key_text.h"
#include "core/membership/gateway_list_text.h"

namespace mpdgram::membership {
namespace {

/// Release 0.4.0 saved a series of directories, and used the last. A line starts with this once for
/// each earlier directory.
constexpr std::string_view kUnconfirmedPrefix = "unconfirmed ";
constexpr std::size_t kMaxDirectoryCount = 8;

std::string format_checksum_line(std::string_view text) {
  return fmt::format("checksum {:08x}\n", compute_checksum(text));
}

/// Returns the number at the start of `text`, or 0.
std::uint64_t read_version(std::string_view text) {
  std::uint64_t version = 0;
  std::from_chars(text.begin(), text.end(), version);
  return version;
}

void parse_state_line(std::string_view line, SavedState& state) {
  const auto [keyword, value] = split_keyword(line);
  const auto [key_text, remaining_text] = split_keyword(value);
  const auto key = parse_public_key(key_text);
  if (keyword == "signed-list") {
    if (auto list =
            decode_signed_list(crypto::decode_base64(value).value_or(std::vector<std::byte>{}))) {
      state.list = std::move(*list);
    }
  } else if (keyword == "version") {
    state.unsigned_state.version = read_version(value);
  } else if (keyword == "configured" && key) {
    state.configured_keys.push_back(*key);
  } else if (keyword == "revoked" && key) {
    state.unsigned_state.pending_revocations.push_back(*key);
  } else if (keyword == "revocation" && key) {
    state.revocations.raise_version(*key, read_version(remaining_text));
  } else if (keyword == "reinstated" && key) {
    state.revocations.ended_revocations.emplace(*key, read_version(remaining_text));
  } else if (keyword == "authority" && key) {
    state.revocations.authorities.insert(*key);
  } else if (keyword == "revoked-authority" && key) {
    state.revocations.revoked_authorities.insert(*key);
  } else if (keyword == "ended-revocation" && key) {
    state.unsigned_state.ended_revocations.emplace(*key, read_version(remaining_text));
  } else {
    state.directory.parse_line(line);
  }
}

/// Returns the last of `states`, with the gateways of the first as fallbacks.
SavedState merge_unconfirmed_states(std::vector<SavedState> states) {
  const SavedState& confirmed = states.front();
  SavedState state = std::move(states.back());
  state.configured_keys = confirmed.configured_keys;
  std::set<PublicKey>& keys = state.unsigned_state.unconfirmed_keys;
  for (const GatewayAddress& gateway : state.directory.list_gateways()) {
    keys.insert(gateway.public_key);
  }
  for (const GatewayAddress& gateway : confirmed.directory.list_gateways()) {
    keys.erase(gateway.public_key);
    state.directory.add_fallback(gateway);
  }
  for (const PublicKey& key : state.directory.get_retired_keys()) {
    if (!confirmed.directory.get_retired_keys().contains(key)) {
      keys.insert(key);
    }
  }
  return state;
}

std::string format_key_lines(std::string_view keyword, const auto& keys) {
  std::string text;
  for (const PublicKey& key : keys) {
    text += fmt::format("{} {}\n", keyword, to_string(key));
  }
  return text;
}

/// Completes the revocations of `state` from their repetitions, and gives each at least the version
/// of the file.
void complete_revocations(SavedState& state) {
  RevocationRecord& record = state.revocations;
  const UnsignedState& unsigned_state = state.unsigned_state;
  std::vector<PublicKey> keys;
  for (const auto& [key, version] : record.versions) {
    if (!state.directory.get_retired_keys().contains(key)) {
      keys.push_back(key);
    }
  }
  state.directory.retire_keys(keys);
  keys = unsigned_state.pending_revocations;
  std::ranges::copy(state.directory.get_retired_keys(), std::back_inserter(keys));
  for (const PublicKey& key : keys) {
    // One gateway alone may have stated an unconfirmed revocation, with any version.
    if (!unsigned_state.unconfirmed_keys.contains(key)) {
      record.raise_version(key, state.list ? state.list->id.version : unsigned_state.version);
    }
  }
  if (state.list) {
    record.authorities.insert(state.list->signer);
  }
}

}  // namespace

std::string format_saved_state(const SavedState& state) {
  // The version and the members repeat the list, for people and in case its line is damaged. Each
  // revocation has two lines, because the list may no longer state it.
  const RevocationRecord& record = state.revocations;
  const std::string revoked_authorities =
      format_key_lines("revoked-authority", record.revoked_authorities);
  std::string text = fmt::format("version {}\n{}", state.list->id.version, revoked_authorities);
  for (const auto& [key, version] : record.versions) {
    text += fmt::format("revocation {} {}\n", to_string(key), version);
  }
  for (const auto& [key, version] : record.ended_revocations) {
    text += fmt::format("reinstated {} {}\n", to_string(key), version);
  }
  text += format_key_lines("authority", record.authorities) + state.directory.format_text() +
          revoked_authorities + format_key_lines("configured", state.configured_keys);
  text += fmt::format("signed-list {}\n", crypto::encode_base64(state.list->bytes));
  return format_checksum_line(text) + text;
}

SavedState parse_saved_state(std::string_view text) {
  const bool is_intact = text.starts_with(format_checksum_line(text.substr(text.find('\n') + 1)));
  std::vector<SavedState> states(1);
  for (const TextLine& line : split_content_lines(text)) {
    std::size_t index = 0;
    std::string_view remaining_text = line.text;
    for (; remaining_text.starts_with(kUnconfirmedPrefix); ++index) {
      remaining_text.remove_prefix(kUnconfirmedPrefix.size());
    }
    if (index < (is_intact ? kMaxDirectoryCount : 1)) {
      states.resize(std::max(states.size(), index + 1));
      parse_state_line(remaining_text, states[index]);
    }
  }
  SavedState state =
      states.size() == 1 ? std::move(states.front()) : merge_unconfirmed_states(std::move(states));
  state.is_damaged = !is_intact;
  if (state.list) {
    state.directory.adopt_list(state.list->content);
  }
  complete_revocations(state);
  if (state.is_damaged) {
    state.configured_keys.clear();
    state.directory.retire_keys(state.unsigned_state.pending_revocations);
  }
  if (state.is_damaged || state.list) {
    state.unsigned_state = {};
  }
  return state;
}

}  // namespace mpdgram::membership
