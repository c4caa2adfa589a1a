#pragma once

#include "core/path/path.h"
#include "core/receive/reorder/reorder_buffer.h"

namespace mpdgram::receive {

/// Computes when a missing datagram counts as lost although no later datagram has arrived on its
/// path, as after that path's failure. journal/reorder-stall.md has the measurements.
class LossTimer {
 public:
  explicit LossTimer(const path::Paths& paths) : paths_(paths) {}

  /// `rise` is the result of ArrivalMeter::handle_arrival, and `step` the increase of the delay
  /// since the previous packet on `slot`.
  void handle_arrival(PathSlot slot, const estimation::Arrival& arrival, Duration rise,
                      Duration step) {
    // The first packet after a stall has no rise if the stall passes for its transmission time.
    if (rise = std::max(rise, step); rise > kMinSilence - kStallMargin) [[unlikely]] {
      record_stall(slot, arrival, rise, step);
    }
  }
  void handle_path_closed(PathSlot slot);

  /// Returns when `missing` is lost unless another packet arrives, or kNever. A silent path counts
  /// only if `uses_silence`, because its first stall cannot be told from a failure.
  [[nodiscard]] TimePoint compute_loss_time(const reorder::MissingDatagram& missing,
                                            bool uses_silence) const;

 private:
  /// A path has failed once it is silent for this long, and for kStallMargin longer than any stall
  /// of the last kStallMemory.
  static constexpr Duration kMinSilence = 55ms;
  static constexpr Duration kStallMargin = 20ms;
  static constexpr Duration kStallMemory = 60s;

  /// A step up in a path's delay, such as a handover causes.
  struct Stall {
    Duration duration{};
    TimePoint time = kDistantPast;
  };

  void record_stall(PathSlot slot, const estimation::Arrival& arrival, Duration rise,
                    Duration step);
  [[nodiscard]] TimePoint compute_path_loss_time(const path::Path& path,
                                                 const reorder::MissingDatagram& missing,
                                                 bool uses_silence) const;

  const path::Paths& paths_;
  std::bitset<kMaxSubflows> closed_slots_;
  /// The send time of the latest delayed packet, plus its extra delay. A stall of a host or of a
  /// shared hop delays the packets of all paths as if they had been sent then.
  estimation::PeerTime resume_time_ = estimation::kDistantPeerPast;
  std::array<Stall, kMaxSubflows> longest_stalls_;  ///< By slot.
};

}  // namespace mpdgram::receive
