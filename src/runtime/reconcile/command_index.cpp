#include "runtime/reconcile/command_index.h"

#include <algorithm>

namespace mpdgram::reconcile {

void CommandIndex::split_finding(Finding finding, const FindingVisitor& visitor,
                                 const FindingVisitor& command_visitor) const {
  ResolvedRange& rest = finding.range;
  while (rest.count > 0) {
    const auto next = rest.first_send_id ? ranges_.upper_bound(*rest.first_send_id) : ranges_.end();
    if (!rest.first_send_id || next == ranges_.end()) {
      visitor(finding);
      return;
    }
    const SendId send_id = *rest.first_send_id;
    const CommandRange& commands = next->second;
    const bool is_command = commands.first_logged_id <= send_id;
    Finding part = finding;
    part.range.count = std::min<std::uint64_t>(
        rest.count, (is_command ? next->first : commands.first_logged_id) - send_id);
    if (is_command) {
      part.connection.epoch = commands.epoch;
      part.range.first_sequence = commands.first_sequence + (send_id - commands.first_logged_id);
      // The confirmation came after a Reset had made the application's outcome unknown.
      if (part.range.resolution == Resolution::confirmed) {
        part.range.resolution = Resolution::delivered;
      }
    }
    (is_command ? command_visitor : visitor)(part);
    rest.first_sequence += part.range.count;
    rest.first_send_id = send_id + part.range.count;
    rest.count -= part.range.count;
  }
}

}  // namespace mpdgram::reconcile
