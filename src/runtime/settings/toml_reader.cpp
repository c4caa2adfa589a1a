#include "runtime/settings/toml_reader.h"

#include <toml++/toml.h>

#include "base/quote.h"
#include "base/value_checks.h"

namespace mpdgram {
namespace {

/// Fails if `text` may have a dotted key that overflows the stack of toml++, which recurses once
/// per part and limits only the nesting of values.
Result<void> check_key_depth(std::string_view text, const std::filesystem::path& path) {
  constexpr std::size_t kOrdinaryDotsPerLine = 16;
  constexpr std::size_t kMaxExcessDotCount = 2000;
  std::size_t line_number = 1;
  std::size_t line_dot_count = 0;
  std::size_t excess_dot_count = 0;
  for (const char character : text) {
    if (character == '\n') {
      ++line_number;
      line_dot_count = 0;
    } else if (character == '.' && ++line_dot_count > kOrdinaryDotsPerLine &&
               ++excess_dot_count > kMaxExcessDotCount) {
      return make_error("{}:{}: too many dots; shorten the key or split the line", path.string(),
                        line_number);
    }
  }
  return {};
}

/// Returns `key` as it would be written in a file: quoted, unless it is a bare key.
std::string format_key(std::string_view key) {
  const auto is_bare = [](unsigned char character) {
    return std::isalnum(character) != 0 || character == '_' || character == '-';
  };
  key = key.substr(0, kMaxQuotedValueSize);
  return !key.empty() && std::ranges::all_of(key, is_bare) ? std::string{key} : quote_text(key);
}

// NOLINTBEGIN(misc-no-recursion): `depth` is bounded.
Setting convert_node(std::string_view key, const toml::node& node,
                     const std::filesystem::path& path, int depth) {
  constexpr int kMaxDepth = 8;  // No file format has values at this depth.
  using enum Setting::Kind;
  Setting setting{
      .name = std::string{key},
      .kind = date_or_time,
      .origin = fmt::format("{}:{}: {}", path.string(), node.source().begin.line, format_key(key)),
      .base_directory = path.parent_path()};
  const auto add_child = [&](std::string_view child_key, const toml::node& child) {
    if (depth < kMaxDepth) {
      setting.children.push_back(convert_node(child_key, child, path, depth + 1));
    }
  };
  node.visit([&]<typename Node>(const Node& value) {
    if constexpr (toml::is_table<Node>) {
      setting.kind = table;
      for (const auto& [child_key, child] : value) {
        add_child(child_key, child);
      }
    } else if constexpr (toml::is_array<Node>) {
      setting.kind = array;
      for (const toml::node& child : value) {
        add_child(key, child);
      }
    } else if constexpr (toml::is_string<Node>) {
      setting.kind = string;
      setting.text = *value;
    } else if constexpr (toml::is_number<Node> || toml::is_boolean<Node>) {
      setting.kind = toml::is_number<Node> ? number : boolean;
      setting.text = fmt::format("{}", *value);
    }
  });
  return setting;
}
// NOLINTEND(misc-no-recursion)

}  // namespace

Result<Setting> parse_toml(std::string_view text, const std::filesystem::path& path) {
  if (const auto depth = check_key_depth(text, path); !depth) {
    return tl::unexpected{depth.error()};
  }
  try {
    Setting root = convert_node("", toml::parse(text), path, 0);
    root.origin = path.string();
    return root;
  } catch (const toml::parse_error& error) {
    return make_error("{}:{}: {}", path.string(), error.source().begin.line, error.description());
  }
}

}  // namespace mpdgram
