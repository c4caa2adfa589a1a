#include "lab/history/log_tap.h"

#include <limits>

namespace mpdgram::history {

void LogTap::observe_batch(const LogBatch& batch) {
  for (const ConnectionOpenedRecord& opened : batch.opened) {
    const auto robot = key_index_.find(opened.robot_key);
    const auto gateway = key_index_.find(opened.gateway_key);
    if (robot != key_index_.end() && gateway != key_index_.end()) {
      connections_[opened.connection_id] = {robot->second, {opened.epoch, gateway->second}};
    }
  }
  for (const RangeRecord& range : batch.ranges) {
    if (range.kind != RangeKind::sent && range.kind != RangeKind::refused) {
      record_range(range);
    }
  }
  for (const ConnectionClosedRecord& closed : batch.closed) {
    const SequenceNumber first_sequence = closed.first_undelivered_sequence;
    record_range({.connection_id = closed.connection_id,
                  .kind = RangeKind::gap,
                  .first_sequence = first_sequence,
                  .count = std::numeric_limits<SequenceNumber>::max() - first_sequence});
    connections_.erase(closed.connection_id);
  }
}

void LogTap::record_range(const RangeRecord& range) {
  if (const auto entry = connections_.find(range.connection_id); entry != connections_.end()) {
    const auto& [robot, key] = entry->second;
    recorder_.append_record(
        {{}, robot, LogRangeRecord{key, range.kind, range.first_sequence, range.count}});
  }
}

}  // namespace mpdgram::history
