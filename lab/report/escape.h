#pragma once

#include <string>

#include <absl/strings/str_replace.h>

namespace mpdgram::report {

/// Returns `text` in a form that is safe in element content and in quoted attributes.
[[nodiscard]] inline std::string escape_text(const std::string& text) {
  return absl::StrReplaceAll(
      text, {{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}});
}

}  // namespace mpdgram::report
