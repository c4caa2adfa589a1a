#include "bindings/preload/announcement.h"

#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <utility>

#include "bindings/preload/interposition.h"
#include "runtime/program/announcement_address.h"

namespace mpdgram::preload {
namespace {

/// Follows the descriptors of the two receipt sockets.
constexpr int kMinAnnouncementDescriptor = kMinPrivateDescriptor + 2;
constexpr int kMaxUnreservedCount = 128;

struct Announcement {
  int udp_descriptor = 0;
  std::uint32_t udp_inode = 0;  ///< 0 if the entry is unused.
  bool has_fixed_port = false;
  PrivateSocket unix_socket;
};

constinit std::array<Announcement, 2 * kMaxUnreservedCount> announcements{};
constinit std::atomic<bool> are_announcements_locked = false;
/// The inode number of the latest Unix socket that each descriptor has had.
constinit std::array<std::atomic<std::uint32_t>, kMaxDescriptorCount> unix_inodes{};
constinit std::atomic<unsigned> descriptor_end = 0;

/// Returns false with errno if it has failed.
bool open_announcement(const UdpSocket& socket, bool has_fixed_port, Announcement& entry) {
  const PrivateSocket unix_socket = open_private_socket(AF_UNIX, kMinAnnouncementDescriptor);
  if (unix_socket.descriptor < 0) {
    return false;
  }
  for (int index = 0; index < program::kMaxAnnouncementCount; ++index) {
    const program::AnnouncementAddress address{socket.get_inode(), index};
    if (call_kernel(SYS_bind, unix_socket.descriptor, address.get_name(), address.get_size()) ==
        0) {
      entry = {socket.get_descriptor(), socket.get_inode(), has_fixed_port, unix_socket};
      if (const unsigned descriptor = unix_socket.descriptor; descriptor < unix_inodes.size()) {
        unix_inodes[descriptor] = unix_socket.inode;
        descriptor_end = std::max(descriptor_end.load(), descriptor + 1);
      }
      return true;
    }
  }
  const bool is_announced = errno == EADDRINUSE;  // By other processes.
  call_kernel(SYS_close, unix_socket.descriptor);
  return is_announced;
}

void refresh_announcement(Announcement& entry) {
  const bool is_open = entry.unix_socket.is_open();
  const auto descriptor = read_socket_inode(entry.udp_descriptor) == entry.udp_inode
                              ? entry.udp_descriptor
                              : find_classified_descriptor(entry.udp_inode);
  if (descriptor && is_open) {
    entry.udp_descriptor = *descriptor;
    return;
  }
  const Announcement previous = std::exchange(entry, {});
  if (descriptor) {
    open_announcement({*descriptor, previous.udp_inode}, previous.has_fixed_port, entry);
  } else if (is_open) {
    call_kernel(SYS_close, previous.unix_socket.descriptor);
  }
}

bool is_unreserved(const Announcement& entry) {
  return entry.udp_inode != 0 && !entry.has_fixed_port;
}

}  // namespace

void refresh_announcements() {
  const ErrnoGuard errno_guard;
  const QueueLock lock{are_announcements_locked};
  for (Announcement& entry : announcements) {
    if (entry.udp_inode != 0) {
      refresh_announcement(entry);
    }
  }
}

void announce_socket(const UdpSocket& socket, bool has_fixed_port) {
  const ErrnoGuard errno_guard;
  const QueueLock lock{are_announcements_locked};
  refresh_announcements();
  if (const auto entry =
          std::ranges::find(announcements, socket.get_inode(), &Announcement::udp_inode);
      entry != announcements.end()) {
    entry->has_fixed_port |= has_fixed_port;
    return;
  }
  const auto entry = std::ranges::find(announcements, 0U, &Announcement::udp_inode);
  const bool has_capacity =
      entry != announcements.end() &&
      (has_fixed_port || std::ranges::count_if(announcements, is_unreserved) < kMaxUnreservedCount);
  static constinit std::atomic<bool> has_warned = false;
  if (!(has_capacity && open_announcement(socket, has_fixed_port, *entry)) &&
      !has_warned.exchange(true)) {
    print_warning({"cannot announce a UDP socket of ", program_invocation_short_name,
                   " to the daemon, which will take it for a plain socket; select the channels' "
                   "sockets with --port, or set receipts = true"});
  }
}

bool is_announcement_descriptor(long descriptor) {
  const ErrnoGuard errno_guard;
  return static_cast<std::size_t>(descriptor) < descriptor_end &&
         PrivateSocket{static_cast<int>(descriptor), unix_inodes[descriptor]}.is_open();
}

unsigned get_announcement_descriptor_end() { return descriptor_end; }

}  // namespace mpdgram::preload
