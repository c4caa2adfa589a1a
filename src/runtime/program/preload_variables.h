#pragma once

// The environment variables that `mpdgram exec` sets for its preloaded library.

#include <algorithm>
#include <string_view>

namespace mpdgram::program {

inline constexpr const char* kPreloadVariable = "LD_PRELOAD";
/// The local ports of the channels' sockets, with commas. Empty or absent: any port.
inline constexpr const char* kPortsVariable = "MPDGRAM_EXEC_PORTS";
inline constexpr std::size_t kMaxPortCount = 64;

/// The dynamic linker splits kPreloadVariable at these, and has no way to escape them.
inline constexpr std::string_view kPreloadSeparators = ": ";

/// Returns true if `path` is an element of `list`, which is a value of kPreloadVariable.
[[nodiscard]] constexpr bool contains_library(std::string_view list, std::string_view path) {
  while (!list.empty()) {
    const std::size_t size = std::min(list.find_first_of(kPreloadSeparators), list.size());
    if (size == path.size() && list.starts_with(path)) {
      return true;
    }
    list.remove_prefix(std::min(size + 1, list.size()));
  }
  return false;
}

}  // namespace mpdgram::program
