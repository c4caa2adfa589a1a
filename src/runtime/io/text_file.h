#pragma once

#include <cstddef>
#include <filesystem>
#include <string>

#include "base/text_lines.h"
#include "mpdgram/result.h"

namespace mpdgram {

/// Returns the content of a file that a person wrote, without a UTF-8 byte order mark, and with
/// LF in place of each lone CR. Fails if the file has more than `max_size` bytes or is not UTF-8
/// text.
[[nodiscard]] Result<std::string> read_text_file(const std::filesystem::path& path,
                                                 std::size_t max_size);
/// Like read_text_file, but keeps the byte order mark and the line endings.
[[nodiscard]] Result<std::string> read_verbatim_text_file(const std::filesystem::path& path,
                                                          std::size_t max_size);
/// Like read_text_file, for a state file. One that does not exist is empty, and NUL bytes, which a
/// failing disk leaves, only make their line invalid.
[[nodiscard]] Result<std::string> read_optional_text_file(const std::filesystem::path& path,
                                                          std::size_t max_size);

}  // namespace mpdgram
