#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <span>

#include "mpdgram/clock.h"

namespace mpdgram::log {

/// When the workers of this process last wrote each segment, on the monotonic clock. No step of the
/// wall clock expires these segments.
struct SegmentWriteTimes {
  std::mutex mutex;
  std::map<std::filesystem::path, TimePoint> by_path;
  /// For the segments of earlier runs, from their ages when this process first saw them.
  std::map<std::filesystem::path, TimePoint> estimates_by_path;
};

/// Deletes the segments of a log directory that are provably older than a retention period.
///
/// A segment's age follows from its modification time, unless the clock was evidently not set when
/// it was written. Such a segment is given the next valid time: an upper bound on its true one.
class Retention {
 public:
  using SystemTime = std::chrono::system_clock::time_point;

  Retention(std::filesystem::path log_directory, std::chrono::seconds period,
            std::shared_ptr<SegmentWriteTimes> write_times)
      : log_directory_(std::move(log_directory)),
        period_(period),
        write_times_(std::move(write_times)) {}

  /// Notes that this process last wrote the segment `path` at `now`, on the monotonic clock.
  void add_written_segment(TimePoint now, const std::filesystem::path& path) {
    const std::scoped_lock lock{write_times_->mutex};
    write_times_->by_path[path] = now;
  }

  /// Notes the ages of the present segments, so that no later step of the wall clock expires them.
  void observe_segments(TimePoint now, SystemTime wall_time);

  /// Keeps each worker's newest segment, which may be in use. A failure leaves the file for the
  /// next call. `now` and `wall_time` are the same instant.
  void delete_expired_segments(TimePoint now, SystemTime wall_time);

 private:
  /// Handles the `paths` of one worker, oldest first, and returns how many it deleted.
  [[nodiscard]] std::size_t delete_from_series(std::span<const std::filesystem::path> paths,
                                               TimePoint now, SystemTime wall_time) const;
  [[nodiscard]] bool exceeds_period(Duration age) const;

  std::filesystem::path log_directory_;
  std::chrono::seconds period_;
  std::shared_ptr<SegmentWriteTimes> write_times_;  ///< Only those within `period_`.
};

}  // namespace mpdgram::log
