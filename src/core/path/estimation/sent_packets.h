#pragma once

#include <cstdint>
#include <optional>

#include <absl/functional/function_ref.h>

#include "base/ring_queue.h"
#include "core/path/estimation/peer_time.h"
#include "core/wire/transfer_options.h"

namespace mpdgram::estimation {

enum class PacketStatus : std::uint8_t { unreported, missing, acknowledged };

/// A Data or feedback packet.
struct SentPacket {
  PacketNumber number = 0;
  TimePoint send_time;
  PeerTime expected_arrival;
  /// The longest that the peer delays its acknowledgement. Unset if the packet asks for none.
  std::optional<Duration> acknowledgement_delay;
  std::uint16_t size = 0;  ///< The IP size.
  bool is_data = false;
  Priority priority = Priority::high;
  PacketStatus status = PacketStatus::unreported;
  /// Of a Data packet: whether its loss hint is decided, its datagram, and that one's deadline.
  bool is_hint_decided = false;
  SendId send_id = 0;
  PeerTime deadline;
};

/// What one feedback packet, on any subflow, says about one subflow.
struct PathReport {
  PeerTime time;
  PacketNumber greatest_received = 0;
  wire::AckVector ack_vector;
  std::span<const wire::ArrivalAgeTicks> arrival_ages;
  bool has_receiver_drops = false;  ///< See wire::ReceiveLimit::has_drops.
};

/// The unresolved packets of one subflow. It turns reports, whatever their interval, into one
/// arrival and one resolution per packet, each in sending order.
class SentPackets {
 public:
  using ArrivalHandler = absl::FunctionRef<void(const SentPacket&, std::optional<PeerTime>)>;
  using ResolutionHandler = absl::FunctionRef<void(const SentPacket&)>;

  void add_packet(const SentPacket& packet);
  /// Calls `handle_arrival` for each outstanding packet that `report` acknowledges.
  void handle_report(const PathReport& report, ArrivalHandler handle_arrival);
  /// Removes acknowledged packets, and the overtaken ones that were sent before `send_time`. Their
  /// status is then final: a missing packet is lost.
  void resolve_packets(TimePoint send_time, ResolutionHandler handle_resolution);
  /// Stops tracking the packets sent before `send_time`.
  void discard_before(TimePoint send_time);
  /// Calls `visit` for each packet that is reported missing or is outstanding.
  void visit_unacknowledged(absl::FunctionRef<void(SentPacket&)> visit);
  /// Returns true if a report of the 30 s before `time` acknowledged a missing packet.
  [[nodiscard]] bool is_reordering(PeerTime time) const;

  /// Returns true if `report` covers an outstanding packet.
  [[nodiscard]] bool has_progress(const PathReport& report) const {
    return get_outstanding_count() > 0 && get_outstanding(0).number <= report.greatest_received;
  }
  /// Outstanding packets were sent after the latest acknowledged one. Index 0 is the oldest.
  [[nodiscard]] std::size_t get_outstanding_count() const {
    return packets_.size() - overtaken_count_;
  }
  SentPacket& get_outstanding(std::size_t index) { return packets_[overtaken_count_ + index]; }
  [[nodiscard]] const SentPacket& get_outstanding(std::size_t index) const {
    return packets_[overtaken_count_ + index];
  }

  /// Both count the Data packets that are neither acknowledged nor resolved.
  [[nodiscard]] std::size_t get_bytes_in_flight() const { return bytes_in_flight_; }
  [[nodiscard]] std::size_t get_count_in_flight() const { return count_in_flight_; }

  void prefetch_state() const { packets_.prefetch_back(); }

 private:
  void remove_from_flight(const SentPacket& packet);
  void remove_oldest();

  RingQueue<SentPacket> packets_;
  std::size_t overtaken_count_ = 0;
  std::size_t bytes_in_flight_ = 0;
  std::size_t count_in_flight_ = 0;
  PeerTime reorder_time_ = kDistantPeerPast;
};

}  // namespace mpdgram::estimation
