#pragma once

// One description of each setting serves the command line, the configuration file and --help.

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "mpdgram/result.h"
#include "runtime/settings/setting.h"

namespace mpdgram::daemon {

/// Validates a setting and stores its value. The error message must start with the origin.
using SettingHandler = std::function<Result<void>(const Setting&)>;

enum class Occurrence : std::uint8_t { optional, required, any_number, at_least_one };

struct SettingSpec {
  std::string_view name;
  Occurrence occurrence = Occurrence::optional;
  SettingHandler handler;
  std::string_view value_syntax;  ///< For --help.
  std::string_view description;   ///< For --help.

  [[nodiscard]] bool is_repeatable() const {
    return occurrence == Occurrence::any_number || occurrence == Occurrence::at_least_one;
  }
  [[nodiscard]] bool is_required() const {
    return occurrence == Occurrence::required || occurrence == Occurrence::at_least_one;
  }
};

using SettingSpecs = std::vector<SettingSpec>;

/// Returns "--state-dir" for "state_dir".
[[nodiscard]] std::string get_option_name(std::string_view setting_name);

/// Passes each setting to the handler in `specs`. The settings come from `options` and, unless it
/// is empty, from the TOML file `config_path`. An option replaces all of the file's values for it.
[[nodiscard]] Result<void> apply_settings(const SettingSpecs& specs,
                                          std::span<const Setting> options,
                                          const std::filesystem::path& config_path);

/// Passes the fields of `setting`, a TOML table or "KEY=VALUE,...", to the handlers in `specs`.
[[nodiscard]] Result<void> apply_fields(const SettingSpecs& specs, const Setting& setting);

[[nodiscard]] Result<std::uint64_t> parse_integer(std::string_view text, std::uint64_t minimum,
                                                  std::uint64_t maximum);
[[nodiscard]] Result<double> parse_number(std::string_view text, double minimum, double maximum);
[[nodiscard]] Result<bool> parse_boolean(std::string_view text);

/// Returns a handler that calls `parse` and assigns the result to `target`, or appends it if
/// `target` is a vector. `parse` takes either the Setting or its text, and returns a Result.
template <typename Target, typename Parser>
[[nodiscard]] SettingHandler store_value(Target& target, Parser parse) {
  return [&target, parse](const Setting& setting) -> Result<void> {
    if (setting.text.empty()) {
      return make_setting_error(setting, "expected a non-empty string, a number or a boolean");
    }
    auto value = [&] {
      if constexpr (std::is_invocable_v<Parser, const Setting&>) {
        return parse(setting);
      } else {
        return parse(setting.text);
      }
    }();
    if (!value) {
      return make_setting_error(setting, value.error().message);
    }
    if constexpr (std::is_same_v<Target, std::vector<typename decltype(value)::value_type>>) {
      target.push_back(std::move(*value));
    } else {
      target = static_cast<Target>(std::move(*value));
    }
    return {};
  };
}

template <typename Target>
[[nodiscard]] SettingHandler store_integer(Target& target, std::uint64_t minimum,
                                           std::uint64_t maximum) {
  return store_value(target,
                     [=](std::string_view text) { return parse_integer(text, minimum, maximum); });
}

}  // namespace mpdgram::daemon
