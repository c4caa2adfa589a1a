#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "lab/emulation/network_config.h"

namespace mpdgram::emulation {

/// Element i of a timeline covers [i, i + 1) intervals from the start of traffic.
inline constexpr Duration kTimelineInterval = std::chrono::milliseconds{100};

/// The packets that entered a queue in each interval, and the sum of their waiting times.
struct QueueTimeline {
  std::vector<std::uint64_t> packet_counts;
  std::vector<std::uint64_t> delay_sums_us;

  void add_packet(std::size_t interval_index, Duration delay) {
    ++packet_counts[interval_index];
    delay_sums_us[interval_index] += delay / std::chrono::microseconds{1};
  }
};

/// IP bytes that the endpoints sent on one path, including those that the network then dropped.
struct PathUsage {
  std::string name;
  PerDirection<std::uint64_t> wire_bytes;
  PerDirection<std::uint64_t> packet_count;
  PerDirection<std::uint64_t> datagram_count;      ///< The packets that carry a datagram.
  std::vector<std::uint64_t> wire_bytes_timeline;  ///< Both directions.
  QueueTimeline queue;                             ///< The uplink access queues.
};

/// The uplink of one bottleneck, summed over its instances. Background traffic counts in
/// `carried_bytes` only.
struct BottleneckUsage {
  std::string name;
  double capacity_bytes = 0;
  double carried_bytes = 0;
  std::uint64_t arrived_packet_count = 0;
  std::uint64_t dropped_packet_count = 0;
  std::vector<std::uint64_t> queue_delay_histogram;  ///< Indexed by get_delay_bucket.
  QueueTimeline queue;
};

struct NetworkStatistics {
  std::vector<PathUsage> paths;
  std::vector<BottleneckUsage> bottlenecks;
};

/// Returns zeros, with one element per path, bottleneck and interval of `config`.
[[nodiscard]] NetworkStatistics make_empty_statistics(const NetworkConfig& config);

/// Returns the index of `delay` in BottleneckUsage::queue_delay_histogram.
[[nodiscard]] std::size_t get_delay_bucket(Duration delay);

/// Adds `part`, from another thread or host of the same run, to `total`, which may be empty.
void merge_statistics(NetworkStatistics& total, const NetworkStatistics& part);

[[nodiscard]] PerDirection<std::uint64_t> get_wire_bytes(const NetworkStatistics& statistics);

/// Returns an object with the report's keys about bytes, packets, paths and bottlenecks.
[[nodiscard]] nlohmann::ordered_json make_network_report(const NetworkStatistics& statistics);

/// A lossless form, to carry statistics between processes.
void to_json(nlohmann::json& json, const NetworkStatistics& statistics);
void from_json(const nlohmann::json& json, NetworkStatistics& statistics);

}  // namespace mpdgram::emulation
