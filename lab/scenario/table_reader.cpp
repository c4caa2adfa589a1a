#include "lab/scenario/table_reader.h"

#include <algorithm>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/duration_math.h"
#include "base/quote.h"

namespace mpdgram::scenario {
namespace {

using Kind = Setting::Kind;

// NOLINTNEXTLINE(misc-no-recursion): the reader limits the depth.
std::string describe_value(const Setting& value) {
  switch (value.kind) {
    case Kind::string:
      return quote_text(value.text.substr(0, kMaxQuotedValueSize));
    case Kind::array: {
      std::vector<std::string> elements;
      std::ranges::transform(value.children, std::back_inserter(elements), describe_value);
      return fmt::format("[{}]", fmt::join(elements, ", ")).substr(0, kMaxQuotedValueSize);
    }
    case Kind::table:
      return "a table";
    case Kind::date_or_time:
      return "a date or time";
    default:
      return value.text;
  }
}

[[noreturn]] void throw_error(const tl::unexpected<Error>& error) {
  throw InvalidScenario{error.value().message};
}

[[noreturn]] void reject_value(const Setting& value, std::string_view expected) {
  throw_error(make_setting_error(value, describe_mismatch(expected, describe_value(value))));
}

double convert_number(const Setting& value, Limits limits) {
  const auto number = limits.parse_value(value.text);
  if (value.kind != Kind::number || !number) {
    reject_value(value, limits.describe_values());
  }
  return *number;
}

/// Returns the elements of `value`, which is absent or an array of `kind`.
std::span<const Setting> get_elements(const Setting* value, Kind kind, std::string_view expected) {
  if (value == nullptr) {
    return {};
  }
  const auto has_kind = [&](const Setting& element) { return element.kind == kind; };
  if (value->kind != Kind::array || !std::ranges::all_of(value->children, has_kind)) {
    reject_value(*value, expected);
  }
  return value->children;
}

}  // namespace

std::optional<double> TableReader::read_number(std::string_view key, Limits limits) {
  const Setting* value = find_value(key);
  return value != nullptr ? std::optional{convert_number(*value, limits)} : std::nullopt;
}

std::optional<std::uint32_t> TableReader::read_count(std::string_view key, std::uint32_t min,
                                                     std::uint32_t max) {
  return read_number(key, {static_cast<double>(min), static_cast<double>(max), true});
}

std::vector<std::uint32_t> TableReader::read_indexes(std::string_view key, std::uint32_t max) {
  constexpr std::string_view kExpected = "an array of distinct integers";
  const Setting* value = find_value(key);
  std::set<std::uint32_t> indexes;
  for (const Setting& element : get_elements(value, Kind::number, kExpected)) {
    const double index = convert_number(element, {0, static_cast<double>(max), true});
    if (!indexes.insert(static_cast<std::uint32_t>(index)).second) {
      reject_value(*value, kExpected);
    }
  }
  return {indexes.begin(), indexes.end()};
}

std::optional<std::uint64_t> TableReader::read_seed(std::string_view key) {
  const auto number = read_number(key, {0, 0x1p63, true});
  if (!number) {
    return std::nullopt;
  }
  // A float such as 1e18 does not parse as an integer, and is already exact.
  return NumberRange<std::uint64_t>{0, UINT64_MAX}
      .parse_value(find_value(key)->text)
      .value_or(*number);
}

std::optional<Duration> TableReader::read_duration(std::string_view key, Limits limits) {
  const auto number = read_number(key, limits);
  if (!number) {
    return std::nullopt;
  }
  return key.ends_with("_ms") ? from_milliseconds(*number) : from_seconds(*number);
}

std::optional<Interval<double>> TableReader::read_interval(std::string_view key, Limits limits) {
  const Setting* value = find_value(key);
  if (value == nullptr) {
    return std::nullopt;
  }
  if (value->kind != Kind::array) {
    const double number = convert_number(*value, limits);
    return Interval<double>{number, number};
  }
  if (value->children.size() != 2) {
    reject_value(*value, "an array of two numbers");
  }
  const Interval<double> interval{convert_number(value->children.front(), limits),
                                  convert_number(value->children.back(), limits)};
  if (interval.min > interval.max) {
    reject_value(*value, "the lower bound first");
  }
  return interval;
}

std::optional<RobotRange> TableReader::read_index_range(std::string_view key, std::uint32_t count) {
  const Setting* value = find_value(key);
  if (value == nullptr) {
    return std::nullopt;
  }
  if (value->kind != Kind::array) {
    reject_value(*value, "a half-open range [from, to]");
  }
  const auto [begin, end] = *read_interval(key, {0, static_cast<double>(count), true});
  return RobotRange{static_cast<std::uint32_t>(begin), static_cast<std::uint32_t>(end)};
}

std::optional<bool> TableReader::read_boolean(std::string_view key) {
  const Setting* value = find_value(key);
  if (value == nullptr) {
    return std::nullopt;
  }
  if (value->kind != Kind::boolean) {
    reject_value(*value, "true or false");
  }
  return value->text == "true";
}

std::optional<std::string> TableReader::read_string(std::string_view key) {
  const Setting* value = find_value(key);
  if (value == nullptr) {
    return std::nullopt;
  }
  const auto is_control = [](unsigned char character) { return std::iscntrl(character) != 0; };
  if (value->kind != Kind::string || value->text.empty() ||
      std::ranges::any_of(value->text, is_control)) {
    reject_value(*value, "a non-empty string without control characters");
  }
  return value->text;
}

std::vector<std::string> TableReader::read_strings(std::string_view key) {
  std::vector<std::string> strings;
  std::ranges::transform(get_elements(find_value(key), Kind::string, "an array of strings"),
                         std::back_inserter(strings), &Setting::text);
  return strings;
}

std::optional<TableReader> TableReader::read_table(std::string_view key) {
  const Setting* value = find_value(key);
  if (value == nullptr) {
    return std::nullopt;
  }
  if (value->kind != Kind::table) {
    reject_value(*value, "a table");
  }
  return TableReader{*value};
}

std::vector<TableReader> TableReader::read_tables(std::string_view key, std::size_t max_count) {
  const auto tables = get_elements(find_value(key), Kind::table, fmt::format("[[{}]] tables", key));
  if (tables.size() > max_count) {
    reject_key(key, fmt::format("{} tables exceed the limit of {}", tables.size(), max_count));
  }
  return {tables.begin(), tables.end()};
}

std::size_t TableReader::find_name(std::string_view key, const std::string& name,
                                   const std::vector<std::string>& names) const {
  const auto position = std::ranges::find(names, name);
  if (position == names.end()) {
    reject_key(key, names.empty()
                        ? fmt::format("{} is not defined", quote_text(name))
                        : describe_mismatch(fmt::format("one of {}", fmt::join(names, ", ")),
                                            quote_text(name)));
  }
  return position - names.begin();
}

std::string TableReader::describe_unread_keys() const {
  std::vector<std::string> settings;
  for (const Setting& value : table_->children) {
    if (!known_keys_.contains(value.name)) {
      settings.push_back(fmt::format(
          "{} = {}", value.name, value.kind == Kind::string ? value.text : describe_value(value)));
    }
  }
  return fmt::format("{}", fmt::join(settings, ", "));
}

void TableReader::reject_unread_keys() const {
  if (const auto result = check_keys(table_->children, known_keys_); !result) {
    throw InvalidScenario{result.error().message};
  }
}

void TableReader::reject_key(std::string_view key, std::string_view cause) const {
  const Setting* value = find_setting(table_->children, key);
  throw_error(value != nullptr ? make_setting_error(*value, cause)
                               : make_setting_error(*table_, fmt::format("{}: {}", key, cause)));
}

void TableReader::reject_missing_key(std::string_view key) const {
  throw_error(make_missing_key_error(*table_, key));
}

const Setting* TableReader::find_value(std::string_view key) {
  known_keys_.emplace(key);
  return find_setting(table_->children, key);
}

}  // namespace mpdgram::scenario
