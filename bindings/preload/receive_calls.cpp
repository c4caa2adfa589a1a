// The replacements of libc's receive functions. The supported architectures have a 64-bit time_t,
// so their libc has no variants such as __recvmmsg64.

#include "bindings/preload/interposition.h"
#include "bindings/preload/receiver.h"

namespace mpdgram::preload {
namespace {

constexpr int kReadWithoutWaiting = 0x08;  // Old headers lack RWF_NOWAIT.

/// With the offset -1, preadv2 is readv. Other offsets are an error on a socket.
std::optional<ssize_t> filter_preadv2(int descriptor, const iovec* buffers, int count, off_t offset,
                                      int flags) {
  return offset == -1 ? filter_readv(descriptor, buffers, count,
                                     (flags & kReadWithoutWaiting) != 0 ? MSG_DONTWAIT : 0)
                      : std::nullopt;
}

}  // namespace

MPDGRAM_INTERPOSE(ssize_t, read, (int descriptor, void* buffer, size_t size)) {
  const auto result = filter_read(descriptor, buffer, size);
  return result ? *result : next_read(descriptor, buffer, size);
}

MPDGRAM_INTERPOSE(ssize_t, readv, (int descriptor, const iovec* buffers, int count)) {
  const auto result = filter_readv(descriptor, buffers, count);
  return result ? *result : next_readv(descriptor, buffers, count);
}

MPDGRAM_INTERPOSE(ssize_t, preadv2,
                  (int descriptor, const iovec* buffers, int count, off_t offset, int flags)) {
  const auto result = filter_preadv2(descriptor, buffers, count, offset, flags);
  return result ? *result : next_preadv2(descriptor, buffers, count, offset, flags);
}

MPDGRAM_EXPORT(ssize_t, preadv64v2, "preadv64v2",
               (int descriptor, const iovec* buffers, int count, off_t offset, int flags)) {
  return wrap_preadv2(descriptor, buffers, count, offset, flags);
}

MPDGRAM_INTERPOSE(ssize_t, recv, (int descriptor, void* buffer, size_t size, int flags)) {
  const auto result = filter_recvfrom(descriptor, buffer, size, flags, nullptr, nullptr);
  return result ? *result : next_recv(descriptor, buffer, size, flags);
}

MPDGRAM_INTERPOSE(ssize_t, recvfrom,
                  (int descriptor, void* buffer, size_t size, int flags, sockaddr* name,
                   socklen_t* name_size)) {
  const auto result = filter_recvfrom(descriptor, buffer, size, flags, name, name_size);
  return result ? *result : next_recvfrom(descriptor, buffer, size, flags, name, name_size);
}

MPDGRAM_INTERPOSE(ssize_t, recvmsg, (int descriptor, msghdr* message, int flags)) {
  if (const auto result = filter_recvmsg(descriptor, message, flags)) {
    return *result;
  }
  const ssize_t size = next_recvmsg(descriptor, message, flags);
  if (size >= 0) {
    add_passed_descriptors(*message);
  }
  return size;
}

ssize_t call_original_recvmsg(int descriptor, msghdr* message, int flags) {
  return next_recvmsg(descriptor, message, flags);
}

MPDGRAM_INTERPOSE(int, recvmmsg,
                  (int descriptor, mmsghdr* messages, unsigned count, int flags,
                   timespec* timeout)) {
  if (const auto result = filter_recvmmsg(descriptor, messages, count, flags, timeout)) {
    return static_cast<int>(*result);
  }
  const int filled_count = next_recvmmsg(descriptor, messages, count, flags, timeout);
  for (int index = 0; index < filled_count; ++index) {
    add_passed_descriptors(messages[index].msg_hdr);
  }
  return filled_count;
}

// The variants for _FORTIFY_SOURCE.

MPDGRAM_EXPORT(ssize_t, read_chk, "__read_chk",
               (int descriptor, void* buffer, size_t size, size_t capacity)) {
  check_buffer_size(size, capacity);
  return wrap_read(descriptor, buffer, size);
}

MPDGRAM_EXPORT(ssize_t, recv_chk, "__recv_chk",
               (int descriptor, void* buffer, size_t size, size_t capacity, int flags)) {
  check_buffer_size(size, capacity);
  return wrap_recv(descriptor, buffer, size, flags);
}

MPDGRAM_EXPORT(ssize_t, recvfrom_chk, "__recvfrom_chk",
               (int descriptor, void* buffer, size_t size, size_t capacity, int flags,
                sockaddr* name, socklen_t* name_size)) {
  check_buffer_size(size, capacity);
  return wrap_recvfrom(descriptor, buffer, size, flags, name, name_size);
}

}  // namespace mpdgram::preload
