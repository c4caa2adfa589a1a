#pragma once

// A daemon's signals, and the timeouts of its exit. A thread of its own handles both, because every
// other thread can block without limit: on a stalled disk, capture file or standard error.

#include <atomic>
#include <mutex>

#include "runtime/io/event_sources.h"
#include "runtime/io/poller.h"

namespace mpdgram::daemon {

/// Keeps SIGHUP pending until an ExitGuard reads it. The process must have one thread.
void block_hangup_signal();

/// Ends the process with `exit_status` unless it exits within a second. Does nothing without an
/// ExitGuard.
void limit_exit_duration(int exit_status);

/// Counts the signals, and ends a process that does not exit in time. Thread-safe.
class ExitGuard {
 public:
  /// Must be called once, while the process has one thread. The result is never destroyed. SIGHUP
  /// counts as a stop signal if `stops_on_hangup`, and otherwise as a reload request.
  [[nodiscard]] static Result<ExitGuard*> start(bool stops_on_hangup);

  /// The descriptor is readable from a signal until the next take_requests.
  [[nodiscard]] int get_descriptor() const { return notifier_.get_descriptor(); }

  struct Requests {
    int stop_count = 0;  ///< Since the start.
    bool has_reload = false;
  };
  [[nodiscard]] Requests take_requests();

  /// Starts the timeout of a shutdown, as the first stop signal does.
  void handle_shutdown();
  /// Ends the process with `exit_status` after `timeout`, unless an earlier deadline is set.
  void set_exit_timeout(Duration timeout, int exit_status);

 private:
  ExitGuard(io::SignalReader signals, io::Poller poller, io::Timer timer, io::Notifier notifier);

  [[noreturn]] void read_signals(bool stops_on_hangup);

  io::SignalReader signals_;
  io::Poller poller_;
  io::Timer timer_;
  io::Notifier notifier_;
  std::atomic<int> stop_count_ = 0;
  std::atomic<bool> has_reload_ = false;
  std::mutex mutex_;  ///< Guards the next two members.
  TimePoint exit_time_ = kNever;
  int exit_status_ = 0;
};

}  // namespace mpdgram::daemon
