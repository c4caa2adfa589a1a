// A packet that the host's firewall discards during a send can make that outcome `unknown`. This
// gives each test process a network namespace without one.

#include "daemon/private_network.h"

#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <gtest/gtest.h>

#include "runtime/io/file_descriptor.h"

namespace mpdgram::daemon {
namespace {

class PrivateNetwork final : public testing::Environment {
 public:
  void SetUp() override {
    if (::unshare(CLONE_NEWNET) != 0 && ::unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) {
      return;  // Without the permission, the tests share the host's namespace.
    }
    const io::FileDescriptor socket{::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0)};
    ifreq request{.ifr_ifrn = {"lo"}, .ifr_ifru = {.ifru_flags = IFF_UP}};
    ASSERT_EQ(::ioctl(socket.get(), SIOCSIFFLAGS, &request), 0);
    has_private_network = true;
  }
};

// NOLINTNEXTLINE(cert-err58-cpp)
const testing::Environment* const kPrivateNetwork =
    testing::AddGlobalTestEnvironment(new PrivateNetwork);

}  // namespace
}  // namespace mpdgram::daemon
