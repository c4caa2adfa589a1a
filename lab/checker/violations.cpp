#include "lab/checker/violations.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>

#include "base/duration_math.h"
#include "lab/application/test_application.h"

namespace mpdgram::checker {
namespace {

std::string describe_end(const history::ConnectionKey& key, history::ProcessRole role) {
  return fmt::format("{} end of epoch {} with gateway {}",
                     role == history::ProcessRole::robot ? "robot" : "gateway", key.epoch,
                     key.gateway);
}

/// The documented time after a transmission at which its outcome becomes `unknown`.
constexpr Duration kReportTimeout = std::chrono::seconds{4};

using Position = std::pair<Epoch, SequenceNumber>;

class RobotChecker {
 public:
  RobotChecker(const scenario::Scenario& scenario, Duration clock_error,
               const RobotHistory& history, const Lifecycle& lifecycle,
               std::span<const TimeSpan> outages, Violations& violations)
      : scenario_(scenario),
        clock_error_(clock_error),
        history_(history),
        lifecycle_(lifecycle),
        outages_(outages),
        violations_(violations) {}

  void check_deliveries() {
    std::map<std::pair<history::ProcessRole, std::uint32_t>, std::optional<Position>>
        last_positions;
    for (const Delivery& delivery : history_.deliveries) {
      if (!delivery.record.is_intact) {
        report_delivery(Violation::corrupt, delivery);
      } else if (delivery.datagram == nullptr) {
        report_delivery(Violation::unauthenticated, delivery);
      } else if (delivery.call_time - delivery.datagram->offer_time >
                 get_max_age(*delivery.datagram)) {
        report_delivery(Violation::late, delivery);
      }
      auto& last_position = last_positions[{delivery.receiver.role, delivery.receiver.index}];
      const Position position{delivery.record.connection.epoch, delivery.record.sequence};
      if (position <= last_position) {
        report_delivery(Violation::out_of_order, delivery);
      } else {
        last_position = position;
        ordered_positions_.emplace(delivery.datagram, position);
      }
    }
  }

  /// Requires check_deliveries.
  void check_sender(history::ProcessId process, const SenderHistory& sender) {
    const bool is_finished = lifecycle_.get_lifetime(process).is_finished();
    std::map<ChannelId, Position> channel_positions;
    for (const DatagramHistory& datagram : sender.datagrams) {
      const auto report_datagram = [&](Violation kind, std::uint64_t count,
                                       std::string_view cause) {
        report_violation(kind, count, "the datagram that {} offered at {:.6f} s {}",
                         history::describe_process(process),
                         to_scenario_seconds(datagram.offer_time), cause);
      };
      if (datagram.delivery_count > 1) {
        report_datagram(Violation::duplicate, datagram.delivery_count - 1, "was received again");
      }
      if (const auto entry = ordered_positions_.find(&datagram);
          entry != ordered_positions_.end()) {
        Position& previous =
            channel_positions[scenario::get_channel(scenario_.traffic, datagram.flow)];
        report_datagram(Violation::out_of_order, entry->second < previous ? 1 : 0,
                        "has passed an earlier one of its channel");
        previous = entry->second;
      }
      if (datagram.outcome_count == 0 && is_finished && is_outcome_due(datagram)) {
        report_datagram(Violation::missing_outcome, 1, "has no outcome");
      }
      if (const std::string_view cause = find_contradiction(datagram); !cause.empty()) {
        report_datagram(Violation::outcome_contradiction, 1, cause);
      }
    }
    report_violation(Violation::outcome_contradiction, sender.unmatched_outcome_count,
                     "{} has outcomes for identifiers that send did not return",
                     history::describe_process(process));
  }

  /// Checks that each sequence number sent to the end `role` is received or in exactly one gap.
  void check_gaps(const history::ConnectionKey& key, const ConnectionHistory& connection,
                  history::ProcessRole role) {
    const ConnectionEnd& receiver = connection[role];
    const ConnectionEnd& sender = connection[get_peer_role(role)];
    const auto report_gap = [&](std::uint64_t count, std::string_view cause) {
      report_sequences(Violation::unreported_gap, count, describe_end(key, role), cause);
    };
    report_gap(receiver.gaps.get_repeat_count(), "are in two gaps");
    report_gap(receiver.gaps.count_common(receiver.received), "were received and are in a gap");

    // A killed application may have taken a datagram, but not yet the Gap event that precedes it.
    const SequenceNumber expected_end =
        has_all_events(receiver) ? receiver.accounted.get_end() : receiver.gaps.get_end();
    report_gap(expected_end - receiver.accounted.count_between(0, expected_end),
               "were skipped without a gap");
    const bool is_reset = std::min(receiver.reset_time, sender.reset_time) != history::kEndOfTime;
    if (has_all_events(receiver) && !is_reset && !is_drain_too_short(receiver)) {
      report_gap(sender.sent.get_size() - sender.sent.count_between(0, expected_end),
                 "at the tail were lost without a gap");
    }
    if (has_all_events(receiver)) {
      report_gap(
          receiver.logged_gaps.count_absent_from(receiver.accounted, receiver.logged_gap_end),
          "were logged as a gap without an event");
    }
    if (has_all_events(sender)) {
      // Only its outcome tells the sequence number of a datagram.
      const std::uint64_t count = receiver.gaps.count_absent_from(sender.sent);
      const SequenceNumber sent_end = sender.sent.get_end();
      report_gap(count == 0 ? 0
                            : count - receiver.gaps.count_between(
                                          sent_end, sent_end + count_pending_outcomes(sender)),
                 "are in a gap but were not sent");
    }
  }

  void check_gap_times(const history::ConnectionKey& key, const ConnectionHistory& connection,
                       history::ProcessRole role, const PromiseWindows& promise) {
    const ConnectionEnd& sender = connection[get_peer_role(role)];
    const auto& datagrams = sender.unknown_datagrams;
    for (const auto& [time, gap] : connection[role].gap_events) {
      const auto entry = datagrams.find(gap.first_sequence);
      if (entry == datagrams.end()) {
        continue;
      }
      // After the sender's reset, only a delayed packet can reveal a loss.
      const history::TrueTime start_time = std::max(
          entry->second.offer_time + get_max_age(entry->second),
          find_last_delayed_arrival(connection[role], {sender.reset_time, time + Duration{1}}));
      if (promise.measure_healthy_time({start_time, time}) > kMaxGapDelay) {
        report_sequences(Violation::unreported_gap, gap.count, describe_end(key, role),
                         fmt::format("had no gap until {:.6f} s", to_scenario_seconds(time)));
      }
    }
  }

  /// Checks the durable log of the end `role` against its application and the sender's outcomes.
  void check_log(const history::ConnectionKey& key, const ConnectionHistory& connection,
                 history::ProcessRole role) {
    const ConnectionEnd& receiver = connection[role];
    const ConnectionEnd& sender = connection[get_peer_role(role)];
    const auto report_log = [&](std::uint64_t count, std::string_view cause) {
      report_sequences(Violation::outcome_contradiction, count, describe_end(key, role), cause);
    };
    report_log(sender.acknowledged.count_absent_from(receiver.logged_received),
               "were acknowledged without a durable log record");
    report_log(receiver.received.count_common(receiver.logged_gaps),
               "were received but logged as a gap");
    // A process can be killed between a receive call and the record of its result.
    const SequenceNumber recorded_end =
        has_all_events(receiver) ? receiver.logged_received.get_end() : receiver.received.get_end();
    report_log(receiver.logged_received.count_absent_from(receiver.received, recorded_end),
               "were logged as delivered but not received");
  }

  /// Checks that the end `role` was told of a reset after the other end reset or exited.
  void check_reset(const history::ConnectionKey& key, const ConnectionHistory& connection,
                   history::ProcessRole role) {
    const ConnectionEnd& end = connection[role];
    if (!end.process) {
      return;
    }
    const history::ProcessRole peer_role = get_peer_role(role);
    const history::ProcessId peer = find_process(history_, key, peer_role, lifecycle_);
    const history::TrueTime peer_end_time =
        std::min(connection[peer_role].reset_time, lifecycle_.get_lifetime(peer).get_end_time());
    TimeSpan unaware_span{std::max(peer_end_time, end.connect_time), end.reset_time};
    // No endpoint can notice the end of its peer while that peer's packets still arrive.
    for (const DelayedPacket& packet : history_.delayed_packets) {
      if (find_receiver(packet) == end.process && packet.gateway == key.gateway &&
          packet.transit.begin <= peer_end_time) {
        unaware_span.begin = std::max(unaware_span.begin, packet.transit.end);
      }
    }
    // A timeout waits for the burst of work in which it expires, but for no earlier one.
    const ProcessLifetime& lifetime = lifecycle_.get_lifetime(*end.process);
    unaware_span.end = std::min(unaware_span.end, lifetime.get_end_time());
    Duration delay = lifecycle_.measure_running_time(*end.process, unaware_span);
    for (const TimeSpan& stall : lifetime.stalls) {
      if (unaware_span.contains(stall.begin)) {
        delay =
            std::max(delay, measure_outside({unaware_span.begin, stall.begin}, lifetime.pauses));
      }
    }
    if (delay >= kMaxResetDelay) {
      report_violation(Violation::silent_reset, 1, "the {} had no timely reset after {:.6f} s",
                       describe_end(key, role), to_scenario_seconds(peer_end_time));
    }
  }

  /// Checks that the network saw no sequence number twice, and no more datagrams than were
  /// accepted.
  void check_transmissions(history::ProcessRole role) {
    std::uint64_t unexplained_count = 0;
    for (const auto& [connection_id, sequences] : history_.transmissions[role]) {
      unexplained_count += sequences.get_size();
      report_violation(Violation::resent, sequences.get_repeat_count(),
                       "connection {:016x} transmitted a sequence number twice",
                       static_cast<std::uint64_t>(connection_id));
    }
    for (const auto& [process, sender] : history_.senders) {
      if (process.role == role) {
        const std::uint64_t sent_count =
            sender.datagrams.size() -
            std::ranges::count(sender.datagrams, Outcome::refused, &DatagramHistory::outcome);
        unexplained_count -= std::min(unexplained_count, sent_count);
      }
    }
    report_violation(Violation::resent, unexplained_count,
                     "{} transmitted datagrams exceed those offered and not refused",
                     unexplained_count);
  }

 private:
  /// Returns false if the run ends before the timeout of a datagram that left at its deadline.
  [[nodiscard]] bool is_outcome_due(const DatagramHistory& datagram) const {
    return datagram.offer_time + scenario_.get_lifetime(datagram.flow) + kReportTimeout <
           *lifecycle_.get_traffic_start() + scenario_.duration + application::kDrainDuration;
  }

  /// Returns the datagrams whose outcomes `sender` may still owe when the run ends.
  [[nodiscard]] std::uint64_t count_pending_outcomes(const ConnectionEnd& sender) const {
    if (sender.reset_time != history::kEndOfTime || !history_.senders.contains(*sender.process)) {
      return 0;
    }
    return static_cast<std::uint64_t>(std::ranges::count_if(
        history_.senders.at(*sender.process).datagrams, [this](const DatagramHistory& datagram) {
          return datagram.outcome_count == 0 && !is_outcome_due(datagram);
        }));
  }

  [[nodiscard]] Duration get_max_age(const DatagramHistory& datagram) const {
    return scenario_.get_lifetime(datagram.flow) + clock_error_;
  }

  static std::string_view find_contradiction(const DatagramHistory& datagram) {
    if (datagram.outcome_count > 1) {
      return "has several outcomes";
    }
    if (datagram.delivery_count == 0) {
      return datagram.outcome == Outcome::delivered ? "was acknowledged but not received" : "";
    }
    if (datagram.outcome == Outcome::refused) {
      return "was refused but received";
    }
    if (datagram.outcome_count == 1 && datagram.outcome_sequence != datagram.delivery_sequence) {
      return "has different sequence numbers at the two ends";
    }
    return "";
  }

  /// Returns false if `end` was killed while it may have had events left to poll.
  [[nodiscard]] bool has_all_events(const ConnectionEnd& end) const {
    return end.reset_time != history::kEndOfTime ||
           (end.process && lifecycle_.get_lifetime(*end.process).is_finished());
  }

  [[nodiscard]] history::ProcessId find_receiver(const DelayedPacket& packet) const {
    const bool is_robot = packet.receiver_role == history::ProcessRole::robot;
    return lifecycle_.find_incarnation(
        packet.receiver_role, is_robot ? history_.robot : packet.gateway, packet.transit.end);
  }

  /// Returns time 0 if no delayed packet reached `receiver` in `span`.
  [[nodiscard]] history::TrueTime find_last_delayed_arrival(const ConnectionEnd& receiver,
                                                            TimeSpan span) const {
    history::TrueTime time{};
    for (const DelayedPacket& packet : history_.delayed_packets) {
      if (span.contains(packet.transit.end) && find_receiver(packet) == receiver.process) {
        time = std::max(time, packet.transit.end);
      }
    }
    return time;
  }

  /// Returns whether `receiver` stayed paused into the drain, or old packets kept it from timing
  /// out while an outage or their own delay shows that the sender's last packets cannot have
  /// arrived.
  [[nodiscard]] bool is_drain_too_short(const ConnectionEnd& receiver) const {
    const history::TrueTime finish_time = lifecycle_.get_lifetime(*receiver.process).finish_time;
    const history::TrueTime drain_start = finish_time - application::kDrainDuration;
    const TimeSpan early_drain{drain_start, drain_start + history::kDelayedPacketThreshold};
    if (lifecycle_.measure_running_time(*receiver.process, early_drain) == Duration{}) {
      return true;
    }
    const bool has_outage = std::ranges::any_of(
        outages_, [&](const TimeSpan& outage) { return outage.contains(finish_time); });
    return std::ranges::any_of(history_.delayed_packets, [&](const DelayedPacket& packet) {
      const auto [send_time, arrival_time] = packet.transit;
      const bool is_tail_queued =
          send_time < drain_start + kMaxLifetime && arrival_time >= finish_time;
      return find_receiver(packet) == receiver.process && arrival_time > drain_start &&
             (has_outage || is_tail_queued ||
              arrival_time - send_time >= application::kDrainDuration);
    });
  }

  [[nodiscard]] double to_scenario_seconds(history::TrueTime time) const {
    return to_seconds(time - lifecycle_.get_traffic_start().value());
  }

  template <typename... Arguments>
  void report_violation(Violation kind, std::uint64_t count,
                        fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    Violations::Entry& entry = violations_.entries.at(static_cast<std::size_t>(kind));
    if (count > 0 && entry.count == 0) {
      entry.first_example = fmt::format("robot {}: {}", history_.robot,
                                        fmt::format(format, std::forward<Arguments>(arguments)...));
    }
    entry.count += count;
  }

  void report_sequences(Violation kind, std::uint64_t count, std::string_view end,
                        std::string_view cause) {
    report_violation(kind, count, "at the {}, {} sequence numbers {}", end, count, cause);
  }

  void report_delivery(Violation kind, const Delivery& delivery) {
    const std::string origin =
        delivery.datagram == nullptr
            ? std::string{}
            : fmt::format(", offered at {:.6f} s",
                          to_scenario_seconds(delivery.datagram->offer_time));
    report_violation(kind, 1, "{} received sequence number {} of epoch {} at {:.6f} s{}",
                     history::describe_process(delivery.receiver), delivery.record.sequence,
                     delivery.record.connection.epoch, to_scenario_seconds(delivery.call_time),
                     origin);
  }

  const scenario::Scenario& scenario_;
  Duration clock_error_;
  const RobotHistory& history_;
  const Lifecycle& lifecycle_;
  std::span<const TimeSpan> outages_;
  Violations& violations_;
  /// Of the deliveries that increased the position of their receiver.
  absl::flat_hash_map<const DatagramHistory*, Position> ordered_positions_;
};

}  // namespace

void Violations::merge_with(const Violations& other) {
  for (std::size_t index = 0; index < entries.size(); ++index) {
    if (entries[index].count == 0) {
      entries[index].first_example = other.entries[index].first_example;
    }
    entries[index].count += other.entries[index].count;
  }
}

Violations find_violations(const RobotHistory& history, const Lifecycle& lifecycle,
                           std::span<const TimeSpan> outages, const PromiseWindows* promise,
                           const scenario::Scenario& scenario, Duration clock_error) {
  Violations violations;
  RobotChecker checker{scenario, clock_error, history, lifecycle, outages, violations};
  checker.check_deliveries();
  for (const auto& [process, sender] : history.senders) {
    checker.check_sender(process, sender);
  }
  for (const history::ProcessRole role : kEndpointRoles) {
    for (const auto& [key, connection] : history.connections) {
      checker.check_gaps(key, connection, role);
      if (promise != nullptr) {
        checker.check_gap_times(key, connection, role, *promise);
      }
      checker.check_log(key, connection, role);
      checker.check_reset(key, connection, role);
    }
    checker.check_transmissions(role);
  }
  return violations;
}

}  // namespace mpdgram::checker
