#pragma once

#include <map>

#include "base/command_range.h"
#include "runtime/reconcile/reconciler.h"

namespace mpdgram::reconcile {

/// Gives the rows of one connection of an operator the epochs and numbers that its applications
/// saw.
class CommandIndex {
 public:
  void add_range(const CommandRange& range) {
    ranges_[range.first_logged_id + range.count] = range;
  }
  /// Passes the parts of `finding` that are in a CommandRange to `command_visitor`, renumbered, and
  /// the others to `visitor`.
  void split_finding(Finding finding, const FindingVisitor& visitor,
                     const FindingVisitor& command_visitor) const;

 private:
  std::map<SendId, CommandRange> ranges_;  ///< By the SendId after the range.
};

}  // namespace mpdgram::reconcile
