#include "base/text_lines.h"

#include <algorithm>

namespace mpdgram {

std::vector<TextLine> split_content_lines(std::string_view text) {
  constexpr std::string_view kWhiteSpace = " \t\r";
  std::vector<TextLine> lines;
  for (std::size_t number = 1; !text.empty(); ++number) {
    std::string_view line = text.substr(0, text.find('\n'));
    text.remove_prefix(std::min(line.size() + 1, text.size()));
    line = line.substr(0, line.find('#'));
    if (const auto first = line.find_first_not_of(kWhiteSpace); first != std::string_view::npos) {
      lines.push_back({number, line.substr(first, line.find_last_not_of(kWhiteSpace) - first + 1)});
    }
  }
  return lines;
}

}  // namespace mpdgram
