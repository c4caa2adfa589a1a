#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <utility>

#include <absl/container/flat_hash_map.h>

#include "lab/history/record.h"

namespace mpdgram::lab {

/// Records which datagram sequence numbers enter the network, from the readable packet headers.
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
  Recorder& recorder_;
  absl::flat_hash_map<std::pair<std::uint32_t, ProcessRole>, TransmissionRecord> open_ranges_;
};

}  // namespace mpdgram::lab
