#pragma once

#include <cerrno>
#include <filesystem>
#include <fstream>
#include <string_view>
#include <system_error>

#include "base/error.h"

namespace mpdgram {

/// Creates or replaces the file at `path`. The write is neither atomic nor durable.
[[nodiscard]] inline Result<void> write_text_file(const std::filesystem::path& path,
                                                  std::string_view text) {
  std::ofstream file{path};
  file << text;
  file.close();
  if (!file) {
    return make_error("{}: cannot write the file: {}", path.string(),
                      std::generic_category().message(errno));
  }
  return {};
}

}  // namespace mpdgram
