#include "lab/scenario/table_reader.h"

#include <algorithm>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/duration_math.h"
#include "base/quote.h"

namespace mpdgram::scenario {
namespace {

std::optional<double> get_number(const toml::node& node) {
  if (const auto integer = node.value_exact<std::int64_t>()) {
    return static_cast<double>(*integer);
  }
  return node.value_exact<double>();
}

std::string describe_value(const toml::node& node) {
  if (const auto number = get_number(node)) {
    return fmt::to_string(*number);
  }
  if (const auto* array = node.as_array()) {
    std::vector<std::string> elements;
    std::transform(array->begin(), array->end(), std::back_inserter(elements), describe_value);
    return fmt::format("[{}]", fmt::join(elements, ", ")).substr(0, kMaxQuotedValueSize);
  }
  if (const auto text = node.value_exact<std::string>()) {
    return quote_text(text->substr(0, kMaxQuotedValueSize));
  }
  if (const auto flag = node.value_exact<bool>()) {
    return fmt::to_string(*flag);
  }
  return node.is_table() ? "a table" : "a date or time";
}

}  // namespace

std::optional<double> TableReader::read_number(std::string_view key, Limits limits) {
  const toml::node* node = find_node(key);
  return node != nullptr ? std::optional{convert_number(key, *node, limits)} : std::nullopt;
}

std::optional<std::uint32_t> TableReader::read_count(std::string_view key, std::uint32_t min,
                                                     std::uint32_t max) {
  return read_number(key, {static_cast<double>(min), static_cast<double>(max), true});
}

std::vector<std::uint32_t> TableReader::read_indexes(std::string_view key, std::uint32_t max) {
  std::set<std::uint32_t> indexes;
  if (const toml::node* node = find_node(key)) {
    const toml::array* array = node->as_array();
    const auto insert_index = [&](const toml::node& element) {
      const double index = convert_number(key, element, {0, static_cast<double>(max), true});
      return indexes.insert(static_cast<std::uint32_t>(index)).second;
    };
    if (array == nullptr || !std::all_of(array->begin(), array->end(), insert_index)) {
      reject_value(key, "an array of distinct integers", *node);
    }
  }
  return {indexes.begin(), indexes.end()};
}

std::optional<std::uint64_t> TableReader::read_seed(std::string_view key) {
  const auto number = read_number(key, {0, 0x1p63, true});
  if (const auto integer = (*table_)[key].value_exact<std::int64_t>()) {
    return integer;
  }
  return number;
}

std::optional<Duration> TableReader::read_duration(std::string_view key, Limits limits) {
  const auto number = read_number(key, limits);
  if (!number) {
    return std::nullopt;
  }
  return key.ends_with("_ms") ? from_milliseconds(*number) : from_seconds(*number);
}

std::optional<Interval<double>> TableReader::read_interval(std::string_view key, Limits limits) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  const toml::array* array = node->as_array();
  if (array == nullptr) {
    const double number = convert_number(key, *node, limits);
    return Interval<double>{number, number};
  }
  if (array->size() != 2) {
    reject_value(key, "an array of two numbers", *node);
  }
  const Interval<double> interval{convert_number(key, array->front(), limits),
                                  convert_number(key, array->back(), limits)};
  if (interval.min > interval.max) {
    reject_value(key, "the lower bound first", *node);
  }
  return interval;
}

std::optional<RobotRange> TableReader::read_robot_range(std::string_view key,
                                                        std::uint32_t robot_count) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  if (!node->is_array()) {
    reject_value(key, "a half-open range [from, to]", *node);
  }
  const auto [begin, end] = *read_interval(key, {0, static_cast<double>(robot_count), true});
  return RobotRange{static_cast<std::uint32_t>(begin), static_cast<std::uint32_t>(end)};
}

std::optional<bool> TableReader::read_boolean(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  if (!node->is_boolean()) {
    reject_value(key, "true or false", *node);
  }
  return node->value<bool>();
}

std::optional<std::string> TableReader::read_string(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  auto text = node->value_exact<std::string>();
  const auto is_control = [](unsigned char character) { return std::iscntrl(character) != 0; };
  if (!text || text->empty() || std::ranges::any_of(*text, is_control)) {
    reject_value(key, "a non-empty string without control characters", *node);
  }
  return text;
}

std::vector<std::string> TableReader::read_strings(std::string_view key) {
  std::vector<std::string> strings;
  if (const toml::node* node = find_node(key)) {
    const toml::array* array = node->as_array();
    if (array == nullptr || !(array->empty() || array->is_homogeneous<std::string>())) {
      reject_value(key, "an array of strings", *node);
    }
    for (const toml::node& element : *array) {
      strings.push_back(*element.value<std::string>());
    }
  }
  return strings;
}

std::optional<TableReader> TableReader::read_table(std::string_view key) {
  const toml::node* node = find_node(key);
  if (node == nullptr) {
    return std::nullopt;
  }
  if (!node->is_table()) {
    reject_value(key, "a table", *node);
  }
  return TableReader{*node->as_table()};
}

std::vector<TableReader> TableReader::read_tables(std::string_view key, std::size_t max_count) {
  std::vector<TableReader> tables;
  if (const toml::node* node = find_node(key)) {
    const toml::array* array = node->as_array();
    if (array == nullptr || !(array->empty() || array->is_array_of_tables())) {
      reject_value(key, fmt::format("[[{}]] tables", key), *node);
    }
    if (array->size() > max_count) {
      reject_key(key, fmt::format("{} tables exceed the limit of {}", array->size(), max_count));
    }
    for (const toml::node& element : *array) {
      tables.emplace_back(*element.as_table());
    }
  }
  return tables;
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
  for (const auto& [key, node] : *table_) {
    if (!known_keys_.contains(key.str())) {
      settings.push_back(fmt::format("{} = {}", key.str(), node.value_or(describe_value(node))));
    }
  }
  return fmt::format("{}", fmt::join(settings, ", "));
}

void TableReader::reject_unread_keys() const {
  for (const auto& [key, node] : *table_) {
    if (!known_keys_.contains(key.str())) {
      reject_key(key, describe_unknown_key(known_keys_));
    }
  }
}

void TableReader::reject_key(std::string_view key, std::string_view cause) const {
  const toml::node* node = table_->get(key);
  const toml::source_region& source = node != nullptr ? node->source() : table_->source();
  throw InvalidScenario{
      fmt::format("{}: {}: {}", std::max(source.begin.line, 1U), quote_text(key), cause)};
}

void TableReader::reject_value(std::string_view key, std::string_view expected,
                               const toml::node& node) const {
  reject_key(key, describe_mismatch(expected, describe_value(node)));
}

const toml::node* TableReader::find_node(std::string_view key) {
  known_keys_.emplace(key);
  return table_->get(key);
}

double TableReader::convert_number(std::string_view key, const toml::node& node,
                                   Limits limits) const {
  const auto number = get_number(node);
  if (!number || !limits.contains(*number)) {
    reject_value(key, limits.describe_values(), node);
  }
  return *number;
}

}  // namespace mpdgram::scenario
