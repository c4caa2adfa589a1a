#include "bindings/preload/udp_socket.h"

#include <dirent.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <utility>

#include "bindings/preload/announcement.h"
#include "bindings/preload/datagram.h"
#include "bindings/preload/interposition.h"
#include "bindings/preload/process_settings.h"
#include "bindings/preload/shared_table.h"
#include "runtime/io/clock.h"

namespace mpdgram::preload {
namespace {

// A cache entry is one of these values, or the inode number of a UDP socket. libc closes
// descriptors internally, so the library ignores closes: it verifies an inode number at each use,
// and invalidates kOtherFile whenever a call may have created a UDP socket's descriptor.
constexpr std::uint32_t kUnclassified = 0;
constexpr std::uint32_t kBeingClassified = UINT32_MAX - 1;
constexpr std::uint32_t kOtherFile = UINT32_MAX;

constexpr int kMaxSpinCount = 4096;
/// A waiter takes the lock from a stopped or killed holder after about 0.25 s. It counts its
/// sleeps, because a clock would also count a pause of the whole host.
constexpr int kMaxSleepCount = 2500;
constexpr timespec kLockRetryInterval = io::to_timespec(std::chrono::microseconds{50});

/// By descriptor. Higher descriptors are classified at each use.
constinit std::array<std::atomic<std::uint32_t>, kMaxDescriptorCount> descriptor_cache{};
/// Exceeds every descriptor whose entry has been an inode number.
constinit std::atomic<std::size_t> udp_descriptor_end = 0;
constinit SharedTable<SocketState> socket_states;
constinit thread_local std::atomic<bool> holds_queue_lock = false;

[[gnu::constructor]] void map_socket_states() { (void)socket_states.get_entry(0); }

int read_socket_option(int descriptor, int name) {
  int value = -1;
  socklen_t size = sizeof(value);
  getsockopt(descriptor, SOL_SOCKET, name, &value, &size);
  return value;
}

bool is_udp_socket(int descriptor) {
  return read_socket_option(descriptor, SO_PROTOCOL) == IPPROTO_UDP &&
         read_socket_option(descriptor, SO_TYPE) == SOCK_DGRAM;
}

bool has_port(const SocketName& name) {
  return name.generic.sa_family == AF_INET || name.generic.sa_family == AF_INET6;
}

bool is_selected_port(const SocketName& name) {
  const ProcessSettings& settings = get_settings();
  return !settings.has_port_list() ||
         std::ranges::count(settings.ports, ntohs(name.ipv4.sin_port)) > 0;
}

void raise_udp_descriptor_end(std::size_t descriptor) {
  const std::size_t end = std::min(descriptor + 1, descriptor_cache.size());
  for (std::size_t known_end = udp_descriptor_end;
       known_end < end && !udp_descriptor_end.compare_exchange_weak(known_end, end);) {
  }
}

/// Returns the cache entry for `descriptor`, whose socket has `inode` unless that is 0.
std::uint32_t classify_descriptor(int descriptor, std::uint32_t inode) {
  SocketName name{};
  socklen_t name_size = sizeof(name);
  if (inode == 0 || !is_udp_socket(descriptor) ||
      getsockname(descriptor, &name.generic, &name_size) != 0 || !has_port(name)) {
    return kOtherFile;
  }
  if (get_settings().has_port_list() && name.ipv4.sin_port == 0) {
    return kUnclassified;
  }
  if (!is_selected_port(name)) {
    return kOtherFile;
  }
  enable_arrival_times(descriptor);
  raise_udp_descriptor_end(descriptor);
  announce_socket({descriptor, inode}, get_settings().has_port_list());
  return inode;
}

/// A daemon may send nothing to an inherited socket until it is announced.
[[gnu::constructor]] void add_inherited_descriptors() {
  const ErrnoGuard errno_guard;
  const long directory =
      call_kernel(SYS_openat, AT_FDCWD, "/proc/self/fd", O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  alignas(dirent64) std::array<char, 4096> buffer{};
  for (long size = 0;
       (size = call_kernel(SYS_getdents64, directory, buffer.data(), buffer.size())) > 0;) {
    for (long offset = 0; offset < size;) {
      const auto* const entry = reinterpret_cast<const dirent64*>(&buffer[offset]);
      if (entry->d_name[0] != '.') {
        add_descriptor(std::strtol(entry->d_name, nullptr, 10));
      }
      offset += entry->d_reclen;
    }
  }
  call_kernel(SYS_close, directory);
}

}  // namespace

std::uint32_t read_socket_inode(int descriptor) {
  struct stat status {};
  return fstat(descriptor, &status) == 0 && S_ISSOCK(status.st_mode) ? status.st_ino : 0;
}

std::optional<UdpSocket> find_udp_socket(int descriptor) {
  std::atomic<std::uint32_t> uncached_entry = kUnclassified;
  const auto index = static_cast<std::size_t>(descriptor);
  auto& entry = index < descriptor_cache.size() ? descriptor_cache[index] : uncached_entry;
  std::uint32_t value = entry.load(std::memory_order_relaxed);
  if (value == kOtherFile || descriptor < 0) [[likely]] {
    return std::nullopt;
  }
  const ErrnoGuard errno_guard;
  if (value == kUnclassified || value != read_socket_inode(descriptor)) {
    // An invalidation in between makes the second step fail.
    entry.store(kBeingClassified);
    value = classify_descriptor(descriptor, read_socket_inode(descriptor));
    std::uint32_t expected_value = kBeingClassified;
    entry.compare_exchange_strong(expected_value, value);
  }
  if (value == kOtherFile || value == kUnclassified) {
    return std::nullopt;
  }
  return UdpSocket{descriptor, value};
}

void add_descriptor(long descriptor) {
  if (const auto index = static_cast<std::size_t>(descriptor); index < descriptor_cache.size()) {
    descriptor_cache[index].store(kUnclassified);
  }
  (void)find_udp_socket(static_cast<int>(descriptor));
}

void copy_classification(long descriptor, long duplicate) {
  if (static_cast<std::size_t>(duplicate) >= descriptor_cache.size()) {
    return;
  }
  const auto index = static_cast<std::size_t>(descriptor);
  const std::uint32_t value =
      index < descriptor_cache.size() ? descriptor_cache[index].load() : kUnclassified;
  const bool is_inode = value != kUnclassified && value < kBeingClassified;
  if (is_inode) {
    raise_udp_descriptor_end(duplicate);
  }
  descriptor_cache[duplicate].store(is_inode ? value : kUnclassified);
}

std::optional<int> find_classified_descriptor(std::uint32_t inode) {
  for (int descriptor = 0; std::cmp_less(descriptor, udp_descriptor_end.load()); ++descriptor) {
    if (descriptor_cache[descriptor] == inode && read_socket_inode(descriptor) == inode) {
      return descriptor;
    }
  }
  return std::nullopt;
}

void prepare_binding(int descriptor, const sockaddr* name, socklen_t name_size) {
  const ErrnoGuard errno_guard;
  if (name == nullptr || name_size < sizeof(sockaddr_in) || !is_udp_socket(descriptor)) {
    return;
  }
  SocketName copy{};
  std::memcpy(&copy, name, sizeof(sockaddr_in));
  if (has_port(copy) && copy.ipv4.sin_port != 0 && is_selected_port(copy)) {
    announce_socket({descriptor, read_socket_inode(descriptor)}, true);
  }
}

PrivateSocket open_private_socket(int family, int min_descriptor) {
  auto descriptor = static_cast<int>(call_kernel(SYS_socket, family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (const long moved = call_kernel(SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, min_descriptor);
      moved >= 0) {
    call_kernel(SYS_close, std::exchange(descriptor, static_cast<int>(moved)));
  }
  return {descriptor, read_socket_inode(descriptor)};
}

UdpSocket::UdpSocket(int descriptor, std::uint32_t inode)
    : descriptor_(descriptor), inode_(inode), state_(&socket_states.get_entry(inode)) {}

bool UdpSocket::is_blocking() const {
  const ErrnoGuard errno_guard;
  return (call_kernel(SYS_fcntl, descriptor_, F_GETFL) & O_NONBLOCK) == 0;
}

Report UdpSocket::get_report() const {
  const auto entry = state_->report_entry.load(std::memory_order_relaxed);
  return entry.inode == inode_ ? entry.report : Report{};
}

void UdpSocket::set_report(Report report) const {
  if (report.kind != Report::Kind::none || get_report().kind != Report::Kind::none) {
    state_->report_entry.store({inode_, report}, std::memory_order_relaxed);
  }
}

void UdpSocket::report_uninspected_event() const {
  if (!get_report().is_description()) {
    set_report({Report::Kind::readable});
  }
}

QueueLock::QueueLock(std::atomic<bool>& is_locked) {
  if (holds_queue_lock.load(std::memory_order_relaxed)) {
    return;
  }
  holds_queue_lock.store(true, std::memory_order_relaxed);
  is_locked_ = &is_locked;
  for (int attempt_count = 0;
       attempt_count < kMaxSpinCount + kMaxSleepCount &&
       (is_locked_->load(std::memory_order_relaxed) || is_locked_->exchange(true));
       ++attempt_count) {
    if (attempt_count >= kMaxSpinCount) {
      call_kernel(SYS_nanosleep, &kLockRetryInterval, nullptr);
    }
  }
}

QueueLock::~QueueLock() {
  if (is_locked_ != nullptr) {
    is_locked_->store(false, std::memory_order_release);
    holds_queue_lock.store(false, std::memory_order_relaxed);
  }
}

}  // namespace mpdgram::preload
