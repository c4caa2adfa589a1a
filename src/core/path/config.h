#pragma once

#include "base/log_record.h"
#include "mpdgram/policy.h"

namespace mpdgram::path {

struct TransferConfig {
  PeerId peer{};
  Epoch epoch = 0;
  ConnectionId connection_id{};
  bool is_robot = false;
  TransportPolicy policy;
  /// Seeds timer jitter and the phase of pacers.
  std::uint64_t random_seed = 0;
};

}  // namespace mpdgram::path
