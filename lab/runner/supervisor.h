#pragma once

#include <span>
#include <stdexcept>

#include "lab/runner/host_context.h"

namespace mpdgram::runner {

/// Thrown on SIGINT and SIGTERM.
class Interruption : public std::runtime_error {
 public:
  explicit Interruption(int signal_number)
      : std::runtime_error{"the run was interrupted"}, signal_number_(signal_number) {}
  [[nodiscard]] int get_signal_number() const { return signal_number_; }

 private:
  int signal_number_;
};

/// Starts this host's processes in step with the other hosts, applies the process faults, and
/// returns when the run has ended. No child process outlives the call.
void supervise_host(const HostContext& host, std::span<const Attempt> earlier_attempts);

}  // namespace mpdgram::runner
