#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>

#include "lab/scenario/scenario.h"
#include "mpdgram/result.h"

namespace mpdgram::scenario {

inline constexpr std::uint32_t kMaxRobotCount = 100'000;
inline constexpr std::uint32_t kMaxGatewayCount = 1000;
inline constexpr std::uint32_t kMaxGatewayWorkerCount = 256;
inline constexpr std::size_t kMaxTrafficCount = 64;

/// Command-line values that replace those of the file.
struct Overrides {
  std::optional<std::uint64_t> seed;
  /// Also rescales robot ranges and fleet-wide bottlenecks.
  std::optional<std::uint32_t> robot_count;
  /// Replaces the top-level profile. Groups and events keep theirs.
  std::optional<Profile> profile;
  bool is_simulated = true;  ///< False for a run on sockets.
};

/// Reads the scenario at `path` and its traces. An error names the file, the line and the key.
[[nodiscard]] Result<Scenario> load_scenario(const std::filesystem::path& path,
                                             const Overrides& overrides = {});

/// Parses `text` as if it were the content of `path`.
[[nodiscard]] Result<Scenario> parse_scenario(std::string_view text,
                                              const std::filesystem::path& path,
                                              const Overrides& overrides = {});

}  // namespace mpdgram::scenario
