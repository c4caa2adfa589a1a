#include "runtime/log/state_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/error.h"
#include "runtime/log/durable_file.h"

namespace mpdgram::log {

// The lock is on the directory itself, because a lock file cannot be created on a full disk.
class StateLock {
 public:
  explicit StateLock(io::FileDescriptor directory) : directory_(std::move(directory)) {}

 private:
  io::FileDescriptor directory_;
};

Result<std::shared_ptr<const StateLock>> lock_state_directory(
    const std::filesystem::path& state_directory) {
  if (state_directory.empty()) {
    return make_error("the state directory is not set");
  }
  auto directory = create_directories_durably(state_directory).and_then([&] {
    return open_file(state_directory, O_RDONLY | O_DIRECTORY);
  });
  if (!directory) {
    return tl::unexpected{directory.error()};
  }
  if (::flock(directory->get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) {
      return make_error(ErrorCode::state_directory_in_use,
                        "the state directory {} is in use by another robot or gateway",
                        state_directory.string());
    }
    return io::make_system_error("cannot lock " + state_directory.string());
  }
  return std::make_shared<const StateLock>(std::move(*directory));
}

}  // namespace mpdgram::log
