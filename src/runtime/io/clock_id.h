#pragma once

// The preloaded library includes this file, so it must need only libc at link time.

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdint>
#include <cstdlib>
#include <cstring>

namespace mpdgram::io {

/// Returns a value that is equal in processes whose read_host_time is equal, or 0 without /proc.
/// It is the last 64 bits of the boot ID plus the time namespace's CLOCK_BOOTTIME offset in
/// nanoseconds. The offset of CLOCK_MONOTONIC cancels out in read_host_time.
[[nodiscard]] inline std::uint64_t read_clock_id() {
  const auto read_text = [](const char* path) {
    std::array<char, 128> text{};
    if (const int descriptor = open(path, O_RDONLY | O_CLOEXEC); descriptor >= 0) {
      if (pread(descriptor, text.data(), text.size() - 1, 0) < 0) {
        text = {};
      }
      close(descriptor);
    }
    return text;
  };
  const auto boot_id = read_text("/proc/sys/kernel/random/boot_id");  // 8-4-4-4-12 hex digits.
  if (boot_id.front() == '\0') {
    return 0;
  }
  std::uint64_t clock_id =
      std::strtoull(&boot_id[19], nullptr, 16) << 48U | std::strtoull(&boot_id[24], nullptr, 16);
  const auto offsets = read_text("/proc/self/timens_offsets");  // Absent without time namespaces.
  if (const char* const line = std::strstr(offsets.data(), "boottime")) {
    char* nanoseconds = nullptr;
    clock_id += std::strtoull(line + std::strlen("boottime"), &nanoseconds, 10) * 1'000'000'000;
    clock_id += std::strtoull(nanoseconds, nullptr, 10);
  }
  return clock_id;
}

}  // namespace mpdgram::io
