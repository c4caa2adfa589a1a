#pragma once

// Any code of this library may run in a signal handler, or between vfork and exec. It therefore
// allocates no heap memory, and never waits for a lock without a timeout.

#include <dlfcn.h>

#include <atomic>
#include <cerrno>
#include <initializer_list>
#include <string_view>

namespace mpdgram::preload {

/// Like dlsym with RTLD_NEXT.
[[nodiscard]] void* find_next_symbol(const char* name);

/// The definition of a function that this library hides: libc's, or another preloaded library's.
template <typename Function>
class NextFunction {
 public:
  explicit constexpr NextFunction(const char* name) : name_(name) {}

  Function* resolve_symbol() {
    Function* function = function_.load(std::memory_order_relaxed);
    if (function == nullptr) [[unlikely]] {
      function = reinterpret_cast<Function*>(find_next_symbol(name_));
      function_.store(function, std::memory_order_relaxed);
    }
    return function;
  }

  /// Fails with ENOSYS if libc is too old to have the function.
  auto operator()(auto... arguments) {
    Function* const function = resolve_symbol();
    if (function == nullptr) [[unlikely]] {
      errno = ENOSYS;
    }
    return function != nullptr ? function(arguments...) : -1;
  }

 private:
  const char* name_;
  std::atomic<Function*> function_ = nullptr;
};

/// An element of the list of the functions that this library replaces.
struct ExportedFunction {
  /// Adds the function to the list.
  ExportedFunction(std::string_view symbol_name, void* address);

  std::string_view name;
  void* function;
  const ExportedFunction* next;
};

/// Returns null if the library replaces no function `name`.
[[nodiscard]] const ExportedFunction* find_exported_function(std::string_view name);

/// Starts the definition of wrap_`name`, which is exported as `symbol`.
#define MPDGRAM_DEFINE_SYMBOL(Result, name, symbol, parameters)                            \
  extern "C" [[gnu::visibility("default")]] Result wrap_##name parameters __asm__(symbol); \
  Result wrap_##name parameters

/// Like MPDGRAM_DEFINE_SYMBOL, and lists the function as an ExportedFunction.
#define MPDGRAM_EXPORT(Result, name, symbol, parameters)                                   \
  extern "C" [[gnu::visibility("default")]] Result wrap_##name parameters __asm__(symbol); \
  const ExportedFunction exported_##name{symbol, reinterpret_cast<void*>(wrap_##name)};    \
  Result wrap_##name parameters

/// Starts the definition of a replacement for libc's function `name`, which it can call as
/// next_`name`. That is resolved at the start, because dlsym is not safe in a signal handler.
#define MPDGRAM_INTERPOSE(Result, name, parameters)             \
  namespace {                                                   \
  constinit NextFunction<Result parameters> next_##name{#name}; \
  [[gnu::constructor]] void resolve_##name() {                  \
    if (next_##name.resolve_symbol() == nullptr) {              \
      dlerror(); /* The program must not see this error. */     \
    }                                                           \
  }                                                             \
  }                                                             \
  MPDGRAM_EXPORT(Result, name, #name, parameters)

/// Makes a system call that this library does not intercept, and that is no cancellation point.
long call_kernel_with_words(long number, long first = 0, long second = 0, long third = 0,
                            long fourth = 0, long fifth = 0, long sixth = 0);

long call_kernel(long number, auto... arguments) {
  return call_kernel_with_words(number, (long)arguments...);  // Integers and pointers.
}

/// Restores errno at the end of a scope, so that the library's own calls leave no trace in it.
class ErrnoGuard {
 public:
  ErrnoGuard() = default;
  ErrnoGuard(const ErrnoGuard&) = delete;
  ErrnoGuard& operator=(const ErrnoGuard&) = delete;
  ~ErrnoGuard() { errno = value_; }

 private:
  int value_ = errno;
};

extern "C" [[noreturn]] void report_buffer_overflow() __asm__("__chk_fail");

/// Ends the program as libc's variants for _FORTIFY_SOURCE do.
inline void check_buffer_size(std::size_t size, std::size_t capacity) {
  if (size > capacity) {
    report_buffer_overflow();
  }
}

/// Writes a line of at most 8 `parts` to standard error.
void print_warning(std::initializer_list<std::string_view> parts);
/// Warns that the program may receive through `cause` without this library.
void warn_of_bypass(std::string_view cause);

}  // namespace mpdgram::preload
