#include "core/connection/path_name.h"

#include <iterator>

#include <boost/locale/utf.hpp>

#include "core/wire/control_options.h"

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

}  // namespace mpdgram::connection
