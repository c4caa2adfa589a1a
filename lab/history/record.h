#pragma once

// What the test harness observes from outside the transport. The checker reads nothing else.

#include <chrono>
#include <compare>
#include <cstdint>
#include <limits>
#include <string>
#include <variant>

#include "base/log_record.h"
#include "mpdgram/events.h"

namespace mpdgram::history {

/// A reading of the harness's true clock, which has one arbitrary origin for all processes.
using TrueTime = Duration;
inline constexpr TrueTime kEndOfTime = TrueTime::max();

enum class ProcessRole : std::uint8_t { robot, gateway, harness, operator_station };

/// One run of a robot, a gateway or an operator, from its start to its exit.
struct ProcessId {
  ProcessRole role = ProcessRole::harness;
  std::uint32_t index = 0;        ///< Its index among those of its role in the scenario.
  std::uint32_t incarnation = 0;  ///< 0 at first, and 1 more after each restart.
  friend auto operator<=>(const ProcessId&, const ProcessId&) = default;
};

/// Returns a name such as "gateway 2" or "robot 7 (restart 1)".
[[nodiscard]] std::string describe_process(const ProcessId& process);

/// Identifies a connection among those of one robot.
struct ConnectionKey {
  Epoch epoch = 0;
  std::uint32_t gateway = 0;
  friend auto operator<=>(const ConnectionKey&, const ConnectionKey&) = default;
};

/// Identifies a datagram independently of the transport. Each payload carries its own.
struct DatagramId {
  ProcessId sender;
  std::uint32_t robot = 0;  ///< The robot that sends or is to receive the datagram.
  /// How many datagrams `sender` offered for `robot` before this one.
  std::uint32_t offer_index = 0;
  friend bool operator==(const DatagramId&, const DatagramId&) = default;
};

/// The application is about to pass a batch to send. Recorded first, so that a kill cannot leave a
/// transmitted datagram without a record.
struct OfferRecord {
  std::uint32_t flow = 0;  ///< The index of the scenario's [[traffic]] entry.
  std::uint32_t count = 0;
  /// The transport's identifier of the first datagram is in the SendResultRecord that follows.
  std::uint32_t first_offer_index = 0;
  /// In a scenario with operators, outcomes name the datagrams by these send tokens.
  [[nodiscard]] SendToken get_first_token() const { return SendToken{first_offer_index} + 1; }
  friend bool operator==(const OfferRecord&, const OfferRecord&) = default;
};

/// What send returned for the preceding OfferRecord.
struct SendResultRecord {
  SendId first_send_id = 0;
  bool is_refused = false;
  RefusalReason refusal_reason{};
  friend bool operator==(const SendResultRecord&, const SendResultRecord&) = default;
};

/// A receive call that started at the record's time returned a datagram.
struct DeliveryRecord {
  ConnectionKey connection;
  SequenceNumber sequence = 0;
  Duration call_duration{};
  /// Whether payload and channel are exactly those of `datagram`, which is meaningless otherwise.
  bool is_intact = true;
  DatagramId datagram;
  bool starts_batch = true;
  bool ends_batch = true;
  friend bool operator==(const DeliveryRecord&, const DeliveryRecord&) = default;
};

struct ConnectedRecord {
  ConnectionKey connection;
  friend bool operator==(const ConnectedRecord&, const ConnectedRecord&) = default;
};

struct ResetRecord {
  ConnectionKey connection;
  ResetReason reason{};
  bool is_planned_move = false;
  friend bool operator==(const ResetRecord&, const ResetRecord&) = default;
};

struct GapRecord {
  ConnectionKey connection;
  Gap gap;
  friend bool operator==(const GapRecord&, const GapRecord&) = default;
};

struct OutcomeRecord {
  ConnectionKey connection;
  OutcomeReport report;
  friend bool operator==(const OutcomeRecord&, const OutcomeRecord&) = default;
};

struct PathTableRecord {
  ConnectionKey connection;
  std::uint64_t digest = 0;  ///< Equal for equal PathTable events.
  friend bool operator==(const PathTableRecord&, const PathTableRecord&) = default;
};

inline constexpr Duration kStatisticsInterval = std::chrono::milliseconds{250};

/// A periodic reading of the transport's own statistics. It feeds figures, never a violation.
struct StatisticsRecord {
  std::uint32_t path_count = 0;
  std::uint32_t shared_bottleneck_path_count = 0;
  std::uint64_t expired_count = 0;  ///< Datagrams dropped as late since the previous record.
  friend bool operator==(const StatisticsRecord&, const StatisticsRecord&) = default;
};

/// A range of sequence numbers in the durable log of the recording robot or gateway.
struct LogRangeRecord {
  ConnectionKey connection;
  RangeKind kind{};
  SequenceNumber first_sequence = 0;
  std::uint64_t count = 0;
  friend bool operator==(const LogRangeRecord&, const LogRangeRecord&) = default;
};

/// Packets with `count` consecutive datagram sequence numbers entered the network.
struct TransmissionRecord {
  ProcessRole sender_role{};
  ConnectionId connection_id{};
  SequenceNumber first_sequence = 0;
  std::uint64_t count = 0;
  friend bool operator==(const TransmissionRecord&, const TransmissionRecord&) = default;
};

enum class Transition : std::uint8_t {
  killed,
  paused,
  resumed,
  draining,  ///< The process was asked to shut down in order.
  finished,  ///< The process reached the end of the run or of its shutdown, and must report every
             ///< event.
  stalled,   ///< The simulated processor time of the latest work keeps a worker from running.
};

/// The supervisor records each Transition except `finished`, which the application records.
struct LifecycleRecord {
  ProcessId process;
  Transition transition{};
  Duration stall_duration{};
  friend bool operator==(const LifecycleRecord&, const LifecycleRecord&) = default;
};

/// The record's time is time 0 of the scenario. Each application records it.
struct TrafficStartRecord {
  friend bool operator==(const TrafficStartRecord&, const TrafficStartRecord&) = default;
};

/// The application did not offer `count` datagrams, because it was not running when they were due.
struct SkippedOfferRecord {
  std::uint32_t count = 0;
  friend bool operator==(const SkippedOfferRecord&, const SkippedOfferRecord&) = default;
};

inline constexpr Duration kDelayedPacketThreshold = std::chrono::milliseconds{500};

/// The first intact copy of a packet left the network after more than kDelayedPacketThreshold.
struct DelayedPacketRecord {
  ProcessRole receiver_role = ProcessRole::robot;
  std::uint32_t gateway = 0;
  Duration transit_time{};
  friend bool operator==(const DelayedPacketRecord&, const DelayedPacketRecord&) = default;
};

/// Only an operator's takeover ends: `released` on request, or `abandoned` with an error.
enum class LeaseState : std::uint8_t { free, held, released, abandoned };

/// From a robot, its lease's new holder. From an operator, a change of what it believes.
struct LeaseRecord {
  LeaseState state = LeaseState::free;
  std::uint32_t operator_index = 0;  ///< Unless a robot's lease is free.
  friend bool operator==(const LeaseRecord&, const LeaseRecord&) = default;
};

struct WritableRecord {
  friend bool operator==(const WritableRecord&, const WritableRecord&) = default;
};

/// The index of an alternative is its type code in history files.
using RecordDetail =
    std::variant<OfferRecord, SendResultRecord, DeliveryRecord, ConnectedRecord, ResetRecord,
                 GapRecord, OutcomeRecord, PathTableRecord, StatisticsRecord, LogRangeRecord,
                 TransmissionRecord, LifecycleRecord, TrafficStartRecord, SkippedOfferRecord,
                 DelayedPacketRecord, LeaseRecord, WritableRecord>;

/// Record::robot of a LifecycleRecord, a TrafficStartRecord and a StatisticsRecord.
inline constexpr std::uint32_t kNoRobot = std::numeric_limits<std::uint32_t>::max();

struct Record {
  TrueTime time{};
  std::uint32_t robot = kNoRobot;  ///< The robot whose traffic or connection the record describes.
  RecordDetail detail;
  friend bool operator==(const Record&, const Record&) = default;
};

/// Receives the records of one process, from one thread at a time.
class Recorder {
 public:
  virtual ~Recorder() = default;
  virtual void append_record(const Record& record) = 0;
};

}  // namespace mpdgram::history
