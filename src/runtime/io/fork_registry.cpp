#include "runtime/io/fork_registry.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <mutex>
#include <set>

namespace mpdgram::io {
namespace {

/// A debugger may stop the child.
constexpr int kChildTimeoutMs = 1000;

struct ForkRegistry {
  std::mutex mutex;  ///< Held during a fork.
  std::set<int> descriptors;
  /// The child closes the write end when it has replaced the descriptors with the read end.
  std::array<int, 2> pipe_ends{};
  bool has_pipe = false;
};

ForkRegistry& get_fork_registry();

void prepare_fork() {
  ForkRegistry& registry = get_fork_registry();
  registry.mutex.lock();
  registry.has_pipe =
      !registry.descriptors.empty() && pipe2(registry.pipe_ends.data(), O_CLOEXEC) == 0;
}

void wait_for_child() {
  ForkRegistry& registry = get_fork_registry();
  if (registry.has_pipe) {
    const int error_number = errno;  // That of a failed fork.
    ::close(registry.pipe_ends[1]);
    pollfd entry{.fd = registry.pipe_ends[0]};
    while (poll(&entry, 1, kChildTimeoutMs) < 0 && errno == EINTR) {
    }
    ::close(registry.pipe_ends[0]);
    errno = error_number;
  }
  registry.mutex.unlock();
}

/// The numbers stay in use, since their owners may still close them.
void replace_descriptors() {
  ForkRegistry& registry = get_fork_registry();
  if (registry.has_pipe) {
    for (const int descriptor : registry.descriptors) {
      dup3(registry.pipe_ends[0], descriptor, O_CLOEXEC);
    }
    ::close(registry.pipe_ends[0]);
    ::close(registry.pipe_ends[1]);
  }
  registry.descriptors.clear();  // The child may reuse the numbers before it forks again.
  registry.mutex.unlock();
}

/// It is never destroyed, because an endpoint may have static storage.
ForkRegistry& get_fork_registry() {
  static auto* const registry = new ForkRegistry;
  return *registry;
}

}  // namespace

void register_for_fork(int descriptor) {
  ForkRegistry& registry = get_fork_registry();
  static std::once_flag handlers_flag;
  std::call_once(handlers_flag, pthread_atfork, prepare_fork, wait_for_child, replace_descriptors);
  const std::scoped_lock lock{registry.mutex};
  registry.descriptors.insert(descriptor);
}

void close_registered_descriptor(int descriptor) {
  ForkRegistry& registry = get_fork_registry();
  const std::scoped_lock lock{registry.mutex};
  registry.descriptors.erase(descriptor);
  ::close(descriptor);
}

}  // namespace mpdgram::io
