#include "runtime/log/file_search.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/error.h"

namespace mpdgram::log {

namespace fs = std::filesystem;

namespace {

struct FileSearch {
  Result<void> search_directory(const fs::path& directory) {
    std::error_code error;
    if (!visited_directories.insert(fs::canonical(directory, error)).second && !error) {
      return {};  // Symbolic links may form a cycle.
    }
    for (fs::directory_iterator entry{directory, error};
         !error && entry != fs::directory_iterator{}; entry.increment(error)) {
      if (std::error_code type_error; entry->is_directory(type_error)) {
        subdirectories.push_back(entry->path());
      } else if (entry->path().extension() == extension) {
        files.push_back(entry->path());
      }
    }
    if (error) {
      return make_error("cannot list {}: {}", directory.string(), error.message());
    }
    return {};
  }

  std::string_view extension;
  std::vector<std::string>& files;
  std::vector<fs::path> subdirectories;
  std::set<std::string> visited_directories;
};

}  // namespace

Result<std::vector<std::string>> find_files(std::span<const fs::path> paths,
                                            std::string_view extension,
                                            const DirectoryErrorHandler& handle_error) {
  std::vector<std::string> files;
  FileSearch search{extension, files};
  for (const fs::path& path : paths) {
    if (std::error_code error; fs::is_regular_file(path, error)) {
      files.push_back(path);
    } else if (const auto result = search.search_directory(path); !result) {
      return tl::unexpected{result.error()};
    }
  }
  while (!search.subdirectories.empty()) {
    for (const fs::path& directory : std::exchange(search.subdirectories, {})) {
      if (const auto result = search.search_directory(directory); !result) {
        if (!handle_error) {
          return tl::unexpected{result.error()};
        }
        handle_error(directory, result.error());
      }
    }
  }
  std::ranges::sort(files);
  return files;
}

}  // namespace mpdgram::log
