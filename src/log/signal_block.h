#pragma once

#include <csignal>

namespace mpdgram::log {

/// Blocks every signal in the calling thread during its lifetime. A thread that is started
/// meanwhile inherits the mask, so it never takes the application's signals, and gets an error
/// instead of SIGXFSZ at the file size limit.
class SignalBlock {
 public:
  SignalBlock() {
    sigset_t all_signals;
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
  }
  SignalBlock(const SignalBlock&) = delete;
  SignalBlock& operator=(const SignalBlock&) = delete;
  ~SignalBlock() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }

 private:
  sigset_t previous_mask_{};
};

}  // namespace mpdgram::log
