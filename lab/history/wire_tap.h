#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <span>
#include <tuple>

#include <absl/container/flat_hash_map.h>
#include <boost/icl/interval_set.hpp>

#include "lab/history/record.h"

namespace mpdgram::history {

/// Records which datagram sequence numbers enter the network, from the readable packet headers.
/// A message counts from its first fragment, as the number kFirstMessageNumber plus its own, so
/// also if it is abandoned. A fragment that overlaps an earlier one counts as another transmission.
/// Each thread of an emulator needs its own tap and recorder, with the role `harness`.
class WireTap {
 public:
  /// Follows the 48-bit sequence numbers.
  static constexpr SequenceNumber kFirstMessageNumber = std::uint64_t{1} << 48U;

  explicit WireTap(Recorder& recorder) : recorder_(recorder) {}

  /// Takes a UDP payload from or to `robot` as its sender emitted it, before any link fault.
  void observe_packet(std::uint32_t robot, ProcessRole sender_role,
                      std::span<const std::byte> packet);
  /// Records the ranges that are still growing. Call it after the last packet.
  void flush_ranges();

 private:
  struct SenderState {
    TransmissionRecord open_range;
    /// The bytes of the latest messages that were seen, by message number.
    std::map<std::uint32_t, boost::icl::interval_set<std::size_t>> message_bytes;
  };

  Recorder& recorder_;
  absl::flat_hash_map<std::tuple<std::uint32_t, ProcessRole, ConnectionId>, SenderState> senders_;
};

}  // namespace mpdgram::history
