// The replacements of the calls by which a program could receive without this library. They prevent
// that, or warn.

#include <fcntl.h>

#include <cstdio>
#include <cstdlib>

#include "bindings/preload/interposition.h"
#include "bindings/preload/process_settings.h"
#include "bindings/preload/udp_socket.h"

namespace mpdgram::preload {
namespace {

using SymbolFinder = void*(void*, const char*);

/// Sanitizers call dlsym before any constructor has run.
SymbolFinder* get_original_dlsym() {
  static constinit std::atomic<void*> function = nullptr;
  // The current version, and the first ones of x86-64 and arm64.
  for (const char* const version : {"GLIBC_2.34", "GLIBC_2.2.5", "GLIBC_2.17"}) {
    if (function.load(std::memory_order_relaxed) == nullptr) {
      function.store(dlvsym(RTLD_NEXT, "dlsym", version), std::memory_order_relaxed);
    }
  }
  return reinterpret_cast<SymbolFinder*>(function.load(std::memory_order_relaxed));
}

/// A library's handle, as of ctypes.CDLL("libc.so.6"), skips the preloaded libraries.
[[gnu::noinline]] void* find_symbol_in_library(void* handle, const char* name) {
  void* const symbol = get_original_dlsym()(handle, name);
  const ExportedFunction* const exported = find_exported_function(name);
  if (symbol == nullptr || exported == nullptr || symbol == exported->function) {
    return symbol;
  }
  // Otherwise the caller may be a library that this one calls, and that looks for libc's function.
  if (symbol == find_next_symbol(name)) {
    return exported->function;
  }
  dlerror();
  static constinit std::atomic<bool> has_warned = false;
  if (std::string_view{name}.starts_with("recv") && !has_warned.exchange(true)) {
    warn_of_bypass("a lookup of a receive function by dlsym, beside another preloaded library");
  }
  return symbol;
}

void check_source_descriptor(int descriptor, std::string_view cause) {
  static constinit std::atomic<bool> has_warned = false;
  if (find_udp_socket(descriptor) && !has_warned.exchange(true)) {
    warn_of_bypass(cause);
  }
}

/// libc starts the shell of system and popen without calling its exported functions.
void check_environment() {
  const char* const libraries = std::getenv(program::kPreloadVariable);
  if (!program::contains_library(libraries != nullptr ? libraries : "",
                                 get_settings().library_path)) {
    warn_of_bypass("a child of system or popen, after LD_PRELOAD was changed");
  }
}

}  // namespace

void* find_next_symbol(const char* name) {
  void* const symbol = get_original_dlsym()(RTLD_NEXT, name);
  __asm__ volatile("" : : : "memory");  // A tail call would search from this function's caller.
  return symbol;
}

MPDGRAM_DEFINE_SYMBOL(void*, dlsym, "dlsym", (void* handle, const char* name)) {
  if (handle != RTLD_DEFAULT && handle != RTLD_NEXT) {
    return find_symbol_in_library(handle, name);
  }
  // These searches start at the return address, so this must be a tail call, as -O2 makes it.
  return get_original_dlsym()(handle, name);
}

MPDGRAM_INTERPOSE(FILE*, fdopen, (int descriptor, const char* mode)) {
  if (std::string_view{mode}.find_first_of("r+") != std::string_view::npos) {
    check_source_descriptor(descriptor, "a stdio stream on a UDP socket");
  }
  return next_fdopen.resolve_symbol()(descriptor, mode);
}

MPDGRAM_INTERPOSE(ssize_t, splice,
                  (int source, loff_t* source_offset, int target, loff_t* target_offset,
                   size_t size, unsigned flags)) {
  check_source_descriptor(source, "splice from a UDP socket");
  return next_splice(source, source_offset, target, target_offset, size, flags);
}

MPDGRAM_INTERPOSE(int, system, (const char* command)) {
  check_environment();
  return next_system(command);
}

MPDGRAM_INTERPOSE(FILE*, popen, (const char* command, const char* mode)) {
  check_environment();
  return next_popen.resolve_symbol()(command, mode);
}

}  // namespace mpdgram::preload
