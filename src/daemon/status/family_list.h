#pragma once

#include <string>
#include <string_view>
#include <vector>

#include <fmt/format.h>
#include <prometheus/metric_family.h>

#include "base/statistics_table.h"

namespace mpdgram::daemon {

/// The values must be valid UTF-8. The serializer escapes them.
using Labels = std::vector<prometheus::ClientMetric::Label>;

/// Builds the metric families of one scrape.
class FamilyList {
 public:
  /// Starts a family: a counter if `name` ends with "_total", and otherwise a gauge.
  FamilyList& add_family(std::string_view name, std::string_view help) {
    families_.push_back({.name = fmt::format("mpdgram_{}", name),
                         .help = std::string{help},
                         .type = name.ends_with("_total") ? prometheus::MetricType::Counter
                                                          : prometheus::MetricType::Gauge});
    return *this;
  }

  template <typename Number>
  void add_sample(Number value, Labels labels = {}) {
    families_.back().metric.push_back({.label = std::move(labels),
                                       .counter = {static_cast<double>(value)},
                                       .gauge = {static_cast<double>(value)}});
  }

  /// Adds one sample for each value of `Enum`, which indexes `counts`.
  template <typename Enum, typename Counts>
  void add_samples(const std::string& label, const Counts& counts) {
    for (std::size_t index = 0; index < counts.size(); ++index) {
      add_sample(counts[index], {{label, std::string{to_string(static_cast<Enum>(index))}}});
    }
  }

  /// Returns a visitor of base/statistics_table.h that adds a family for each statistic.
  auto make_statistic_writer(std::string_view prefix) {
    return [this, prefix](const Statistic& statistic, std::uint64_t value) {
      const std::string_view suffix = statistic.kind == Statistic::Kind::counter ? "_total" : "";
      add_family(fmt::format("{}{}{}", prefix, statistic.name, suffix), statistic.description)
          .add_sample(value);
    };
  }

  std::vector<prometheus::MetricFamily> take_families() { return std::move(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace mpdgram::daemon
