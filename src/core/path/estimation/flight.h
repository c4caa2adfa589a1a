#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include <absl/functional/function_ref.h>

#include "base/ring_queue.h"
#include "core/path/estimation/peer_time.h"
#include "core/wire/transfer_options.h"

namespace mpdgram::estimation {

/// A Data packet or a probe.
struct SentPacket {
  enum class State : std::uint8_t { unreported, missing, resolved };

  PacketNumber number = 0;
  TimePoint send_time;
  PeerTime expected_arrival;
  PeerTime deadline = kNever;
  Duration own_queue_delay{};         ///< The expected wait behind this subflow's own packets.
  std::uint32_t bytes_in_flight = 0;  ///< Just after this packet was sent.
  std::uint16_t size = 0;             ///< The IP packet size of a Data packet, and 0 for a probe.
  Priority priority = Priority::high;
  State state = State::unreported;
};

enum class PacketFate : std::uint8_t {
  acknowledged,
  lost,
  unknown,  ///< All feedback that covered the packet was lost.
};

/// The packets of one subflow whose fate is open, in sending order.
class Flight {
 public:
  using FateHandler = absl::FunctionRef<void(const SentPacket&, PacketFate)>;

  void add_packet(SentPacket packet);
  /// Resolves the packets that `vector`, which starts at `greatest`, reports as received. Returns
  /// the latest of them, unless a later packet was acknowledged before.
  std::optional<SentPacket> handle_ack_vector(PacketNumber greatest, wire::AckVector vector,
                                              FateHandler handle_fate);
  /// Resolves the overtaken packets that were sent before `send_time`.
  void resolve_overtaken(TimePoint send_time, FateHandler handle_fate);
  /// Stops tracking the packets sent before `send_time`.
  void discard_before(TimePoint send_time);

  /// Outstanding packets were sent after the latest acknowledged one. Index 0 is the oldest.
  [[nodiscard]] std::size_t get_outstanding_count() const {
    return packets_.size() - overtaken_count_;
  }
  SentPacket& get_outstanding(std::size_t index) { return packets_[overtaken_count_ + index]; }
  [[nodiscard]] const SentPacket& get_outstanding(std::size_t index) const {
    return packets_[overtaken_count_ + index];
  }

  /// Returns the bytes in flight that have `priority` or a higher one.
  [[nodiscard]] std::size_t get_bytes(Priority priority = Priority::low) const {
    return bytes_[static_cast<std::size_t>(priority)];
  }
  [[nodiscard]] std::size_t get_data_packet_count() const { return data_packet_count_; }

 private:
  void mark_resolved(SentPacket& packet);
  void remove_oldest();

  RingQueue<SentPacket> packets_;
  std::size_t overtaken_count_ = 0;
  std::array<std::size_t, kPriorityCount> bytes_{};
  std::size_t data_packet_count_ = 0;
};

}  // namespace mpdgram::estimation
