#pragma once

#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "mpdgram/result.h"

namespace mpdgram {

/// Returns the content of a file that a person wrote, without a UTF-8 byte order mark, and with
/// LF in place of each lone CR. Fails if the file has more than `max_size` bytes or is not UTF-8
/// text.
[[nodiscard]] Result<std::string> read_text_file(const std::filesystem::path& path,
                                                 std::size_t max_size);
/// Like read_text_file, for a state file. One that does not exist is empty, and NUL bytes, which a
/// failing disk leaves, only make their line invalid.
[[nodiscard]] Result<std::string> read_optional_text_file(const std::filesystem::path& path,
                                                          std::size_t max_size);

struct TextLine {
  std::size_t number = 0;  ///< From 1.
  std::string_view text;   ///< Without surrounding white space.
};

/// Returns the lines of `text` that are not blank once "#" comments are removed.
[[nodiscard]] std::vector<TextLine> split_content_lines(std::string_view text);

}  // namespace mpdgram
