#include "bindings/preload/announcement.h"

#include <sys/syscall.h>

#include <array>
#include <span>

#include "bindings/preload/interposition.h"
#include "runtime/program/announcement_address.h"

namespace mpdgram::preload {
namespace {

/// Follows the descriptors of the two receipt sockets.
constexpr int kMinAnnouncementDescriptor = kMinPrivateDescriptor + 2;
constexpr std::size_t kMaxUnreservedCount = 16;

struct Announcement {
  int udp_descriptor = 0;
  std::uint32_t udp_inode = 0;  ///< 0 if the entry is unused.
  PrivateSocket unix_socket;
};

constinit std::array<Announcement, 128> announcements{};
constinit std::atomic<bool> are_announcements_locked = false;

/// Clears `entry` if the program has closed either socket.
void verify_announcement(Announcement& entry) {
  if (!entry.unix_socket.is_open()) {
    entry = {};
  } else if (read_socket_inode(entry.udp_descriptor) != entry.udp_inode) {
    if (const auto duplicate = find_classified_descriptor(entry.udp_inode)) {
      entry.udp_descriptor = *duplicate;
    } else {
      call_kernel(SYS_close, entry.unix_socket.descriptor);
      entry = {};
    }
  }
}

/// Returns false with errno if it has failed.
bool open_announcement(const UdpSocket& socket, Announcement& entry) {
  const PrivateSocket unix_socket = open_private_socket(AF_UNIX, kMinAnnouncementDescriptor);
  if (unix_socket.descriptor < 0) {
    return false;
  }
  for (int index = 0; index < program::kMaxAnnouncementCount; ++index) {
    const program::AnnouncementAddress address{socket.get_inode(), index};
    if (call_kernel(SYS_bind, unix_socket.descriptor, address.get_name(), address.get_size()) ==
        0) {
      entry = {socket.get_descriptor(), socket.get_inode(), unix_socket};
      return true;
    }
  }
  const bool is_announced = errno == EADDRINUSE;  // By other processes.
  call_kernel(SYS_close, unix_socket.descriptor);
  return is_announced;
}

}  // namespace

void announce_socket(const UdpSocket& socket, bool has_fixed_port) {
  const ErrnoGuard errno_guard;
  const QueueLock lock{are_announcements_locked};
  for (Announcement& entry : announcements) {
    verify_announcement(entry);
  }
  if (std::ranges::count(announcements, socket.get_inode(), &Announcement::udp_inode) > 0) {
    return;
  }
  const auto entries =
      std::span{announcements}.first(has_fixed_port ? announcements.size() : kMaxUnreservedCount);
  const auto entry = std::ranges::find(entries, 0U, &Announcement::udp_inode);
  static constinit std::atomic<bool> has_warned = false;
  if ((entry == entries.end() || !open_announcement(socket, *entry)) && has_fixed_port &&
      !has_warned.exchange(true)) {
    print_warning({"cannot announce a UDP socket of ", program_invocation_short_name,
                   " to the daemon, which will take it for a plain socket; select the channels' "
                   "sockets with --port, or set receipts = true"});
  }
}

}  // namespace mpdgram::preload
