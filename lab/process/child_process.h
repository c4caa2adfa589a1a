#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

namespace mpdgram::process {

/// Linux shares the processors equally between sessions (autogroups). In an `inherited` session,
/// hundreds of processes together have the weight of any single other job, and wait for it.
enum class SessionMode : std::uint8_t { inherited, separate };

/// A forked process that ends with this object, or with the parent if that is killed.
/// The parent must have a single thread.
class ChildProcess {
 public:
  /// The child calls `body` and exits: with status 0, or with 1 after printing an exception.
  /// `name` is what ps shows.
  ChildProcess(const std::string& name, SessionMode session_mode,
               const std::function<void()>& body);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  /// Kills the child, and waits until its sockets and locks are released.
  ~ChildProcess();

  [[nodiscard]] pid_t get_id() const { return process_id_; }
  void send_signal(int signal_number) const;
  /// With SessionMode::separate, the signal also reaches the child's own children.
  void send_group_signal(int signal_number) const;
  /// Returns the status of waitpid(2) if the child has ended. It is 0 for success.
  [[nodiscard]] std::optional<int> poll_exit();

 private:
  pid_t process_id_ = 0;
  std::optional<int> wait_status_;
};

/// Returns a phrase such as "exited with status 1".
[[nodiscard]] std::string describe_exit(int wait_status);

}  // namespace mpdgram::process
