#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>

#include "runtime/log/durable_file.h"
#include "runtime/log/state_lock.h"
#include "runtime/log/writer_record.h"

namespace mpdgram::log {

/// What a state directory's file `last-run` states.
struct RunState {
  RunId run_id{};
  bool has_ended = false;  ///< In an orderly way. At the next start, false means a crash.
  /// Earlier runs whose crash no segment states yet.
  std::vector<RunId> unlogged_crashes;
};

/// The lifetime of a robot, a gateway or an operator, shared by the logs of its workers.
/// It records its start and its end in the file `last-run`. Thread-safe.
class Run {
 public:
  /// Does not access the disk. `state_lock` is held until the end is recorded, and may be null.
  Run(const std::filesystem::path& state_directory, std::vector<PublicKey> keys,
      bool is_operator = false, std::shared_ptr<StateLock> state_lock = nullptr);
  Run(const Run&) = delete;
  Run& operator=(const Run&) = delete;
  /// Waits for the disk.
  ~Run();

  [[nodiscard]] RunId get_id() const { return writer_record_.run_id; }
  /// The first call of any of the following functions records the start.
  [[nodiscard]] const WriterRecord& get_writer_record();
  /// Returns nothing if the file was missing, damaged, or a copy, which may be of any earlier run.
  [[nodiscard]] std::optional<RunState> get_previous_run();
  /// Returns true for one caller if the writer record states a crash.
  [[nodiscard]] bool take_crash();
  /// Records that a durable segment has the writer record, so that no later run repeats its
  /// crashes.
  void handle_durable_segment();
  /// Makes the file durable, and repeats a failed write. Returns at once if there is nothing to do.
  void save_state();

 private:
  void record_start();
  [[nodiscard]] Result<void> create_file();
  [[nodiscard]] Result<void> write_state() const;

  std::filesystem::path path_;
  std::shared_ptr<StateLock> state_lock_;
  std::once_flag start_flag_;
  WriterRecord writer_record_;
  std::optional<RunState> previous_run_;
  std::atomic<bool> is_crash_taken_ = false;
  std::mutex mutex_;  ///< Guards the following members after the start.
  RunState state_;
  bool is_saved_ = false;
  io::FileDescriptor file_;  ///< Stays open, because the state directory may be renamed.
};

}  // namespace mpdgram::log
