#include "lab/checker/relayed_stream.h"

#include <algorithm>
#include <set>

#include <fmt/format.h>

namespace mpdgram::checker {
namespace {

/// A robot's gap may wait for a request, and an operator's for the end of a move.
constexpr Duration kMaxRelayedGapDelay = std::chrono::seconds{3};

/// Checks the records of one robot's or operator's process, in their order.
class RelayedStreamChecker {
 public:
  RelayedStreamChecker(const TakeoverHistory& history, const scenario::Scenario& scenario,
                       history::ProcessId receiver, std::vector<StreamFault>& faults)
      : history_(history), scenario_(scenario), receiver_(receiver), faults_(faults) {}

  void check_record(const history::Record& record) {
    time_ = record.time;
    std::visit([this](const auto& detail) { this->check_detail(detail); }, record.detail);
  }

 private:
  /// The first datagram of a batch.
  using BatchId = const TakeoverHistory::Datagram*;
  struct Connection {
    bool is_open = true;
    SequenceNumber next_sequence = 0;
    SequenceSet sequences;  ///< Those that were received or are in a gap.
  };

  [[nodiscard]] bool is_operator() const {
    return receiver_.role == history::ProcessRole::operator_station;
  }

  void add_fault(Violation violation, std::string_view text) {
    faults_.push_back(
        {violation, time_, fmt::format("{} {}", history::describe_process(receiver_), text)});
  }

  void check_detail(const auto& /*detail*/) {}

  void check_detail(const history::ConnectedRecord& record) {
    if (is_operator() && connections_.lower_bound(record.connection.epoch) != connections_.end()) {
      add_fault(Violation::event_order, "got Connected for an epoch that is not new");
    }
    if (std::ranges::none_of(connections_,
                             [](const auto& entry) { return entry.second.is_open; })) {
      record_notice();
    }
    connections_[record.connection.epoch] = {};
  }

  void check_detail(const history::ResetRecord& record) {
    const Epoch epoch = record.connection.epoch;
    check_connection(epoch, "a Reset");
    connections_[epoch].is_open = false;
    if (!record.is_planned_move) {
      record_notice();
    } else if (is_operator() && connections_.upper_bound(epoch) == connections_.end()) {
      add_fault(Violation::event_order, "got a planned Reset before the next Connected");
    }
  }

  void check_detail(const history::OutcomeRecord& record) {
    if (record.connection.epoch != 0) {
      check_connection(record.connection.epoch, "an outcome");
    }
  }

  void check_detail(const history::GapRecord& record) {
    check_connection(record.connection.epoch, "a Gap");
    check_numbers(record.connection.epoch, record.gap, is_operator());
    record_notice();
  }

  void check_detail(const history::DeliveryRecord& record) {
    check_connection(record.connection.epoch, "a datagram");
    check_numbers(record.connection.epoch, {record.sequence, 1}, true);
    if (record.connection.epoch <
        (is_operator() ? connections_.rbegin()->first : delivered_epoch_)) {
      add_fault(Violation::out_of_order, "received from an older epoch");
    }
    delivered_epoch_ = record.connection.epoch;
    const TakeoverHistory::Datagram* const datagram = history_.find_datagram(record.datagram);
    if (!record.is_intact || datagram == nullptr) {
      return;
    }
    check_contiguity(*datagram);
    if (record.datagram.sender.role == history::ProcessRole::gateway) {
      return;
    }
    if (record.starts_batch != datagram->starts_batch ||
        record.ends_batch != datagram->ends_batch) {
      add_fault(Violation::wrong_batch_flags, "received other batch flags than were sent");
    }
    check_predecessors(record.datagram, scenario::get_channel(scenario_.traffic, datagram->flow));
  }

  void check_contiguity(const TakeoverHistory::Datagram& datagram) {
    BatchId batch = &datagram;
    while (!batch->starts_batch) {
      --batch;
    }
    const Priority priority = scenario_.traffic[datagram.flow].priority;
    const bool has_started = std::exchange(flow_batches_[datagram.flow], batch) == batch;
    const bool is_adjacent = std::exchange(priority_batches_[priority], batch) == batch;
    if (has_started && !is_adjacent && !datagram.starts_batch) {
      add_fault(Violation::interrupted_batch,
                fmt::format("received a datagram of the same priority inside a batch of flow {}",
                            datagram.flow));
    }
  }

  void check_connection(Epoch epoch, std::string_view subject) {
    if (const auto entry = connections_.find(epoch);
        is_operator() && (entry == connections_.end() || !entry->second.is_open)) {
      add_fault(Violation::event_order, fmt::format("got {} outside its connection", subject));
    }
  }

  /// A robot's endpoint may report a gap after the datagram that follows it.
  void check_numbers(Epoch epoch, const Gap& range, bool must_increase) {
    Connection& connection = connections_[epoch];
    const SequenceNumber end = range.first_sequence + range.count;
    if (connection.sequences.count_between(range.first_sequence, end) > 0 ||
        (must_increase && range.first_sequence < std::exchange(connection.next_sequence, end))) {
      add_fault(Violation::out_of_order, "got a sequence number that is used or does not increase");
    }
    connection.sequences.add_range(range.first_sequence, range.count);
  }

  /// Returns from when the datagrams before `datagram` of `sender` are of the receiver's stream.
  /// Each takeover has its own commands, and only an observer subscribes before its grant.
  [[nodiscard]] history::TrueTime get_stream_start(
      history::ProcessId sender, const TakeoverHistory::Datagram& datagram) const {
    if (sender.role == history::ProcessRole::operator_station) {
      const auto* const session = history_.find_session(sender, datagram.offer_time);
      return session != nullptr ? session->start_time : history::TrueTime::min();
    }
    const auto* const session = history_.find_session(receiver_, time_);
    if (session == nullptr || is_observing(scenario_, receiver_)) {
      return history::TrueTime::min();
    }
    return session->holding_spans.empty() ? time_ : session->holding_spans.front().begin;
  }

  void record_notice() {
    notice_time_ = time_;
    gap_deadline_ = history::kEndOfTime;
  }

  /// Each transmitted datagram that `id` has passed on its channel needs a notice after its offer.
  void check_predecessors(const history::DatagramId& id, ChannelId channel) {
    const auto& datagrams = history_.senders.at(id.sender);
    auto& next_index =
        next_indices_.try_emplace({id.sender, channel}, id.offer_index).first->second;
    const history::TrueTime start_time = get_stream_start(id.sender, datagrams[id.offer_index]);
    for (auto index = next_index; index < id.offer_index; ++index) {
      const TakeoverHistory::Datagram& missed = datagrams[index];
      if (missed.outcome_count > 0 && missed.outcome != Outcome::refused &&
          missed.offer_time > std::max(notice_time_, start_time) &&
          scenario::get_channel(scenario_.traffic, missed.flow) == channel) {
        gap_deadline_ = std::min(gap_deadline_, time_ + kMaxRelayedGapDelay);
      }
    }
    next_index = std::max(next_index, id.offer_index + 1);
    if (time_ >= gap_deadline_) {
      gap_deadline_ = history::kEndOfTime;
      add_fault(Violation::unreported_gap,
                fmt::format("missed a datagram of channel {} without a Gap or a Reset", channel));
    }
  }

  const TakeoverHistory& history_;
  const scenario::Scenario& scenario_;
  history::ProcessId receiver_;
  std::vector<StreamFault>& faults_;
  history::TrueTime time_{};
  std::map<Epoch, Connection> connections_;
  Epoch delivered_epoch_ = 0;
  std::map<std::pair<history::ProcessId, ChannelId>, std::uint32_t> next_indices_;
  /// The batch of the latest datagram of each flow, and of each priority.
  std::map<std::uint32_t, BatchId> flow_batches_;
  std::map<Priority, BatchId> priority_batches_;
  /// Of the latest Gap, or Reset or Connected outside a planned move.
  history::TrueTime notice_time_ = history::TrueTime::min();
  history::TrueTime gap_deadline_ = history::kEndOfTime;
};

}  // namespace

std::vector<StreamFault> find_stream_faults(const TakeoverHistory& history,
                                            const scenario::Scenario& scenario) {
  std::vector<StreamFault> faults;
  for (const history::RecordStream* stream : history.streams) {
    const history::ProcessId process = stream->get_process();
    if (process.role == history::ProcessRole::robot ||
        process.role == history::ProcessRole::operator_station) {
      RelayedStreamChecker checker{history, scenario, process, faults};
      stream->visit_records([&](const history::Record& record) { checker.check_record(record); });
    }
  }
  return faults;
}

}  // namespace mpdgram::checker
