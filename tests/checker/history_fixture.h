#pragma once

#include <map>

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

#include "lab/checker/report.h"

namespace mpdgram::checker {

using namespace std::chrono_literals;
using Json = nlohmann::ordered_json;

inline constexpr history::ProcessId kRobot{history::ProcessRole::robot, 0, 0};
inline constexpr history::ProcessId kGateway{history::ProcessRole::gateway, 0, 0};
inline constexpr history::ProcessId kSecondGateway{history::ProcessRole::gateway, 1, 0};
inline constexpr history::ConnectionKey kConnection{1, 0};
inline constexpr history::ConnectionKey kSecondConnection{2, 1};

/// Builds a synthetic history of one robot. Traffic starts at true time 0, with kConnection open.
class HistoryFixture : public testing::Test {
 public:
  HistoryFixture() {
    scenario.duration = 10s;
    scenario.gateway_count = 2;
    scenario.paths = {{.name = "lte", .robots = {0, 1}}};
    scenario.traffic = {{.name = "video", .robots = {0, 1}}, {.name = "control", .robots = {0, 1}}};
    add_record(kRobot, 0s, history::TrafficStartRecord{}, history::kNoRobot);
    open_connection(0s);
  }

  void add_record(history::ProcessId process, history::TrueTime time,
                  const history::RecordDetail& detail, std::uint32_t robot = 0) {
    if (!recorders_.contains(process)) {
      recorders_[process] = &history_.add_recorder(process);
    }
    recorders_[process]->append_record({time, robot, detail});
  }

  void open_connection(history::TrueTime time) {
    add_record(sender, time, history::ConnectedRecord{connection});
    add_record(receiver, time, history::ConnectedRecord{connection});
  }

  void add_transition(history::ProcessId process, history::TrueTime time,
                      history::Transition transition) {
    add_record({}, time, history::LifecycleRecord{process, transition}, history::kNoRobot);
    is_stopped_[process] = transition != history::Transition::resumed;
  }

  /// Returns the index of the first datagram, which is also its send identifier.
  std::uint32_t offer_batch(history::TrueTime time, std::uint32_t count = 1,
                            bool is_refused = false) {
    const std::uint32_t index = offered_counts_[sender];
    offered_counts_[sender] += count;
    add_record(sender, time, history::OfferRecord{flow, count, index});
    add_record(sender, time, history::SendResultRecord{index, is_refused});
    if (is_refused && emits_writable) {
      add_record(sender, time, history::WritableRecord{});
    }
    return index;
  }

  // In these steps, a datagram's sequence number equals its `index`.
  void transmit_datagram(std::uint32_t index) {
    add_record({}, 0s,
               history::TransmissionRecord{
                   sender.role, ConnectionId{std::uint64_t{connection.epoch}}, index, 1});
  }
  void receive_datagram(std::uint32_t index, history::TrueTime time) {
    add_record(receiver, time,
               history::DeliveryRecord{connection, index, 0s, true, {sender, 0, index}});
  }
  void log_datagram(std::uint32_t index, RangeKind kind) {
    add_record(receiver, 0s, history::LogRangeRecord{connection, kind, index, 1});
  }
  /// By default the gap is reported as early as possible.
  void report_gap(std::uint32_t index, history::TrueTime time = {}) {
    add_record(receiver, time, history::GapRecord{connection, {index, 1}});
  }
  void report_outcome(std::uint32_t index, Outcome outcome) {
    add_record(sender, 10s, history::OutcomeRecord{connection, {index, 1, outcome, index}});
  }

  /// Adds every correct step that follows the offer of a datagram that arrives at `time`.
  void complete_delivery(std::uint32_t index, history::TrueTime time) {
    transmit_datagram(index);
    receive_datagram(index, time);
    log_datagram(index, RangeKind::delivered);
    report_outcome(index, Outcome::delivered);
  }

  /// Adds every correct step that follows the offer of a datagram that the network drops.
  void complete_loss(std::uint32_t index) {
    transmit_datagram(index);
    report_gap(index);
    log_datagram(index, RangeKind::gap);
    report_outcome(index, Outcome::unknown);
  }

  /// Finishes the running processes at 15 s, and returns the report.
  Json finish_run() {
    for (const history::ProcessId process : {kRobot, kGateway, kSecondGateway}) {
      if (!is_stopped_[process]) {
        add_transition(process, 15s, history::Transition::finished);
      }
    }
    return make_report(scenario, history_, {}, options).value();
  }

  scenario::Scenario scenario;
  ReportOptions options;
  history::ProcessId sender = kRobot;
  history::ProcessId receiver = kGateway;
  history::ConnectionKey connection = kConnection;
  std::uint32_t flow = 0;
  bool emits_writable = true;  ///< Whether a Writable event follows each refused offer.

 private:
  history::History history_;
  std::map<history::ProcessId, history::Recorder*> recorders_;
  std::map<history::ProcessId, std::uint32_t> offered_counts_;
  std::map<history::ProcessId, bool> is_stopped_;
};

}  // namespace mpdgram::checker
