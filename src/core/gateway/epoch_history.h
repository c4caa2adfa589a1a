#pragma once

#include "mpdgram/datagram.h"
#include "mpdgram/keys.h"

namespace mpdgram::gateway {

/// The greatest epoch that a gateway has accepted from each robot, on any worker and before any
/// restart. Its functions never wait for a disk.
class EpochHistory {
 public:
  virtual ~EpochHistory() = default;

  /// Returns 0 for a robot that has never connected.
  [[nodiscard]] virtual Epoch get_highest_epoch(const PublicKey& robot_key) const = 0;
  virtual void record_epoch(const PublicKey& robot_key, Epoch epoch) = 0;
  /// Returns the wall clock in milliseconds. No epoch is ahead of it while no clock has been, so it
  /// also bounds those that other gateways have accepted.
  [[nodiscard]] virtual Epoch read_clock_epoch() const = 0;
};

}  // namespace mpdgram::gateway
