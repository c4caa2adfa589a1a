#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

namespace mpdgram {

struct TextLine {
  std::size_t number = 0;  ///< From 1.
  std::string_view text;   ///< Without surrounding white space.
};

/// Returns the lines of `text` that are not blank once "#" comments are removed.
[[nodiscard]] std::vector<TextLine> split_content_lines(std::string_view text);

}  // namespace mpdgram
