#pragma once

#include <array>
#include <functional>
#include <vector>

#include "runtime/reconcile/finding.h"

namespace mpdgram::reconcile {

/// The sequence numbers from `first` up to, and not including, `end`.
struct SequenceInterval {
  SequenceNumber first = 0;
  SequenceNumber end = 0;
};

/// The records of both ends about a window of the sequence numbers of one direction of one
/// connection. Records may be added in any order.
class DirectionJoin {
 public:
  using RangeVisitor = std::function<void(const ResolvedRange&)>;

  /// What one or more adjacent records state about `sequences`.
  struct Statement {
    SequenceInterval sequences;
    /// Of a `sent` record: the send identifier less the sequence number, modulo 2^64.
    std::uint64_t send_id_offset = 0;
    log::WallTime log_time;  ///< Of a `sent` record.
  };

  /// Whatever the receiver logged about `covered` is known to be among the inputs.
  DirectionJoin(SequenceInterval window, SequenceInterval covered)
      : window_(window), covered_(covered) {}

  /// Ignores the part of `record` outside the window.
  void add_record(log::WallTime time, const RangeRecord& record);
  /// Calls `visitor` in order of sequence number, once for every datagram known to be transmitted.
  void resolve_ranges(const RangeVisitor& visitor) const;

 private:
  SequenceInterval window_;
  SequenceInterval covered_;
  std::array<std::vector<Statement>, kSequencedKindCount> statements_by_kind_;
};

}  // namespace mpdgram::reconcile
