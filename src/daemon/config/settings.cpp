#include "daemon/config/settings.h"

#include <algorithm>

#include "base/error.h"
#include "base/quote.h"
#include "base/value_checks.h"
#include "runtime/io/text_file.h"
#include "runtime/settings/toml_reader.h"

namespace mpdgram::daemon {
namespace {

constexpr std::size_t kMaxConfigFileSize = 1 << 20;

std::string normalize_name(std::string_view name) {
  std::string result{name};
  std::replace(result.begin(), result.end(), '-', '_');
  return result;
}

/// Returns one setting per value of `table`. An array counts as a repeated key.
std::vector<Setting> list_values(const Setting& table) {
  std::vector<Setting> values;
  for (const Setting& child : table.children) {
    const bool is_array = child.kind == Setting::Kind::array;
    for (const Setting& value : is_array ? std::span{child.children} : std::span{&child, 1}) {
      values.emplace_back(value).name = normalize_name(value.name);
    }
  }
  return values;
}

Result<std::vector<Setting>> load_settings(const std::filesystem::path& path) {
  return read_text_file(path, kMaxConfigFileSize)
      .and_then([&](const std::string& text) { return parse_toml(text, path); })
      .map(list_values);
}

Result<std::vector<Setting>> split_fields(const Setting& setting) {
  if (setting.kind == Setting::Kind::table) {
    return list_values(setting);
  }
  std::vector<Setting> fields;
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

Result<void> call_handlers(const SettingSpecs& specs, std::span<const Setting> settings) {
  std::vector<std::string_view> names;
  std::transform(specs.begin(), specs.end(), std::back_inserter(names),
                 [](const SettingSpec& spec) { return spec.name; });
  if (auto result = check_keys(settings, names); !result) {
    return result;
  }
  for (const Setting& setting : settings) {
    const SettingSpec& spec = *std::ranges::find(specs, setting.name, &SettingSpec::name);
    if (!spec.is_repeatable() && find_setting(settings, setting.name) != &setting) {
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
    return spec.is_required() && find_setting(settings, spec.name) == nullptr;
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
  std::erase_if(*settings, [&](const Setting& setting) {
    return find_setting(options, setting.name) != nullptr;
  });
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
    return make_missing_key_error(setting, missing->name);
  }
  return {};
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
