#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

#include "lab/emulation/random_stream.h"
#include "mpdgram/policy.h"

namespace mpdgram::simulator {

/// Draws random values, and writes the text of a scenario file.
///
/// Make each draw a statement of its own, so that the text does not depend on the compiler's order
/// of argument evaluation.
class ScenarioWriter {
 public:
  explicit ScenarioWriter(std::uint64_t seed);

  [[nodiscard]] std::uint64_t get_seed() const { return seed_; }
  [[nodiscard]] const std::string& get_text() const { return text_; }

  bool draw_chance(double probability) { return stream_.draw_bernoulli(probability); }
  std::uint32_t draw_count(std::uint32_t min, std::uint32_t max);
  template <typename Value>
  Value draw_element(std::initializer_list<Value> values) {
    return values.begin()[draw_count(0, values.size() - 1)];
  }
  /// Returns a log-uniform value, which is an integer from 10 on.
  double draw_magnitude(double min, double max);

  /// Writes the command that runs the scenario, its name and seed, and random clock errors.
  void write_preamble(const TransportPolicy& policy, double warmup_s = 0);
  void begin_table(std::string_view name);
  void write_line(std::string_view line);
  void write_number(std::string_view key, double value);
  void write_string(std::string_view key, std::string_view value);
  /// Writes a random non-empty part of [`min`, `max`].
  void write_interval(std::string_view key, std::uint32_t min, std::uint32_t max);
  void write_path_name(std::string_view key, std::uint32_t path);
  /// Writes each link key other than `delay_ms` with `probability`, with a harmful value.
  void write_link_faults(double probability);
  /// Writes the keys of an event that fails or impairs a path in one or both directions.
  void write_link_change();

 private:
  std::uint64_t seed_;
  emulation::RandomStream stream_;
  std::string text_;
};

}  // namespace mpdgram::simulator
