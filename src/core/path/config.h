#pragma once

#include "base/log_record.h"
#include "mpdgram/policy.h"

namespace mpdgram::path {

/// A weight above 1 marks a robot that an operator drives. This is the only test of that.
[[nodiscard]] constexpr bool is_driven(std::uint8_t weight) { return weight > 1; }

struct TransferConfig {
  PeerId peer{};
  Epoch epoch = 0;
  ConnectionId connection_id{};
  bool is_robot = false;
  bool is_operator = false;   ///< This end is an operator, which has the role of the robot.
  bool is_relay_leg = false;  ///< This end is a gateway, and its peer is an operator.
  TransportPolicy policy;
  /// Seeds timer jitter.
  std::uint64_t random_seed = 0;
};

}  // namespace mpdgram::path
