#include "core/endpoint/log_batcher.h"

#include <algorithm>
#include <utility>

#include "base/command_range.h"

namespace mpdgram::endpoint {
namespace {

/// For the events that single datagrams cause. Returns true if `record` has extended one of
/// `events`.
bool merge_event(std::vector<EventRecord>& events, const EventRecord& record) {
  const auto commands = decode_settled_commands(record);
  if (!commands && record.kind != EventKind::refusal) {
    return false;
  }
  const auto previous = std::find_if(events.rbegin(), events.rend(), [&](const EventRecord& event) {
    return event.kind == record.kind && event.connection_id == record.connection_id &&
           event.subject == record.subject;
  });
  if (previous == events.rend()) {
    return false;
  }
  if (const auto earlier = decode_settled_commands(*previous);
      commands && earlier && earlier->first_sequence + earlier->count != commands->first_sequence) {
    return false;
  }
  previous->count += record.count;
  return true;
}

}  // namespace

LogBatch& LogBatcher::get_pending_batch(TimePoint now) {
  schedule_commit(now + kCommitInterval);
  return pending_batch_;
}

void LogBatcher::add_refusal(TimePoint now, const RangeRecord& record, RefusalCursor& cursor) {
  LogBatch& batch = get_pending_batch(now);
  if (cursor.batch_id == batch.batch_id) {
    RangeRecord& previous = batch.ranges[cursor.range_index];
    if (previous.connection_id == record.connection_id &&
        previous.refusal_reason == record.refusal_reason &&
        previous.first_send_id + previous.count == record.first_send_id) {
      previous.count += record.count;
      return;
    }
  }
  cursor = {batch.batch_id, batch.ranges.size()};
  batch.ranges.push_back(record);
}

void LogBatcher::add_event(TimePoint now, EventRecord record) {
  record.local_time = now;
  if (auto& events = get_pending_batch(now).events; !merge_event(events, record)) {
    events.push_back(std::move(record));
  }
}

bool LogBatcher::has_records() const {
  return !pending_batch_.opened.empty() || !pending_batch_.ranges.empty() ||
         !pending_batch_.closed.empty() || !pending_batch_.events.empty();
}

bool LogBatcher::take_batch(LogBatch& batch) {
  commit_time_ = kNever;
  if (!has_records()) {
    return false;
  }
  // Swapping reuses the capacity of the caller's previous batch.
  std::swap(batch, pending_batch_);
  pending_batch_.batch_id = batch.batch_id + 1;
  pending_batch_.opened.clear();
  pending_batch_.ranges.clear();
  pending_batch_.closed.clear();
  pending_batch_.events.clear();
  return true;
}

}  // namespace mpdgram::endpoint
