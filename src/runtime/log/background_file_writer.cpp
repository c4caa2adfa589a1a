#include "runtime/log/background_file_writer.h"

#include <utility>

#include "runtime/io/background_thread.h"
#include "runtime/log/diagnostics.h"
#include "runtime/log/durable_file.h"

namespace mpdgram::log {
namespace {

/// Merges the requests of a burst, as when a whole fleet reconnects.
constexpr std::chrono::seconds kMinWriteInterval{1};

}  // namespace

BackgroundFileWriter::BackgroundFileWriter(std::filesystem::path path,
                                           std::function<std::string()> format_content)
    : BackgroundFileWriter(std::move(path), [format = std::move(format_content)](
                                                const std::filesystem::path& file_path) {
        const std::string content = format();
        return replace_file_durably(file_path, std::as_bytes(std::span{content}));
      }) {}

BackgroundFileWriter::BackgroundFileWriter(std::filesystem::path path, WriteFunction write_file)
    : path_(std::move(path)),
      write_file_(std::move(write_file)),
      thread_(io::start_background_thread(
          [this](const std::stop_token& stop_token) { serve_requests(stop_token); })) {}

void BackgroundFileWriter::request_write() {
  // A wake-up for each request of a burst would make the callers wait for each other's locks.
  std::unique_lock lock{mutex_};
  if (!std::exchange(is_write_requested_, true)) {
    lock.unlock();
    request_condition_.notify_one();
  }
}

bool BackgroundFileWriter::is_saved() const {
  const std::scoped_lock lock{mutex_};
  return !is_write_requested_ && !is_writing_;
}

std::string BackgroundFileWriter::get_error() const {
  const std::scoped_lock lock{mutex_};
  return error_;
}

void BackgroundFileWriter::serve_requests(const std::stop_token& stop_token) {
  FailureReporter failure_reporter{path_.string()};
  std::unique_lock lock{mutex_};
  while (request_condition_.wait(lock, stop_token, [this] { return is_write_requested_; })) {
    is_write_requested_ = false;
    is_writing_ = true;
    lock.unlock();
    const auto result = write_file_(path_);
    failure_reporter.handle_result(result);
    lock.lock();
    is_writing_ = false;
    error_ = result ? "" : result.error().message;
    is_write_requested_ |= !result && !stop_token.stop_requested();
    request_condition_.wait_for(lock, stop_token, kMinWriteInterval, [] { return false; });
  }
}

}  // namespace mpdgram::log
