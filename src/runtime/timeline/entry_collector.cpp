#include "runtime/timeline/entry_collector.h"

#include <algorithm>
#include <array>

namespace mpdgram::timeline {
namespace {

constexpr std::array<std::string_view, kEventKindCount> kEventKindNames{
    "path", "loss", "drop", "peer", "rejected", "lease"};
/// Counted events that follow each other within this interval are one entry.
constexpr std::chrono::milliseconds kMaxRunInterval{600};

bool is_counted_kind(std::string_view kind) {
  return kind == "gap" || kind == "refused" || kind == "loss" || kind == "drop";
}

}  // namespace

Result<void> EntryCollector::read_segment(const log::SegmentFile& file) {
  role_ = file.header->role;
  connections_.clear();
  open_connection_id_ = {};
  std::optional<WallTime> last_time;
  const auto damage = log::read_segment(file, [&](const log::Commit& commit) {
    last_time = commit.time;
    add_commit(commit);
  });
  if (last_time && file.end == log::SegmentEnd::interrupted) {
    add_entry(open_connection_id_, {.time = *last_time, .kind = "crash"});
  }
  return damage.map([](const log::SegmentDamage& /*reported_by_log_index*/) {});
}

std::vector<Entry> EntryCollector::take_entries() {
  std::ranges::stable_sort(entries_, {}, &Entry::time);
  runs_.clear();
  return std::exchange(entries_, {});
}

void EntryCollector::add_commit(const log::Commit& commit) {
  for (const auto& record : commit.batch.opened) {
    // A connection precedes its first sample, which precedes the commit.
    const auto event =
        std::ranges::find(commit.batch.events, record.connection_id, &EventRecord::connection_id);
    add_opened(event == commit.batch.events.end() ? commit.time : event->time, record);
  }
  for (const auto& record : commit.batch.events) {
    add_entry(record.connection_id, {.time = record.time,
                                     .kind = kEventKindNames[static_cast<std::size_t>(record.kind)],
                                     .subject = record.subject,
                                     .detail = record.detail,
                                     .count = record.count});
  }
  for (const auto& record : commit.batch.ranges) {
    if (record.kind == RangeKind::gap) {
      add_entry(record.connection_id, {.time = commit.time,
                                       .kind = "gap",
                                       .count = record.count,
                                       .first_sequence = record.first_sequence});
    } else if (record.kind == RangeKind::refused) {
      add_entry(record.connection_id, {.time = commit.time,
                                       .kind = "refused",
                                       .subject = std::string{to_string(record.refusal_reason)},
                                       .count = record.count});
    }
  }
  for (const auto& record : commit.batch.closed) {
    if (record.connection_id == open_connection_id_) {
      open_connection_id_ = {};
    }
    add_entry(
        record.connection_id,
        {.time = commit.time, .kind = "reset", .subject = std::string{to_string(record.reason)}});
  }
}

void EntryCollector::add_opened(WallTime time, const ConnectionOpenedRecord& record) {
  if (!robot_names_.contains(record.robot_key)) {
    return;
  }
  const std::string& name =
      log_index_.connections.at(reconcile::make_connection_key(record)).names.gateway;
  connections_[record.connection_id] = {name.empty() ? to_string(record.gateway_key) : name,
                                        record.epoch};
  open_connection_id_ = record.connection_id;
  if (!record.is_repeated) {
    add_entry(record.connection_id, {.time = time, .kind = "connected"});
  }
}

void EntryCollector::add_entry(ConnectionId connection_id, Entry entry) {
  const auto connection = connections_.find(connection_id);
  if (entry.time < query_.since || entry.time > query_.until ||
      (connection == connections_.end() && role_ == log::Role::gateway)) {
    return;
  }
  entry.end_time = entry.time;
  entry.source = role_;
  if (connection != connections_.end()) {
    std::tie(entry.gateway, entry.epoch) = connection->second;
  }
  if (is_counted_kind(entry.kind)) {
    const auto [run, is_new] = runs_.try_emplace({role_, connection_id, entry.kind, entry.subject});
    if (!is_new &&
        std::chrono::abs(entry.time - entries_[run->second].end_time) <= kMaxRunInterval) {
      entries_[run->second].end_time = entry.time;
      entries_[run->second].count += entry.count;
      return;
    }
    run->second = entries_.size();
  }
  entries_.push_back(std::move(entry));
}

}  // namespace mpdgram::timeline
