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

namespace mpdgram::checker {

inline constexpr std::array kEndpointRoles{history::ProcessRole::robot,
                                           history::ProcessRole::gateway};

[[nodiscard]] constexpr history::ProcessRole get_peer_role(history::ProcessRole role) {
  return role == history::ProcessRole::robot ? history::ProcessRole::gateway
                                             : history::ProcessRole::robot;
}

/// One value for the robot's end and one for the gateways' end.
template <typename Value>
struct PerRole {
  Value robot{};
  Value gateway{};
  Value& operator[](history::ProcessRole role) {
    return role == history::ProcessRole::robot ? robot : gateway;
  }
  const Value& operator[](history::ProcessRole role) const {
    return role == history::ProcessRole::robot ? robot : gateway;
  }
};

/// What became of one offered datagram, according to both applications.
struct DatagramHistory {
  history::TrueTime offer_time{};
  history::TrueTime delivery_time{};  ///< When the first receive call that returned it ended.
  history::TrueTime outcome_time{};
  SequenceNumber delivery_sequence = 0;
  SequenceNumber outcome_sequence = 0;
  std::uint32_t delivery_count = 0;
  std::uint32_t outcome_count = 0;  ///< A refusal by the send call is an outcome too.
  std::uint32_t flow = 0;
  Outcome outcome = Outcome::unknown;
  RefusalReason refusal_reason{};
};

struct Offer {
  history::TrueTime time{};
  history::OfferRecord batch;
};

/// What one process offered to send from or to the robot.
struct SenderHistory {
  std::vector<Offer> offers;
  std::vector<DatagramHistory> datagrams;  ///< Indexed by DatagramId::offer_index.
  /// Outcomes for send identifiers that no send call returned.
  std::uint64_t unmatched_outcome_count = 0;
};

struct Delivery {
  history::TrueTime call_time{};
  history::ProcessId receiver;
  history::DeliveryRecord record;
  /// Null unless the payload is intact and the other end of the connection offered it.
  const DatagramHistory* datagram = nullptr;
};

struct PathTableChange {
  history::TrueTime time{};
  std::uint64_t digest = 0;
};

struct GapEvent {
  history::TrueTime time{};
  Gap gap;
};

/// What one end was told about a connection, and what it made durable.
struct ConnectionEnd {
  std::optional<history::ProcessId> process;  ///< Set by the Connected event.
  history::TrueTime connect_time = history::kEndOfTime;
  history::TrueTime reset_time = history::kEndOfTime;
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
  /// The datagrams with the outcome `unknown`, as the sender saw them.
  std::map<SequenceNumber, DatagramHistory> unknown_datagrams;
};

using ConnectionHistory = PerRole<ConnectionEnd>;

struct DelayedPacket {
  history::ProcessRole receiver_role = history::ProcessRole::robot;
  std::uint32_t gateway = 0;
  TimeSpan transit;
};

struct RobotHistory {
  std::uint32_t robot = 0;
  std::map<history::ProcessId, SenderHistory> senders;
  std::vector<Delivery> deliveries;  ///< By receiver, and then in the order of the calls.
  std::map<history::ConnectionKey, ConnectionHistory> connections;
  /// The datagram sequence numbers that entered the network, by the role of their sender.
  PerRole<std::map<ConnectionId, SequenceSet>> transmissions;
  std::vector<DelayedPacket> delayed_packets;
  std::uint64_t skipped_offer_count = 0;
};

/// `streams` is the element `robot` of StreamIndex::by_robot. Fails if an offer is malformed or
/// names a flow index of `flow_count` or more.
[[nodiscard]] Result<RobotHistory> read_robot_history(
    std::uint32_t robot, std::vector<const history::RecordStream*> streams, std::size_t flow_count);

/// Returns the process at the end `role` of the connection `key`. If only the other end reported
/// the connection, this is the incarnation that ran at that time.
[[nodiscard]] history::ProcessId find_process(const RobotHistory& history,
                                              const history::ConnectionKey& key,
                                              history::ProcessRole role,
                                              const Lifecycle& lifecycle);

}  // namespace mpdgram::checker
