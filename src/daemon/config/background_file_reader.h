#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

#include "mpdgram/result.h"

namespace mpdgram::daemon {

/// Reads a text file on a thread of its own, so that a hung file system blocks no other work.
class BackgroundFileReader {
 public:
  static constexpr std::chrono::seconds kReadTimeout{1};

  /// An empty `path` has an empty text.
  BackgroundFileReader(std::filesystem::path path, std::size_t max_size);
  BackgroundFileReader(const BackgroundFileReader&) = delete;
  BackgroundFileReader& operator=(const BackgroundFileReader&) = delete;
  ~BackgroundFileReader();

  /// Returns the result of read_text_file. Returns nothing after kReadTimeout, and from then on at
  /// once, until that read has ended.
  [[nodiscard]] std::optional<Result<std::string>> read_text();
  /// Returns a message while read_text returns nothing, and otherwise an empty string.
  [[nodiscard]] std::string get_stall_error() const;
  /// Returns the inode of the latest result.
  [[nodiscard]] std::uint64_t get_inode() const;

 private:
  struct SharedState;

  std::filesystem::path path_;
  std::shared_ptr<SharedState> state_;
  bool is_stalled_ = false;
};

}  // namespace mpdgram::daemon
