#pragma once

#include <vector>

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "core/path/connection_context.h"

namespace mpdgram::send {

/// Numbers transmitted datagrams, and gives each accepted datagram exactly one outcome and at most
/// one LossHint.
class OutcomeTracker {
 public:
  /// The outcome of a datagram is unknown if no report has covered it after this time.
  static constexpr Duration kReportTimeout = 4s;

  explicit OutcomeTracker(path::ConnectionContext& context, SequenceNumber first_sequence = 0)
      : context_(context),
        first_unresolved_(first_sequence),
        next_sequence_(first_sequence),
        reported_end_(first_sequence) {}

  /// Notes a message that has no sequence number until record_transmission.
  void record_first_fragment(SendId send_id) { partial_messages_.emplace(send_id, false); }
  /// Returns the sequence number of the datagram `send_id`, whose transmission ends at `now`.
  SequenceNumber record_transmission(TimePoint now, SendId send_id, SendToken token = 0);
  /// Refuses an accepted datagram that was never transmitted.
  void record_refusal(SendId send_id, RefusalReason reason, SendToken token = 0);
  /// Emits LossHint events for those of the `count` datagrams from `first_sequence` that were
  /// transmitted recently and have had none.
  void report_loss(SequenceNumber first_sequence, std::uint64_t count);
  /// Likewise for the datagram `send_id`. A partial message has its hint with its sequence number.
  void report_packet_loss(SendId send_id);
  void handle_report(const wire::DeliveryReport& report);
  void handle_timeout(TimePoint now);
  /// Makes every pending outcome unknown. No hint follows.
  void abandon_pending();
  void collect_log_records(LogBatch& batch);

  [[nodiscard]] TimePoint get_next_timeout() const {
    return resolved_run_count_ == runs_.size()
               ? kNever
               : runs_[resolved_run_count_].send_time + kReportTimeout;
  }
  [[nodiscard]] SequenceNumber get_next_sequence() const { return next_sequence_; }
  [[nodiscard]] SequenceNumber get_first_unresolved() const { return first_unresolved_; }
  /// Returns how many datagrams have had a LossHint.
  [[nodiscard]] std::uint64_t get_lost_count() const { return lost_count_; }
  /// Returns true if the receiver has accounted for every transmitted datagram.
  [[nodiscard]] bool is_fully_reported() const { return reported_end_ == next_sequence_; }

  void prefetch_state() const {
    runs_.prefetch_back();
    if (!log_records_.empty()) {
      prefetch_object(log_records_.back());
    }
  }

 private:
  /// Datagrams with consecutive sequence numbers, send identifiers and tokens, sent at about one
  /// time.
  struct Run {
    [[nodiscard]] SequenceNumber get_end() const { return first_sequence + count; }
    [[nodiscard]] SendId get_send_id(SequenceNumber sequence) const {
      return first_send_id + (sequence - first_sequence);
    }
    [[nodiscard]] SendToken get_token(SequenceNumber sequence) const {
      return advance_token(first_token, sequence - first_sequence);
    }

    SequenceNumber first_sequence = 0;
    SendId first_send_id = 0;
    SendToken first_token = 0;
    std::uint64_t count = 0;
    TimePoint send_time;
  };

  void resolve_until(SequenceNumber end, wire::RunKind kind);
  void emit_hint(const Run& run, SequenceNumber sequence);
  void discard_old_runs(TimePoint now);
  void append_log_record(RangeRecord record);

  path::ConnectionContext& context_;
  /// A resolved run remains for kMaxLifetime, because a relay can report a loss after the outcome.
  RingQueue<Run> runs_;
  std::size_t resolved_run_count_ = 0;
  SequenceNumber first_unresolved_;
  SequenceNumber next_sequence_;
  SequenceNumber reported_end_;
  std::uint64_t lost_count_ = 0;
  std::vector<RangeRecord> log_records_;
  boost::container::flat_set<SequenceNumber> hinted_sequences_;
  /// Whether each has lost a fragment.
  boost::container::flat_map<SendId, bool> partial_messages_;
};

}  // namespace mpdgram::send
