#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "lab/history/record.h"
#include "lab/history/record_codec.h"

namespace mpdgram::history {

/// The records of one process about one robot, encoded in about 25 bytes per datagram.
class RecordStream {
 public:
  explicit RecordStream(ProcessId process) : process_(process) {}

  void append_record(const Record& record);
  /// Calls `visitor` for each record, in the order of appending.
  void visit_records(const std::function<void(const Record&)>& visitor) const;
  [[nodiscard]] ProcessId get_process() const { return process_; }

 private:
  ProcessId process_;
  CodecState state_;
  /// Blocks are never reallocated, so a stream's memory stays close to its size.
  std::vector<std::vector<std::byte>> blocks_;
};

/// The streams of a History, grouped so that each robot can be checked by itself.
struct StreamIndex {
  std::vector<std::vector<const RecordStream*>> by_robot;
  std::vector<const RecordStream*> without_robot;
};

/// Everything recorded in one run, in memory.
class History {
 public:
  History();
  History(History&& other) noexcept;
  History& operator=(History&& other) noexcept;
  ~History();

  /// Returns a new recorder, which lives as long as this history. A process may have several.
  /// Different recorders may be used concurrently; this function may not.
  [[nodiscard]] Recorder& add_recorder(ProcessId process);

  /// Fails if a record names a robot index of `robot_count` or more.
  [[nodiscard]] Result<StreamIndex> index_streams(std::size_t robot_count) const;

 private:
  class MemoryRecorder;
  std::vector<std::unique_ptr<MemoryRecorder>> recorders_;
};

}  // namespace mpdgram::history
