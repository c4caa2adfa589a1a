#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include <fmt/ranges.h>

#include "base/error.h"

namespace mpdgram {

/// One value from a TOML file or the command line, with its origin for error messages.
struct Setting {  // NOLINT(misc-no-recursion): the reader limits the depth.
  enum class Kind : std::uint8_t { string, number, boolean, date_or_time, array, table };

  std::string name;  ///< The key. An array's elements have the name of the array.
  Kind kind = Kind::string;
  std::string text;               ///< A string, or a number or boolean in command-line form.
  std::vector<Setting> children;  ///< Of an array or a table.
  std::string origin;             ///< The prefix of error messages: "FILE:LINE: NAME" or "--NAME".
  std::filesystem::path base_directory;  ///< What a relative path in `text` is relative to.
};

/// Returns the first of `settings` that has `name`, or nullptr.
[[nodiscard]] inline const Setting* find_setting(std::span<const Setting> settings,
                                                 std::string_view name) {
  const auto position = std::ranges::find(settings, name, &Setting::name);
  return position == settings.end() ? nullptr : &*position;
}

[[nodiscard]] inline tl::unexpected<Error> make_setting_error(const Setting& setting,
                                                              std::string_view cause) {
  return make_error("{}: {}", setting.origin, cause);
}

[[nodiscard]] inline tl::unexpected<Error> make_missing_key_error(const Setting& table,
                                                                  std::string_view key) {
  return make_setting_error(table, fmt::format("the key {} is required", key));
}

/// Fails for the first of `settings` whose name is not in `valid_keys`.
template <typename Names>
[[nodiscard]] Result<void> check_keys(std::span<const Setting> settings, const Names& valid_keys) {
  for (const Setting& setting : settings) {
    if (std::ranges::find(valid_keys, setting.name) == valid_keys.end()) {
      return make_setting_error(
          setting, fmt::format("unknown key; expected one of: {}", fmt::join(valid_keys, ", ")));
    }
  }
  return {};
}

}  // namespace mpdgram
