#include "runtime/log/retention.h"

#include <utility>
#include <vector>

#include <fmt/format.h>

#include "runtime/log/diagnostics.h"
#include "runtime/log/segment_directory.h"
#include "runtime/log/segment_reader.h"

namespace mpdgram::log {
namespace {

/// No log is older than its format, so an earlier time is that of a clock that was not set.
constexpr Retention::SystemTime kMinValidTime =
    std::chrono::sys_days{std::chrono::year{2025} / 1 / 1};

/// Returns the greatest time after a failure.
Retention::SystemTime read_write_time(const std::filesystem::path& path) {
  std::error_code error;
  const auto time = std::filesystem::last_write_time(path, error);
  return error ? Retention::SystemTime::max() : std::chrono::file_clock::to_sys(time);
}

/// A copy can have the time of the copying. Returns that of its last commit instead, if it is
/// valid.
Retention::SystemTime correct_copy_time(const std::filesystem::path& path,
                                        Retention::SystemTime write_time) {
  const auto file = inspect_segment(path);
  return file && !file->is_original && file->end_time >= kMinValidTime
             ? std::min<Retention::SystemTime>(write_time, *file->end_time)
             : write_time;
}

void set_write_times(std::span<const std::filesystem::path> paths, Retention::SystemTime time) {
  for (const auto& path : paths) {
    std::error_code error;
    std::filesystem::last_write_time(path, std::chrono::file_clock::from_sys(time), error);
  }
}

}  // namespace

void Retention::observe_segments(TimePoint now, SystemTime wall_time) {
  const std::scoped_lock lock{write_times_->mutex};
  (void)list_log_directory(log_directory_).map([&](const auto& segments) {
    for (const auto& [name, path] : segments) {
      if (const auto write_time = read_write_time(path); write_time <= wall_time) {
        write_times_->estimates_by_path.try_emplace(path, now - (wall_time - write_time));
      }
    }
  });
}

void Retention::delete_expired_segments(TimePoint now, SystemTime wall_time) {
  const std::scoped_lock lock{write_times_->mutex};
  std::erase_if(write_times_->by_path,
                [&](const auto& entry) { return exceeds_period(now - entry.second); });
  std::map<std::size_t, std::vector<std::filesystem::path>> paths_by_worker;
  (void)list_log_directory(log_directory_).map([&](const auto& segments) {
    for (const auto& [name, path] : segments) {
      paths_by_worker[name.worker_index].push_back(path);
    }
  });
  std::size_t deleted_count = 0;
  for (const auto& [worker_index, paths] : paths_by_worker) {
    deleted_count += delete_from_series(paths, now, wall_time);
  }
  if (deleted_count > 0) {
    report_diagnostic(Severity::info, fmt::format("log retention: deleted {} of the segments in {}",
                                                  deleted_count, log_directory_.string()));
  }
}

std::size_t Retention::delete_from_series(std::span<const std::filesystem::path> paths,
                                          TimePoint now, SystemTime wall_time) const {
  std::size_t deleted_count = 0;
  SystemTime min_time = kMinValidTime;  // A segment is not older than its predecessors.
  std::filesystem::path min_time_path;
  std::vector<std::filesystem::path> misdated_paths;
  for (const auto& path : paths) {
    std::error_code error;
    const SystemTime write_time = read_write_time(path);
    if (write_time > wall_time) {
      continue;
    }
    if (write_time < min_time && !min_time_path.empty()) {
      min_time = correct_copy_time(std::exchange(min_time_path, {}), min_time);
    }
    const bool is_expired = exceeds_period(wall_time - write_time);
    if (write_time < min_time || (is_expired && write_times_->by_path.contains(path))) {
      misdated_paths.push_back(path);
      continue;
    }
    min_time = write_time;
    min_time_path = path;
    set_write_times(std::exchange(misdated_paths, {}), write_time);
    const auto estimate =
        write_times_->estimates_by_path.try_emplace(path, now - (wall_time - write_time)).first;
    if (is_expired && exceeds_period(now - estimate->second) && path != paths.back() &&
        std::filesystem::remove(path, error)) {
      write_times_->estimates_by_path.erase(estimate);
      ++deleted_count;
    }
  }
  set_write_times(misdated_paths, wall_time);
  return deleted_count;
}

bool Retention::exceeds_period(Duration age) const {
  return std::chrono::floor<std::chrono::seconds>(age) > period_;
}

}  // namespace mpdgram::log
