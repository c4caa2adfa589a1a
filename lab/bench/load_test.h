#pragma once

#include "lab/bench/roles.h"

namespace mpdgram::bench {

struct LoadResult {
  LoadConfig config;
  std::uint64_t offered_count = 0;
  GatewayResult gateway;
  /// CPU times cover the measurement window, and memory sizes are those at its end.
  process::ResourceUsage gateway_usage;  ///< With its log threads and its daemon, if any.
  process::ResourceUsage
      gateway_daemon_usage;  ///< The part of `gateway_usage` that is not the application.
  process::ResourceUsage generator_usage;     ///< The processes of the robots' applications.
  process::ResourceUsage robot_daemon_usage;  ///< Zero unless the transport has daemons.
  process::ResourceUsage operator_usage;      ///< The daemons of all drivers and observers.
  /// The gateway's anonymous memory before the first robot connected.
  std::int64_t idle_gateway_bytes = 0;

  [[nodiscard]] double get_on_time_ratio() const;
  [[nodiscard]] double get_core_count(const process::ResourceUsage& usage) const;
  /// Returns the gateway's packets per offered datagram.
  [[nodiscard]] double get_feedback_ratio() const;
};

/// Runs `config` over the transport of `factory`, with the gateway and the robots in separate
/// processes. The caller must have one thread. Throws std::runtime_error on a failure.
[[nodiscard]] LoadResult run_load_test(TransportFactory factory, const LoadConfig& config);

}  // namespace mpdgram::bench
