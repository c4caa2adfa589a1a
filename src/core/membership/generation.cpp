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

std::string format_checksum_line(std::string_view text) {
  return fmt::format("checksum {:08x}\n", compute_checksum(text));
}

}  // namespace

std::string format_saved_state(const SavedState& state) {
  std::string text = state.generations.front().directory.format_text();
  std::string prefix;
  for (const Generation& generation : std::span{state.generations}.subspan(1)) {
    prefix += kUnconfirmedPrefix;
    const std::string directory_text = generation.directory.format_text();
    for (const TextLine& line : split_content_lines(directory_text)) {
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
      generations[index].directory.parse_line(rest);
    }
  }
  if (!is_intact) {
    generations.front().directory.clear_version();
    configured_keys.clear();
  }
  for (Generation& generation : generations) {
    generation.list_id = compute_list_id(generation.directory.get_list());
  }
  return {std::move(generations), std::move(configured_keys)};
}

}  // namespace mpdgram::membership
