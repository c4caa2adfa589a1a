#include "daemon/channels/error_queue_reservation.h"

#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "runtime/io/file_descriptor.h"

namespace mpdgram::daemon {
namespace {

std::array<int, SK_MEMINFO_VARS> read_memory_counters(int descriptor) {
  std::array<int, SK_MEMINFO_VARS> counters{};
  socklen_t size = sizeof(counters);
  getsockopt(descriptor, SOL_SOCKET, SO_MEMINFO, counters.data(), &size);
  return counters;
}

void resize_receive_buffer(int descriptor, int size) {
  const int value = size / 2;  // The kernel doubles it.
  if (setsockopt(descriptor, SOL_SOCKET, SO_RCVBUFFORCE, &value, sizeof(value)) != 0) {
    setsockopt(descriptor, SOL_SOCKET, SO_RCVBUF, &value, sizeof(value));
  }
}

int probe_max_buffer_size() {
  const io::FileDescriptor probe{socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
  resize_receive_buffer(probe.get(), 1 << 29);
  return read_memory_counters(probe.get())[SK_MEMINFO_RCVBUF];
}

}  // namespace

ErrorQueueReservation::ErrorQueueReservation(int descriptor) : descriptor_(descriptor) {
  const auto counters = read_memory_counters(descriptor);
  const int size = counters[SK_MEMINFO_RCVBUF];
  if (counters[SK_MEMINFO_RMEM_ALLOC] <= size / 2) {
    return;
  }
  // A default size can exceed the maximum, and could then not be restored.
  if (const int max_size = probe_max_buffer_size(); max_size > size) {
    original_size_ = size;
    resize_receive_buffer(descriptor, std::min(2 * size, max_size));
  }
}

ErrorQueueReservation::~ErrorQueueReservation() {
  if (original_size_ > 0) {
    resize_receive_buffer(descriptor_, original_size_);
  }
}

}  // namespace mpdgram::daemon
