#include "bindings/preload/process_settings.h"

#include <pthread.h>

#include <cstdlib>
#include <cstring>

#include "bindings/preload/interposition.h"
#include "runtime/io/clock_id.h"

namespace mpdgram::preload {
namespace {

constinit ProcessSettings process_settings;

void read_settings() {
  const ErrnoGuard errno_guard;
  ProcessSettings& settings = process_settings;
  settings.clock_id = io::read_clock_id();
  if (Dl_info library{}; dladdr(&settings, &library) != 0) {
    settings.library_path = library.dli_fname;
  }
  if (const char* const text = std::getenv(program::kPortsVariable)) {
    std::memcpy(settings.port_list.data(), text, strnlen(text, settings.port_list.size() - 1));
  }
  char* position = settings.port_list.data();
  for (std::uint16_t& port : settings.ports) {
    port = std::strtoul(position, &position, 10);
    position += *position == ',' ? 1 : 0;
  }
}

/// The program may later clear its environment or change its root directory.
[[gnu::constructor]] void read_settings_at_start() { (void)get_settings(); }

}  // namespace

const ProcessSettings& get_settings() {
  // The constructor of another library can run before this library's.
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  pthread_once(&once, read_settings);
  return process_settings;
}

/// Without this, a program that was built with AddressSanitizer rejects any preloaded library.
MPDGRAM_EXPORT(const char*, asan_options, "__asan_default_options", ()) {
  return "verify_asan_link_order=0";
}

}  // namespace mpdgram::preload
