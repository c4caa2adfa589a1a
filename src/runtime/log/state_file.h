#pragma once

#include <filesystem>
#include <istream>
#include <mutex>
#include <string>
#include <string_view>

#include <absl/functional/function_ref.h>

#include "mpdgram/result.h"
#include "runtime/log/background_file_writer.h"

namespace mpdgram::log {

/// Calls `parse_line` with each content line of the file `path`, which may be missing. The lines
/// for which it returns false are reported as damaged, with `line_format` as the expected form.
[[nodiscard]] Result<void> read_state_lines(const std::filesystem::path& path, std::size_t max_size,
                                            std::string_view line_format,
                                            absl::FunctionRef<bool(std::istream&)> parse_line);

/// A value that is saved to a file within a second of each change. Only the destructor waits for
/// the disk. Thread-safe.
template <typename Content>
class StateFile {
 public:
  using Formatter = std::string (*)(const Content&);

  /// `content` is what the file holds now.
  StateFile(std::filesystem::path path, Content content, Formatter format_content)
      : content_(std::move(content)),
        // Formatting a copy keeps the lock short.
        writer_(std::move(path),
                [this, format_content] { return format_content(read_content(std::identity{})); }) {}

  /// Returns the result of `read` for the content, which no thread changes meanwhile.
  template <typename Reader>
  auto read_content(Reader read) const
      -> std::decay_t<std::invoke_result_t<Reader, const Content&>> {
    const std::scoped_lock lock{mutex_};
    return read(content_);
  }

  /// Calls `modify` with the content. It returns true if it has changed it.
  void modify_content(absl::FunctionRef<bool(Content&)> modify) {
    const std::scoped_lock lock{mutex_};
    if (modify(content_)) {
      writer_.request_write();
    }
  }

  [[nodiscard]] bool is_saved() const { return writer_.is_saved(); }
  /// Returns why the latest write failed, or an empty string.
  [[nodiscard]] std::string get_error() const { return writer_.get_error(); }

 private:
  mutable std::mutex mutex_;
  Content content_;
  /// Last, because its thread reads the other members.
  BackgroundFileWriter writer_;
};

}  // namespace mpdgram::log
