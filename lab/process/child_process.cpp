#include "lab/process/child_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <system_error>

#include <fmt/format.h>

namespace mpdgram::process {
namespace {

int run_child(pid_t parent_id, const std::string& name, SessionMode session_mode,
              const std::function<void()>& body) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent_id) {
    return EXIT_FAILURE;  // The parent ended before the request took effect.
  }
  if (session_mode == SessionMode::separate) {
    ::setsid();
  }
  ::prctl(PR_SET_NAME, name.c_str());
  try {
    body();
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", name, error.what());
    return EXIT_FAILURE;
  }
}

}  // namespace

ChildProcess::ChildProcess(const std::string& name, SessionMode session_mode,
                           const std::function<void()>& body) {
  const pid_t parent_id = ::getpid();
  process_id_ = ::fork();
  if (process_id_ < 0) {
    throw std::system_error{errno, std::generic_category(), "cannot start " + name};
  }
  if (process_id_ == 0) {
    // The parent's destructors must not run here.
    ::_exit(run_child(parent_id, name, session_mode, body));
  }
}

ChildProcess::~ChildProcess() {
  if (!wait_status_) {
    send_signal(SIGKILL);
    ::waitpid(process_id_, nullptr, 0);
  }
}

void ChildProcess::send_signal(int signal_number) const {
  if (!wait_status_) {  // Afterwards another process may have the identifier.
    ::kill(process_id_, signal_number);
  }
}

void ChildProcess::send_group_signal(int signal_number) const {
  // The group exists only once the child has started its session.
  if (!wait_status_ && ::kill(-process_id_, signal_number) != 0) {
    send_signal(signal_number);
  }
}

std::optional<int> ChildProcess::poll_exit() {
  if (int status = 0; !wait_status_ && ::waitpid(process_id_, &status, WNOHANG) == process_id_) {
    wait_status_ = status;
  }
  return wait_status_;
}

std::string describe_exit(int wait_status) {
  return WIFSIGNALED(wait_status) ? fmt::format("was killed by signal {}", WTERMSIG(wait_status))
                                  : fmt::format("exited with status {}", WEXITSTATUS(wait_status));
}

}  // namespace mpdgram::process
