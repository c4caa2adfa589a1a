#pragma once

#include <array>
#include <span>
#include <vector>

#include "runtime/reconcile/finding.h"

namespace mpdgram::reconcile {

/// The records of both ends about a window of the sequence numbers of one direction of one
/// connection. Records may be added in any order.
class DirectionJoin {
 public:
  /// What one or more adjacent records state about `sequences`.
  struct Statement {
    SequenceInterval sequences;
    /// Of a `sent` record: the send identifier less the sequence number, modulo 2^64.
    std::uint64_t send_id_offset = 0;
    LogTime log_time;  ///< Of a `sent` record.
  };

  /// Whatever the receiver logged about `covered` is known to be among the inputs.
  DirectionJoin(SequenceInterval window, std::span<const SequenceInterval> covered);

  /// The receiver closed the connection, and delivered nothing from `first` on.
  void set_first_undelivered(SequenceNumber first) { undelivered_ = {first, log::kSequenceLimit}; }
  /// The part of `sequences` in the window was transmitted, even if it has no `sent` record.
  void add_transmissions(SequenceInterval sequences);
  void discard_coverage() { covered_.clear(); }
  /// Ignores the part of `record` outside the window.
  void add_record(LogTime time, const RangeRecord& record);
  /// Has the effect of add_record with each record of `part`, which has the same window.
  void add_records(const DirectionJoin& part);
  /// Returns a range for every datagram known to be transmitted, in order of sequence number.
  [[nodiscard]] std::vector<ResolvedRange> resolve_ranges() const;

 private:
  static void append_statement(std::vector<Statement>& statements, const Statement& statement);

  SequenceInterval window_;
  std::vector<Statement> covered_;
  std::vector<Statement> transmissions_;
  SequenceInterval undelivered_;
  std::array<std::vector<Statement>, kRangeKindCount> statements_by_kind_;
};

}  // namespace mpdgram::reconcile
