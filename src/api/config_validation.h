#pragma once

#include <chrono>
#include <filesystem>

#include "base/error.h"
#include "core/membership/fleet_identity.h"
#include "mpdgram/clock.h"

namespace mpdgram::api {

inline constexpr std::chrono::seconds kMaxLogRetention = std::chrono::days{36500};
inline constexpr Duration kMaxStatedClockError = std::chrono::seconds{1};

/// Checks the ranges of the durations in a RobotConfig or a GatewayConfig.
template <typename Config>
[[nodiscard]] Result<void> validate_durations(const Config& config) {
  if (const auto retention = config.log_retention;
      retention && (retention->count() < 1 || *retention > kMaxLogRetention)) {
    return make_error("invalid log_retention of {} s: expected 1 to {} s", retention->count(),
                      kMaxLogRetention.count());
  }
  if (const auto error = config.policy.stated_clock_error;
      error && (error->count() < 0 || *error > kMaxStatedClockError)) {
    return make_error("invalid stated_clock_error of {} ns: expected 0 to {} ns", error->count(),
                      kMaxStatedClockError.count());
  }
  return {};
}

/// Checks what the cores do not of a RobotConfig or a GatewayConfig.
template <typename Config>
[[nodiscard]] Result<void> validate_endpoint_config(const Config& config) {
  return check_all(validate_durations(config), membership::get_fleet_identity(config).validate());
}

/// Returns `config` with a `state_directory` that stays valid if the application changes its
/// working directory. It stays relative if this user cannot search that directory's ancestors.
template <typename Config>
[[nodiscard]] Config resolve_state_directory(Config config) {
  std::error_code error;
  const auto working_directory = std::filesystem::current_path(error);
  if (!config.state_directory.empty() && exists(working_directory / ".", error)) {
    config.state_directory = working_directory / config.state_directory;
  }
  return config;
}

}  // namespace mpdgram::api
