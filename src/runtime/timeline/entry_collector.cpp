#include "runtime/timeline/entry_collector.h"

#include <algorithm>
#include <array>

#include <fmt/format.h>

namespace mpdgram::timeline {
namespace {

constexpr std::array<std::string_view, kEventKindCount> kEventKindNames{
    "path", "loss", "drop", "peer", "rejected", "lease", "commands", "refused"};
/// Counted events that follow each other within this interval are one entry.
constexpr std::chrono::milliseconds kMaxRunInterval{600};

bool is_counted_kind(std::string_view kind) {
  return kind == "gap" || kind == "refused" || kind == "loss" || kind == "drop";
}

}  // namespace

Result<void> EntryCollector::read_segment(const reconcile::InputSegment& segment) {
  const log::SegmentFile& file = segment.file;
  role_ = file.header->role;
  if (const auto writer = names_.find_writer(file); !writer) {
    writer_name_ = get_state_directory(file).filename();
  } else if (role_ == log::Role::robot) {
    writer_name_ = names_.get_robot_name(*writer, latest_epochs_[*writer]);
  } else {
    writer_name_ = names_.get_gateway_name(*writer, latest_epochs_[*writer]);
  }
  const auto [worker_index, segment_index] = segment.name;
  has_unmarked_openings_ =
      file.header->version == 1 &&
      version_1_segments_.insert({file.get_directory(), segment.name}).second &&
      (segment_index == 0 ||
       version_1_segments_.contains({file.get_directory(), {worker_index, segment_index - 1}}));
  connections_.clear();
  open_connection_ids_.clear();
  const std::uint64_t segment_id = file.header->segment_id;
  for (auto count = crashes_.restart_segment_ids.count(segment_id); count > 0 && file.start_time;
       --count) {
    add_entry({}, {.time = *file.start_time, .kind = "crash", .detail = "before_restart"});
  }
  std::optional<WallTime> last_time;
  const auto damage = log::read_segment(file, [&](const log::Commit& commit) {
    last_time = commit.time;
    add_commit(commit);
  });
  if (last_time) {
    add_crash(segment, *last_time);
  }
  return damage.map([](const log::SegmentDamage& /*reported_by_log_index*/) {});
}

void EntryCollector::add_crash(const reconcile::InputSegment& segment, WallTime time) {
  // A gateway's crash is either an event of its own, or one of the selected robot's connection.
  const bool is_of_gateway = role_ == log::Role::gateway && query_.has_all_robots;
  const bool is_of_run = role_ == log::Role::robot || is_of_gateway;
  if (!(is_of_run ? crashes_.last_segment_ids : crashes_.open_segment_ids)
           .contains(segment.file.header->segment_id)) {
    return;
  }
  if (is_of_gateway && !segment.file.writer) {
    worker_crashes_[writer_name_].push_back(
        {segment.name.worker_index, segment.file.start_time.value_or(time), time});
    return;
  }
  add_entry(
      is_of_gateway || open_connection_ids_.empty() ? ConnectionId{} : open_connection_ids_.back(),
      {.time = time, .kind = "crash"});
}

void EntryCollector::finish_entries() {
  role_ = log::Role::gateway;
  for (auto& [gateway, crashes] : std::exchange(worker_crashes_, {})) {
    writer_name_ = gateway;
    std::ranges::sort(crashes, std::greater{}, &WorkerCrash::end_time);
    // A gateway has one process at a time, so overlapping segments are of one run.
    for (WallTime run_start_time = WallTime::max(); const WorkerCrash& crash : crashes) {
      if (crash.end_time < run_start_time) {
        add_entry({}, {.time = crash.end_time,
                       .kind = "crash",
                       .subject = fmt::format("worker-{}", crash.worker_index)});
      }
      run_start_time = std::min(run_start_time, crash.start_time);
    }
  }
  for (auto& [key, run] : std::exchange(runs_, {})) {
    entries_.add_entry(std::move(run));
  }
}

void EntryCollector::add_commit(const log::Commit& commit) {
  for (const auto& record : commit.batch.opened) {
    // A connection precedes its first sample, which precedes the commit.
    const auto event =
        std::ranges::find(commit.batch.events, record.connection_id, &EventRecord::connection_id);
    add_opened(event == commit.batch.events.end() ? commit.time : event->time, record);
  }
  std::map<ConnectionId, WallTime> close_times;
  for (const auto& record : commit.batch.events) {
    if (record.kind == EventKind::commands) {
      if (record.subject == log::kClosedSubject) {
        close_times[record.connection_id] = record.time;
      }
      continue;  // It is no entry.
    }
    add_entry(record.connection_id,
              {.time = record.time,
               .kind = std::string{kEventKindNames[static_cast<std::size_t>(record.kind)]},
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
    std::erase(open_connection_ids_, record.connection_id);
    // The frame of a failed commit may be readable, and then the next segment repeats `record`.
    const auto [close, is_original] = close_times.try_emplace(record.connection_id, commit.time);
    if (connections_.contains(record.connection_id) &&
        !listed_resets_.emplace(role_, record.connection_id).second && !is_original) {
      continue;
    }
    add_entry(
        record.connection_id,
        {.time = close->second, .kind = "reset", .subject = std::string{to_string(record.reason)}});
  }
}

void EntryCollector::add_opened(WallTime time, const ConnectionOpenedRecord& record) {
  const std::string name = names_.get_robot_name(record.robot_key, record.epoch);
  if (role_ == log::Role::robot) {
    latest_epochs_[record.robot_key] = record.epoch;
    writer_name_ = name;
  } else if (Epoch& epoch = latest_epochs_[record.gateway_key]; record.epoch > epoch) {
    epoch = record.epoch;
    writer_name_ = names_.get_gateway_name(record.gateway_key, epoch);
  }
  if (!robot_keys_.contains(record.robot_key) || is_other_name(name)) {
    return;
  }
  connections_[record.connection_id] = record;
  open_connection_ids_.push_back(record.connection_id);
  const bool is_first = listed_connections_.emplace(role_, record.connection_id).second;
  if (!record.is_repeated || (is_first && has_unmarked_openings_)) {
    add_entry(record.connection_id, {.time = time, .kind = "connected"});
  }
}

bool EntryCollector::is_other_name(const std::string& name) const {
  return !query_.robot.empty() && name != query_.robot && !parse_public_key(query_.robot);
}

void EntryCollector::add_entry(ConnectionId connection_id, Entry entry) {
  const auto connection = connections_.find(connection_id);
  if (entry.time < query_.since || entry.time > query_.until ||
      (connection == connections_.end() &&
       (role_ == log::Role::gateway ? !query_.has_all_robots : is_other_name(writer_name_)))) {
    return;
  }
  entry.end_time = entry.time;
  entry.source = role_;
  if (connection != connections_.end()) {
    entry.robot = names_.get_robot_name(connection->second.robot_key, connection->second.epoch);
    entry.gateway =
        names_.get_gateway_name(connection->second.gateway_key, connection->second.epoch);
    entry.epoch = connection->second.epoch;
  } else {
    (role_ == log::Role::robot ? entry.robot : entry.gateway) = writer_name_;
  }
  if (!is_counted_kind(entry.kind)) {
    entries_.add_entry({std::move(entry), next_rank_++});
    return;
  }
  const auto [run, is_new] =
      runs_.try_emplace({role_, entry.robot, connection_id, entry.kind, entry.subject});
  if (Entry& latest = run->second.entry;
      !is_new && std::chrono::abs(entry.time - latest.end_time) <= kMaxRunInterval) {
    latest.end_time = entry.time;
    latest.count += entry.count;
    return;
  }
  if (auto finished = std::exchange(run->second, {std::move(entry), next_rank_++}); !is_new) {
    entries_.add_entry(std::move(finished));
  }
}

}  // namespace mpdgram::timeline
