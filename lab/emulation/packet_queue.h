#pragma once

#include <cstdint>
#include <vector>

#include <absl/container/btree_map.h>

#include "lab/emulation/packet.h"

namespace mpdgram::emulation {

/// A priority queue of packets by time, in an order that does not depend on the order of insertion.
///
/// It is a calendar queue: push appends to the bucket of the packet's time, and a bucket is sorted
/// once, when it becomes the earliest. Unlike a heap of all packets in flight, that stays in cache.
class PacketQueue {
 public:
  void push_packet(Packet packet);
  /// Returns the time of the earliest packet, or kNever.
  [[nodiscard]] TimePoint get_next_time();
  /// Removes the packet for which get_next_time has just returned a time.
  [[nodiscard]] Packet pop_packet();

 private:
  using Bucket = std::vector<Packet>;

  Bucket& get_later_bucket(std::int64_t index);

  /// The earliest bucket, sorted with the earliest packet last.
  Bucket current_;
  std::int64_t current_index_ = 0;
  absl::btree_map<std::int64_t, Bucket> later_buckets_;
  std::vector<Bucket> unused_buckets_;
};

}  // namespace mpdgram::emulation
