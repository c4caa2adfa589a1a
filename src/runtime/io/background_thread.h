#pragma once

#include <csignal>
#include <thread>
#include <utility>

namespace mpdgram::io {

/// Blocks every signal in the calling thread during its lifetime.
class SignalBlocker {
 public:
  SignalBlocker() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_BLOCK, &all_signals, &previous_mask_);
  }
  SignalBlocker(const SignalBlocker&) = delete;
  SignalBlocker& operator=(const SignalBlocker&) = delete;
  ~SignalBlocker() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

/// Starts a thread that receives no signals, so that a thread of the library never takes a signal
/// that the application blocks later in order to read it from a signalfd.
template <typename Function>
[[nodiscard]] std::jthread start_background_thread(Function function) {
  const SignalBlocker blocker;
  return std::jthread{std::move(function)};
}

}  // namespace mpdgram::io
