#pragma once

// Pollable descriptors for timers, other threads and signals.

#include <initializer_list>
#include <optional>

#include "mpdgram/clock.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::io {

/// A one-shot timerfd that also runs during suspend.
class Timer {
 public:
  [[nodiscard]] static Result<Timer> open();

  /// The descriptor is readable from the expiry until the next call of set_expiry.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  /// `now` and `expiry` are on the same clock. kNever disarms the timer.
  void set_expiry(TimePoint now, TimePoint expiry);

 private:
  explicit Timer(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  FileDescriptor descriptor_;
};

/// An eventfd. Thread-safe.
class Notifier {
 public:
  [[nodiscard]] static Result<Notifier> open();

  /// The descriptor is readable from notify until clear.
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  void notify();
  void clear();

 private:
  explicit Notifier(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  FileDescriptor descriptor_;
};

/// A signalfd.
class SignalReader {
 public:
  /// Blocks `signal_numbers` in the calling thread. Call it before starting other threads. Threads
  /// and child processes inherit the mask.
  [[nodiscard]] static Result<SignalReader> open(std::initializer_list<int> signal_numbers);

  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }
  /// Returns the number of the next pending signal.
  [[nodiscard]] std::optional<int> poll_signal();

 private:
  explicit SignalReader(FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  FileDescriptor descriptor_;
};

}  // namespace mpdgram::io
