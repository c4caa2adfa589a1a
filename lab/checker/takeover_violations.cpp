#include "lab/checker/takeover_violations.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>

#include "base/duration_math.h"
#include "lab/checker/gap_accounting.h"
#include "lab/checker/planned_moves.h"
#include "lab/checker/relayed_stream.h"

namespace mpdgram::checker {
namespace {

using history::describe_process;
using history::ProcessId;
using history::ProcessRole;
using history::TrueTime;

/// An operator notices the expiry of its lease at its next tick.
constexpr Duration kMaxExpiryNoticeDelay = std::chrono::milliseconds{150};

class TakeoverChecker {
 public:
  TakeoverChecker(const TakeoverHistory& history, const Lifecycle& lifecycle,
                  const scenario::Scenario& scenario, Duration clock_error)
      : history_(history), lifecycle_(lifecycle), scenario_(scenario), clock_error_(clock_error) {}

  Violations find_violations(bool is_simulated) {
    for (const TakeoverHistory::Delivery& delivery : history_.deliveries) {
      check_delivery(delivery);
    }
    for (const auto& [sender, datagrams] : history_.senders) {
      for (const TakeoverHistory::Datagram& datagram : datagrams) {
        check_outcome(sender, datagram);
        check_log(sender, datagram);
      }
    }
    for (const auto& [process, session] : history_.sessions) {
      check_end(process, session);
    }
    if (is_simulated) {
      check_losses();
    }
    for (const StreamFault& fault : find_stream_faults(history_, scenario_)) {
      report(fault.violation, fault.time, "{}", fault.description);
    }
    for (const auto* delivery : find_planned_move_reorderings(history_, scenario_)) {
      report(
          Violation::out_of_order, delivery->time,
          "{} received a datagram after the next gateway had received a later one of its channel",
          describe_process(delivery->receiver));
    }
    return violations_;
  }

 private:
  template <typename... Arguments>
  void report(Violation violation, TrueTime time, fmt::format_string<const Arguments&...> format,
              const Arguments&... arguments) {
    Violations::Entry& entry = violations_.entries[static_cast<std::size_t>(violation)];
    if (entry.count++ == 0) {
      entry.first_example = fmt::format("robot {} at {:.6f} s: {}", history_.robot,
                                        to_seconds(time - *lifecycle_.get_traffic_start()),
                                        fmt::format(format, arguments...));
    }
  }

  void check_losses() {
    for (const auto& [sender, datagram] :
         find_planned_move_losses(history_, lifecycle_, scenario_)) {
      report(Violation::planned_move_loss, datagram->offer_time,
             "a planned move {} a datagram of {} from {}",
             datagram->is_accepted ? "lost" : "needlessly refused",
             scenario_.traffic[datagram->flow].name, describe_process(sender));
    }
    for (const StreamFault& fault : find_gap_count_faults(history_, lifecycle_, scenario_)) {
      report(fault.violation, fault.time, "{}", fault.description);
    }
  }

  void check_delivery(const TakeoverHistory::Delivery& delivery) {
    const auto& [time, receiver, record, is_copy] = delivery;
    const history::DatagramId& id = record.datagram;
    const TakeoverHistory::Datagram* const datagram = history_.find_datagram(id);
    const std::string receiver_name = describe_process(receiver);
    if (!record.is_intact || datagram == nullptr) {
      report(record.is_intact ? Violation::unauthenticated : Violation::corrupt, time,
             "{} received a datagram that nobody offered", receiver_name);
      return;
    }
    const std::string& flow_name = scenario_.traffic[datagram->flow].name;
    if (time - datagram->offer_time > scenario_.get_lifetime(datagram->flow) + clock_error_) {
      report(Violation::late, time, "{} received {} after {:.3f} ms", receiver_name, flow_name,
             to_milliseconds(time - datagram->offer_time));
    }
    const ChannelId channel = scenario::get_channel(scenario_.traffic, datagram->flow);
    std::uint32_t& next_index = next_offer_indices_[{receiver, id.sender, channel}];
    const ProcessId reader =
        is_observing(scenario_, receiver) ? receiver : ProcessId{receiver.role, UINT32_MAX};
    if (!received_.emplace(reader, datagram).second) {
      report(Violation::duplicate, time, "{} received {} twice", receiver_name, flow_name);
    } else if (id.offer_index < next_index) {
      report(Violation::out_of_order, time, "{} received {} after a later datagram of its channel",
             receiver_name, flow_name);
    }
    next_index = std::max(next_index, id.offer_index + 1);
    if (receiver.role == ProcessRole::robot && !is_exempt(channel)) {
      check_exclusion(time, id.sender);
    }
    if (id.sender.role == ProcessRole::gateway && datagram->epoch != 0 &&
        datagram->epoch != record.connection.epoch) {
      report(Violation::outcome_contradiction, time,
             "{} received {} in another epoch than its outcome names", receiver_name, flow_name);
    }
    if (is_copy && datagram->outcome == Outcome::refused) {
      report(Violation::outcome_contradiction, time, "{} observed {}, which was refused",
             receiver_name, flow_name);
    }
    if (receiver.role == ProcessRole::robot && id.sender.role == ProcessRole::operator_station) {
      check_finality(time, id.sender, *datagram);
    }
  }

  [[nodiscard]] bool is_exempt(ChannelId channel) const {
    for (std::size_t flow = 0; flow < scenario_.traffic.size(); ++flow) {
      if (scenario_.traffic[flow].is_lease_exempt &&
          scenario::get_channel(scenario_.traffic, flow) == channel) {
        return true;
      }
    }
    return false;
  }

  /// Returns true if the robot has granted its lease in `span` to an operator that satisfies
  /// `predicate`.
  [[nodiscard]] bool has_grant(TimeSpan span, const auto& predicate) const {
    return std::ranges::any_of(history_.grants, [&](const TakeoverHistory::Grant& grant) {
      return span.contains(grant.time) && grant.operator_index && predicate(*grant.operator_index);
    });
  }

  /// Returns when the robot last granted its lease to `process` before that learned of it.
  [[nodiscard]] TrueTime find_first_grant_time(ProcessId process,
                                               const TakeoverHistory::Session& session) const {
    TrueTime time{};
    for (const TakeoverHistory::Grant& grant : history_.grants) {
      if (grant.operator_index == process.index &&
          grant.time <= session.holding_spans.front().begin) {
        time = grant.time;
      }
    }
    return time;
  }

  /// While the robot obeys `driver`, only a preempted operator may believe that it holds the lease.
  void check_exclusion(TrueTime time, ProcessId driver) {
    const TimeSpan span{time, time + kMaxExpiryNoticeDelay};
    // An operator may notice an expiry and renew the lease within `span`.
    const auto covers_span = [span](TimeSpan holding_span) {
      return holding_span.contains(span.begin) && holding_span.contains(span.end);
    };
    for (const auto& [process, session] : history_.sessions) {
      if (process == driver || std::ranges::none_of(session.holding_spans, covers_span) ||
          lifecycle_.measure_running_time(process, span) < kMaxExpiryNoticeDelay) {
        continue;
      }
      const auto is_supervisor = [this](std::uint32_t index) {
        return scenario_.operators[index].is_supervisor;
      };
      if (is_supervisor(process.index) ||
          !has_grant({find_first_grant_time(process, session), time + Duration{1}},
                     is_supervisor)) {
        report(Violation::second_driver, time, "it obeyed {} while {} held the lease",
               describe_process(driver), describe_process(process));
      }
    }
  }

  /// A command needs a grant, and a takeover never continues after another operator's.
  void check_finality(TrueTime time, ProcessId driver, const TakeoverHistory::Datagram& command) {
    const auto* const session = history_.find_session(driver, command.offer_time);
    if (session == nullptr || !session->is_holder(command.offer_time)) {
      if (scenario_.operators[driver.index].is_supervisor) {
        return;  // A supervisor's first commands precede the answer to its request.
      }
      report(Violation::second_driver, time, "it obeyed {}, which did not hold the lease",
             describe_process(driver));
    }
    const TrueTime start_time = driving_start_times_.try_emplace(session, time).first->second;
    if (has_grant({start_time + Duration{1}, time},
                  [&](std::uint32_t index) { return index != driver.index; })) {
      report(Violation::preemption_undone, time,
             "it obeyed {} again, after another operator had held the lease",
             describe_process(driver));
    }
  }

  /// A takeover ends by itself only if another operator has had the lease.
  void check_end(ProcessId process, const TakeoverHistory::Session& session) {
    if (session.is_abandoned && !session.holding_spans.empty() &&
        !has_grant({find_first_grant_time(process, session), session.end_time},
                   [&](std::uint32_t index) { return index != process.index; })) {
      report(Violation::abandoned_takeover, session.end_time,
             "{} gave up the lease, which no other operator had taken", describe_process(process));
    }
  }

  void check_outcome(ProcessId sender, const TakeoverHistory::Datagram& datagram) {
    const std::string& flow_name = scenario_.traffic[datagram.flow].name;
    if (datagram.outcome_count == 0 && lifecycle_.get_lifetime(sender).is_finished()) {
      report(Violation::missing_outcome, datagram.offer_time, "{} got no outcome for {}",
             describe_process(sender), flow_name);
    }
    if (datagram.outcome_count > 1 || (datagram.is_forwarded && !datagram.is_received) ||
        datagram.outcome == (datagram.is_received ? Outcome::refused : Outcome::delivered)) {
      report(Violation::outcome_contradiction, datagram.offer_time,
             "{} got {} outcomes for {}, the last one {}, and it was {}received",
             describe_process(sender), datagram.outcome_count, flow_name,
             to_string(datagram.outcome), datagram.is_received ? "" : "not ");
    }
  }

  /// The receiver's log decides what `reconcile` reports, also if it has relayed `datagram`.
  void check_log(ProcessId sender, const TakeoverHistory::Datagram& datagram) {
    if (sender.role == ProcessRole::operator_station || datagram.epoch == 0 ||
        datagram.outcome == Outcome::refused) {
      return;
    }
    const auto is_logged = [&](RangeKind kind) {
      const auto log = history_.logs.find({get_peer_role(sender.role), datagram.epoch, kind});
      return log != history_.logs.end() &&
             log->second.count_between(datagram.sequence, datagram.sequence + 1) > 0;
    };
    const bool is_delivered = is_logged(RangeKind::delivered);
    const bool is_forwarded = is_logged(RangeKind::forwarded);
    if ((datagram.is_received ? datagram.is_consumed && is_logged(RangeKind::gap)
                              : is_delivered || is_forwarded) ||
        (datagram.is_forwarded && !is_forwarded) ||
        (datagram.outcome == Outcome::delivered && !is_delivered)) {
      report(Violation::outcome_contradiction, datagram.offer_time,
             "{} from {} was {}received and is {}, but the receiver's log disagrees",
             scenario_.traffic[datagram.flow].name, describe_process(sender),
             datagram.is_received ? "" : "not ", to_string(datagram.outcome));
    }
  }

  const TakeoverHistory& history_;
  const Lifecycle& lifecycle_;
  const scenario::Scenario& scenario_;
  Duration clock_error_;
  Violations violations_;
  /// All processes of a role are one reader, except those that observe.
  std::set<std::pair<ProcessId, const TakeoverHistory::Datagram*>> received_;
  /// By receiver, sender and channel.
  std::map<std::tuple<ProcessId, ProcessId, ChannelId>, std::uint32_t> next_offer_indices_;
  std::map<const TakeoverHistory::Session*, TrueTime> driving_start_times_;
};

}  // namespace

Violations find_takeover_violations(const TakeoverHistory& history, const Lifecycle& lifecycle,
                                    const scenario::Scenario& scenario, Duration clock_error,
                                    bool is_simulated) {
  return TakeoverChecker{history, lifecycle, scenario, clock_error}.find_violations(is_simulated);
}

}  // namespace mpdgram::checker
