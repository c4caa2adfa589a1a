#pragma once

// The options that carry datagram metadata, feedback and delivery reports.

#include <array>
#include <cstdint>
#include <optional>
#include <span>

#include <boost/container/static_vector.hpp>

#include "base/path_slot.h"
#include "core/wire/byte_io.h"
#include "mpdgram/datagram.h"

namespace mpdgram::wire {

/// The size of a Data packet's UDP payload less its datagram: generic header (16), connection
/// option (10), MP_SEQ (9), datagram option (17) and AEAD tag (16).
inline constexpr std::size_t kDataPacketOverhead = 68;
/// The most bytes that encode_transfer_options writes.
inline constexpr std::size_t kMaxTransferOptionsSize = 512;

/// A clock reading in units of 10 microseconds, modulo 2^32 (RFC 4340 section 13.1).
enum class Timestamp : std::uint32_t {};
using TimestampTicks = std::chrono::duration<std::int64_t, std::ratio<1, 100'000>>;

inline constexpr std::size_t kPredecessorCount = 5;
inline constexpr std::size_t kMaxOtherPathReports = 4;
inline constexpr std::size_t kMaxDeliveryRuns = 96;
inline constexpr Duration kMaxElapsedTime = TimestampTicks{0xFFFF};

/// Opens both the datagram option and the feedback option.
struct PacketTiming {
  Timestamp send_time{};
  /// A promise of another packet on this subflow within this many whole milliseconds. 0: none.
  Duration heartbeat_interval{};
  /// The packet is a probe, to be acknowledged at once.
  bool is_probe = false;
  friend bool operator==(const PacketTiming&, const PacketTiming&) = default;
};

/// The feedback that a sender of datagrams asks for on one subflow.
struct FeedbackRequest {
  /// The longest delay of an acknowledgement, in whole milliseconds up to 127.
  Duration interval{};
  /// Asks for a packet every `interval`, even if there is nothing new to acknowledge.
  bool needs_heartbeats = false;
  friend bool operator==(const FeedbackRequest&, const FeedbackRequest&) = default;
};

/// Accompanies the payload of a Data packet.
struct DatagramOption {
  /// A lower bound on the datagram's deadline, on the receiver's clock.
  Timestamp deadline{};
  /// Rounded up to 50 microseconds on the wire.
  Duration lifetime{};
  ChannelId channel = 0;
  /// The subflows that carried the preceding datagrams, latest first.
  std::array<PathSlot, kPredecessorCount> predecessor_slots{};
  FeedbackRequest feedback_request;
  friend bool operator==(const DatagramOption&, const DatagramOption&) = default;
};

/// The states of the `length` packets up to an acknowledgement number (RFC 4340 section 11.4).
/// Encoding keeps the latest 16 runs.
struct AckVector {
  std::uint64_t bitmap = 0;  ///< Set bits are received packets; the highest bit is the latest.
  std::uint8_t length = 0;
  friend bool operator==(const AckVector&, const AckVector&) = default;
};

/// What the receiver measured on one subflow. "The packet" is the Data packet or probe with the
/// greatest sequence number.
struct ArrivalReport {
  /// The time since the packet arrived. kMaxElapsedTime stands for any longer time too.
  Duration elapsed_time{};
  /// The packet's one-way delay less the smallest delay among the arrivals just before it.
  Duration excess_delay{};
  /// The mean spacing of packets that were sent back to back, per byte. 0: not measured.
  Duration time_per_byte{};
  friend bool operator==(const ArrivalReport&, const ArrivalReport&) = default;
};

/// Feedback about a subflow other than the one that carries it.
struct OtherPathReport {
  PathSlot slot = 0;
  std::uint16_t acknowledgement_number = 0;  ///< The low 16 bits.
  AckVector ack_vector;
  ArrivalReport arrival;
  friend bool operator==(const OtherPathReport&, const OtherPathReport&) = default;
};

/// The state of a sender of datagrams. Sequence numbers are truncated to 32 bits.
struct SenderProgress {
  std::uint32_t next_sequence = 0;
  /// No datagram before `next_sequence` has a later deadline. On the receiver's clock.
  Timestamp latest_deadline{};
  /// Acknowledges delivery reports: every earlier datagram has its outcome.
  std::uint32_t first_unresolved_sequence = 0;
  friend bool operator==(const SenderProgress&, const SenderProgress&) = default;
};

/// Which datagrams are durably logged as delivered. Absent if `run_lengths` is empty.
struct DeliveryReport {
  std::uint32_t first_sequence = 0;  ///< The low 32 bits.
  /// Counts of delivered and of unconfirmed datagrams in turn, starting with delivered ones.
  boost::container::static_vector<std::uint16_t, kMaxDeliveryRuns> run_lengths;
  friend bool operator==(const DeliveryReport&, const DeliveryReport&) = default;
};

struct TransferOptions {
  /// Valid if `datagram` or `arrival` is present. A packet has at most one of those two.
  PacketTiming timing;
  std::optional<DatagramOption> datagram;
  std::optional<ArrivalReport> arrival;
  AckVector ack_vector;
  boost::container::static_vector<OtherPathReport, kMaxOtherPathReports> other_paths;
  std::optional<SenderProgress> progress;
  DeliveryReport delivery_report;
  /// The wall clock (since 1970) at `timing.send_time`, plus its stated error.
  std::optional<Duration> latest_wall_time;
  /// Announces a surge: only this percentage of the subflow's rate fits a queue that many share.
  std::optional<std::uint8_t> fitting_percent;
  friend bool operator==(const TransferOptions&, const TransferOptions&) = default;
};

/// Appends complete options, without padding. Writes nothing for a default-constructed value.
void encode_transfer_options(const TransferOptions& options, ByteWriter& writer);

/// Stores the option with `type` and `body` (the bytes after its length) in `options`. Returns
/// false if `type` is not a transfer option or `body` is invalid.
bool decode_transfer_option(std::uint8_t type, std::span<const std::byte> body,
                            TransferOptions& options);

}  // namespace mpdgram::wire
