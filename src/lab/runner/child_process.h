#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>
#include <string>

namespace mpdgram::runner {

/// A forked process that ends with this object, or with the parent if that is killed.
/// The parent must have a single thread.
class ChildProcess {
 public:
  /// The child calls `body` and exits: with status 0, or with 1 after printing an exception.
  /// `name` is what ps shows.
  ChildProcess(const std::string& name, const std::function<void()>& body);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  /// Kills the child, and waits until its sockets and locks are released.
  ~ChildProcess();

  void send_signal(int signal_number) const;
  /// Returns the status of waitpid(2) if the child has ended. It is 0 for success.
  [[nodiscard]] std::optional<int> poll_exit();

 private:
  pid_t process_id_ = 0;
  std::optional<int> wait_status_;
};

/// Returns a phrase such as "exited with status 1".
[[nodiscard]] std::string describe_exit(int wait_status);

}  // namespace mpdgram::runner
