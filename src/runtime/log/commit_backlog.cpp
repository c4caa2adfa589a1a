#include "runtime/log/commit_backlog.h"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "base/command_range.h"
#include "base/logged_send_id.h"

namespace mpdgram::log {
namespace {

void move_records(LogBatch& source, LogBatch& target) {
  target.batch_id = std::max(target.batch_id, source.batch_id);
  std::ranges::move(source.opened, std::back_inserter(target.opened));
  target.ranges.insert(target.ranges.end(), source.ranges.begin(), source.ranges.end());
  target.closed.insert(target.closed.end(), source.closed.begin(), source.closed.end());
  std::ranges::move(source.events, std::back_inserter(target.events));
  clear_records(source);
}

/// Returns the number of records that it has removed.
std::size_t merge_sent_records(std::vector<RangeRecord>& records) {
  std::vector<RangeRecord> merged;
  for (const RangeRecord& record : records) {
    RangeRecord* const last = merged.empty() ? nullptr : &merged.back();
    if (last != nullptr && last->kind == RangeKind::sent && record.kind == RangeKind::sent &&
        last->connection_id == record.connection_id &&
        last->first_sequence + last->count == record.first_sequence &&
        decode_logged_send_id(record.first_send_id)) {
      last->first_send_id = encode_logged_send_id({DaemonSendId::kUnknownClient});
      last->count += record.count;
    } else {
      merged.push_back(record);
    }
  }
  records.swap(merged);
  return merged.size() - records.size();
}

}  // namespace

void retain_command_ranges(std::vector<EventRecord>& events) {
  std::erase_if(events, [](const EventRecord& record) { return !decode_command_range(record); });
  if (events.size() > kMaxRetainedCommandRangeCount) {
    events.erase(events.begin(), events.end() - std::ptrdiff_t{kMaxRetainedCommandRangeCount});
  }
}

std::set<ConnectionId> retain_sent_bounds(std::vector<RangeRecord>& ranges) {
  // The indexes of the first and the last record, by connection and client.
  std::map<std::pair<ConnectionId, std::uint64_t>, std::pair<std::size_t, std::size_t>> bounds;
  for (std::size_t index = 0; index < ranges.size(); ++index) {
    if (const RangeRecord& record = ranges[index]; record.kind == RangeKind::sent) {
      const auto id = decode_logged_send_id(record.first_send_id).value_or(DaemonSendId{});
      bounds.try_emplace({record.connection_id, id.client}, index, index).first->second.second =
          index;
    }
  }
  std::set<std::size_t> indexes;
  for (const auto& [key, bound] : bounds) {
    indexes.insert({bound.first, bound.second});
  }
  while (indexes.size() > kMaxRetainedSentRecordCount) {
    indexes.erase(indexes.begin());
  }
  std::set<ConnectionId> connection_ids;
  for (std::size_t target_index = 0; const std::size_t index : indexes) {
    connection_ids.insert(ranges[index].connection_id);
    ranges[target_index++] = ranges[index];
  }
  ranges.resize(indexes.size());
  return connection_ids;
}

void CommitBacklog::add_batch(WallTime time, LogBatch& batch, bool is_delayed) {
  if (!is_delayed || count_records(newest_.batch) == 0) {
    newest_.time = time;
  } else if (std::chrono::abs(time - newest_.time) > kTimeResolution) {
    delayed_commits_.push_back(std::exchange(newest_, {time}));
  }
  record_count_ += count_records(batch);
  move_records(batch, newest_.batch);
  has_newest_ = true;
}

void CommitBacklog::take_commit(Commit& commit) {
  if (delayed_commits_.empty()) {
    std::swap(commit, newest_);
    has_newest_ = false;
  } else {
    commit = std::move(delayed_commits_.front());
    delayed_commits_.pop_front();
  }
  record_count_ -= count_records(commit.batch);
}

void CommitBacklog::merge_commits() {
  LogBatch merged;
  for (Commit& commit : std::exchange(delayed_commits_, {})) {
    move_records(commit.batch, merged);
  }
  move_records(newest_.batch, merged);
  newest_.batch = std::move(merged);
}

void CommitBacklog::discard_send_ids() {
  for (Commit& commit : delayed_commits_) {
    record_count_ -= merge_sent_records(commit.batch.ranges);
  }
  record_count_ -= merge_sent_records(newest_.batch.ranges);
}

void CommitBacklog::discard_records() {
  merge_commits();
  LogBatch& backlog = newest_.batch;
  const std::set<ConnectionId> sender_ids = retain_sent_bounds(backlog.ranges);
  retain_command_ranges(backlog.events);
  std::set<ConnectionId> closed_ids;
  for (const auto& record : backlog.closed) {
    closed_ids.insert(record.connection_id);
  }
  std::erase_if(backlog.opened, [&](const auto& record) {
    return !sender_ids.contains(record.connection_id) && closed_ids.erase(record.connection_id) > 0;
  });
  std::erase_if(backlog.closed,
                [&](const auto& record) { return !closed_ids.contains(record.connection_id); });
  record_count_ = count_records(backlog);
}

}  // namespace mpdgram::log
