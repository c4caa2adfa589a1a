#pragma once

#include <boost/icl/interval_set.hpp>

#include "runtime/reconcile/reconciler.h"

namespace mpdgram::reconcile {

/// Replaces the DaemonSendId of each finding with the SendId that the client's send returned. Every
/// client counts from 0, so a finding gets none if another client could take it for its own.
class SendIdTranslator {
 public:
  /// `visitor` gets the results.
  SendIdTranslator(const SegmentIndex& log_index, FindingVisitor visitor);

  void add_finding(const Finding& finding);
  /// Must follow the last call of add_finding.
  void flush_findings();

 private:
  /// Returns the direction within which a SendId must be unique. For an operator, that stands for
  /// all of its connections, because its takeovers can share an epoch.
  [[nodiscard]] DirectionKey get_scope(const DirectionKey& direction) const;
  /// Adds a finding without a SendId, which may extend the previous one.
  void merge_finding(const Finding& finding);

  FindingVisitor visitor_;
  std::set<PublicKey> operator_keys_;
  std::map<DirectionKey, boost::icl::interval_set<std::uint64_t>> ambiguous_ids_;  ///< By scope.
  std::optional<Finding> merged_finding_;
};

}  // namespace mpdgram::reconcile
