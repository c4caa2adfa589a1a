#pragma once

#include <chrono>
#include <filesystem>
#include <future>
#include <optional>

#include "mpdgram/datagram.h"
#include "mpdgram/result.h"
#include "runtime/log/diagnostics.h"
#include "runtime/log/log_config.h"

namespace mpdgram::log {

/// Returns `wall_time` in milliseconds, and at least 1.
[[nodiscard]] Epoch to_epoch(std::chrono::system_clock::time_point wall_time);

/// Keeps a robot's epochs increasing across restarts. The state directory stores a reservation: a
/// value above every epoch in use. The wall clock, and a gateway's clock and highest epoch, stand
/// in when the reservation is lost or cannot be written, so no failure here stops the robot.
///
/// The wall clock can stand in only while no epoch is ahead of it. Handshakes are much rarer than
/// milliseconds, and a restart within the previous reservation waits for the clock to reach it.
class EpochStore {
 public:
  /// How many epochs one write reserves, and so the longest wait of a restart in milliseconds.
  static constexpr Epoch kBlockSize = 256;

  /// Reads the reservation and writes the next one, waiting for the disk and the clock. The caller
  /// must hold the StateLock of `state_directory`. With DiskAccess::deferred, update_latest_epoch
  /// writes.
  explicit EpochStore(
      const std::filesystem::path& state_directory,
      std::chrono::system_clock::time_point wall_time = std::chrono::system_clock::now(),
      DiskAccess disk_access = DiskAccess::blocking);

  /// Returns the greater of the stored reservation and the wall time in milliseconds.
  [[nodiscard]] Epoch get_first_epoch() const { return first_epoch_; }

  /// Returns false if a gateway's wall clock must not raise the epoch. Without a reservation, only
  /// this host's clock keeps the next start above it, so that must not be overruled unless it is
  /// evidently wrong.
  [[nodiscard]] bool accepts_clock_epoch() const { return !error_ || is_clock_behind_; }
  /// Returns the greatest epoch that the next start will exceed. There is no limit unless a write
  /// is in progress, or once that has taken too long.
  [[nodiscard]] Epoch get_epoch_limit() const;

  /// Extends the reservation on another thread once `latest_epoch` is within half a block of it.
  /// Never waits, and is cheap enough for every iteration of the event loop.
  void update_latest_epoch(Epoch latest_epoch);

  /// Returns the cause of the latest failed write, until a write succeeds.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 private:
  void handle_write_result(const Result<Epoch>& written_reservation);

  std::filesystem::path path_;
  Epoch first_epoch_;
  bool is_clock_behind_ = false;
  Epoch reservation_ = 0;
  std::optional<Error> error_;
  FailureReporter failure_reporter_{"the epoch reservation"};
  std::chrono::steady_clock::time_point retry_time_;
  std::chrono::steady_clock::time_point write_start_time_;
  std::future<Result<Epoch>> pending_write_;
};

}  // namespace mpdgram::log
