#pragma once

// What the core asks its runtime to make durable. src/runtime/log/ defines the file format.

#include <cstdint>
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
};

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

/// The records of one group commit. They apply in the order of the members.
struct LogBatch {
  std::uint64_t batch_id = 0;  ///< Consecutive from 1.
  std::vector<ConnectionOpenedRecord> opened;
  std::vector<RangeRecord> ranges;
  std::vector<ConnectionClosedRecord> closed;
};

}  // namespace mpdgram
