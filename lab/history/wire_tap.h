#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <tuple>

#include <absl/container/flat_hash_map.h>

#include "lab/history/record.h"

namespace mpdgram::history {

/// Records which datagram sequence numbers enter the network, from the readable packet headers.
/// A fragment counts as another transmission unless it continues the previous packet's message.
/// Each thread of an emulator needs its own tap and recorder, with the role `harness`.
class WireTap {
 public:
  explicit WireTap(Recorder& recorder) : recorder_(recorder) {}

  /// Takes a UDP payload from or to `robot` as its sender emitted it, before any link fault.
  void observe_packet(std::uint32_t robot, ProcessRole sender_role,
                      std::span<const std::byte> packet);
  /// Records the ranges that are still growing. Call it after the last packet.
  void flush_ranges();

 private:
  struct SenderState {
    TransmissionRecord open_range;
    /// Where the latest packet ended in its message, or 0 if it was no fragment.
    std::size_t next_offset = 0;
  };

  Recorder& recorder_;
  absl::flat_hash_map<std::tuple<std::uint32_t, ProcessRole, ConnectionId>, SenderState> senders_;
};

}  // namespace mpdgram::history
