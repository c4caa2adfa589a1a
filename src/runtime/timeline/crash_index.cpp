#include "runtime/timeline/crash_index.h"

#include <map>

namespace mpdgram::timeline {
namespace {

constexpr std::uint16_t kWriterRecordVersion = 4;

struct RunSegments {
  const log::SegmentFile* last = nullptr;
  const log::SegmentFile* restart = nullptr;
  bool is_crash_stated = false;
  bool has_open_segment = false;
};

/// Only a busy worker's last commit is too large to have a known time.
WallTime get_end_time(const log::SegmentFile& file) {
  return file.end_time.value_or(WallTime::max());
}

/// Returns the runs whose crash a later run states.
std::map<log::RunId, RunSegments> find_stated_crashes(
    std::span<const reconcile::InputSegment> segments) {
  std::map<log::RunId, RunSegments> runs;
  for (const auto& [file, name, predecessor, successor] : segments) {
    for (const log::RunId run_id :
         file.writer ? file.writer->list_crashes() : std::vector<log::RunId>{}) {
      RunSegments& run = runs[run_id];
      run.is_crash_stated = true;
      if (file.writer->previous_segment_id == 0 &&
          (run.restart == nullptr || file.start_time < run.restart->start_time)) {
        run.restart = &file;
      }
    }
  }
  return runs;
}

/// The next run gives no trailer to a segment that was moved away, or whose link it lacks.
bool was_open_at_crash(const log::SegmentFile& file, bool is_crash_stated) {
  using enum log::SegmentEnd;
  return file.end == interrupted ||
         (is_crash_stated && (file.end ? file.end == incomplete : file.is_original));
}

}  // namespace

CrashIndex index_crashes(std::span<const reconcile::InputSegment> segments) {
  std::map<log::RunId, RunSegments> runs = find_stated_crashes(segments);
  CrashIndex crashes;
  for (const auto& [file, name, predecessor, successor] : segments) {
    if (!file.writer && was_open_at_crash(file, false)) {
      crashes.open_segment_ids.insert(file.header->segment_id);
      // If the record is only damaged, other segments state the same crash.
      if (file.header->version < kWriterRecordVersion) {
        crashes.last_segment_ids.insert(file.header->segment_id);
      }
    }
    if (!file.writer || successor) {
      continue;
    }
    RunSegments& run = runs[file.writer->run_id];
    if (was_open_at_crash(file, run.is_crash_stated)) {
      crashes.open_segment_ids.insert(file.header->segment_id);
      run.has_open_segment = true;
    }
    if (run.last == nullptr || get_end_time(file) > get_end_time(*run.last)) {
      run.last = &file;
    }
  }
  for (const auto& [run_id, run] : runs) {
    if (run.has_open_segment) {
      crashes.last_segment_ids.insert(run.last->header->segment_id);
    } else if (run.restart != nullptr) {
      crashes.restart_segment_ids.insert(run.restart->header->segment_id);
    }
  }
  return crashes;
}

}  // namespace mpdgram::timeline
