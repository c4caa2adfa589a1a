#include "lab/checker/gap_accounting.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>

#include "lab/checker/path_conditions.h"

namespace mpdgram::checker {
namespace {

/// From a datagram's deadline, or from the end of the last fault, to its gap.
constexpr Duration kReportDuration = std::chrono::seconds{3};
/// The longest lifetime, the longest silence of a connection, and kMaxGapDelay.
constexpr Duration kConnectionReportDuration = kMaxLifetime + kMaxResetDelay + kMaxGapDelay;
/// From the end of a fault until its links work again, including the backoff of a handshake.
constexpr Duration kFaultRecoveryDuration = std::chrono::seconds{3};
/// From a supervisor's request to the answer.
constexpr Duration kMaxPreemptionDuration = std::chrono::milliseconds{500};
/// A subscription starts with a status, which may have been on its way for this long.
constexpr Duration kMaxStatusAge = std::chrono::seconds{2};

/// Returns the spans in which the events of `scenario` may lose packets, in order of their starts.
/// The Lifecycle covers the exit of an operator, which disturbs nobody else.
std::vector<TimeSpan> list_fault_spans(const scenario::Scenario& scenario,
                                       history::TrueTime traffic_start) {
  std::vector<TimeSpan> spans;
  for (const scenario::Event& event : scenario.events) {
    const bool is_exit =
        event.kind == scenario::EventKind::kill || event.kind == scenario::EventKind::drain;
    if (!is_exit || event.gateway || event.robots.begin < scenario.robot_count) {
      spans.push_back({traffic_start + event.at,
                       event.until
                           ? traffic_start + *event.until + event.spread + kFaultRecoveryDuration
                           : history::kEndOfTime});
    }
  }
  std::ranges::sort(spans, {}, &TimeSpan::begin);
  return spans;
}

/// Checks the gaps of one process.
class GapAccountant {
 public:
  GapAccountant(const TakeoverHistory& history, const Lifecycle& lifecycle,
                const scenario::Scenario& scenario, const history::RecordStream& stream)
      : history_(history),
        lifecycle_(lifecycle),
        scenario_(scenario),
        receiver_(stream.get_process()),
        fault_spans_(list_fault_spans(scenario, *lifecycle.get_traffic_start())) {
    stream.visit_records([this](const history::Record& record) { read_record(record); });
    for (const auto& [sender, datagrams] : history.senders) {
      if (sender.role != history::ProcessRole::gateway) {
        add_misses(sender, datagrams);
      } else if (is_robot()) {
        add_gateway_misses(sender, datagrams);
      }
    }
  }

  /// Returns the first Gap that exceeds the misses so far.
  [[nodiscard]] std::optional<StreamFault> find_excess_gap() {
    std::ranges::sort(miss_times_);
    std::uint64_t total_count = 0;
    for (const auto& [time, count] : gap_counts_) {
      const auto miss_count = static_cast<std::uint64_t>(
          std::ranges::upper_bound(miss_times_, time) - miss_times_.begin());
      total_count += count;
      if (total_count > miss_count) {
        return StreamFault{
            Violation::unreported_gap, time,
            fmt::format("{} has gaps for {} datagrams, and has missed only {}",
                        history::describe_process(receiver_), total_count, miss_count)};
      }
    }
    return std::nullopt;
  }

  /// Gives each due miss the earliest unused unit of a Gap, and returns the first without one.
  [[nodiscard]] std::optional<StreamFault> find_unreported_miss() {
    std::ranges::sort(due_misses_, {}, [](const DueMiss& miss) { return miss.span.end; });
    std::map<history::TrueTime, std::uint64_t> unused_counts = gap_counts_;
    for (const auto& [span, sender, flow] : due_misses_) {
      const auto gap = unused_counts.lower_bound(span.begin);
      if (gap == unused_counts.end() || gap->first > span.end) {
        return StreamFault{
            Violation::unreported_gap, span.begin,
            fmt::format("{} missed {} from {}, and its gaps do not count that",
                        history::describe_process(receiver_), scenario_.traffic[flow].name,
                        history::describe_process(sender))};
      }
      if (--gap->second == 0) {
        unused_counts.erase(gap);
      }
    }
    return std::nullopt;
  }

 private:
  struct DueMiss {
    TimeSpan span;  ///< From the offer to the latest time of its Gap.
    history::ProcessId sender;
    std::uint32_t flow = 0;
  };

  [[nodiscard]] bool is_robot() const { return receiver_.role == history::ProcessRole::robot; }

  void read_record(const history::Record& record) {
    if (const auto* gap = std::get_if<history::GapRecord>(&record.detail)) {
      gap_counts_[record.time] += gap->gap.count;
    } else if (const auto* delivery = std::get_if<history::DeliveryRecord>(&record.detail)) {
      received_.insert(history_.find_datagram(delivery->datagram));
    } else if (const auto* reset = std::get_if<history::ResetRecord>(&record.detail)) {
      connection_spans_[reset->connection.epoch].end = record.time;
      if (!reset->is_planned_move && !connected_spans_.empty()) {
        connected_spans_.back().end = std::min(connected_spans_.back().end, record.time);
      }
    } else if (const auto* connected = std::get_if<history::ConnectedRecord>(&record.detail)) {
      connection_spans_[connected->connection.epoch] = {
          record.time, lifecycle_.get_lifetime(receiver_).get_end_time()};
      if (connected_spans_.empty() || connected_spans_.back().end != history::kEndOfTime) {
        connected_spans_.push_back({record.time});
      }
    }
  }

  /// A connection that outlives a loss by kConnectionReportDuration has reported it, in any
  /// network.
  void add_gateway_misses(history::ProcessId sender,
                          std::span<const TakeoverHistory::Datagram> datagrams) {
    for (const TakeoverHistory::Datagram& datagram : datagrams) {
      const TimeSpan span{datagram.offer_time, datagram.offer_time + kConnectionReportDuration};
      if (const auto connection = connection_spans_.find(datagram.epoch);
          connection != connection_spans_.end() && connection->second.contains(span.begin) &&
          connection->second.contains(span.end) && datagram.outcome != Outcome::refused &&
          !received_.contains(&datagram) &&
          lifecycle_.measure_running_time(receiver_, span) == kConnectionReportDuration) {
        due_misses_.push_back({span, sender, datagram.flow});
      }
    }
  }

  void add_misses(history::ProcessId sender, std::span<const TakeoverHistory::Datagram> datagrams) {
    const bool is_command = sender.role == history::ProcessRole::operator_station;
    const bool is_reader = is_observing(scenario_, receiver_) || is_command == is_robot();
    if (!is_reader || sender == receiver_ || connected_spans_.empty()) {
      return;
    }
    history::TrueTime successor_time = history::kEndOfTime;
    for (std::size_t index = datagrams.size(); index-- > 0;) {
      const TakeoverHistory::Datagram& datagram = datagrams[index];
      if (scenario_.traffic[datagram.flow].peer != scenario::TrafficPeer::operator_station ||
          !datagram.is_accepted) {
        continue;
      }
      if (received_.contains(&datagram)) {
        successor_time = datagram.offer_time;
      } else if (datagram.offer_time + kMaxStatusAge >= connected_spans_.front().begin ||
                 (is_command && !datagram.is_received)) {
        // The robot may learn of a lost command, and state it, only after the subscription.
        miss_times_.push_back(datagram.offer_time);
        add_due_miss(sender, datagram, successor_time);
      }
    }
  }

  /// `successor_time` is the offer time of the next datagram of `sender` that was received.
  void add_due_miss(history::ProcessId sender, const TakeoverHistory::Datagram& datagram,
                    history::TrueTime successor_time) {
    if (datagram.outcome_count == 0 || datagram.outcome == Outcome::refused ||
        (!is_robot() && !is_observed(sender, datagram)) || is_lost_in_restart(sender, datagram)) {
      return;
    }
    TimeSpan span = find_report_span(datagram);
    // A later takeover proves that the operator has reached the robot after the earlier one.
    if (is_robot() && successor_time != history::kEndOfTime &&
        history_.find_session(sender, successor_time) !=
            history_.find_session(sender, datagram.offer_time)) {
      span.end = successor_time + kMaxLifetime + kReportDuration;
    } else if (!has_lossless_network(scenario_) ||
               (!(datagram.is_received && sender.role != history::ProcessRole::robot) &&
                !can_report(sender, span))) {
      return;
    }
    const auto covers_span = [span](TimeSpan connected) {
      return connected.contains(span.begin) && connected.contains(span.end);
    };
    if (std::ranges::any_of(connected_spans_, covers_span) &&
        span.end < lifecycle_.get_lifetime(receiver_).get_end_time()) {
      due_misses_.push_back({span, sender, datagram.flow});
    }
  }

  /// Returns true if the lease of `sender` at `time` has ended before the receiver's connection.
  [[nodiscard]] bool has_lease_ended_earlier(history::ProcessId sender,
                                             history::TrueTime time) const {
    history::TrueTime end_time = history::kEndOfTime;
    for (const TakeoverHistory::Grant& grant : history_.grants) {
      if (grant.time < time + kMaxPreemptionDuration) {
        end_time = grant.operator_index == sender.index ? history::kEndOfTime
                                                        : std::min(end_time, grant.time);
      }
    }
    return std::ranges::any_of(connected_spans_, [&](TimeSpan span) {
      return span.contains(time) && end_time < span.begin;
    });
  }

  /// A supervisor's commands reach observers only if it gets the lease.
  [[nodiscard]] bool is_observed(history::ProcessId sender,
                                 const TakeoverHistory::Datagram& datagram) const {
    const auto* const session = history_.find_session(sender, datagram.offer_time);
    return is_observing(scenario_, receiver_) &&
           (sender.role == history::ProcessRole::robot || datagram.is_received ||
            (session != nullptr && !session->holding_spans.empty() &&
             !has_lease_ended_earlier(sender, datagram.offer_time) &&
             session->holding_spans.front().begin < datagram.offer_time + kMaxPreemptionDuration));
  }

  /// Returns true if the takeover of the command `datagram` may have begun with a previous process
  /// of the robot, and the next one has obeyed nobody yet. That cannot know what its predecessor
  /// has received, so one Gap stands for all such commands.
  [[nodiscard]] bool is_lost_in_restart(history::ProcessId sender,
                                        const TakeoverHistory::Datagram& datagram) const {
    const history::ProcessId robot = lifecycle_.find_incarnation(
        history::ProcessRole::robot, history_.robot, datagram.offer_time);
    if (sender.role != history::ProcessRole::operator_station || robot.incarnation == 0) {
      return false;
    }
    const history::TrueTime exit_time =
        lifecycle_.get_lifetime({robot.role, robot.index, robot.incarnation - 1}).get_end_time();
    const auto times = history_.operator_connection_times.find(sender);
    if (times == history_.operator_connection_times.end() ||
        times->second.lower_bound(exit_time) == times->second.upper_bound(datagram.offer_time)) {
      return true;  // The operator had not learned of this process.
    }
    const auto connection = history_.gateway_connections.lower_bound(exit_time);
    const auto* const session = history_.find_session(sender, datagram.offer_time);
    if (session != nullptr && connection != history_.gateway_connections.end() &&
        session->start_time > connection->first + kMaxPreemptionDuration) {
      return false;
    }
    const auto first_command = std::ranges::find_if(history_.deliveries, [&](const auto& delivery) {
      return delivery.receiver == robot && delivery.record.datagram.sender.role == sender.role;
    });
    return first_command == history_.deliveries.end() || datagram.offer_time < first_command->time;
  }

  /// Returns the span from the offer until kReportDuration has passed without a fault.
  [[nodiscard]] TimeSpan find_report_span(const TakeoverHistory::Datagram& datagram) const {
    TimeSpan span{datagram.offer_time,
                  datagram.offer_time + scenario_.get_lifetime(datagram.flow) + kReportDuration};
    for (const TimeSpan fault : fault_spans_) {
      if (fault.begin < span.end && fault.end > span.begin) {
        span.end = fault.end == history::kEndOfTime
                       ? fault.end
                       : std::max(span.end, fault.end + kReportDuration);
      }
    }
    return span;
  }

  /// A sender must outlive `span`, or shut down in order without a fault.
  [[nodiscard]] bool can_report(history::ProcessId sender, TimeSpan span) const {
    const ProcessLifetime& lifetime = lifecycle_.get_lifetime(sender);
    return lifetime.get_end_time() > span.end ||
           (lifetime.is_finished() && std::ranges::none_of(fault_spans_, [&](TimeSpan fault) {
              return fault.begin < lifetime.finish_time && fault.end > span.begin;
            }));
  }

  const TakeoverHistory& history_;
  const Lifecycle& lifecycle_;
  const scenario::Scenario& scenario_;
  history::ProcessId receiver_;
  std::vector<TimeSpan> fault_spans_;
  std::vector<TimeSpan> connected_spans_;  ///< Each ends with a Reset outside a planned move.
  std::map<Epoch, TimeSpan> connection_spans_;
  std::map<history::TrueTime, std::uint64_t> gap_counts_;
  std::set<const TakeoverHistory::Datagram*> received_;
  std::vector<history::TrueTime> miss_times_;  ///< Of the offers.
  std::vector<DueMiss> due_misses_;
};

}  // namespace

std::vector<StreamFault> find_gap_count_faults(const TakeoverHistory& history,
                                               const Lifecycle& lifecycle,
                                               const scenario::Scenario& scenario) {
  std::vector<StreamFault> faults;
  for (const history::RecordStream* stream : history.streams) {
    const history::ProcessRole role = stream->get_process().role;
    if (role != history::ProcessRole::robot && role != history::ProcessRole::operator_station) {
      continue;
    }
    GapAccountant accountant{history, lifecycle, scenario, *stream};
    // A robot cannot tell a lost control message from a datagram of a gateway's application.
    for (auto& fault :
         {accountant.find_unreported_miss(),
          role == history::ProcessRole::robot ? std::nullopt : accountant.find_excess_gap()}) {
      if (fault) {
        faults.push_back(*fault);
      }
    }
  }
  return faults;
}

}  // namespace mpdgram::checker
