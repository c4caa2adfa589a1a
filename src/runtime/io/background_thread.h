#pragma once

// The only ways to start a thread. Like an allocation, a start can fail in any constructor, so both
// throw, and catch_exhaustion converts both to an Error where a request can be refused.

#include <csignal>
#include <future>
#include <new>
#include <system_error>
#include <thread>
#include <utility>

#include "mpdgram/result.h"
#include "runtime/io/heap.h"

namespace mpdgram::io {

inline constexpr const char* kOutOfMemoryMessage = "out of memory";

class ThreadStartError : public std::system_error {
 public:
  explicit ThreadStartError(std::error_code code)
      : std::system_error(code, "cannot start a thread (check the limits on tasks and memory)") {}
};

/// Blocks every signal but those of faults in the calling thread during its lifetime.
class SignalBlocker {
 public:
  SignalBlocker() {
    sigset_t signals;
    sigfillset(&signals);
    for (const int signal_number : {SIGSEGV, SIGBUS, SIGFPE, SIGILL}) {
      sigdelset(&signals, signal_number);
    }
    pthread_sigmask(SIG_BLOCK, &signals, &previous_mask_);
  }
  SignalBlocker(const SignalBlocker&) = delete;
  SignalBlocker& operator=(const SignalBlocker&) = delete;
  ~SignalBlocker() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

/// Returns the result of `start`, which starts threads, or throws ThreadStartError. They receive no
/// signals, so that they never take one that the application blocks later for a signalfd.
template <typename Start>
[[nodiscard]] auto start_threads_with(Start start) {
  // A stack must not take the last memory, because libc and OpenSSL do not survive its lack.
  constexpr std::size_t kRequiredMemory = std::size_t{16} << 20U;
  if (!can_map_memory(kRequiredMemory)) {
    throw ThreadStartError{std::make_error_code(std::errc::not_enough_memory)};
  }
  const SignalBlocker blocker;
  try {
    return start();
  } catch (const std::system_error& error) {
    throw ThreadStartError{error.code()};
  }
}

/// Throws ThreadStartError.
template <typename Function>
[[nodiscard]] std::jthread start_background_thread(Function function) {
  return start_threads_with([&] { return std::jthread{std::move(function)}; });
}

/// Like start_background_thread, with a future whose destructor waits for `function`.
template <typename Function>
[[nodiscard]] auto start_background_task(Function function) {
  return start_threads_with([&] { return std::async(std::launch::async, std::move(function)); });
}

/// Returns the Result of `operation`, or an error if it could not start a thread or allocate.
template <typename Operation>
[[nodiscard]] std::invoke_result_t<Operation> catch_exhaustion(Operation operation) {
  try {
    return operation();
  } catch (const ThreadStartError& error) {
    return tl::unexpected{Error{error.what(), ErrorCode::resource_exhausted}};
  } catch (const std::bad_alloc&) {
    return tl::unexpected{Error{kOutOfMemoryMessage, ErrorCode::resource_exhausted}};
  }
}

}  // namespace mpdgram::io
