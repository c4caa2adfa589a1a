#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <optional>

#include "runtime/io/file_descriptor.h"
#include "runtime/log/state_lock.h"
#include "runtime/log/writer_record.h"

namespace mpdgram::log {

/// What a state directory's file `last-run` states.
struct RunState {
  RunId run_id{};
  bool has_ended = false;  ///< In an orderly way. At the next start, false means a crash.
};

/// The lifetime of a robot, a gateway or an operator, shared by the logs of its workers.
/// It records its start and its end in the file `last-run`, and ignores failures. Thread-safe.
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
  /// The first call of any of these three functions records the start.
  [[nodiscard]] const WriterRecord& get_writer_record();
  /// Returns nothing if the file was missing, damaged, or a copy, which may be of any earlier run.
  [[nodiscard]] std::optional<RunState> get_previous_run();
  /// Returns true for one caller if the previous run has crashed.
  [[nodiscard]] bool take_crash();

 private:
  void record_start();
  [[nodiscard]] Result<void> write_state(bool has_ended) const;

  std::filesystem::path path_;
  std::shared_ptr<StateLock> state_lock_;
  std::once_flag start_flag_;
  WriterRecord writer_record_;
  std::optional<RunState> previous_run_;
  std::atomic<bool> is_crash_taken_ = false;
  io::FileDescriptor file_;  ///< Stays open, because the state directory may be renamed.
};

/// Returns a random value other than 0.
[[nodiscard]] std::uint64_t generate_identifier();

}  // namespace mpdgram::log
