#pragma once

#include <cstdint>
#include <optional>

#include "lab/emulation/fifo_queue.h"
#include "lab/emulation/link_conditions.h"
#include "lab/emulation/modem.h"
#include "lab/emulation/packet.h"
#include "lab/emulation/random_stream.h"

namespace mpdgram::emulation {

/// The first stage of one direction of a link: MTU, loss, policer, modem and access queue.
class AccessStage {
 public:
  AccessStage(const LinkConditions& conditions, RandomStream random)
      : conditions_(conditions), random_(random) {}

  /// Advances `packet.time` to its departure and returns how long it waited in the queue, or
  /// returns nothing if the packet is dropped or deferred. Packets must enter in order of time.
  [[nodiscard]] std::optional<Duration> admit_packet(Packet& packet, Modem& modem);

 private:
  bool draw_loss(double loss_ratio, double mean_loss_burst);
  bool consume_tokens(const Packet& packet, const LinkParameters& parameters);

  LinkConditions conditions_;
  RandomStream random_;
  FifoQueue queue_;
  /// When the policer's token bucket is full again.
  TimePoint policer_full_time_ = TimePoint::min();
  std::uint32_t next_serial_ = 0;
  std::uint32_t deferred_count_ = 0;
  bool is_in_loss_burst_ = false;
};

}  // namespace mpdgram::emulation
