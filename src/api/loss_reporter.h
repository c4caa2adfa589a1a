#pragma once

#include "mpdgram/robot.h"

namespace mpdgram::api {

/// Takes the losses that a relay has observed beyond the gateway. Every Robot of this library
/// implements it.
class LossReporter {
 public:
  virtual ~LossReporter() = default;

  /// Causes LossHint events for the `count` datagrams from `first_sequence` that this robot sent on
  /// the connection `epoch`. Ignores those that already had a hint, were never sent or are older
  /// than kMaxLifetime, and every connection but the current one.
  virtual void report_loss(Epoch epoch, SequenceNumber first_sequence, std::uint64_t count) = 0;
};

[[nodiscard]] inline LossReporter& get_loss_reporter(Robot& robot) {
  return dynamic_cast<LossReporter&>(robot);
}

}  // namespace mpdgram::api
