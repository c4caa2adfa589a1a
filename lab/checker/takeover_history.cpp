#include "lab/checker/takeover_history.h"

#include <algorithm>

namespace mpdgram::checker {
namespace {

/// Adds the records of one stream to a TakeoverHistory.
class TakeoverReader {
 public:
  TakeoverReader(TakeoverHistory& history, history::ProcessId process)
      : history_(history), process_(process) {}

  void read_record(const history::Record& record) {
    std::visit([&](const auto& detail) { read_detail(record.time, detail); }, record.detail);
  }

 private:
  void read_detail(history::TrueTime /*time*/, const auto& /*detail*/) {}

  void read_detail(history::TrueTime time, const history::OfferRecord& offer) {
    auto& datagrams = history_.senders[process_];
    for (std::uint32_t index = 0; index < offer.count; ++index) {
      datagrams.push_back({.offer_time = time,
                           .flow = offer.flow,
                           .starts_batch = index == 0,
                           .ends_batch = index + 1 == offer.count});
    }
    latest_offer_ = offer;
  }

  void read_detail(history::TrueTime time, const history::SendResultRecord& result) {
    if (result.is_refused) {
      for (auto& datagram : std::span{history_.senders[process_]}.last(latest_offer_.count)) {
        datagram.is_accepted = false;
      }
      read_detail(
          time, history::OutcomeRecord{.report = {.count = latest_offer_.count,
                                                  .outcome = Outcome::refused,
                                                  .refusal_reason = result.refusal_reason,
                                                  .first_token = latest_offer_.get_first_token()}});
    }
  }

  void read_detail(history::TrueTime time, const history::OutcomeRecord& record) {
    const OutcomeReport& report = record.report;
    for (std::uint64_t index = 0; report.first_token != 0 && index < report.count; ++index) {
      auto& datagram = history_.senders[process_].at(report.first_token - 1 + index);
      ++datagram.outcome_count;
      datagram.outcome = report.outcome;
      datagram.is_forwarded = report.is_forwarded;
      datagram.outcome_time = time;
      datagram.epoch = record.connection.epoch;
      datagram.sequence = report.first_sequence + index;
      datagram.refusal_reason = report.refusal_reason;
    }
  }

  void read_detail(history::TrueTime time, const history::DeliveryRecord& record) {
    history_.deliveries.push_back({time, process_, record});
  }

  void read_detail(history::TrueTime time, const history::ConnectedRecord& record) {
    if (process_.role == history::ProcessRole::robot &&
        std::exchange(open_connection_, record.connection)) {
      history_.planned_move_times.push_back(time);
    } else if (process_.role == history::ProcessRole::gateway) {
      history_.gateway_connections[time] = process_;
    } else if (process_.role == history::ProcessRole::operator_station) {
      history_.operator_connection_times[process_].insert(time);
    }
  }

  void read_detail(history::TrueTime /*time*/, const history::LogRangeRecord& record) {
    history_.logs[{process_.role, record.connection.epoch, record.kind}].add_range(
        record.first_sequence, record.count);
  }

  void read_detail(history::TrueTime time, const history::ResetRecord& record) {
    if (process_.role != history::ProcessRole::gateway && !record.is_planned_move) {
      history_.unplanned_reset_times.push_back(time);
    }
    if (open_connection_ == record.connection) {
      open_connection_.reset();
    }
  }

  void read_detail(history::TrueTime time, const history::LeaseRecord& record) {
    const bool is_held = record.state == history::LeaseState::held;
    if (process_.role == history::ProcessRole::robot) {
      history_.grants.push_back(
          {time, is_held ? std::optional{record.operator_index} : std::nullopt});
      return;
    }
    const bool is_end = record.state >= history::LeaseState::released;
    if (session_ == nullptr) {
      session_ = &history_.sessions.emplace(process_, TakeoverHistory::Session{})->second;
    } else if (session_->end_time != history::kEndOfTime && is_end) {
      return;
    } else if (session_->end_time != history::kEndOfTime) {
      session_ = &history_.sessions.emplace(process_, TakeoverHistory::Session{time})->second;
    }
    TakeoverHistory::Session& session = *session_;
    if (is_held) {
      session.holding_spans.push_back({time});
    } else if (!session.holding_spans.empty()) {
      session.holding_spans.back().end = std::min(session.holding_spans.back().end, time);
    }
    if (is_end) {
      session.end_time = time;
      session.is_abandoned = record.state == history::LeaseState::abandoned;
    }
  }

  TakeoverHistory& history_;
  history::ProcessId process_;
  history::OfferRecord latest_offer_;
  TakeoverHistory::Session* session_ = nullptr;
  std::optional<history::ConnectionKey> open_connection_;
};

}  // namespace

bool TakeoverHistory::Session::is_holder(history::TrueTime time) const {
  return std::ranges::any_of(
      holding_spans, [time](TimeSpan span) { return span.contains(time) || span.end == time; });
}

const TakeoverHistory::Datagram* TakeoverHistory::find_datagram(
    const history::DatagramId& id) const {
  const auto sender = senders.find(id.sender);
  return id.robot == robot && sender != senders.end() && id.offer_index < sender->second.size()
             ? &sender->second[id.offer_index]
             : nullptr;
}

const TakeoverHistory::Session* TakeoverHistory::find_session(history::ProcessId process,
                                                              history::TrueTime time) const {
  const Session* session = nullptr;
  for (auto [entry, end] = sessions.equal_range(process); entry != end; ++entry) {
    session = entry->second.start_time <= time ? &entry->second : session;
  }
  return session;
}

bool is_observing(const scenario::Scenario& scenario, history::ProcessId process) {
  return process.role == history::ProcessRole::operator_station &&
         scenario.operators[process.index].is_observing;
}

TakeoverHistory read_takeover_history(std::uint32_t robot,
                                      std::span<const history::RecordStream* const> streams,
                                      const scenario::Scenario& scenario) {
  TakeoverHistory history{robot, {streams.begin(), streams.end()}};
  for (const history::RecordStream* stream : streams) {
    TakeoverReader reader{history, stream->get_process()};
    stream->visit_records([&](const history::Record& record) { reader.read_record(record); });
  }
  std::ranges::stable_sort(history.deliveries, {}, &TakeoverHistory::Delivery::time);
  std::ranges::stable_sort(history.grants, {}, &TakeoverHistory::Grant::time);
  for (TakeoverHistory::Delivery& delivery : history.deliveries) {
    const history::DatagramId& id = delivery.record.datagram;
    const bool may_be_copy = is_observing(scenario, delivery.receiver);
    delivery.is_copy = may_be_copy && (scenario.operators[delivery.receiver.index].is_observer ||
                                       id.sender.role == history::ProcessRole::operator_station);
    if (delivery.record.is_intact && !delivery.is_copy && history.find_datagram(id) != nullptr) {
      TakeoverHistory::Datagram& datagram = history.senders[id.sender][id.offer_index];
      datagram.is_received = true;
      datagram.is_consumed |= !may_be_copy;
    }
  }
  return history;
}

}  // namespace mpdgram::checker
