#pragma once

// The receive calls on a socket that a channel may send to. Each returns nothing if the original
// call must handle it: for another descriptor, for the error queue, and for invalid arguments.

#include <sys/socket.h>
#include <sys/uio.h>

#include <ctime>
#include <optional>

namespace mpdgram::preload {

[[nodiscard]] std::optional<ssize_t> filter_recvmmsg(int descriptor, mmsghdr* messages,
                                                     unsigned count, int flags, timespec* timeout);
[[nodiscard]] std::optional<ssize_t> filter_recvmsg(int descriptor, msghdr* message, int flags);
[[nodiscard]] std::optional<ssize_t> filter_recvfrom(int descriptor, void* buffer, size_t size,
                                                     int flags, sockaddr* name,
                                                     socklen_t* name_size);
[[nodiscard]] std::optional<ssize_t> filter_readv(int descriptor, const iovec* buffers, int count,
                                                  int flags = 0);
[[nodiscard]] std::optional<ssize_t> filter_read(int descriptor, void* buffer, size_t size);

/// Calls libc's recvmsg, which is a cancellation point.
ssize_t call_original_recvmsg(int descriptor, msghdr* message, int flags);
/// Must follow an original call that has filled `message`, which may have passed UDP sockets.
void add_passed_descriptors(msghdr& message);

}  // namespace mpdgram::preload
