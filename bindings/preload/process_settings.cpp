#include "bindings/preload/process_settings.h"

#include <gnu/lib-names.h>
#include <pthread.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cstdlib>
#include <cstring>
#include <ctime>

#include "bindings/preload/interposition.h"
#include "runtime/io/clock_id.h"

namespace mpdgram::preload {
namespace {

constinit ProcessSettings process_settings;
constinit std::atomic<std::uint64_t> own_clock_id = 0;
constinit ino_t time_namespace_inode = 0;
constinit decltype(&clock_gettime) libc_clock_gettime = nullptr;

ino_t read_time_namespace_inode() {
  struct stat status {};
  return stat("/proc/self/ns/time", &status) == 0 ? status.st_ino : 0;
}

/// In another time namespace, the library relies on arrival times.
void check_time_namespace() {
  const ErrnoGuard errno_guard;
  if (read_time_namespace_inode() != time_namespace_inode) {
    own_clock_id = 0;
  }
}

void read_settings() {
  const ErrnoGuard errno_guard;
  ProcessSettings& settings = process_settings;
  own_clock_id = io::read_clock_id();
  time_namespace_inode = read_time_namespace_inode();
  pthread_atfork(nullptr, nullptr, check_time_namespace);
  libc_clock_gettime = reinterpret_cast<decltype(&clock_gettime)>(
      dlsym(dlopen(LIBC_SO, RTLD_LAZY | RTLD_NOLOAD), "clock_gettime"));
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

bool is_own_clock(std::uint64_t clock_id) {
  (void)get_settings();
  return clock_id != 0 && clock_id == own_clock_id.load(std::memory_order_relaxed);
}

/// The linker directs this library's calls of clock_gettime here. Another preloaded library, such
/// as libfaketime, may replace the program's function, but the daemon uses the kernel's clocks.
extern "C" int read_kernel_clock(clockid_t clock, timespec* time) __asm__("__wrap_clock_gettime");
int read_kernel_clock(clockid_t clock, timespec* time) {
  return libc_clock_gettime != nullptr
             ? libc_clock_gettime(clock, time)
             : static_cast<int>(call_kernel(SYS_clock_gettime, clock, time));
}

MPDGRAM_INTERPOSE(int, setns, (int descriptor, int type)) {
  const int result = next_setns(descriptor, type);
  check_time_namespace();
  return result;
}

/// Without this, a program that was built with AddressSanitizer rejects any preloaded library.
MPDGRAM_DEFINE_SYMBOL(const char*, asan_options, "__asan_default_options", ()) {
  return "verify_asan_link_order=0";
}

}  // namespace mpdgram::preload
