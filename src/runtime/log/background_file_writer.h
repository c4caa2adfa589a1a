#pragma once

#include <condition_variable>
#include <filesystem>
#include <functional>
#include <mutex>
#include <string>
#include <thread>

namespace mpdgram::log {

/// Replaces a small file durably on its own thread, at most once per second, and repeats a failed
/// write. Only the destructor waits for the disk. Thread-safe.
class BackgroundFileWriter {
 public:
  /// `format_content` runs on the writer's thread before each write.
  BackgroundFileWriter(std::filesystem::path path, std::function<std::string()> format_content);

  void request_write();
  /// Returns true if a write that began after the latest request has succeeded, or there was none.
  [[nodiscard]] bool is_saved() const;
  /// Returns why the latest write failed, or an empty string.
  [[nodiscard]] std::string get_error() const;

 private:
  void serve_requests(const std::stop_token& stop_token);

  std::filesystem::path path_;
  std::function<std::string()> format_content_;
  mutable std::mutex mutex_;
  std::condition_variable_any request_condition_;
  bool is_write_requested_ = false;
  bool is_writing_ = false;
  std::string error_;
  std::jthread thread_;  ///< Last, because it uses the other members.
};

}  // namespace mpdgram::log
