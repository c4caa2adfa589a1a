#include "lab/checker/robot_history.h"

#include <algorithm>

#include "base/error.h"

namespace mpdgram::checker {
namespace {

/// Adds the records of one stream to a RobotHistory.
class StreamReader {
 public:
  StreamReader(RobotHistory& history, history::ProcessId process, std::size_t flow_count)
      : history_(history), process_(process), flow_count_(flow_count) {}

  void read_record(const history::Record& record) {
    std::visit([&](const auto& detail) { read_detail(record.time, detail); }, record.detail);
  }
  [[nodiscard]] bool is_valid() const { return is_valid_; }

 private:
  /// Maps the send identifiers of one batch to its datagrams.
  struct SendCall {
    SendId end_send_id = 0;
    history::OfferRecord batch;
  };

  ConnectionEnd& get_end(const history::ConnectionKey& key) {
    return history_.connections[key][process_.role];
  }

  void read_detail(history::TrueTime time, const history::OfferRecord& batch) {
    SenderHistory& sender = history_.senders[process_];
    if (batch.flow >= flow_count_ || batch.first_offer_index != sender.datagrams.size() ||
        batch.count > kMaxOfferSize) {
      is_valid_ = false;
      return;
    }
    sender.offers.push_back({time, batch});
    sender.datagrams.insert(sender.datagrams.end(), batch.count,
                            {.offer_time = time, .flow = batch.flow});
  }

  void read_detail(history::TrueTime time, const history::SendResultRecord& result) {
    const SenderHistory& sender = history_.senders[process_];
    if (sender.offers.size() != send_calls_.size() + 1) {
      is_valid_ = false;
      return;
    }
    const history::OfferRecord& batch = sender.offers.back().batch;
    send_calls_.push_back({result.first_send_id + batch.count, batch});
    if (result.is_refused) {
      apply_outcome(time,
                    {result.first_send_id, batch.count, Outcome::refused, 0, result.refusal_reason},
                    send_calls_.back());
    }
  }

  void read_detail(history::TrueTime time, const history::OutcomeRecord& record) {
    const OutcomeReport& report = record.report;
    std::uint64_t matched_count = 0;
    for (auto call = std::ranges::upper_bound(send_calls_, report.first_send_id, {},
                                              &SendCall::end_send_id);
         call != send_calls_.end() && matched_count < report.count; ++call) {
      matched_count += apply_outcome(time, report, *call, record.connection);
    }
    history_.senders[process_].unmatched_outcome_count +=
        report.count - std::min(report.count, matched_count);
    if (report.outcome != Outcome::refused) {
      get_end(record.connection).sent.add_range(report.first_sequence, report.count);
    }
    if (report.outcome == Outcome::delivered) {
      get_end(record.connection).acknowledged.add_range(report.first_sequence, report.count);
    }
  }

  /// Returns how many datagrams of `call` are in `report`.
  std::uint64_t apply_outcome(history::TrueTime time, const OutcomeReport& report,
                              const SendCall& call, const history::ConnectionKey& connection = {}) {
    SenderHistory& sender = history_.senders[process_];
    const SendId call_start = call.end_send_id - call.batch.count;
    const SendId first = std::max(call_start, report.first_send_id);
    const SendId end = std::min(call.end_send_id, report.first_send_id + report.count);
    for (SendId id = first; id < end; ++id) {
      DatagramHistory& datagram =
          sender.datagrams[call.batch.first_offer_index + (id - call_start)];
      ++datagram.outcome_count;
      datagram.outcome = report.outcome;
      datagram.outcome_time = time;
      datagram.refusal_reason = report.refusal_reason;
      datagram.outcome_sequence = report.first_sequence + (id - report.first_send_id);
      if (report.outcome == Outcome::unknown) {
        get_end(connection).unknown_datagrams[datagram.outcome_sequence] = datagram;
      }
    }
    return end - std::min(first, end);
  }

  void read_detail(history::TrueTime time, const history::DeliveryRecord& record) {
    history_.deliveries.push_back({time, process_, record});
    ConnectionEnd& end = get_end(record.connection);
    end.received.add_range(record.sequence, 1);
    end.accounted.add_range(record.sequence, 1);
  }

  void read_detail(history::TrueTime time, const history::GapRecord& record) {
    ConnectionEnd& end = get_end(record.connection);
    end.gap_events.push_back({time, record.gap});
    end.gaps.add_range(record.gap.first_sequence, record.gap.count);
    end.accounted.add_range(record.gap.first_sequence, record.gap.count);
  }

  void read_detail(history::TrueTime time, const history::ConnectedRecord& record) {
    ConnectionEnd& end = get_end(record.connection);
    end.process = process_;
    end.connect_time = time;
  }

  void read_detail(history::TrueTime time, const history::ResetRecord& record) {
    ConnectionEnd& end = get_end(record.connection);
    end.reset_time = time;
    end.reset_reason = record.reason;
  }

  void read_detail(history::TrueTime time, const history::PathTableRecord& record) {
    get_end(record.connection).path_tables.push_back({time, record.digest});
  }

  void read_detail(history::TrueTime /*time*/, const history::LogRangeRecord& record) {
    ConnectionEnd& end = get_end(record.connection);
    if (record.kind == RangeKind::delivered) {
      end.logged_received.add_range(record.first_sequence, record.count);
    } else if (record.kind == RangeKind::gap) {
      end.logged_gaps.add_range(record.first_sequence, record.count);
      if (const SequenceNumber gap_end = record.first_sequence + record.count;
          gap_end != ~std::uint64_t{0}) {
        end.logged_gap_end = std::max(end.logged_gap_end, gap_end);
      }
    } else if (record.kind == RangeKind::acknowledged) {
      end.acknowledged.add_range(record.first_sequence, record.count);
    }
  }

  void read_detail(history::TrueTime /*time*/, const history::TransmissionRecord& record) {
    history_.transmissions[record.sender_role][record.connection_id].add_range(
        record.first_sequence, record.count);
  }

  void read_detail(history::TrueTime /*time*/, const history::SkippedOfferRecord& record) {
    history_.skipped_offer_count += record.count;
  }

  void read_detail(history::TrueTime time, const history::DelayedPacketRecord& record) {
    history_.delayed_packets.push_back(
        {record.receiver_role, record.gateway, {time - record.transit_time, time}});
  }

  /// find_missing_writable_events reads these.
  void read_detail(history::TrueTime /*time*/, const history::WritableRecord& /*record*/) {}

  /// The remaining record types describe no robot.
  void read_detail(history::TrueTime /*time*/, const auto& /*record*/) { is_valid_ = false; }

  static constexpr std::uint32_t kMaxOfferSize = 1U << 16U;

  RobotHistory& history_;
  history::ProcessId process_;
  std::size_t flow_count_;
  std::vector<SendCall> send_calls_;
  bool is_valid_ = true;
};

/// Returns the datagram in `delivery` if the other end of its connection offered it, or null.
DatagramHistory* find_offered_datagram(RobotHistory& history, const Delivery& delivery) {
  const history::DatagramId& id = delivery.record.datagram;
  const ConnectionHistory& connection = history.connections.at(delivery.record.connection);
  const auto sender = history.senders.find(id.sender);
  const bool is_offered = delivery.record.is_intact && id.robot == history.robot &&
                          connection[get_peer_role(delivery.receiver.role)].process == id.sender &&
                          sender != history.senders.end() &&
                          id.offer_index < sender->second.datagrams.size();
  return is_offered ? &sender->second.datagrams[id.offer_index] : nullptr;
}

}  // namespace

Result<RobotHistory> read_robot_history(std::uint32_t robot,
                                        std::vector<const history::RecordStream*> streams,
                                        std::size_t flow_count) {
  RobotHistory history{.robot = robot};
  std::ranges::stable_sort(streams, {}, &history::RecordStream::get_process);
  for (const history::RecordStream* stream : streams) {
    StreamReader reader{history, stream->get_process(), flow_count};
    stream->visit_records([&](const history::Record& record) { reader.read_record(record); });
    if (!reader.is_valid()) {
      return make_error("the records of robot {} are repeated or from another scenario", robot);
    }
  }
  for (Delivery& delivery : history.deliveries) {
    DatagramHistory* datagram = find_offered_datagram(history, delivery);
    delivery.datagram = datagram;
    if (datagram != nullptr && ++datagram->delivery_count == 1) {
      datagram->delivery_time = delivery.call_time + delivery.record.call_duration;
      datagram->delivery_sequence = delivery.record.sequence;
    }
  }
  return history;
}

history::ProcessId find_process(const RobotHistory& history, const history::ConnectionKey& key,
                                history::ProcessRole role, const Lifecycle& lifecycle) {
  const ConnectionHistory& connection = history.connections.at(key);
  const std::uint32_t index = role == history::ProcessRole::robot ? history.robot : key.gateway;
  return connection[role].process.value_or(
      lifecycle.find_incarnation(role, index, connection[get_peer_role(role)].connect_time));
}

}  // namespace mpdgram::checker
