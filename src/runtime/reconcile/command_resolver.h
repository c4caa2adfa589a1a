#pragma once

#include <vector>

#include "runtime/reconcile/coverage.h"
#include "runtime/reconcile/reconciler.h"
#include "runtime/reconcile/sequence_set.h"

namespace mpdgram::reconcile {

/// Resolves from the robots' logs those commands of operators that the gateways' logs leave
/// indeterminate, those whose `sent` record is missing, and those that had no outcome when their
/// operator's log ended.
class CommandResolver {
 public:
  /// `visitor` gets the results, and `log_index` must outlive the object.
  CommandResolver(const SegmentIndex& log_index, const Coverage& coverage, FindingVisitor visitor);

  /// Takes a finding from CommandIndex. An indeterminate one is passed on later.
  void add_finding(const Finding& finding);
  /// Must follow the last call of add_finding.
  void finish_findings();

 private:
  struct Settlements {
    SequenceSet delivered;
    SequenceSet forwarded;
    SequenceSet gaps;
  };

  [[nodiscard]] Settlements read_settlements(const SequenceSet& sequences) const;
  /// Reports those of `sequences` that are settled, or are in the range of `finding`.
  void report_findings(const Finding& finding, const SequenceSet& sequences,
                       const Settlements& settlements) const;
  /// Likewise, and then reports what a crashed operator may have sent after those.
  void report_open_end(Finding finding, const SequenceSet& sequences,
                       const Settlements& settlements) const;
  /// Adds a finding for each of `unmatched_sequences_`.
  void add_unmatched_findings();
  void resolve_deferred_findings();

  const SegmentIndex& log_index_;
  FindingVisitor visitor_;
  std::vector<Finding> deferred_findings_;
  /// One for each takeover. Its resolution is `received` if the log may have later outcomes.
  std::vector<Finding> pending_findings_;
  SequenceSet pending_sequences_;    ///< Of those and later commands, unless reported.
  SequenceSet unmatched_sequences_;  ///< Of SegmentIndex::unmatched_commands, unless reported.
  /// The first pending command of each takeover whose operator has crashed.
  std::set<SequenceNumber> crashed_takeovers_;
};

}  // namespace mpdgram::reconcile
