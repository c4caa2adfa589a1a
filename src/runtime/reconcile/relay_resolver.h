#pragma once

#include <vector>

#include "runtime/reconcile/reconciler.h"
#include "runtime/reconcile/sequence_set.h"

namespace mpdgram::reconcile {

/// Resolves from the operators' logs those datagrams of robots that a gateway has relayed without
/// learning their outcome.
class RelayResolver {
 public:
  /// `visitor` gets the results, and `log_index` must outlive the object.
  RelayResolver(const SegmentIndex& log_index, FindingVisitor visitor)
      : log_index_(log_index), visitor_(std::move(visitor)) {}

  /// A finding that an operator's log may resolve is passed on later.
  void add_finding(const Finding& finding);
  /// Must follow the last call of add_finding.
  void flush_findings();

 private:
  /// Some datagrams of one leg, and what the operator's log states about them.
  struct LegRecords {
    SequenceSet sequences;
    SequenceSet delivered;
    SequenceSet forwarded;
    SequenceSet undelivered;
  };
  using Legs = std::map<LegKey, LegRecords>;

  /// Returns the ranges that overlap the `sequences` of `sources`, with their gateways' keys.
  [[nodiscard]] std::vector<std::pair<PublicKey, RelayedRange>> read_ranges(
      const Legs& sources) const;
  /// Adds what the operator has logged about the `sequences` of `leg` on the connection `key`.
  void read_receipts(const ConnectionKey& key, LegRecords& leg) const;
  void report_parts(const Finding& finding, const LegRecords& source) const;

  const SegmentIndex& log_index_;
  FindingVisitor visitor_;
  std::vector<Finding> deferred_findings_;
};

}  // namespace mpdgram::reconcile
