#pragma once

// What the core asks its runtime to make durable. src/runtime/log/ defines the file format.

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "mpdgram/datagram.h"
#include "mpdgram/events.h"
#include "mpdgram/keys.h"

namespace mpdgram {

/// The random identifier of a connection, equal at both ends. 0 stands for no connection.
enum class ConnectionId : std::uint64_t {};

struct ConnectionOpenedRecord {
  ConnectionId connection_id{};
  Epoch epoch = 0;
  PublicKey robot_key;
  PublicKey gateway_key;
  std::string peer_name;
  /// Set by the log if an earlier segment may have records of the connection.
  bool is_repeated = false;
  friend bool operator==(const ConnectionOpenedRecord&, const ConnectionOpenedRecord&) = default;
};

enum class RangeKind : std::uint8_t {
  delivered,  ///< Delivery log: handed to the application.
  gap,        ///< Delivery log: never delivered.
  sent,       ///< Outcome log: transmitted. The outcome is unknown unless `acknowledged` follows.
  acknowledged,  ///< Outcome log: the application was told `delivered`.
  refused,       ///< Outcome log: never transmitted.
  forwarded,     ///< Delivery log: sent in time to a plain UDP socket. It may not have been read.
};
inline constexpr std::size_t kRangeKindCount = 6;

/// A statement about `count` consecutive datagrams.
struct RangeRecord {
  ConnectionId connection_id{};  ///< 0 for a refusal without a connection.
  RangeKind kind = RangeKind::delivered;
  RefusalReason refusal_reason{};     ///< For `refused`.
  SequenceNumber first_sequence = 0;  ///< For every kind except `refused`.
  SendId first_send_id = 0;           ///< For `sent` and `refused`.
  std::uint64_t count = 0;
  friend bool operator==(const RangeRecord&, const RangeRecord&) = default;
};

/// The last record of a connection.
struct ConnectionClosedRecord {
  ConnectionId connection_id{};
  ResetReason reason = ResetReason::closed;
  /// A gap without an end: this end delivered nothing from this sequence number on.
  SequenceNumber first_undelivered_sequence = 0;
  friend bool operator==(const ConnectionClosedRecord&, const ConnectionClosedRecord&) = default;
};

using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

/// The comments give the meaning of an EventRecord's `subject`, `detail` and `count`.
enum class EventKind : std::uint8_t {
  path,          ///< A path, its status, and the number of changes that led to it.
  loss,          ///< A path, nothing, and the number of this end's packets that it lost.
  drop,          ///< A DropReason, nothing, and the number of packets.
  reachability,  ///< Nothing, and whether the peer is reachable.
  rejection,     ///< A gateway, and its RejectionReason.
  lease,         ///< An operator, and what happened to the lease.
  commands,      ///< See base/command_range.h.
  refusal,       ///< A RefusalReason, nothing, and a number of datagrams that got no SendId.
};
inline constexpr std::size_t kEventKindCount = 8;

/// Evidence for the analysis of an incident. No outcome depends on it.
struct EventRecord {
  ConnectionId connection_id{};  ///< 0 if the event concerns the whole endpoint.
  EventKind kind = EventKind::path;
  std::string subject;
  std::string detail;
  std::uint64_t count = 1;
  WallTime time;
  /// On the endpoint's clock. The core sets it, and the runtime converts it to `time`.
  TimePoint local_time;
  friend bool operator==(const EventRecord&, const EventRecord&) = default;
};

[[nodiscard]] inline EventRecord make_refusal_record(RefusalReason reason, std::uint64_t count) {
  return {.kind = EventKind::refusal, .subject = std::string{to_string(reason)}, .count = count};
}

using EventObserver = std::function<void(const EventRecord& record)>;

/// The records of one group commit. They apply in the order of the members.
struct LogBatch {
  std::uint64_t batch_id = 0;  ///< Consecutive from 1, or 0 if nothing waits for the commit.
  std::vector<ConnectionOpenedRecord> opened;
  std::vector<RangeRecord> ranges;
  std::vector<ConnectionClosedRecord> closed;
  std::vector<EventRecord> events;
};

}  // namespace mpdgram
