#include "core/membership/inherited_revocation.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include <fmt/format.h>

#include "core/membership/gateway_list_text.h"

namespace mpdgram::membership {
namespace {

constexpr std::array<std::string_view, 3> kListStatusNames{"unconfirmed", "established",
                                                           "confirmed"};

}  // namespace

std::string format_inherited_revocation(const InheritedRevocation& revocation) {
  return fmt::format("{} {} {}", to_string(revocation.key), revocation.version,
                     kListStatusNames.at(static_cast<std::size_t>(revocation.status)));
}

std::optional<InheritedRevocation> parse_inherited_revocation(std::string_view text) {
  const auto [key_text, remaining_text] = split_keyword(text);
  const auto [version_text, status_text] = split_keyword(remaining_text);
  const auto key = parse_public_key(key_text);
  const auto status_index =
      std::ranges::find(kListStatusNames, status_text) - kListStatusNames.begin();
  std::uint64_t version = 0;
  const auto version_result =
      std::from_chars(version_text.data(), version_text.data() + version_text.size(), version);
  if (!key || version_result.ec != std::errc{} ||
      std::cmp_equal(status_index, kListStatusNames.size())) {
    return std::nullopt;
  }
  return InheritedRevocation{*key, version, static_cast<ListStatus>(status_index)};
}

}  // namespace mpdgram::membership
