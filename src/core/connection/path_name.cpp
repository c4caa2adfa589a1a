#include "core/connection/path_name.h"

#include <iterator>
#include <sstream>

#include <boost/locale/utf.hpp>

namespace mpdgram::connection {
namespace {

namespace utf = boost::locale::utf;

bool is_control_character(utf::code_point character) {
  return character < 0x20 || (character >= 0x7F && character < 0xA0);
}

}  // namespace

std::string sanitize_path_name(std::string_view name) {
  using Utf8 = utf::utf_traits<char>;
  std::string result;
  for (const char* position = name.begin(); position != name.end();) {
    utf::code_point character = Utf8::decode(position, name.end());
    if (!utf::is_valid_codepoint(character) || is_control_character(character)) {
      character = '?';
    }
    if (result.size() + Utf8::width(character) > wire::kMaxPathNameSize) {
      break;
    }
    Utf8::encode(character, std::back_inserter(result));
  }
  return result;
}

std::string_view get_unjoined_path_name(std::string_view entry) {
  return entry.substr(entry.starts_with(kLinkDownPrefix) ? 1 : 0);
}

std::vector<std::string> list_unjoined_paths(const wire::HealthReport& report) {
  std::vector<std::string> names;
  std::istringstream lines{std::string{report.unjoined_paths.begin(), report.unjoined_paths.end()}};
  for (std::string line; names.size() < kMaxSubflows && std::getline(lines, line);) {
    if (const std::string_view name = get_unjoined_path_name(line); !name.empty()) {
      names.push_back(line.substr(0, line.size() - name.size()) + sanitize_path_name(name));
    }
  }
  return names;
}

}  // namespace mpdgram::connection
