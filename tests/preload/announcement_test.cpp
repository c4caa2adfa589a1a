// A socket is announced before the program waits for it, however the program has obtained it.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <functional>
#include <list>

#include "preload/channel_fixture.h"
#include "runtime/program/announcement_address.h"

namespace mpdgram::preload {
namespace {

bool is_announced(int descriptor) {
  struct stat status {};
  EXPECT_EQ(fstat(descriptor, &status), 0);
  const program::AnnouncementAddress address{static_cast<std::uint32_t>(status.st_ino), 0};
  const int probe = socket(AF_UNIX, SOCK_DGRAM, 0);
  const bool is_connected = connect(probe, address.get_name(), address.get_size()) == 0;
  close(probe);
  return is_connected;
}

TEST(AnnouncementTest, UnboundSocketIsAnnouncedAfterManyOthers) {
  const std::list<LoopbackSocket> others(100);
  for (const long descriptor :
       {long{socket(AF_INET, SOCK_DGRAM, 0)}, syscall(SYS_socket, AF_INET, SOCK_DGRAM, 0)}) {
    EXPECT_TRUE(is_announced(descriptor));
    close(descriptor);
  }
}

TEST(AnnouncementTest, UnusedDuplicateKeepsAnnouncement) {
  const int duplicate = dup(LoopbackSocket{}.descriptor);
  const LoopbackSocket other;
  EXPECT_TRUE(is_announced(duplicate));
  close(duplicate);
}

TEST(AnnouncementTest, AnnouncementOutlastsClosingOfOtherDescriptors) {
  constexpr int kLastDescriptor = 400;
  const auto visit_descriptors = [](auto handle_descriptor) {
    return [=](int first) {
      for (int descriptor = first; descriptor <= kLastDescriptor; ++descriptor) {
        handle_descriptor(descriptor);
      }
    };
  };
  const std::vector<std::function<void(int)>> closers {
    visit_descriptors(close),
        visit_descriptors([](int descriptor) { syscall(SYS_close, descriptor); }),
#if __GLIBC_PREREQ(2, 34)
        closefrom,
#endif
  };
  for (const auto& close_from : closers) {
    const LoopbackSocket receiver;
    ASSERT_EQ(dup2(receiver.descriptor, kLastDescriptor), kLastDescriptor);
    close_from(receiver.descriptor + 1);
    EXPECT_TRUE(is_announced(receiver.descriptor));
    EXPECT_EQ(fcntl(kLastDescriptor, F_GETFD), -1);
  }
}

TEST(AnnouncementTest, AnnouncementIsRenewedIfProgramReplacesItsDescriptor) {
  const LoopbackSocket receiver;
  for (int target = 48; target < 64; ++target) {
    ASSERT_EQ(dup2(STDERR_FILENO, target), target);
  }
  EXPECT_TRUE(is_announced(receiver.descriptor));
  for (int target = 48; target < 64; ++target) {
    EXPECT_EQ(close(target), 0);
  }
}

}  // namespace
}  // namespace mpdgram::preload
