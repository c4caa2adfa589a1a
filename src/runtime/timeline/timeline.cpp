#include "runtime/timeline/timeline.h"

#include <algorithm>
#include <set>

#include "base/error.h"
#include "base/quote.h"
#include "runtime/log/log_config.h"
#include "runtime/timeline/entry_collector.h"
#include "runtime/timeline/segment_filter.h"

namespace mpdgram::timeline {
namespace {

using reconcile::InputSegment;
using reconcile::SegmentIndex;

/// An event may precede the commit that follows it by this much, unless the disk fails or stalls.
constexpr std::chrono::minutes kMaxCommitDelay{1};
constexpr Epoch kLatestEpoch{~std::uint64_t{0}};

/// The clock may step within a segment, but each commit is within a segment's duration after the
/// first one or before the last one.
bool may_overlap_range(const log::SegmentFile& file, const Query& query) {
  if (!file.start_time || !file.end_time) {
    return true;
  }
  const auto max_duration = log::LogConfig{}.max_segment_age;
  const auto overlaps = [&](WallTime start_time) {
    return start_time - kMaxCommitDelay <= query.until && start_time + max_duration >= query.since;
  };
  return overlaps(*file.start_time) || overlaps(*file.end_time - max_duration) ||
         (*file.start_time <= query.until && *file.end_time >= query.since);
}

/// A segment's first commit has the events since the previous segment's last one, and those since
/// the start of the run if there is none, however long the disk has failed.
bool may_have_delayed_events(const std::vector<InputSegment>& segments, const InputSegment& segment,
                             const Query& query) {
  const auto is_after_range = [&](const log::SegmentFile& file) {
    return file.end_time && *file.end_time - kMaxCommitDelay > query.until;
  };
  return segment.file.writer && segment.file.start_time >= query.since &&
         !(segment.predecessor && is_after_range(segments[*segment.predecessor].file));
}

std::vector<InputSegment> select_segments(const std::vector<InputSegment>& segments,
                                          const Query& query) {
  std::vector<InputSegment> selected;
  for (const InputSegment& segment : segments) {
    if (may_overlap_range(segment.file, query) ||
        may_have_delayed_events(segments, segment, query)) {
      selected.push_back({segment.file, segment.name});
    }
  }
  return selected;
}

SegmentIndex index_related_segments(std::vector<InputSegment> segments, const Query& query,
                                    const reconcile::SkippedInput& skipped) {
  if (!query.robot.empty()) {
    shorten_unrelated_segments(segments, query.robot);
  }
  return reconcile::index_segments(std::move(segments), skipped);
}

bool is_selected(const reconcile::ConnectionKey& key, const reconcile::ConnectionIndex& connection,
                 const std::string& robot) {
  return robot == connection.names.robot || robot == to_string(key.robot_key);
}

bool has_role(const InputSegment& segment, log::Role role) {
  return segment.file.header && segment.file.header->role == role;
}

/// Returns true if a robot of `log_index` or of `query` lacks a name that another of
/// `all_segments` may have. That is so for a robot without a connection in the time range.
bool lacks_names(const SegmentIndex& log_index, const NameTable& names,
                 const std::vector<InputSegment>& all_segments, const Query& query) {
  std::set<PublicKey> selected_keys;
  for (const auto& [key, connection] : log_index.connections) {
    if (!query.robot.empty() && is_selected(key, connection, query.robot)) {
      selected_keys.insert(key.robot_key);
    }
  }
  if (!query.robot.empty() && selected_keys.empty()) {
    return true;
  }
  const bool has_gateway_log = std::ranges::any_of(all_segments, [](const InputSegment& segment) {
    return has_role(segment, log::Role::gateway);
  });
  return std::ranges::any_of(log_index.segments, [&](const InputSegment& segment) {
    const auto writer = names.find_writer(segment.file);
    return has_role(segment, log::Role::robot) && writer && has_gateway_log &&
           (query.robot.empty() || selected_keys.contains(*writer)) &&
           !names.robots.contains(*writer);
  });
}

/// Returns the keys of the robots that `query` selects.
Result<std::set<PublicKey>> select_robots(const SegmentIndex& log_index, const NameTable& names,
                                          const Query& query) {
  const std::string& robot = query.robot;
  const std::set<PublicKey>& keys_with_log = log_index.writer_keys.robot;
  std::set<PublicKey> keys;
  for (const auto& [key, connection] : log_index.connections) {
    const bool is_match = robot.empty()
                              ? keys_with_log.empty() || keys_with_log.contains(key.robot_key)
                              : is_selected(key, connection, robot);
    if (is_match || query.has_all_robots) {
      keys.insert(key.robot_key);
    }
  }
  for (const PublicKey& key : keys_with_log) {
    if (robot.empty() || robot == to_string(key)) {
      keys.insert(key);
    }
  }
  if (robot.empty() && !query.has_all_robots && keys.size() > 1) {
    return make_error(
        "the logs mention {} robots, such as {}; choose one with --robot, or use --all-robots",
        keys.size(), quote_text(names.get_robot_name(*keys.begin(), kLatestEpoch)));
  }
  if (!robot.empty() && keys.empty()) {
    return make_error(
        "the logs have no connection of the robot {}; only a gateway's log "
        "has names, and a robot's own log needs no --robot",
        quote_text(robot));
  }
  return keys;
}

std::size_t count_robot_directories(const SegmentIndex& log_index) {
  std::set<std::filesystem::path> directories;
  for (const InputSegment& segment : log_index.segments) {
    if (has_role(segment, log::Role::robot)) {
      directories.insert(get_state_directory(segment.file));
    }
  }
  return directories.size();
}

/// Returns the segments that may have events of `robot_keys`.
std::set<std::size_t> find_robot_segments(const SegmentIndex& log_index,
                                          const std::set<PublicKey>& robot_keys, const Query& query,
                                          const NameTable& names,
                                          reconcile::SkippedInput& skipped) {
  std::set<std::size_t> indexes;
  for (const auto& [key, connection] : log_index.connections) {
    for (const reconcile::Appearance& appearance : connection.appearances.gateway) {
      if (robot_keys.contains(key.robot_key)) {
        indexes.insert(appearance.segment_index);
      }
    }
  }
  const bool is_only_robot = query.robot.empty() && count_robot_directories(log_index) == 1;
  for (std::size_t index = 0; index < log_index.segments.size(); ++index) {
    const InputSegment& segment = log_index.segments[index];
    if (!(query.has_all_robots ? segment.file.header.has_value()
                               : has_role(segment, log::Role::robot))) {
      continue;
    }
    const auto writer = names.find_writer(segment.file);
    if (query.has_all_robots || (writer ? robot_keys.contains(*writer) : is_only_robot)) {
      indexes.insert(index);
    } else if (!writer) {
      skipped.add_segment_error(
          {fmt::format("{} has segments that do not state their robot; use --all-robots",
                       get_state_directory(segment.file).string()),
           ErrorCode::not_found});
    }
  }
  return indexes;
}

}  // namespace

Result<Timeline> read_timeline(std::span<const std::filesystem::path> paths, const Query& query) {
  reconcile::SkippedInput skipped;
  auto segments = reconcile::find_input_segments(paths, skipped);
  if (!segments) {
    return tl::unexpected{segments.error()};
  }
  reconcile::link_segments(*segments);
  SegmentIndex log_index =
      index_related_segments(select_segments(*segments, query), query, skipped);
  NameTable names = build_name_table(log_index);
  if (log_index.segments.size() < segments->size() &&
      lacks_names(log_index, names, *segments, query)) {
    log_index = index_related_segments(*segments, query, skipped);
    names = build_name_table(log_index);
  }
  const auto robot_keys = select_robots(log_index, names, query);
  if (!robot_keys) {
    return tl::unexpected{robot_keys.error()};
  }
  const CrashIndex crashes = index_crashes(*segments);
  Timeline timeline{.has_all_robots = query.has_all_robots,
                    .entries = EntrySorter{query.max_buffered_count},
                    .input = log_index.input};
  EntryCollector collector{names, crashes, *robot_keys, query, timeline.entries};
  for (const std::size_t index :
       find_robot_segments(log_index, *robot_keys, query, names, timeline.input.skipped)) {
    if (const auto result = collector.read_segment(log_index.segments[index]); !result) {
      timeline.input.skipped.add_segment_error(result.error());
    }
  }
  collector.finish_entries();
  if (!query.robot.empty() && !parse_public_key(query.robot)) {
    timeline.robot = query.robot;
  } else if (!query.has_all_robots && !robot_keys->empty()) {
    timeline.robot = names.get_robot_name(*robot_keys->begin(), kLatestEpoch);
  }
  return timeline;
}

}  // namespace mpdgram::timeline
