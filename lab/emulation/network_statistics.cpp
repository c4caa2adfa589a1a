#include "lab/emulation/network_statistics.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include <nlohmann/json.hpp>

#include "base/duration_math.h"
#include "lab/emulation/fifo_queue.h"

namespace mpdgram::emulation {

using DirectionCounts = PerDirection<std::uint64_t>;
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(DirectionCounts, up, down)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(QueueTimeline, packet_counts, delay_sums_us)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PathUsage, name, wire_bytes, packet_count, datagram_count,
                                   wire_bytes_timeline, queue)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(BottleneckUsage, name, capacity_bytes, carried_bytes,
                                   arrived_packet_count, dropped_packet_count,
                                   queue_delay_histogram, queue)

namespace {

using Counts = std::vector<std::uint64_t>;

/// The buckets of a delay histogram are 1% of (delay + 1 ms) wide.
constexpr double kBucketsPerLogUnit = 100;

void add_counts(Counts& total, const Counts& part) {
  total.resize(std::max(total.size(), part.size()));
  std::transform(part.begin(), part.end(), total.begin(), total.begin(), std::plus{});
}

void add_counts(DirectionCounts& total, const DirectionCounts& part) {
  total.up += part.up;
  total.down += part.down;
}

void add_counts(QueueTimeline& total, const QueueTimeline& part) {
  add_counts(total.packet_counts, part.packet_counts);
  add_counts(total.delay_sums_us, part.delay_sums_us);
}

double divide_or_zero(double dividend, double divisor) {
  return divisor > 0 ? dividend / divisor : 0;
}

/// Keeps the timelines in a report short.
double round_to_thousandths(double value) { return std::round(value * 1000) / 1000; }

double get_quantile_ms(const Counts& histogram, double quantile) {
  Counts cumulative(histogram.size());
  std::partial_sum(histogram.begin(), histogram.end(), cumulative.begin());
  const double rank = cumulative.empty() ? 0 : quantile * cumulative.back();
  const auto bucket = std::lower_bound(cumulative.begin(), cumulative.end(), rank);
  return round_to_thousandths(std::expm1((bucket - cumulative.begin()) / kBucketsPerLogUnit));
}

std::vector<double> get_mean_delays_ms(const QueueTimeline& queue) {
  std::vector<double> delays(queue.packet_counts.size());
  for (std::size_t index = 0; index < delays.size(); ++index) {
    delays[index] = round_to_thousandths(
        divide_or_zero(queue.delay_sums_us.at(index) / 1e3, queue.packet_counts[index]));
  }
  return delays;
}

}  // namespace

NetworkStatistics make_empty_statistics(const NetworkConfig& config) {
  const Counts timeline((config.duration + kTimelineInterval - Duration{1}) / kTimelineInterval);
  const Counts histogram(get_delay_bucket(FifoQueue::kMaxDelay) + 1);
  NetworkStatistics statistics;
  for (const PathConfig& path : config.paths) {
    statistics.paths.push_back(
        {.name = path.name, .wire_bytes_timeline = timeline, .queue = {timeline, timeline}});
  }
  for (const BottleneckConfig& bottleneck : config.bottlenecks) {
    statistics.bottlenecks.push_back({.name = bottleneck.name,
                                      .queue_delay_histogram = histogram,
                                      .queue = {timeline, timeline}});
  }
  return statistics;
}

std::size_t get_delay_bucket(Duration delay) {
  return std::lround(std::log1p(to_milliseconds(delay)) * kBucketsPerLogUnit);
}

void merge_statistics(NetworkStatistics& total, const NetworkStatistics& part) {
  total.paths.resize(std::max(total.paths.size(), part.paths.size()));
  for (auto sum = total.paths.begin(); const PathUsage& path : part.paths) {
    sum->name = path.name;
    add_counts(sum->wire_bytes, path.wire_bytes);
    add_counts(sum->packet_count, path.packet_count);
    add_counts(sum->datagram_count, path.datagram_count);
    add_counts(sum->wire_bytes_timeline, path.wire_bytes_timeline);
    add_counts(sum->queue, path.queue);
    ++sum;
  }
  total.bottlenecks.resize(std::max(total.bottlenecks.size(), part.bottlenecks.size()));
  for (auto sum = total.bottlenecks.begin(); const BottleneckUsage& bottleneck : part.bottlenecks) {
    sum->name = bottleneck.name;
    sum->capacity_bytes += bottleneck.capacity_bytes;
    sum->carried_bytes += bottleneck.carried_bytes;
    sum->arrived_packet_count += bottleneck.arrived_packet_count;
    sum->dropped_packet_count += bottleneck.dropped_packet_count;
    add_counts(sum->queue_delay_histogram, bottleneck.queue_delay_histogram);
    add_counts(sum->queue, bottleneck.queue);
    ++sum;
  }
}

PerDirection<std::uint64_t> get_wire_bytes(const NetworkStatistics& statistics) {
  DirectionCounts total;
  for (const PathUsage& path : statistics.paths) {
    add_counts(total, path.wire_bytes);
  }
  return total;
}

nlohmann::ordered_json make_network_report(const NetworkStatistics& statistics) {
  auto paths = nlohmann::ordered_json::object();
  DirectionCounts packets;
  DirectionCounts datagrams;
  for (const PathUsage& path : statistics.paths) {
    add_counts(packets, path.packet_count);
    add_counts(datagrams, path.datagram_count);
    paths[path.name] = {{"wire_bytes", path.wire_bytes.up + path.wire_bytes.down},
                        {"packets", path.packet_count.up + path.packet_count.down},
                        {"wire_bytes_timeline", path.wire_bytes_timeline},
                        {"queue_delay_ms_timeline", get_mean_delays_ms(path.queue)}};
  }
  auto bottlenecks = nlohmann::ordered_json::object();
  for (const BottleneckUsage& usage : statistics.bottlenecks) {
    bottlenecks[usage.name] = {
        {"utilization", std::min(1.0, divide_or_zero(usage.carried_bytes, usage.capacity_bytes))},
        {"queue_delay_p99_ms", get_quantile_ms(usage.queue_delay_histogram, 0.99)},
        {"drop_ratio", divide_or_zero(usage.dropped_packet_count, usage.arrived_packet_count)},
        {"queue_delay_ms_timeline", get_mean_delays_ms(usage.queue)}};
  }
  const DirectionCounts wire_bytes = get_wire_bytes(statistics);
  const DirectionCounts feedback{packets.up - datagrams.up, packets.down - datagrams.down};
  return {{"wire_bytes", {{"up", wire_bytes.up}, {"down", wire_bytes.down}}},
          {"packets", {{"up", packets.up}, {"down", packets.down}}},
          {"feedback_packets", {{"up", feedback.up}, {"down", feedback.down}}},
          {"feedback_packets_per_datagram",
           divide_or_zero(feedback.up + feedback.down, datagrams.up + datagrams.down)},
          {"paths", paths},
          {"bottlenecks", bottlenecks}};
}

void to_json(nlohmann::json& json, const NetworkStatistics& statistics) {
  json = {{"paths", statistics.paths}, {"bottlenecks", statistics.bottlenecks}};
}

void from_json(const nlohmann::json& json, NetworkStatistics& statistics) {
  json.at("paths").get_to(statistics.paths);
  json.at("bottlenecks").get_to(statistics.bottlenecks);
}

}  // namespace mpdgram::emulation
