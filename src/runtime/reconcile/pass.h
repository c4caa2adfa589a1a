#pragma once

#include <map>
#include <set>
#include <vector>

#include "runtime/reconcile/command_index.h"
#include "runtime/reconcile/command_resolver.h"
#include "runtime/reconcile/direction_join.h"
#include "runtime/reconcile/pass_plan.h"

namespace mpdgram::reconcile {

/// Joins the records of the windows of one PassPlan.
class Pass {
 public:
  /// Reads and joins on all cores. The result does not depend on their number. The arguments must
  /// outlive the object.
  Pass(const SegmentIndex& log_index, const Coverage& coverage, const PassPlan& plan);

  /// Returns those of the segments that could not be read.
  [[nodiscard]] std::vector<Error> list_errors() const;
  /// Reports in order of connection, sender and sequence number. Commands go to `resolver`.
  void report_findings(const FindingVisitor& report_finding, CommandResolver& resolver) const;

 private:
  struct WindowJoin {
    const Window* window = nullptr;
    std::vector<DirectionJoin> parts;  ///< The records of each segment, until `ranges` is set.
    std::vector<ResolvedRange> ranges;
  };
  struct ConnectionJoins {
    PerRole<std::vector<std::size_t>> window_indexes;  ///< Into `windows_`, by sender.
    std::optional<CommandIndex> commands;
  };
  /// What one segment has about the windows.
  struct SegmentRecords {
    std::size_t segment_index = 0;
    std::optional<Error> error;
    std::map<std::size_t, DirectionJoin> parts;  ///< By index into `windows_`.
    std::set<ConnectionJoins*> connections;
    std::vector<CommandRange> commands;
  };

  struct OpenConnection {
    ConnectionJoins* joins = nullptr;            ///< Null if the connection has no window.
    PerRole<std::vector<DirectionJoin*>> parts;  ///< By sender.
  };

  [[nodiscard]] OpenConnection open_connection(const ConnectionOpenedRecord& record,
                                               SegmentRecords& segment);
  void read_segment(SegmentRecords& segment);
  static void add_commands(const SegmentRecords& records);
  void index_commands();
  void resolve_window(WindowJoin& join, const Coverage& coverage) const;

  const SegmentIndex& log_index_;
  std::vector<WindowJoin> windows_;
  std::map<ConnectionKey, ConnectionJoins> connections_;
  std::vector<SegmentRecords> segments_;
};

}  // namespace mpdgram::reconcile
