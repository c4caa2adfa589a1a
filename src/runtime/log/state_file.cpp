#include "runtime/log/state_file.h"

#include <sstream>
#include <vector>

#include <fmt/format.h>

#include "runtime/io/text_file.h"
#include "runtime/log/diagnostics.h"

namespace mpdgram::log {

Result<void> read_state_lines(const std::filesystem::path& path, std::size_t max_size,
                              std::string_view line_format,
                              absl::FunctionRef<bool(std::istream&)> parse_line) {
  return read_optional_text_file(path, max_size).map([&](const std::string& text) {
    std::vector<std::size_t> damaged_line_numbers;
    for (const TextLine& line : split_content_lines(text)) {
      if (std::istringstream fields{std::string{line.text}}; !parse_line(fields)) {
        damaged_line_numbers.push_back(line.number);
      }
    }
    if (!damaged_line_numbers.empty()) {
      report_diagnostic(
          Severity::warning,
          fmt::format("{}:{}: expected {}; the file is damaged, and {} of its lines are ignored",
                      path.string(), damaged_line_numbers.front(), line_format,
                      damaged_line_numbers.size()));
    }
  });
}

}  // namespace mpdgram::log
