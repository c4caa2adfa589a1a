#pragma once

// Both peers use one path per robot, AES-256, and no log, which costs them less than two paths do.

#include "lab/bench/transport.h"

namespace mpdgram::bench {

/// How long the peers buffer a datagram. The rest of the 150 ms deadline is their margin.
inline constexpr int kPeerLatencyMilliseconds = 70;
inline constexpr std::string_view kPeerPassphrase = "loopback-benchmark";

[[nodiscard]] std::unique_ptr<Transport> make_srt_transport(const LoadConfig& config);
/// SRT's cheapest mode: no delivery thread per connection, and therefore no deadline.
[[nodiscard]] std::unique_ptr<Transport> make_untimed_srt_transport(const LoadConfig& config);
[[nodiscard]] std::unique_ptr<Transport> make_rist_transport(const LoadConfig& config);

}  // namespace mpdgram::bench
