#include "bindings/preload/interposition.h"

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>

namespace mpdgram::preload {

void print_warning(std::initializer_list<std::string_view> parts) {
  const ErrnoGuard errno_guard;
  std::array<iovec, 10> buffers{};
  std::size_t count = 0;
  const auto append_text = [&](std::string_view text) {
    buffers[count++] = {const_cast<char*>(text.data()), text.size()};
  };
  append_text("mpdgram exec: ");
  for (const std::string_view part : parts) {
    append_text(part);
  }
  append_text("\n");
  call_kernel(SYS_writev, STDERR_FILENO, buffers.data(), count);
}

}  // namespace mpdgram::preload
