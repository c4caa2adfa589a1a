#pragma once

#include <optional>

#include "base/disposition.h"
#include "base/duration_math.h"
#include "base/log_record.h"
#include "base/ring_queue.h"
#include "core/wire/transfer_options.h"

namespace mpdgram::receive {

/// Follows each received sequence number from its delivery or gap into the log, and from the
/// durable log into the reports to the sender, which repeat until they are acknowledged.
class DeliveryLedger {
 public:
  /// Records the next `count` sequence numbers.
  void append_range(std::uint64_t count, bool is_delivered);
  /// Reserves the next `count` sequence numbers. Later ranges reach the log after settle_range.
  void append_unsettled(std::uint64_t count);
  /// Records the range from append_unsettled that contains `sequence`.
  void settle_range(SequenceNumber sequence, Disposition disposition);
  void collect_log_records(ConnectionId connection_id, LogBatch& batch);
  void handle_log_commit(std::uint64_t batch_id, bool is_durable);
  /// Leaves `report` empty unless one is due.
  void fill_report(TimePoint now, wire::DeliveryReport& report);
  /// Stops reporting the sequence numbers before `end`.
  void handle_acknowledgement(SequenceNumber end);

  [[nodiscard]] SequenceNumber get_end() const { return end_; }
  [[nodiscard]] bool has_unsettled_ranges() const { return !waiting_.empty(); }
  [[nodiscard]] bool has_unacknowledged_ranges() const {
    return !runs_.empty() || has_unsettled_ranges();
  }

  void prefetch_state() const {
    runs_.prefetch_back();
    waiting_.prefetch_back();
  }

 private:
  struct Run {
    SequenceNumber first_sequence = 0;
    std::uint64_t count = 0;
    std::uint64_t batch_id = 0;
    Disposition disposition = Disposition::dropped;
  };
  struct WaitingRange {
    SequenceNumber first_sequence = 0;
    std::uint64_t count = 0;
    std::optional<Disposition> disposition;
  };

  void append_run(const WaitingRange& range);
  void remove_oldest();

  /// In order: durable runs, runs that are being committed, and runs that the log has not seen.
  RingQueue<Run> runs_;
  /// The ranges after `runs_`. The first one is unsettled.
  RingQueue<WaitingRange> waiting_;
  std::size_t durable_count_ = 0;
  std::size_t collected_count_ = 0;
  SequenceNumber end_ = 0;
  TimePoint next_report_time_ = kDistantPast;
  bool is_report_full_ = false;  ///< The latest report has omitted durable runs.
};

}  // namespace mpdgram::receive
