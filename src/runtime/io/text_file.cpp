#include "runtime/io/text_file.h"

#include <cerrno>
#include <cstring>
#include <fstream>
#include <system_error>

#include "base/error.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram {
namespace {

constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

/// Returns `error` after wiping `text`, which may be a private key.
Result<std::string> discard_text(std::string& text, tl::unexpected<Error> error) {
  ::explicit_bzero(text.data(), text.size());
  return error;
}

/// A file within the first block, such as a private key, leaves no copy in any buffer.
Result<std::string> read_bytes(const std::filesystem::path& path, std::size_t max_size) {
  constexpr std::size_t kBlockSize = 16384;
  std::ifstream stream;
  stream.rdbuf()->pubsetbuf(nullptr, 0);
  stream.open(path, std::ios::binary);
  std::string text;
  while (stream && text.size() <= max_size) {
    const std::size_t offset = text.size();
    text.resize(offset + kBlockSize);
    stream.read(&text[offset], kBlockSize);
    text.resize(offset + static_cast<std::size_t>(stream.gcount()));
  }
  if (text.size() > max_size) {
    return discard_text(
        text, make_error("{}: the file exceeds the limit of {} bytes", path.string(), max_size));
  }
  if (!stream.eof()) {
    return discard_text(text, io::make_system_error(path.string() + ": cannot read the file"));
  }
  return text;
}

std::string normalize_text(std::string text) {
  if (text.starts_with(kByteOrderMark)) {
    text.erase(0, kByteOrderMark.size());
  }
  for (auto index = text.find('\r'); index != std::string::npos;
       index = text.find('\r', index + 1)) {
    if (text[index + 1] != '\n') {
      text[index] = '\n';
    }
  }
  return text;
}

}  // namespace

Result<std::string> read_verbatim_text_file(const std::filesystem::path& path,
                                            std::size_t max_size) {
  auto text = read_bytes(path, max_size);
  if (text && text->find('\0') != std::string::npos) {
    return discard_text(
        *text, make_error("{}: the file contains NUL bytes; save it as UTF-8 text", path.string()));
  }
  return text;
}

Result<std::string> read_text_file(const std::filesystem::path& path, std::size_t max_size) {
  return read_verbatim_text_file(path, max_size).map(normalize_text);
}

Result<std::string> read_optional_text_file(const std::filesystem::path& path,
                                            std::size_t max_size) {
  if (std::error_code error; !std::filesystem::exists(path, error) && !error) {
    return "";
  }
  return read_bytes(path, max_size).map(normalize_text);
}

}  // namespace mpdgram
