#pragma once

#include <boost/icl/interval_set.hpp>

#include "runtime/reconcile/coverage.h"
#include "runtime/reconcile/reconciler.h"

namespace mpdgram::reconcile {

/// Moves the DaemonSendId of each finding to `first_client_send`. Every client counts from 0, so a
/// finding keeps a `first_send_id` only if the logs show that no other client has used it.
class SendIdTranslator {
 public:
  /// `visitor` gets the results.
  SendIdTranslator(const SegmentIndex& log_index, const Coverage& coverage, FindingVisitor visitor);

  void add_finding(const Finding& finding);
  /// Must follow the last call of add_finding.
  void flush_findings();

 private:
  /// Adds a finding without a SendId, which may extend the previous one.
  void merge_finding(const Finding& finding);

  FindingVisitor visitor_;
  std::map<DirectionKey, boost::icl::interval_set<std::uint64_t>> unique_ids_;
  std::optional<Finding> merged_finding_;
};

}  // namespace mpdgram::reconcile
