#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <vector>

#include "runtime/io/file_descriptor.h"
#include "runtime/log/commit_codec.h"
#include "runtime/log/log_config.h"

namespace mpdgram::log {

/// Appends commits to the segments of one worker, and waits for the disk.
///
/// Each segment starts by repeating the ConnectionOpenedRecord of every open connection, so it can
/// be read by itself, whatever was lost or deleted before it. A segment is never written again
/// after a failure or a restart, so only its last frame can be torn.
class SegmentWriter {
 public:
  explicit SegmentWriter(LogConfig config) : config_(std::move(config)) {}

  /// Succeeds once the records of `batch` are durable.
  [[nodiscard]] Result<void> commit_batch(WallTime time, const LogBatch& batch);

 private:
  struct Segment {
    std::filesystem::path path;
    io::FileDescriptor file;
    std::chrono::steady_clock::time_point rotation_time;
    std::uint64_t size = 0;
    CommitEncoder encoder;
  };

  [[nodiscard]] bool needs_new_segment() const;
  [[nodiscard]] Result<void> commit_to_new_segment(WallTime time, const LogBatch& batch);
  [[nodiscard]] Result<void> create_segment(std::uint64_t segment_index);
  [[nodiscard]] Result<void> write_frame(WallTime time, const LogBatch& batch);
  [[nodiscard]] std::filesystem::path get_log_directory() const;

  LogConfig config_;
  std::map<ConnectionId, ConnectionOpenedRecord> open_connections_;
  std::optional<Segment> segment_;
  std::vector<std::byte> unwritten_bytes_;
};

}  // namespace mpdgram::log
