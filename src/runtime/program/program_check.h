#pragma once

// Decides whether a preloaded library sees a program's receive calls. That library runs this code
// between vfork and exec, so it allocates no heap memory and needs only libc.

#include <array>
#include <climits>
#include <optional>
#include <string_view>

namespace mpdgram::program {

using PathBuffer = std::array<char, PATH_MAX>;

/// Stores in `path` the file that execvp would run for `name`. Returns false if there is none.
[[nodiscard]] bool find_program(std::string_view name, PathBuffer& path);

enum class CheckDepth : bool {
  headers,
  symbols,  ///< Also reads the symbol table.
};

/// Returns why the program at `path` cannot be wrapped, as a predicate such as "is statically
/// linked". For a script, it replaces `path` by that of the interpreter and checks that.
/// Returns nothing for a file that cannot be executed at all, since exec reports that.
[[nodiscard]] std::optional<std::string_view> find_obstacle(PathBuffer& path, CheckDepth depth);

}  // namespace mpdgram::program
