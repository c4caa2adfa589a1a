#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/value_checks.h"
#include "lab/scenario/scenario.h"
#include "runtime/settings/setting.h"

namespace mpdgram::scenario {

/// Thrown inside the loader only; parse_scenario returns it as an Error.
class InvalidScenario : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

using Limits = NumberRange<double>;

/// Converts the values of one table to a scenario's types. A read returns nothing for a missing
/// key, and throws InvalidScenario with the origin for an invalid value.
class TableReader {
 public:
  explicit TableReader(const Setting& table) : table_(&table) {}

  std::optional<double> read_number(std::string_view key, Limits limits);
  std::optional<std::uint32_t> read_count(std::string_view key, std::uint32_t min,
                                          std::uint32_t max);
  /// Reads an array of distinct integers from 0 to `max`.
  std::vector<std::uint32_t> read_indexes(std::string_view key, std::uint32_t max);
  /// Reads any non-negative integer without loss of precision.
  std::optional<std::uint64_t> read_seed(std::string_view key);
  /// The unit is milliseconds if `key` ends in "_ms", and seconds otherwise.
  std::optional<Duration> read_duration(std::string_view key, Limits limits);
  /// Reads a number or `[min, max]`.
  std::optional<Interval<double>> read_interval(std::string_view key, Limits limits);
  /// Reads `[from, to]`, with `to` at most `count`.
  std::optional<RobotRange> read_index_range(std::string_view key, std::uint32_t count);
  std::optional<bool> read_boolean(std::string_view key);
  std::optional<std::string> read_string(std::string_view key);
  std::vector<std::string> read_strings(std::string_view key);
  std::optional<TableReader> read_table(std::string_view key);
  std::vector<TableReader> read_tables(std::string_view key, std::size_t max_count);

  /// Reads a string and converts it with `parse`.
  template <typename Value>
  std::optional<Value> read_parsed(std::string_view key, Result<Value> (*parse)(std::string_view)) {
    const auto text = read_string(key);
    if (!text) {
      return std::nullopt;
    }
    const Result<Value> value = parse(*text);
    if (!value) {
      reject_key(key, value.error().message);
    }
    return *value;
  }

  /// Reads one of `names`, which are in the order of the enumerators of `Enum`.
  template <typename Enum>
  std::optional<Enum> read_enum(std::string_view key, const std::vector<std::string>& names) {
    const auto name = read_string(key);
    return name ? std::optional{static_cast<Enum>(find_name(key, *name, names))} : std::nullopt;
  }

  /// Returns the index of `name`, the value of `key`, in `names`.
  [[nodiscard]] std::size_t find_name(std::string_view key, const std::string& name,
                                      const std::vector<std::string>& names) const;

  /// Returns the result of reading `key`, which is required.
  template <typename Value>
  [[nodiscard]] Value require_value(std::string_view key, std::optional<Value> value) const {
    if (!value) {
      reject_missing_key(key);
    }
    return *std::move(value);
  }

  /// Treats `keys` as read.
  void accept_keys(std::initializer_list<std::string> keys) { known_keys_.insert(keys); }
  /// Returns "key = value, ..." for the keys that have not been read.
  [[nodiscard]] std::string describe_unread_keys() const;
  /// Throws if the table has a key that has not been read.
  void reject_unread_keys() const;
  [[noreturn]] void reject_key(std::string_view key, std::string_view cause) const;
  [[noreturn]] void reject_missing_key(std::string_view key) const;

 private:
  const Setting* find_value(std::string_view key);

  const Setting* table_;
  std::set<std::string, std::less<>> known_keys_;
};

/// Returns the `name` of each element.
template <typename Element>
[[nodiscard]] std::vector<std::string> get_names(const std::vector<Element>& elements) {
  std::vector<std::string> names;
  names.reserve(elements.size());
  for (const Element& element : elements) {
    names.push_back(element.name);
  }
  return names;
}

}  // namespace mpdgram::scenario
