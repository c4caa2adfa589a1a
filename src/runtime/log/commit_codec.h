#pragma once

// The payload of a frame. docs/reference/logs.md specifies the format.

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <unordered_map>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/log_record.h"
#include "core/wire/byte_io.h"
#include "runtime/log/writer_record.h"

namespace mpdgram::log {

/// The subject of an EventKind::commands record that has the time of a ConnectionClosedRecord which
/// its commit repeats from a failed one.
inline constexpr std::string_view kClosedSubject = "closed";

/// Every sequence number and send identifier of a valid record is less than this.
inline constexpr SequenceNumber kSequenceLimit = std::uint64_t{1} << 62U;

/// The records that one write made durable. A log does not store `batch.batch_id`.
struct Commit {
  WallTime time;
  LogBatch batch;
};

[[nodiscard]] std::size_t count_records(const LogBatch& batch);
/// Keeps the capacity of `batch`.
void clear_records(LogBatch& batch);

/// Encodes the commits of one segment, in which a small number stands for each connection.
class CommitEncoder {
 public:
  /// The result is valid until the next call. A record of a connection that was not opened in this
  /// segment is stored without a connection.
  [[nodiscard]] std::span<const std::byte> encode_commit(WallTime time, const LogBatch& batch);

 private:
  [[nodiscard]] std::uint64_t get_connection_number(ConnectionId connection_id) const;

  std::unordered_map<ConnectionId, std::uint64_t> connection_numbers_;
  std::uint64_t opened_count_ = 0;
  std::vector<std::byte> payload_;
};

/// Returns the payload of a segment's first frame.
[[nodiscard]] std::vector<std::byte> encode_writer_record(WallTime time,
                                                          const WriterRecord& record);
/// Returns nothing if `payload` is not a result of encode_writer_record.
[[nodiscard]] std::optional<WriterRecord> decode_writer_record(std::span<const std::byte> payload);

/// Reads the time at the start of a payload.
[[nodiscard]] WallTime read_commit_time(wire::ByteReader& payload, std::uint16_t format_version);

/// Decodes the commits of one segment, in order. If one is skipped, only the connections that it
/// opened are affected: their later records have the connection identifier 0.
class CommitDecoder {
 public:
  explicit CommitDecoder(std::uint16_t format_version) : format_version_(format_version) {}

  /// Replaces the content of `commit`. Returns false if `payload` is malformed. Skips events
  /// of unknown kinds.
  [[nodiscard]] bool decode_commit(std::span<const std::byte> payload, Commit& commit);
  /// Returns true if the latest commit has a record whose connection is unknown.
  [[nodiscard]] bool has_lost_connection() const { return has_lost_connection_; }

 private:
  std::uint16_t format_version_;
  bool has_lost_connection_ = false;
  absl::flat_hash_map<std::uint64_t, ConnectionId> connection_ids_;
};

}  // namespace mpdgram::log
