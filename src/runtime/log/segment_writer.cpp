#include "runtime/log/segment_writer.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>

#include <fmt/format.h>

#include "base/command_range.h"
#include "base/error.h"
#include "runtime/io/clock.h"
#include "runtime/log/commit_backlog.h"
#include "runtime/log/counter_file.h"
#include "runtime/log/durable_file.h"
#include "runtime/log/segment_directory.h"

namespace mpdgram::log {

SegmentWriter::SegmentWriter(LogConfig config)
    : config_(std::move(config)),
      log_directory_(config_.state_directory / kLogDirectoryName),
      index_path_(config_.state_directory /
                  fmt::format("{}{:03}", kNextSegmentPrefix, config_.worker_index)),
      free_space_(log_directory_) {
  if (config_.retention) {
    retention_.emplace(log_directory_, *config_.retention, config_.write_times);
  }
}

SegmentWriter::~SegmentWriter() {
  protect_previous_file();
  end_segment();
  if (has_failed_ && !unfinished_segments_.empty() &&
      unfinished_segments_.back().end == SegmentEnd::finished) {
    unfinished_segments_.back().end = SegmentEnd::incomplete;
  }
  finish_segments();
}

Result<void> SegmentWriter::commit_batch(WallTime time, const LogBatch& batch) {
  if (count_records(batch) == 0 && !needs_commit()) {
    return {};
  }
  protect_previous_file();
  if (segment_ && needs_rotation()) {
    // Without a durable trailer, its open connections would seem to have ended in a crash.
    segment_->needs_durable_trailer = true;
    // An intact segment's trailer waits for the next segment, so that a crash until then shows.
    const bool is_intact = segment_->file.has_path() && !segment_->file.is_overwritten();
    end_segment();
    if (is_intact) {
      previous_file_.reset();
    } else {
      finish_segments();
    }
  }
  for (Segment& segment : unfinished_segments_) {
    (void)segment.file.release_if_unlinked();
  }
  auto result = segment_ ? Result<void>{} : lock_directory().map([this] { apply_retention(); });
  result = result.and_then([this] { return check_free_space(); }).and_then([&] {
    return segment_ ? commit_to_open_segment(time, batch)
                    : commit_to_new_segment(time, batch).map([this] { finish_segments(); });
  });
  has_failed_ = !result;
  if (!result && segment_) {
    // After a failed fdatasync the kernel may have dropped the pages, and a retry would succeed.
    // The trailer waits for the next segment, so that a crash until then still shows.
    segment_->needs_durable_trailer = true;
    if (segment_->file.has_path()) {
      previous_file_.reset();  // Deleting it must free its space on a full disk.
    }
    end_segment();
  }
  for (const auto& record : batch.opened) {
    open_connections_[record.connection_id] = record;
    latest_connection_id_ = record.connection_id;
  }
  update_retained_records(time, batch);
  for (const auto& record : batch.closed) {
    open_connections_.erase(record.connection_id);
  }
  return result;
}

void SegmentWriter::update_retained_records(WallTime time, const LogBatch& batch) {
  has_takeover_ = has_takeover_ || std::ranges::any_of(batch.events, [](const EventRecord& record) {
                    return decode_pending_commands(record).has_value();
                  });
  if (!has_failed_) {
    retained_events_.clear();
    retained_ranges_.clear();
    retained_connections_.clear();
    return;
  }
  retained_events_.insert(retained_events_.end(), batch.events.begin(), batch.events.end());
  retain_command_ranges(retained_events_);
  // An operator's applications know a command by the number in its CommandRange.
  if (!has_takeover_) {
    retained_ranges_.insert(retained_ranges_.end(), batch.ranges.begin(), batch.ranges.end());
  }
  std::set<ConnectionId> connection_ids = retain_sent_bounds(retained_ranges_);
  if (!retained_events_.empty()) {
    connection_ids.insert(latest_connection_id_);  // Only an opening record names the operator.
  }
  for (const auto& [connection_id, record] : open_connections_) {
    retained_connections_.try_emplace(connection_id, RetainedConnection{.opened = record});
  }
  for (const auto& record : batch.closed) {
    if (const auto entry = retained_connections_.find(record.connection_id);
        entry != retained_connections_.end()) {
      entry->second.closed = record;
      entry->second.close_time = time;
    }
  }
  std::erase_if(retained_connections_,
                [&](const auto& entry) { return !connection_ids.contains(entry.first); });
}

void SegmentWriter::record_start(WallTime time) {
  retry_writes();
  if (config_.run && config_.run->take_crash()) {
    apply_retention();
    // After a failure, the first segment that has records states it.
    has_failed_ = !check_free_space().and_then([&] { return commit_to_new_segment(time, {}); });
  }
}

void SegmentWriter::protect_previous_file() {
  if (previous_file_ && previous_file_->is_unlinked() && lock_directory()) {
    (void)previous_file_->restore_over_older_copy();  // The next call repeats a failed write.
  }
}

void SegmentWriter::retry_writes() {
  protect_previous_file();
  if (config_.run) {
    config_.run->save_state();
  }
  if (segment_ &&
      !std::ranges::all_of(unfinished_segments_, &AppendFile::has_path, &Segment::file)) {
    finish_segments();
  }
}

bool SegmentWriter::needs_commit() const {
  return has_failed_ || (segment_ && !segment_->file.has_path());
}

Duration SegmentWriter::get_min_commit_interval() const {
  using enum AppendFile::WriteUnit;
  const auto unit =
      segment_ && config_.role == Role::robot ? segment_->file.get_write_unit() : sector;
  // These keep a robot under 1 GB per day.
  constexpr Duration kPageInterval = std::chrono::milliseconds{550};
  constexpr Duration kPageWithMetadataInterval = std::chrono::seconds{2};
  if (unit == sector) {
    return Duration::zero();
  }
  return unit == page ? kPageInterval : kPageWithMetadataInterval;
}

Result<void> SegmentWriter::check_free_space(std::uint64_t write_size) {
  std::error_code error;
  auto space = std::filesystem::space(log_directory_, error);
  space.available -= std::min<std::uint64_t>(space.available, write_size);
  return error ? Result<void>{} : free_space_.check_space(space);  // It may not exist yet.
}

bool SegmentWriter::needs_rotation() const {
  return segment_->file.get_content_size() >= config_.max_segment_size ||
         std::chrono::steady_clock::now() >= segment_->rotation_time ||
         !segment_->file.has_path() || segment_->file.is_overwritten();
}

void SegmentWriter::end_segment() {
  if (!segment_) {
    return;
  }
  if (retention_) {
    retention_->add_written_segment(io::read_host_time(), segment_->file.get_path());
  }
  if (segment_->file.is_overwritten()) {
    segment_->end = SegmentEnd::restored;
  }
  if (unfinished_segments_.size() == kMaxUnfinishedSegmentCount) {
    unfinished_segments_.pop_front();
  }
  unfinished_segments_.push_back(std::move(*segment_));
  segment_.reset();
}

void SegmentWriter::finish_segments() {
  unfinished_segments_.remove_if([this](Segment& segment) {
    AppendFile& file = segment.file;
    if (!file.finish_file(make_segment_trailer(segment.header, segment.end),
                          segment.needs_durable_trailer)) {
      return false;
    }
    if (!file.has_path() && !(lock_directory() && check_free_space(file.get_content_size()) &&
                              (!previous_file_ || previous_file_->restore_if_unlinked()) &&
                              file.restore_if_unlinked())) {
      return false;
    }
    previous_file_ =
        file.has_path() || file.is_unlinked() ? std::optional{std::move(file)} : std::nullopt;
    return true;
  });
}

void SegmentWriter::observe_segments() {
  if (retention_) {
    retention_->observe_segments(io::read_host_time(), std::chrono::system_clock::now());
  }
}

Result<void> SegmentWriter::lock_directory() const {
  return config_.state_lock ? config_.state_lock->lock_directory() : Result<void>{};
}

void SegmentWriter::apply_retention() {
  if (retention_) {
    retention_->delete_expired_segments(io::read_host_time(), std::chrono::system_clock::now());
  }
}

Result<void> SegmentWriter::commit_to_open_segment(WallTime time, const LogBatch& batch) {
  return write_frame(time, batch).and_then([this]() -> Result<void> {
    if (!segment_->file.has_path()) {
      return make_error(ErrorCode::system, "{} was moved or replaced during a commit",
                        segment_->file.get_path().string());
    }
    return {};
  });
}

Result<void> SegmentWriter::commit_to_new_segment(WallTime time, const LogBatch& batch) {
  if (config_.run) {
    config_.run->save_state();  // Otherwise the next start takes this segment for no crashed run's.
  }
  LogBatch first_batch = batch;
  first_batch.events.insert(first_batch.events.begin(), retained_events_.begin(),
                            retained_events_.end());
  first_batch.ranges.insert(first_batch.ranges.begin(), retained_ranges_.begin(),
                            retained_ranges_.end());
  for (const auto& [connection_id, connection] : retained_connections_) {
    if (connection.closed) {
      first_batch.opened.insert(first_batch.opened.begin(), connection.opened)->is_repeated = true;
      first_batch.closed.push_back(*connection.closed);
      first_batch.events.push_back({.connection_id = connection_id,
                                    .kind = EventKind::commands,
                                    .subject = std::string{kClosedSubject},
                                    .time = connection.close_time});
    }
  }
  for (const auto& [connection_id, record] : open_connections_) {
    first_batch.opened.emplace_back(record).is_repeated = true;
  }
  // The file gets its name once its first frame is durable, so an empty segment proves data loss.
  const auto temporary_path = log_directory_ / fmt::format(".{:03}.tmp", config_.worker_index);
  // Storing the index also syncs the state directory, and with it the log directory's entry.
  // The records do not depend on the index itself.
  auto result =
      create_directories_durably(log_directory_)
          .and_then([&] { return update_next_segment_index(); })
          .and_then([&] { return create_segment(time, temporary_path); })
          .and_then([&] { return write_frame(time, first_batch); })
          .and_then([&] { return rename_durably(temporary_path, segment_->file.get_path()); })
          .and_then([&] {
            return write_counter_file(index_path_, next_segment_index_ + 1)
                       ? Result<void>{}
                       : sync_directory(config_.state_directory);
          });
  if (result) {
    ++next_segment_index_;
    latest_segment_id_ = segment_->header.segment_id;
    if (config_.run) {
      config_.run->handle_durable_segment();
    }
  } else if (segment_) {
    // The file holds nothing that was confirmed, and a full disk must not fill with such files.
    ::unlink(temporary_path.c_str());
    ::unlink(segment_->file.get_path().c_str());
    segment_.reset();
  }
  return result;
}

Result<void> SegmentWriter::update_next_segment_index() {
  next_segment_index_ = std::max(next_segment_index_, read_counter_file(index_path_));
  return list_log_directory(log_directory_).map([this](const auto& segments) {
    for (const auto& [name, path] : segments) {
      if (name.worker_index == config_.worker_index) {
        next_segment_index_ = std::max(next_segment_index_, name.segment_index + 1);
      }
    }
  });
}

Result<void> SegmentWriter::create_segment(WallTime time,
                                           const std::filesystem::path& temporary_path) {
  auto file = open_file(temporary_path, O_RDWR | O_CREAT | O_TRUNC);
  return file.and_then(read_file_identity).map([&](std::uint64_t file_identity) {
    ::flock(file->get(), LOCK_EX);  // Tells readers that the segment may still grow.
    const SegmentHeader header{.role = config_.role,
                               .worker_index = static_cast<std::uint16_t>(config_.worker_index),
                               .segment_index = next_segment_index_,
                               .segment_id = generate_identifier(),
                               .file_identity = file_identity};
    const std::string name =
        format_segment_name({config_.worker_index, next_segment_index_}, header.segment_id);
    segment_ = Segment{.header = header,
                       .file = {std::move(*file), log_directory_ / name},
                       .rotation_time = std::chrono::steady_clock::now() + config_.max_segment_age};
    WriterRecord writer =
        config_.run ? config_.run->get_writer_record() : WriterRecord{default_run_id_};
    writer.previous_segment_id = latest_segment_id_;
    append_segment_header(unwritten_bytes_, header);
    append_frame(unwritten_bytes_, encode_writer_record(time, writer));
  });
}

Result<void> SegmentWriter::write_frame(WallTime time, const LogBatch& batch) {
  // The next frame repeats each opening, so that damage to one frame costs only its own records.
  LogBatch frame_batch = batch;
  for (ConnectionOpenedRecord& record : std::exchange(segment_->previous_openings, batch.opened)) {
    if (open_connections_.contains(record.connection_id)) {
      record.is_repeated = true;
      frame_batch.opened.insert(frame_batch.opened.end() - std::ssize(batch.opened),
                                std::move(record));
    }
  }
  append_frame(unwritten_bytes_, segment_->encoder.encode_commit(time, frame_batch));
  auto result = segment_->file.append_durably(unwritten_bytes_);
  unwritten_bytes_.clear();
  return result;
}

}  // namespace mpdgram::log
