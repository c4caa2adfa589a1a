#include "daemon/config/background_file_reader.h"

#include <sys/stat.h>

#include <condition_variable>
#include <mutex>
#include <utility>

#include "runtime/io/background_thread.h"
#include "runtime/io/text_file.h"

namespace mpdgram::daemon {

struct BackgroundFileReader::SharedState {
  void serve_requests(const std::filesystem::path& path, std::size_t max_size) {
    std::unique_lock lock{mutex};
    while (true) {
      changed.wait(lock, [this] { return is_requested || is_closed; });
      if (is_closed) {
        return;
      }
      lock.unlock();
      auto text = read_text_file(path, max_size);
      struct stat status {};
      ::stat(path.c_str(), &status);
      lock.lock();
      inode = status.st_ino;
      result = std::move(text);
      is_requested = false;
      changed.notify_all();
    }
  }

  std::mutex mutex;
  std::condition_variable changed;
  bool is_requested = false;
  bool is_closed = false;
  std::uint64_t inode = 0;
  std::optional<Result<std::string>> result;
};

BackgroundFileReader::BackgroundFileReader(std::filesystem::path path, std::size_t max_size)
    : path_(std::move(path)), state_(std::make_shared<SharedState>()) {
  if (!path_.empty()) {
    // A read cannot be cancelled, so the thread is detached and owns everything that it uses.
    io::start_background_thread([state = state_, file_path = path_, max_size] {
      state->serve_requests(file_path, max_size);
    }).detach();
  }
}

BackgroundFileReader::~BackgroundFileReader() {
  const std::scoped_lock lock{state_->mutex};
  state_->is_closed = true;
  state_->changed.notify_all();
}

std::optional<Result<std::string>> BackgroundFileReader::read_text() {
  if (path_.empty()) {
    return Result<std::string>{};
  }
  std::unique_lock lock{state_->mutex};
  if (!is_stalled_) {
    state_->is_requested = true;
    state_->changed.notify_all();
    state_->changed.wait_for(lock, kReadTimeout, [this] { return state_->result.has_value(); });
  }
  is_stalled_ = !state_->result;
  return std::exchange(state_->result, std::nullopt);
}

std::uint64_t BackgroundFileReader::get_inode() const {
  const std::scoped_lock lock{state_->mutex};
  return state_->inode;
}

std::string BackgroundFileReader::get_stall_error() const {
  return is_stalled_ ? path_.string() + ": the file system does not answer a read" : "";
}

}  // namespace mpdgram::daemon
