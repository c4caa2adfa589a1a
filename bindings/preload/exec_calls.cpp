// The replacements of the calls that start a program. They keep the library in the program's
// environment, and warn of a program that cannot be wrapped.

#include <alloca.h>
#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <cstdarg>
#include <cstring>

#include "bindings/preload/interposition.h"
#include "bindings/preload/process_settings.h"
#include "runtime/program/program_check.h"

namespace mpdgram::preload {
namespace {

using StringArray = char* const*;

void warn_of_obstacle(const char* name, program::PathBuffer& path) {
  if (const auto obstacle = program::find_obstacle(path, program::CheckDepth::headers)) {
    print_warning({"cannot wrap the child process ", name, ": ", path.data(), " ", *obstacle,
                   "; from a channel, it would receive headers and late datagrams"});
  }
}

/// Checks the file at `name`.
[[gnu::noinline]] void check_file(const char* name) {
  const ErrnoGuard errno_guard;
  if (program::PathBuffer path{}; name != nullptr && std::strlen(name) < path.size()) {
    std::memcpy(path.data(), name, std::strlen(name) + 1);
    warn_of_obstacle(name, path);
  }
}

/// Checks the file that a search of PATH finds for `name`.
[[gnu::noinline]] void check_command(const char* name) {
  const ErrnoGuard errno_guard;
  if (program::PathBuffer path{}; name != nullptr && program::find_program(name, path)) {
    warn_of_obstacle(name, path);
  }
}

/// Returns the value in `entry`, or null if that defines no variable `name`.
const char* match_variable(const char* entry, std::string_view name) {
  return std::string_view{entry}.starts_with(name) && entry[name.size()] == '='
             ? entry + name.size() + 1
             : nullptr;
}

/// Writes `parts` and a null character from `position`, and returns the end.
char* join_text(char* position, std::initializer_list<std::string_view> parts) {
  for (const std::string_view part : parts) {
    position = std::ranges::copy(part, position).out;
  }
  *position = '\0';
  return position + 1;
}

/// Returns `start(environment)`, after adding this library's variables if they are missing.
int call_with_library(StringArray environment, auto start) {
  const ProcessSettings& settings = get_settings();
  std::size_t entry_count = 0;
  std::string_view libraries;
  bool needs_ports = settings.has_port_list();
  for (; environment != nullptr && environment[entry_count] != nullptr; ++entry_count) {
    const char* const entry = environment[entry_count];
    if (const char* const value = match_variable(entry, program::kPreloadVariable)) {
      libraries = value;
    }
    needs_ports = needs_ports && match_variable(entry, program::kPortsVariable) == nullptr;
  }
  const bool has_library = program::contains_library(libraries, settings.library_path);
  if (has_library && !needs_ports) {
    return start(environment);
  }
  constexpr std::size_t kMaxSyntaxSize = 64;  // Of the names and separators.
  auto** const entries = static_cast<char**>(alloca((entry_count + 3) * sizeof(char*)));
  auto* const text = static_cast<char*>(alloca(kMaxSyntaxSize + settings.library_path.size() +
                                               libraries.size() + settings.port_list.size()));
  char** end = std::copy_if(environment, environment + entry_count, entries, [](const char* entry) {
    return match_variable(entry, program::kPreloadVariable) == nullptr;
  });
  *end++ = text;
  char* const ports_text =
      join_text(text, {program::kPreloadVariable, "=", has_library ? "" : settings.library_path,
                       has_library || libraries.empty() ? "" : ":", libraries});
  if (needs_ports) {
    join_text(*end++ = ports_text, {program::kPortsVariable, "=", settings.port_list.data()});
  }
  *end = nullptr;
  return start(entries);
}

/// Returns `start(array)` for the array of `first` and the `rest` up to a null pointer.
int call_with_argument_array(const char* first, va_list& rest, auto start) {
  std::size_t count = 0;
  va_list copy;
  va_copy(copy, rest);
  for (const char* argument = first; argument != nullptr; argument = va_arg(copy, const char*)) {
    ++count;
  }
  va_end(copy);
  auto** const array = static_cast<char**>(alloca((count + 1) * sizeof(char*)));
  array[0] = const_cast<char*>(first);
  for (std::size_t index = 1; index <= count; ++index) {
    array[index] = va_arg(rest, char*);
  }
  return start(array);
}

}  // namespace

MPDGRAM_INTERPOSE(int, execve, (const char* path, StringArray arguments, StringArray environment)) {
  check_file(path);
  return call_with_library(
      environment, [&](StringArray entries) { return next_execve(path, arguments, entries); });
}

MPDGRAM_INTERPOSE(int, execvpe,
                  (const char* name, StringArray arguments, StringArray environment)) {
  check_command(name);
  return call_with_library(
      environment, [&](StringArray entries) { return next_execvpe(name, arguments, entries); });
}

MPDGRAM_INTERPOSE(int, fexecve, (int descriptor, StringArray arguments, StringArray environment)) {
  return call_with_library(environment, [&](StringArray entries) {
    return next_fexecve(descriptor, arguments, entries);
  });
}

MPDGRAM_INTERPOSE(int, execveat,
                  (int directory, const char* path, StringArray arguments, StringArray environment,
                   int flags)) {
  return call_with_library(environment, [&](StringArray entries) {
    return next_execveat(directory, path, arguments, entries, flags);
  });
}

MPDGRAM_INTERPOSE(int, posix_spawn,
                  (pid_t * process, const char* path, const posix_spawn_file_actions_t* actions,
                   const posix_spawnattr_t* attributes, StringArray arguments,
                   StringArray environment)) {
  check_file(path);
  return call_with_library(environment, [&](StringArray entries) {
    return next_posix_spawn(process, path, actions, attributes, arguments, entries);
  });
}

MPDGRAM_INTERPOSE(int, posix_spawnp,
                  (pid_t * process, const char* name, const posix_spawn_file_actions_t* actions,
                   const posix_spawnattr_t* attributes, StringArray arguments,
                   StringArray environment)) {
  check_command(name);
  return call_with_library(environment, [&](StringArray entries) {
    return next_posix_spawnp(process, name, actions, attributes, arguments, entries);
  });
}

MPDGRAM_EXPORT(int, execv, "execv", (const char* path, StringArray arguments)) {
  return wrap_execve(path, arguments, environ);
}

MPDGRAM_EXPORT(int, execvp, "execvp", (const char* name, StringArray arguments)) {
  return wrap_execvpe(name, arguments, environ);
}

MPDGRAM_EXPORT(int, execl, "execl", (const char* path, const char* first, ...)) {
  va_list rest;
  va_start(rest, first);
  const int result = call_with_argument_array(
      first, rest, [&](StringArray arguments) { return wrap_execv(path, arguments); });
  va_end(rest);
  return result;
}

MPDGRAM_EXPORT(int, execlp, "execlp", (const char* name, const char* first, ...)) {
  va_list rest;
  va_start(rest, first);
  const int result = call_with_argument_array(
      first, rest, [&](StringArray arguments) { return wrap_execvp(name, arguments); });
  va_end(rest);
  return result;
}

MPDGRAM_EXPORT(int, execle, "execle", (const char* path, const char* first, ...)) {
  va_list rest;
  va_start(rest, first);
  const int result = call_with_argument_array(first, rest, [&](StringArray arguments) {
    return wrap_execve(path, arguments, va_arg(rest, StringArray));
  });
  va_end(rest);
  return result;
}

}  // namespace mpdgram::preload
