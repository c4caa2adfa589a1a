#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "lab/checker/lifecycle.h"
#include "lab/checker/sequence_set.h"
#include "lab/scenario/scenario.h"

namespace mpdgram::checker {

/// What the applications of one operated robot, its operators and the gateways have observed. The
/// transport's sequence numbers also count control messages there, so everything is end to end.
struct TakeoverHistory {
  struct Datagram {
    history::TrueTime offer_time{};
    std::uint32_t flow = 0;
    std::uint32_t outcome_count = 0;
    Outcome outcome = Outcome::unknown;
    RefusalReason refusal_reason{};  ///< If `outcome` is refused.
    bool is_forwarded = false;       ///< See OutcomeReport.
    bool is_received = false;        ///< By a process that it may have been sent for.
    /// By such a process that does not observe. An observer's receipt settles nothing.
    bool is_consumed = false;
    bool starts_batch = true;
    bool ends_batch = true;
    bool is_accepted = true;  ///< False if the send call itself has refused it.
    history::TrueTime outcome_time{};
    Epoch epoch = 0;  ///< As the outcome names it, like `sequence`.
    SequenceNumber sequence = 0;
  };
  struct Delivery {
    history::TrueTime time{};
    history::ProcessId receiver;
    history::DeliveryRecord record;
    /// The receiver has the role `observer`, or has read another operator's command.
    bool is_copy = false;
  };
  /// A change of the lease's holder at the robot.
  struct Grant {
    history::TrueTime time{};
    std::optional<std::uint32_t> operator_index;
  };
  /// What an operator process has believed during one takeover.
  struct Session {
    [[nodiscard]] bool is_holder(history::TrueTime time) const;

    history::TrueTime start_time = history::TrueTime::min();
    std::vector<TimeSpan> holding_spans;
    history::TrueTime end_time = history::kEndOfTime;
    bool is_abandoned = false;  ///< It has ended without being asked to.
  };

  /// Returns null if nobody has offered the datagram.
  [[nodiscard]] const Datagram* find_datagram(const history::DatagramId& id) const;

  /// Returns the latest takeover of `process` that has started by `time`, or null.
  [[nodiscard]] const Session* find_session(history::ProcessId process,
                                            history::TrueTime time) const;

  std::uint32_t robot = 0;
  std::vector<const history::RecordStream*> streams;
  std::map<history::ProcessId, std::vector<Datagram>> senders;  ///< By offer index.
  std::vector<Delivery> deliveries;                             ///< In order of time.
  std::vector<Grant> grants;                                    ///< In order of time.
  std::multimap<history::ProcessId, Session> sessions;  ///< Of each process in order of time.
  std::map<history::TrueTime, history::ProcessId> gateway_connections;
  std::map<history::ProcessId, std::set<history::TrueTime>> operator_connection_times;
  /// When the robot connected to a gateway while its connection to another was still open.
  std::vector<history::TrueTime> planned_move_times;
  /// When the robot or an operator got a Reset that would stop a dead-man handler.
  std::vector<history::TrueTime> unplanned_reset_times;
  /// The durable records of the robot's leg, by the role of their writer.
  std::map<std::tuple<history::ProcessRole, Epoch, RangeKind>, SequenceSet> logs;
};

/// Returns true if `process` is an operator that observes its robots.
[[nodiscard]] bool is_observing(const scenario::Scenario& scenario, history::ProcessId process);

[[nodiscard]] TakeoverHistory read_takeover_history(
    std::uint32_t robot, std::span<const history::RecordStream* const> streams,
    const scenario::Scenario& scenario);

}  // namespace mpdgram::checker
