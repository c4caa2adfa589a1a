#include "runtime/timeline/timeline.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/quote.h"
#include "runtime/timeline/entry_collector.h"

namespace mpdgram::timeline {
namespace {

using reconcile::InputSegment;
using reconcile::SegmentIndex;

/// An event may precede its commit by this much on a slow disk.
constexpr std::chrono::minutes kMaxCommitDelay{1};

/// Drops the segments that lie outside the range, evaluated by their start and their successor's.
std::vector<InputSegment> select_segments(const std::vector<InputSegment>& segments,
                                          const Query& query) {
  std::vector<WallTime> end_times(segments.size(), WallTime::max());
  for (const InputSegment& segment : segments) {
    if (segment.predecessor && segment.file.start_time) {
      end_times[*segment.predecessor] = *segment.file.start_time;
    }
  }
  std::vector<InputSegment> selected;
  for (std::size_t index = 0; index < segments.size(); ++index) {
    const WallTime start_time = segments[index].file.start_time.value_or(WallTime{});
    const bool has_clock_step = end_times[index] < start_time;
    if (has_clock_step ||
        (start_time - kMaxCommitDelay <= query.until && end_times[index] >= query.since)) {
      selected.push_back({segments[index].file, segments[index].name});
    }
  }
  return selected;
}

/// Returns the keys of the robots that `query` selects. A robot that had no connection has none.
Result<std::set<PublicKey>> select_robots(const SegmentIndex& log_index, const NameTable& names,
                                          const Query& query) {
  const std::string& robot = query.robot;
  const std::set<PublicKey>& keys_with_log = log_index.writer_keys.robot;
  std::set<PublicKey> keys;
  for (const auto& [key, connection] : log_index.connections) {
    const bool is_match =
        robot.empty() ? keys_with_log.empty() || keys_with_log.contains(key.robot_key)
                      : robot == connection.names.robot || robot == to_string(key.robot_key);
    if (is_match || query.has_all_robots) {
      keys.insert(key.robot_key);
    }
  }
  if (robot.empty() && !query.has_all_robots && keys.size() > 1) {
    return make_error(
        "the logs mention {} robots, such as {}; choose one with --robot, or use --all-robots",
        keys.size(), quote_text(names.robots.at(*keys.begin())));
  }
  if (!robot.empty() && keys.empty()) {
    return make_error(
        "the logs have no connection of the robot {} in this time range; only a gateway's log "
        "has names, and a robot's own log needs no --robot",
        quote_text(robot));
  }
  return keys;
}

/// Returns the segments with connections of `robot_keys`, and the robot's segments without any.
std::set<std::size_t> find_robot_segments(const SegmentIndex& log_index,
                                          const std::set<PublicKey>& robot_keys,
                                          bool has_every_robot_log) {
  std::set<std::size_t> indexes;
  std::set<std::size_t> other_indexes;
  std::set<std::filesystem::path> directories;
  for (const auto& [key, connection] : log_index.connections) {
    for (const log::Role role : reconcile::kRoles) {
      for (const reconcile::Appearance& appearance : connection.appearances[role]) {
        (robot_keys.contains(key.robot_key) ? indexes : other_indexes)
            .insert(appearance.segment_index);
      }
    }
  }
  for (const std::size_t index : indexes) {
    directories.insert(log_index.segments[index].file.path.parent_path());
  }
  for (std::size_t index = 0; index < log_index.segments.size(); ++index) {
    const log::SegmentFile& file = log_index.segments[index].file;
    if (file.header && file.header->role == log::Role::robot && !other_indexes.contains(index) &&
        (has_every_robot_log || directories.contains(file.path.parent_path()))) {
      indexes.insert(index);
    }
  }
  return indexes;
}

}  // namespace

Result<Timeline> read_timeline(std::span<const std::filesystem::path> paths, const Query& query) {
  const auto log_index = reconcile::find_input_segments(paths).and_then([&](const auto& segments) {
    return reconcile::index_segments(select_segments(segments, query));
  });
  if (!log_index) {
    return tl::unexpected{log_index.error()};
  }
  const NameTable names = build_name_table(*log_index);
  const auto robot_keys = select_robots(*log_index, names, query);
  if (!robot_keys) {
    return tl::unexpected{robot_keys.error()};
  }
  EntryCollector collector{names, *robot_keys, query};
  for (const std::size_t index :
       find_robot_segments(*log_index, *robot_keys, query.robot.empty())) {
    if (const auto result = collector.read_segment(log_index->segments[index].file); !result) {
      return tl::unexpected{result.error()};
    }
  }
  return Timeline{
      query.has_all_robots,
      query.has_all_robots || robot_keys->empty() ? "" : names.robots.at(*robot_keys->begin()),
      collector.take_entries(), log_index->input.corrupt_ranges};
}

}  // namespace mpdgram::timeline
