#include "daemon/config/settings.h"

#include <algorithm>

#include <toml++/toml.h>

#include "base/error.h"
#include "base/quote.h"
#include "base/value_checks.h"
#include "runtime/io/text_file.h"
#include "runtime/toml/parser.h"

namespace mpdgram::daemon {
namespace {

constexpr std::size_t kMaxConfigFileSize = 1 << 20;

std::string normalize_name(std::string_view name) {
  std::string result{name};
  std::replace(result.begin(), result.end(), '-', '_');
  return result;
}

/// Returns the command-line form of a scalar, or an empty string for any other node.
std::string format_scalar(const toml::node& node) {
  return node.visit([](const auto& value) -> std::string {
    using Node = decltype(value);
    if constexpr (toml::is_string<Node> || toml::is_number<Node> || toml::is_boolean<Node>) {
      return fmt::format("{}", *value);
    } else {
      return {};
    }
  });
}

/// Returns one setting per value of `table`. An array counts as a repeated key.
// NOLINTNEXTLINE(misc-no-recursion): `depth_limit` bounds the recursion.
std::vector<Setting> convert_table(const toml::table& table, const std::filesystem::path& path,
                                   int depth_limit) {
  std::vector<std::pair<std::string_view, const toml::node*>> entries;
  for (const auto& [key, node] : table) {
    if (const auto* array = node.as_array()) {
      for (const auto& element : *array) {
        entries.emplace_back(key.str(), &element);
      }
    } else {
      entries.emplace_back(key.str(), &node);
    }
  }
  std::vector<Setting> settings;
  for (const auto& [key, node] : entries) {
    settings.push_back(
        {.name = normalize_name(key),
         .text = format_scalar(*node),
         .origin = fmt::format("{}:{}: {}", path.string(), node->source().begin.line, key),
         .base_directory = path.parent_path()});
    if (node->is_table() && depth_limit > 0) {
      settings.back().fields = convert_table(*node->as_table(), path, depth_limit - 1);
    }
  }
  return settings;
}

Result<std::vector<Setting>> load_settings(const std::filesystem::path& path) {
  return read_text_file(path, kMaxConfigFileSize)
      .and_then([&](const std::string& text) { return parse_toml(text, path); })
      .map([&](const toml::table& root) { return convert_table(root, path, 1); });
}

Result<std::vector<Setting>> split_fields(const Setting& setting) {
  std::vector<Setting> fields = setting.fields;
  for (std::string_view rest = setting.text; !rest.empty();) {
    const std::string_view field = rest.substr(0, rest.find(','));
    rest.remove_prefix(std::min(rest.find_first_not_of(", ", field.size()), rest.size()));
    const auto separator = field.find('=');
    if (separator == std::string_view::npos) {
      return make_setting_error(setting,
                                fmt::format("{} is not of the form KEY=VALUE", quote_text(field)));
    }
    const std::string_view name = field.substr(0, separator);
    fields.push_back({.name = normalize_name(name),
                      .text = std::string{field.substr(separator + 1)},
                      .origin = fmt::format("{}: {}", setting.origin, name),
                      .base_directory = setting.base_directory});
  }
  return fields;
}

bool contains_setting(std::span<const Setting> settings, std::string_view name) {
  return std::any_of(settings.begin(), settings.end(),
                     [&](const Setting& setting) { return setting.name == name; });
}

Result<void> call_handlers(const SettingSpecs& specs, std::span<const Setting> settings) {
  std::vector<std::string_view> names;
  std::transform(specs.begin(), specs.end(), std::back_inserter(names),
                 [](const SettingSpec& spec) { return spec.name; });
  for (std::size_t index = 0; index < settings.size(); ++index) {
    const Setting& setting = settings[index];
    const auto name = std::find(names.begin(), names.end(), setting.name);
    if (name == names.end()) {
      return make_setting_error(setting, describe_unknown_key(names));
    }
    const SettingSpec& spec = specs[static_cast<std::size_t>(name - names.begin())];
    if (!spec.is_repeatable() && contains_setting(settings.first(index), setting.name)) {
      return make_setting_error(setting, "expected one value, but found several");
    }
    if (auto result = spec.handler(setting); !result) {
      return result;
    }
  }
  return {};
}

const SettingSpec* find_missing_spec(const SettingSpecs& specs, std::span<const Setting> settings) {
  const auto missing = std::find_if(specs.begin(), specs.end(), [&](const SettingSpec& spec) {
    return spec.is_required() && !contains_setting(settings, spec.name);
  });
  return missing == specs.end() ? nullptr : &*missing;
}

}  // namespace

std::string get_option_name(std::string_view setting_name) {
  std::string name = fmt::format("--{}", setting_name);
  std::replace(name.begin(), name.end(), '_', '-');
  return name;
}

Result<void> apply_settings(const SettingSpecs& specs, std::span<const Setting> options,
                            const std::filesystem::path& config_path) {
  auto settings = config_path.empty() ? std::vector<Setting>{} : load_settings(config_path);
  if (!settings) {
    return tl::unexpected{settings.error()};
  }
  std::erase_if(*settings,
                [&](const Setting& setting) { return contains_setting(options, setting.name); });
  settings->insert(settings->end(), options.begin(), options.end());
  if (auto result = call_handlers(specs, *settings); !result) {
    return result;
  }
  const SettingSpec* const missing = find_missing_spec(specs, *settings);
  if (missing == nullptr) {
    return {};
  }
  if (config_path.empty()) {
    return make_error("{} {} is required", get_option_name(missing->name), missing->value_syntax);
  }
  return make_error("{}: the top-level key {} or the option {} is required", config_path.string(),
                    quote_text(missing->name), get_option_name(missing->name));
}

Result<void> apply_fields(const SettingSpecs& specs, const Setting& setting) {
  const auto fields = split_fields(setting);
  if (!fields) {
    return tl::unexpected{fields.error()};
  }
  if (auto result = call_handlers(specs, *fields); !result) {
    return result;
  }
  if (const SettingSpec* const missing = find_missing_spec(specs, *fields)) {
    return make_setting_error(setting, fmt::format("the key {} is required", missing->name));
  }
  return {};
}

tl::unexpected<Error> make_setting_error(const Setting& setting, std::string_view cause) {
  return make_error("{}: {}", setting.origin, cause);
}

Result<std::uint64_t> parse_integer(std::string_view text, std::uint64_t minimum,
                                    std::uint64_t maximum) {
  return NumberRange<std::uint64_t>{minimum, maximum}.parse_value(text);
}

Result<double> parse_number(std::string_view text, double minimum, double maximum) {
  return NumberRange<double>{minimum, maximum}.parse_value(text);
}

Result<bool> parse_boolean(std::string_view text) {
  if (text != "true" && text != "false") {
    return make_error("{}", describe_mismatch("true or false", quote_text(text)));
  }
  return text == "true";
}

}  // namespace mpdgram::daemon
