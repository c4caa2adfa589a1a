#pragma once

// The records of all processes about one robot, decoded and joined.

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "lab/checker/lifecycle.h"
#include "lab/checker/sequence_set.h"
#include "lab/history/history.h"

namespace mpdgram::lab {

inline constexpr std::array kEndpointRoles{ProcessRole::robot, ProcessRole::gateway};

[[nodiscard]] constexpr ProcessRole get_peer_role(ProcessRole role) {
  return role == ProcessRole::robot ? ProcessRole::gateway : ProcessRole::robot;
}

/// One value for the robot's end and one for the gateways' end.
template <typename Value>
struct PerRole {
  Value robot{};
  Value gateway{};
  Value& operator[](ProcessRole role) { return role == ProcessRole::robot ? robot : gateway; }
  const Value& operator[](ProcessRole role) const {
    return role == ProcessRole::robot ? robot : gateway;
  }
};

/// What became of one offered datagram, according to both applications.
struct DatagramHistory {
  TrueTime offer_time{};
  TrueTime delivery_time{};  ///< When the first receive call that returned it ended.
  SequenceNumber delivery_sequence = 0;
  SequenceNumber outcome_sequence = 0;
  std::uint32_t delivery_count = 0;
  std::uint32_t outcome_count = 0;  ///< A refusal by the send call is an outcome too.
  std::uint32_t flow = 0;
  Outcome outcome = Outcome::unknown;
  RefusalReason refusal_reason{};
};

struct Offer {
  TrueTime time{};
  OfferRecord batch;
};

/// What one process offered to send from or to the robot.
struct SenderHistory {
  std::vector<Offer> offers;
  std::vector<DatagramHistory> datagrams;  ///< Indexed by DatagramId::offer_index.
  /// Outcomes for send identifiers that no send call returned.
  std::uint64_t unmatched_outcome_count = 0;
};

struct Delivery {
  TrueTime call_time{};
  ProcessId receiver;
  DeliveryRecord record;
  /// Null unless the payload is intact and the other end of the connection offered it.
  const DatagramHistory* datagram = nullptr;
};

struct PathTableChange {
  TrueTime time{};
  std::uint64_t digest = 0;
};

struct GapEvent {
  TrueTime time{};
  Gap gap;
};

/// What one end was told about a connection, and what it made durable.
struct ConnectionEnd {
  std::optional<ProcessId> process;  ///< Set by the Connected event.
  TrueTime connect_time = kEndOfTime;
  TrueTime reset_time = kEndOfTime;
  ResetReason reset_reason{};
  std::vector<PathTableChange> path_tables;

  SequenceSet received;
  SequenceSet gaps;
  std::vector<GapEvent> gap_events;
  SequenceSet accounted;  ///< Received or in a gap.
  SequenceSet logged_received;
  SequenceSet logged_gaps;            ///< Includes all sequence numbers after a logged close.
  SequenceNumber logged_gap_end = 0;  ///< The end of the last gap that has a log record of its own.

  SequenceSet sent;          ///< With the outcome `delivered` or `unknown`.
  SequenceSet acknowledged;  ///< With the outcome `delivered`, in an event or in the log.
  /// When each datagram with the outcome `unknown` was offered.
  std::map<SequenceNumber, TrueTime> unknown_offer_times;
};

using ConnectionHistory = PerRole<ConnectionEnd>;

struct DelayedPacket {
  ProcessRole receiver_role = ProcessRole::robot;
  std::uint32_t gateway = 0;
  TimeSpan transit;
};

struct RobotHistory {
  std::uint32_t robot = 0;
  std::map<ProcessId, SenderHistory> senders;
  std::vector<Delivery> deliveries;  ///< By receiver, and then in the order of the calls.
  std::map<ConnectionKey, ConnectionHistory> connections;
  /// The datagram sequence numbers that entered the network, by the role of their sender.
  PerRole<std::map<ConnectionId, SequenceSet>> transmissions;
  std::vector<DelayedPacket> delayed_packets;
  std::uint64_t skipped_offer_count = 0;
};

/// `streams` is the element `robot` of StreamIndex::by_robot. Fails if an offer is malformed or
/// names a flow index of `flow_count` or more.
[[nodiscard]] Result<RobotHistory> read_robot_history(std::uint32_t robot,
                                                      std::vector<const RecordStream*> streams,
                                                      std::size_t flow_count);

/// Returns the process at the end `role` of the connection `key`. If only the other end reported
/// the connection, this is the incarnation that ran at that time.
[[nodiscard]] ProcessId find_process(const RobotHistory& history, const ConnectionKey& key,
                                     ProcessRole role, const Lifecycle& lifecycle);

}  // namespace mpdgram::lab
