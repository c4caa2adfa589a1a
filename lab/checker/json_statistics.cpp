#include "lab/checker/json_statistics.h"

#include <algorithm>

#include <nlohmann/json.hpp>

#include "base/duration_math.h"

namespace mpdgram::checker {
namespace {

using Json = nlohmann::ordered_json;

}  // namespace

Json describe_milliseconds(std::optional<Duration> duration) {
  return duration ? Json(to_milliseconds(*duration)) : Json();
}

Json compute_ratio(double numerator, double denominator) {
  return denominator > 0 ? Json(numerator / denominator) : Json();
}

Json compute_jain_index(std::span<const double> values) {
  double sum = 0;
  double square_sum = 0;
  for (const double value : values) {
    sum += value;
    square_sum += value * value;
  }
  return compute_ratio(sum * sum, square_sum * static_cast<double>(values.size()));
}

Json describe_quantiles(std::vector<double> values, NamedQuantiles quantiles) {
  std::ranges::sort(values);
  Json result;
  for (const auto& [name, quantile] : quantiles) {
    result[name] =
        values.empty() ? Json() : Json(values[get_quantile_index(quantile, values.size())]);
  }
  return result;
}

Json describe_latency(const LatencyHistogram& histogram) {
  Json result;
  for (const auto& [name, quantile] :
       NamedQuantiles{{"p50", 0.5}, {"p99", 0.99}, {"p999", 0.999}, {"max", 1}}) {
    result[name] = describe_milliseconds(histogram.get_quantile(quantile));
  }
  return result;
}

Json list_latency_quantiles(const LatencyHistogram& histogram) {
  std::vector<double> quantiles(100);
  std::ranges::generate(quantiles, [percent = 0]() mutable { return percent++ / 100.0; });
  quantiles.insert(quantiles.end(), {0.995, 0.999, 0.9999, 1});
  Json result = Json::array();
  for (const double quantile : quantiles) {
    if (const auto latency = histogram.get_quantile(quantile)) {
      result.push_back({{"quantile", quantile}, {"latency_ms", describe_milliseconds(latency)}});
    }
  }
  return result;
}

}  // namespace mpdgram::checker
