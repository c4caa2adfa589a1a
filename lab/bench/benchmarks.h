#pragma once

// The benchmarks of `mpdgram bench`. Each throws std::runtime_error on a failure.

#include <map>
#include <string>

#include <nlohmann/json.hpp>

#include "lab/bench/transport.h"

namespace mpdgram::bench {

using Report = nlohmann::ordered_json;

/// The ways in which an application can use mpdgram, by name.
inline const std::map<std::string, TransportFactory> kInterfaces{
    {"c", make_c_transport},
    {"cpp", make_cpp_transport},
    {"gateway-client", make_gateway_client_transport},
    {"gateway-daemon", make_gateway_daemon_transport},
    {"local-client", make_local_client_transport},
    {"udp-channel", make_channel_transport}};

/// Measures the gateway of `factory` under the load of `config`.
[[nodiscard]] Report measure_load(TransportFactory factory, const LoadConfig& config);

/// Measures the gateway of the C++ API, and then the bare loop at the same feedback rate.
[[nodiscard]] Report compare_with_bare_loop(const LoadConfig& config);

/// Searches, from `config.robot_count` and to within 5%, for the most robots that have 99% of their
/// datagrams on time while the gateway uses at most `config.worker_count` cores.
[[nodiscard]] Report measure_capacity(TransportFactory factory, LoadConfig config);

/// Measures the CPU and memory use of one `mpdgram robot` daemon.
[[nodiscard]] Report measure_robot_daemon(LoadConfig config);

/// Measures driven robots: their daemons, the gateway's relay and the operators' daemons.
[[nodiscard]] Report measure_relay(const LoadConfig& config);

/// Measures one connection through each interface, at 64 and 1,200 bytes.
[[nodiscard]] Report measure_interfaces(LoadConfig config);

}  // namespace mpdgram::bench
