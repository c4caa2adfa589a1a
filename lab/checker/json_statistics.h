#pragma once

// Descriptive statistics as JSON values. A statistic without samples is null.

#include <initializer_list>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "lab/checker/latency_histogram.h"

namespace mpdgram::checker {

using NamedQuantiles = std::initializer_list<std::pair<const char*, double>>;

[[nodiscard]] nlohmann::ordered_json describe_milliseconds(std::optional<Duration> duration);
/// Returns null if `denominator` is 0.
[[nodiscard]] nlohmann::ordered_json compute_ratio(double numerator, double denominator);
/// Returns Jain's fairness index, which is 1 if all `values` are equal.
[[nodiscard]] nlohmann::ordered_json compute_jain_index(std::span<const double> values);

/// Returns an object with one member for each of `quantiles`.
[[nodiscard]] nlohmann::ordered_json describe_quantiles(std::vector<double> values,
                                                        NamedQuantiles quantiles);
/// Returns an object with p50, p99, p999 and max, in milliseconds.
[[nodiscard]] nlohmann::ordered_json describe_latency(const LatencyHistogram& histogram);
/// Returns the points of the cumulative distribution: each percentile, and more in the tail.
[[nodiscard]] nlohmann::ordered_json list_latency_quantiles(const LatencyHistogram& histogram);

}  // namespace mpdgram::checker
