/* A library for LD_PRELOAD that imposes the restriction named by a macro:
 *   DEFAULT_SEND_BUFFER  no CAP_NET_ADMIN, and the default net.core.wmem_max
 *   NO_DEVICE_BINDING    Linux before 5.7, without CAP_NET_RAW
 *   NO_SEGMENTATION      Linux before 4.18, which ignores UDP_SEGMENT
 */

#include <errno.h>
#include <netinet/udp.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#if defined(NO_SEGMENTATION)

ssize_t sendmsg(int descriptor, const struct msghdr* message, int flags) {
  struct msghdr copy = *message;
  if (copy.msg_controllen > 0 && CMSG_FIRSTHDR(&copy)->cmsg_level == SOL_UDP) {
    copy.msg_controllen = 0;
  }
  return syscall(SYS_sendmsg, descriptor, &copy, flags);
}

#else

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc uses reserved names.
int setsockopt(int descriptor, int level, int name, const void* value, socklen_t size) {
#if defined(DEFAULT_SEND_BUFFER)
  static const int max_buffer_size = 212992;
  const int forbidden_name = SO_SNDBUFFORCE;
  if (level == SOL_SOCKET && name == SO_SNDBUF && *(const int*)value > max_buffer_size) {
    value = &max_buffer_size;
  }
#else
  const int forbidden_name = SO_BINDTODEVICE;
#endif
  if (level == SOL_SOCKET && name == forbidden_name) {
    errno = EPERM;
    return -1;
  }
  return (int)syscall(SYS_setsockopt, descriptor, level, name, value, size);
}

#endif
