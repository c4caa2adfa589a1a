#include "runtime/log/state_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/error.h"
#include "runtime/log/durable_file.h"

namespace mpdgram::log {

Result<void> StateLock::lock_directory() {
  const std::scoped_lock lock{mutex_};
  if (is_at_path(directory_, path_)) {
    return {};
  }
  auto directory = create_directories_durably(path_).and_then(
      [&] { return open_file(path_, O_RDONLY | O_DIRECTORY); });
  if (!directory) {
    return tl::unexpected{directory.error()};
  }
  directory->withhold_from_children();
  if (::flock(directory->get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno == EWOULDBLOCK) {
      return make_error(ErrorCode::state_directory_in_use,
                        "the state directory {} is in use by another robot or gateway",
                        path_.string());
    }
    return io::make_system_error("cannot lock " + path_.string());
  }
  directory_ = std::move(*directory);
  return {};
}

Result<std::shared_ptr<StateLock>> lock_state_directory(
    const std::filesystem::path& state_directory) {
  if (state_directory.empty()) {
    return make_error("the state directory is not set");
  }
  auto lock = std::make_shared<StateLock>(state_directory);
  return lock->lock_directory().map([&] { return lock; });
}

}  // namespace mpdgram::log
