#pragma once

#include <vector>

#include "mpdgram/client.h"
#include "mpdgram/gateway.h"
#include "mpdgram/mpdgram.h"
#include "mpdgram/robot.h"

namespace mpdgram::api::c {

// Deep copies of the caller's configuration. These throw CallError for what has no C++ equivalent,
// such as a null pointer; the C++ API validates the rest.

[[nodiscard]] RobotConfig read_robot_config(const mpdgram_robot_config* caller_config);
[[nodiscard]] GatewayConfig read_gateway_config(const mpdgram_gateway_config* caller_config);
[[nodiscard]] ClientConfig read_client_config(const mpdgram_client_config* caller_config);
[[nodiscard]] std::vector<Peer> read_robots(const mpdgram_peer* robots, std::size_t robot_count);

}  // namespace mpdgram::api::c
