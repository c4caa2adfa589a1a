#include "base/peer_name.h"

#include <algorithm>
#include <span>

#include <fmt/ranges.h>

namespace mpdgram {
namespace {

bool has_name_characters(std::string_view text, std::string_view further_symbols = {}) {
  return std::ranges::all_of(text, [&](char character) {
    return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z') ||
           (character >= '0' && character <= '9') ||
           kPeerNameSymbols.find(character) != std::string_view::npos ||
           further_symbols.find(character) != std::string_view::npos;
  });
}

}  // namespace

bool is_peer_name(std::string_view text) {
  // The rest of RFC 5322's atext, except "#", which starts a comment, and "/", a path separator.
  constexpr std::string_view kLocalPartSymbols = "!$%&'*=?^`{|}~";
  const std::size_t domain_offset = text.rfind('@') + 1;  // 0 without an "@".
  return !text.empty() && text.size() <= kMaxPeerNameSize &&
         has_name_characters(text.substr(0, domain_offset), kLocalPartSymbols) &&
         has_name_characters(text.substr(domain_offset));
}

std::string get_qualified_name(const Peer& peer) {
  return std::string{kRolePrefixes.at(static_cast<std::size_t>(peer.role))} + peer.name;
}

std::string make_holder_name(std::string_view name, const PublicKey& key) {
  constexpr std::size_t kPrefixSize = 8;
  return fmt::format("{}#{:02x}", name, fmt::join(std::span{key.bytes}.first(kPrefixSize), ""));
}

}  // namespace mpdgram
