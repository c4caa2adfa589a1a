#include "runtime/log/segment_writer.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <random>

#include "runtime/log/durable_file.h"
#include "runtime/log/frame.h"
#include "runtime/log/segment_directory.h"

namespace mpdgram::log {

Result<void> SegmentWriter::commit_batch(WallTime time, const LogBatch& batch) {
  if (count_records(batch) == 0) {
    return {};
  }
  auto result = needs_new_segment() ? commit_to_new_segment(time, batch) : write_frame(time, batch);
  if (!result) {
    // After a failed fdatasync the kernel may have dropped the pages, and a retry would succeed.
    segment_.reset();
  }
  for (const auto& record : batch.opened) {
    open_connections_[record.connection_id] = record;
  }
  for (const auto& record : batch.closed) {
    open_connections_.erase(record.connection_id);
  }
  return result;
}

bool SegmentWriter::needs_new_segment() const {
  return !segment_ || segment_->size >= config_.max_segment_size ||
         std::chrono::steady_clock::now() >= segment_->rotation_time ||
         ::access(segment_->path.c_str(), F_OK) != 0;  // Writes to a deleted file are not durable.
}

Result<void> SegmentWriter::commit_to_new_segment(WallTime time, const LogBatch& batch) {
  segment_.reset();
  const auto directory = get_log_directory();
  if (config_.retention) {
    delete_expired_segments(directory, *config_.retention);
  }
  LogBatch first_batch = batch;
  for (const auto& [connection_id, record] : open_connections_) {
    first_batch.opened.push_back(record);
  }
  // Another worker, or a process that crashed, may have created the directory without syncing it.
  auto result =
      create_directories_durably(directory)
          .and_then([&] { return sync_directory(config_.state_directory); })
          .and_then([&] { return find_next_segment_index(directory, config_.worker_index); })
          .and_then([&](std::uint64_t segment_index) { return create_segment(segment_index); })
          .and_then([&] { return write_frame(time, first_batch); })
          .and_then([&] { return sync_directory(directory); });
  if (!result && segment_) {
    // The file holds nothing that was confirmed, and a full disk must not fill with such files.
    ::unlink(segment_->path.c_str());
  }
  return result;
}

Result<void> SegmentWriter::create_segment(std::uint64_t segment_index) {
  const auto path = get_log_directory() / make_segment_name(config_.worker_index, segment_index);
  return open_file(path, O_WRONLY | O_CREAT | O_EXCL).map([&](io::FileDescriptor file) {
    ::flock(file.get(), LOCK_EX);  // Tells readers that the segment may still grow.
    segment_ = Segment{.path = path,
                       .file = std::move(file),
                       .rotation_time = std::chrono::steady_clock::now() + config_.max_segment_age};
    std::random_device random;
    append_segment_header(unwritten_bytes_,
                          {.role = config_.role,
                           .worker_index = static_cast<std::uint16_t>(config_.worker_index),
                           .segment_index = segment_index,
                           .segment_id = std::uniform_int_distribution<std::uint64_t>{}(random)});
  });
}

Result<void> SegmentWriter::write_frame(WallTime time, const LogBatch& batch) {
  append_frame(unwritten_bytes_, segment_->encoder.encode_commit(time, batch));
  auto result = write_durably(segment_->file, segment_->path, unwritten_bytes_);
  segment_->size += unwritten_bytes_.size();
  unwritten_bytes_.clear();
  return result;
}

std::filesystem::path SegmentWriter::get_log_directory() const {
  return config_.state_directory / kLogDirectoryName;
}

}  // namespace mpdgram::log
