#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

#include "mpdgram/result.h"

namespace mpdgram::log {

/// Writes a file on its own thread, at most once per second, and repeats a failed
/// write. Only the destructor waits for the disk. Thread-safe.
class BackgroundFileWriter {
 public:
  using WriteFunction = std::function<Result<void>(const std::filesystem::path&)>;

  /// `write_file` runs on the writer's thread.
  BackgroundFileWriter(std::filesystem::path path, WriteFunction write_file);
  /// Each write replaces the file durably with the result of `format_content`.
  BackgroundFileWriter(std::filesystem::path path, std::function<std::string()> format_content);

  void request_write();
  /// Returns true if a write that began after the latest request has succeeded, or there was none.
  [[nodiscard]] bool is_saved() const;
  /// Returns why the latest write failed, or an empty string.
  [[nodiscard]] std::string get_error() const;

 private:
  void serve_requests(const std::stop_token& stop_token);

  std::filesystem::path path_;
  WriteFunction write_file_;
  mutable std::mutex mutex_;
  std::condition_variable_any request_condition_;
  bool is_write_requested_ = false;
  bool is_writing_ = false;
  std::string error_;
  std::jthread thread_;  ///< Last, because it uses the other members.
};

}  // namespace mpdgram::log
