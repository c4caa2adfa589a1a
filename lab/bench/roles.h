#pragma once

// The child processes of a load test. Each sends a message when it is ready. The gateway and the
// generators then receive the start time of traffic, and send their result after the measurement.

#include <nlohmann/json.hpp>

#include "lab/bench/transport.h"
#include "lab/process/forked_process.h"

namespace mpdgram::bench {

/// Receives the start time of traffic from `parent`.
[[nodiscard]] MeasurementWindow receive_window(process::MessageChannel& parent,
                                               const LoadConfig& config);

struct GatewayResult {
  std::uint64_t on_time_count = 0;
  /// From the send call to the return of the receive call.
  double median_latency_ms = 0;
  double p99_latency_ms = 0;
  double packets_received_per_second = 0;
  double packets_sent_per_second = 0;
  std::uint64_t socket_drop_count = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(GatewayResult, on_time_count, median_latency_ms, p99_latency_ms,
                                   packets_received_per_second, packets_sent_per_second,
                                   socket_drop_count)

/// Ready message: "address", "daemon_ids" and "operator_ids". Result: a GatewayResult.
void run_gateway(process::MessageChannel& parent, Transport& transport, const LoadConfig& config,
                 const std::filesystem::path& state_directory);

/// Drives `robots` on one thread. Ready message: "daemon_ids". Result: the number of datagrams that
/// were scheduled in the measurement window.
void run_generator(process::MessageChannel& parent, Transport& transport, const LoadConfig& config,
                   std::span<const SenderConfig> robots);

/// Ready message: "bind" and "via" for each robot and path.
void run_emulator(process::MessageChannel& parent, const LoadConfig& config,
                  const SocketAddress& gateway_address);

}  // namespace mpdgram::bench
