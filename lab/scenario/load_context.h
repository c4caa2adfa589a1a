#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>

#include "lab/scenario/table_reader.h"

namespace mpdgram::scenario {

inline constexpr Limits kTimeLimitsSeconds{0, 86'400};
inline constexpr Limits kDelayLimitsMs{0, 60'000};
inline constexpr Limits kRateLimitsMbps{0, 1'000'000};
inline constexpr Limits kCrossTrafficLimitsMbps{0, 100'000};
inline constexpr Limits kCapacityLimitsPps{10, 1e9};
inline constexpr std::uint32_t kMaxBulkFlowCount = 10'000;

/// Reads the keys that several kinds of table share, and applies the `--robots` rescaling.
class LoadContext {
 public:
  /// Traces are relative to `directory`. The file is written for `file_robot_count` robots.
  LoadContext(std::filesystem::path directory, std::uint32_t file_robot_count,
              std::uint32_t robot_count);

  /// Reads `robots`, which defaults to all robots.
  [[nodiscard]] RobotRange read_robots(TableReader& table) const;
  /// Reads the link keys in `table` into `settings`, and keeps the other settings.
  void read_link_settings(TableReader& table, LinkSettings& settings);
  /// Reads the keys of `bottleneck` that an event can change.
  [[nodiscard]] BottleneckSettings read_bottleneck_settings(TableReader& table,
                                                            const Bottleneck& bottleneck) const;

 private:
  [[nodiscard]] std::uint32_t rescale_count(std::uint32_t count) const;

  std::filesystem::path directory_;
  std::uint32_t file_robot_count_;
  std::uint32_t robot_count_;
  std::map<std::string, std::shared_ptr<const emulation::Trace>> traces_;
};

}  // namespace mpdgram::scenario
