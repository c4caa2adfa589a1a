#pragma once

#include <optional>

#include "lab/emulation/network_config.h"
#include "lab/emulation/random_stream.h"

namespace mpdgram::emulation {

/// The radio state of one link's cellular modem, which the traffic of both directions changes:
/// uplink grants, HARQ, discontinuous reception (DRX) and promotion from idle mode. Handovers do
/// not depend on traffic, and are part of LinkConditions.
///
/// A packet passes the functions below in their order, and packets come in order of time.
class Modem {
 public:
  explicit Modem(RandomStream random);

  /// Returns when to ask again if the receiver is asleep for a downlink packet at `now`. The time
  /// at which it wakes is unknown in advance, because any uplink packet wakes it.
  [[nodiscard]] std::optional<TimePoint> defer_downlink(TimePoint now,
                                                        const ModemParameters& parameters);
  /// Returns the earliest time at which the radio can transmit a packet that arrives at `now`.
  [[nodiscard]] TimePoint request_transmission(Direction direction, TimePoint now,
                                               const ModemParameters& parameters);
  /// Returns when a packet that was first transmitted at `time` is decoded, in order.
  [[nodiscard]] TimePoint complete_transmission(Direction direction, TimePoint time,
                                                const ModemParameters& parameters);

 private:
  /// The times of the latest packet in one direction, which may be in the future.
  struct Transmission {
    TimePoint ready_time = TimePoint::min();
    TimePoint departure_time = TimePoint::min();
    TimePoint subframe_end = TimePoint::min();
    TimePoint decode_time = TimePoint::min();
  };

  [[nodiscard]] TimePoint get_activity_time() const;
  /// Returns the first start of a `cycle` that is not before `time`.
  [[nodiscard]] TimePoint align_to_cycle(TimePoint time, Duration cycle) const;

  RandomStream random_;
  Duration phase_;
  PerDirection<Transmission> latest_;
  TimePoint promotion_end_ = TimePoint::min();
  TimePoint retry_time_ = TimePoint::min();
};

}  // namespace mpdgram::emulation
