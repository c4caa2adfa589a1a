#pragma once

#include <vector>

#include "lab/emulation/buffer_pool.h"
#include "lab/emulation/link_conditions.h"
#include "lab/emulation/packet.h"
#include "lab/emulation/random_stream.h"

namespace mpdgram::emulation {

/// The last stage of one direction of a link: delay, jitter, reordering and tampering.
class DelayStage {
 public:
  DelayStage(const LinkConditions& conditions, RandomStream random)
      : conditions_(conditions), random_(random) {}

  /// Advances `packet.time` to its arrival, or returns false if a failure drops it in flight.
  /// Appends injected packets, with buffers from `pool`, to `injected`.
  [[nodiscard]] bool propagate_packet(Packet& packet, BufferPool& pool,
                                      std::vector<Packet>& injected);

 private:
  [[nodiscard]] bool can_arrive(Direction direction, TimePoint start, TimePoint arrival) const;
  void inject_copies(const Packet& packet, const LinkParameters& parameters, BufferPool& pool,
                     std::vector<Packet>& injected);

  LinkConditions conditions_;
  RandomStream random_;
  TimePoint latest_arrival_ = TimePoint::min();
};

}  // namespace mpdgram::emulation
