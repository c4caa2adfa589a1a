/* An LD_PRELOAD library with which SO_BINDTODEVICE needs CAP_NET_RAW, as before Linux 5.7. */

#include <errno.h>
#include <linux/capability.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

/* NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's are reserved. */
int setsockopt(int descriptor, int level, int name, const void* value, socklen_t size) {
  struct __user_cap_header_struct header = {.version = _LINUX_CAPABILITY_VERSION_3};
  struct __user_cap_data_struct capabilities[_LINUX_CAPABILITY_U32S_3] = {0};
  syscall(SYS_capget, &header, capabilities);
  if (level == SOL_SOCKET && name == SO_BINDTODEVICE &&
      (capabilities[0].effective & CAP_TO_MASK(CAP_NET_RAW)) == 0) {
    errno = EPERM;
    return -1;
  }
  return (int)syscall(SYS_setsockopt, descriptor, level, name, value, size);
}
