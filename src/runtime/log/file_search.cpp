#include "runtime/log/file_search.h"

#include <algorithm>

#include "base/error.h"

namespace mpdgram::log {

namespace fs = std::filesystem;

Result<std::vector<fs::path>> find_files(std::span<const fs::path> paths,
                                         std::string_view extension) {
  std::vector<fs::path> files;
  for (const fs::path& path : paths) {
    std::error_code error;
    if (fs::is_regular_file(path, error)) {
      files.push_back(path);
      continue;
    }
    fs::recursive_directory_iterator entry{path, fs::directory_options::follow_directory_symlink,
                                           error};
    for (; !error && entry != fs::recursive_directory_iterator{}; entry.increment(error)) {
      if (entry->path().extension() == extension) {
        files.push_back(entry->path());
      }
    }
    if (error) {
      return make_error("cannot list {}: {}", path.string(), error.message());
    }
  }
  std::ranges::sort(files);
  return files;
}

}  // namespace mpdgram::log
