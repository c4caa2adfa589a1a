#pragma once

#include <span>
#include <string_view>

namespace mpdgram::console {

struct EmbeddedFile {
  std::string_view path;  ///< In a URL.
  std::string_view content;
};

/// Returns the files of src/console/page, and those of bindings/web/src under /mpdgram/.
[[nodiscard]] std::span<const EmbeddedFile> list_embedded_files();

}  // namespace mpdgram::console
