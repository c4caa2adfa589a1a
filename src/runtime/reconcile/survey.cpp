#include "runtime/reconcile/survey.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <unordered_map>

#include "base/error.h"
#include "runtime/log/file_search.h"
#include "runtime/log/segment_directory.h"

namespace mpdgram::reconcile {
namespace {

/// The segments of one worker in one directory.
using Series = std::pair<std::filesystem::path, std::uint16_t>;

Series get_series(const log::SegmentFile& file) {
  return {file.path.parent_path(), file.header->worker_index};
}

/// Power loss can leave a first segment without a header. Its file name then identifies it.
std::set<Series> find_series_with_first_segment(std::span<const log::SegmentFile> files) {
  std::set<std::filesystem::path> paths_without_header;
  for (const auto& file : files) {
    if (!file.header) {
      paths_without_header.insert(file.path);
    }
  }
  std::set<Series> found_series;
  for (const auto& file : files) {
    if (!file.header) {
      continue;
    }
    const auto [directory, worker_index] = get_series(file);
    if (file.header->segment_index == 0 ||
        paths_without_header.contains(directory / log::make_segment_name(worker_index, 0))) {
      found_series.emplace(directory, worker_index);
    }
  }
  return found_series;
}

Result<std::vector<log::SegmentFile>> inspect_segments(
    std::span<const std::filesystem::path> paths) {
  const auto segment_paths = log::find_files(paths, log::kSegmentExtension);
  if (!segment_paths) {
    return tl::unexpected{segment_paths.error()};
  }
  std::vector<log::SegmentFile> files;
  for (const auto& path : *segment_paths) {
    auto file = log::inspect_segment(path);
    if (!file) {
      return tl::unexpected{file.error()};
    }
    files.push_back(std::move(*file));
  }
  if (files.empty()) {
    return make_error("found no log segments (*{}) in the given paths", log::kSegmentExtension);
  }
  return files;
}

/// Leaves the longest copy of each segment, with the segments of each writer in order.
void remove_copies(std::vector<log::SegmentFile>& files) {
  std::ranges::stable_sort(files, {}, [](const log::SegmentFile& file) {
    return std::tuple{file.header ? file.header->segment_index : 0, ~file.size};
  });
  std::set<std::uint64_t> segment_ids;
  std::erase_if(files, [&](const log::SegmentFile& file) {
    return file.header && !segment_ids.insert(file.header->segment_id).second;
  });
}

/// Adds the commits of one segment to a Survey.
class SegmentSurveyor {
 public:
  SegmentSurveyor(Survey& survey, std::size_t segment_index, bool lacks_oldest_segments)
      : survey_(survey),
        segment_index_(segment_index),
        file_(survey.segments[segment_index]),
        lacks_oldest_segments_(lacks_oldest_segments) {}

  void operator()(const log::Commit& commit) {
    for (const auto& record : commit.batch.opened) {
      add_opened(record);
    }
    for (const auto& record : commit.batch.ranges) {
      if (record.kind == RangeKind::refused) {
        survey_.input.refused_count += record.count;
      } else if (const auto entry = cursors_.find(record.connection_id); entry != cursors_.end()) {
        add_range(entry->second, commit.time, record);
      }
    }
    for (const auto& record : commit.batch.closed) {
      if (const auto entry = cursors_.find(record.connection_id); entry != cursors_.end()) {
        entry->second.connection->sent_by[get_peer_role(file_.header->role)].first_undelivered =
            std::min(record.first_undelivered_sequence, log::kSequenceLimit);
      }
    }
  }

 private:
  /// Where the latest records of one connection ended.
  struct Cursor {
    ConnectionSurvey* connection = nullptr;
    std::array<SequenceNumber, kSequencedKindCount> end_by_kind{};
    SendId end_send_id = 0;
    log::WallTime send_time;
  };

  void add_opened(const ConnectionOpenedRecord& record) {
    const Role role = file_.header->role;
    const ConnectionKey key = make_connection_key(record);
    ConnectionSurvey& connection = survey_.connections[key];
    connection.names[get_peer_role(role)] = record.peer_name;
    connection.segment_indexes.push_back(segment_index_);
    cursors_[record.connection_id].connection = &connection;
    EndpointSurvey& endpoint = survey_.endpoints[role][key.get_key(role)];
    endpoint.lacks_oldest_segments |= lacks_oldest_segments_;
    endpoint.has_writer |= file_.has_writer;
  }

  void add_range(Cursor& cursor, log::WallTime time, const RangeRecord& record) const {
    const Role sender = get_sender(file_.header->role, record.kind);
    DirectionSurvey& direction = cursor.connection->sent_by[sender];
    const SequenceNumber end = record.first_sequence + record.count;
    direction.end_sequence = std::max(direction.end_sequence, end);
    if (sender != file_.header->role) {
      direction.first_received = std::min(direction.first_received, record.first_sequence);
      direction.end_received = std::max(direction.end_received, end);
    }
    SequenceNumber& previous_end = cursor.end_by_kind[static_cast<std::size_t>(record.kind)];
    bool is_adjacent = std::exchange(previous_end, end) == record.first_sequence;
    if (record.kind == RangeKind::sent) {
      is_adjacent &= cursor.end_send_id == record.first_send_id && cursor.send_time == time;
      cursor.end_send_id = record.first_send_id + record.count;
      cursor.send_time = time;
    }
    direction.interval_count += is_adjacent ? 0 : 1;
  }

  Survey& survey_;
  std::size_t segment_index_;
  const log::SegmentFile& file_;
  bool lacks_oldest_segments_;
  std::unordered_map<ConnectionId, Cursor> cursors_;
};

}  // namespace

Result<Survey> survey_logs(std::span<const std::filesystem::path> paths) {
  auto files = inspect_segments(paths);
  if (!files) {
    return tl::unexpected{files.error()};
  }
  Survey survey{.segments = std::move(*files)};
  const std::set<Series> series_with_first_segment =
      find_series_with_first_segment(survey.segments);
  remove_copies(survey.segments);
  for (std::size_t index = 0; index < survey.segments.size(); ++index) {
    const log::SegmentFile& file = survey.segments[index];
    const bool lacks_oldest = file.header && !series_with_first_segment.contains(get_series(file));
    const auto damage = log::read_segment(file, SegmentSurveyor{survey, index, lacks_oldest});
    if (!damage) {
      return tl::unexpected{damage.error()};
    }
    survey.input.byte_count += file.size;
    survey.input.torn_tail_count += damage->torn_size > 0 ? 1 : 0;
    for (const log::ByteRange& bytes : damage->corrupt_ranges) {
      survey.input.corrupt_ranges.push_back({file.path, bytes});
    }
  }
  survey.input.segment_count = survey.segments.size();
  survey.input.connection_count = survey.connections.size();
  return survey;
}

}  // namespace mpdgram::reconcile
