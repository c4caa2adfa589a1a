#include "bindings/preload/udp_socket.h"

#include <fcntl.h>
#include <netinet/in.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>

#include "bindings/preload/datagram.h"
#include "bindings/preload/interposition.h"
#include "bindings/preload/process_settings.h"
#include "runtime/io/clock.h"

namespace mpdgram::preload {
namespace {

// A cache entry is one of these values, or the inode number of a UDP socket. libc closes
// descriptors internally, so the library ignores closes: it verifies an inode number at each use,
// and invalidates kOtherFile whenever a call may have created a UDP socket's descriptor.
constexpr std::uint32_t kUnclassified = 0;
constexpr std::uint32_t kBeingClassified = UINT32_MAX - 1;
constexpr std::uint32_t kOtherFile = UINT32_MAX;

constexpr std::size_t kSocketStateCount = 65536;
constexpr int kMaxSpinCount = 4096;
/// A waiter takes the lock from a stopped or killed holder after about 0.25 s. It counts its
/// sleeps, because a clock would also count a pause of the whole host.
constexpr int kMaxSleepCount = 2500;
constexpr timespec kLockRetryInterval = io::to_timespec(std::chrono::microseconds{50});

/// By descriptor. Higher descriptors are classified at each use.
constinit std::array<std::atomic<std::uint32_t>, kMaxDescriptorCount> descriptor_cache{};
constinit std::atomic<SocketState*> socket_states = nullptr;
/// Used if the shared mapping fails.
constinit std::array<SocketState, kSocketStateCount> private_socket_states{};
constinit thread_local std::atomic<bool> holds_queue_lock = false;

SocketState* get_socket_states() {
  SocketState* states = socket_states.load();
  if (states != nullptr) [[likely]] {
    return states;
  }
  void* const mapping = mmap(nullptr, sizeof(private_socket_states), PROT_READ | PROT_WRITE,
                             MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  auto* const new_states =
      mapping == MAP_FAILED ? private_socket_states.data() : static_cast<SocketState*>(mapping);
  return socket_states.compare_exchange_strong(states, new_states) ? new_states : states;
}

/// The mapping must precede any fork.
[[gnu::constructor]] void map_socket_states() { get_socket_states(); }

int read_socket_option(int descriptor, int name) {
  int value = -1;
  socklen_t size = sizeof(value);
  getsockopt(descriptor, SOL_SOCKET, name, &value, &size);
  return value;
}

/// Returns the cache entry for `descriptor`, whose socket has `inode` unless that is 0.
std::uint32_t classify_descriptor(int descriptor, std::uint32_t inode) {
  SocketName name{};
  socklen_t name_size = sizeof(name);
  if (inode == 0 || read_socket_option(descriptor, SO_PROTOCOL) != IPPROTO_UDP ||
      read_socket_option(descriptor, SO_TYPE) != SOCK_DGRAM ||
      getsockname(descriptor, &name.generic, &name_size) != 0 ||
      (name.generic.sa_family != AF_INET && name.generic.sa_family != AF_INET6)) {
    return kOtherFile;
  }
  if (const ProcessSettings& settings = get_settings(); settings.has_port_list()) {
    if (name.ipv4.sin_port == 0) {
      return kUnclassified;
    }
    if (std::ranges::count(settings.ports, ntohs(name.ipv4.sin_port)) == 0) {
      return kOtherFile;
    }
  }
  enable_arrival_times(descriptor);
  return inode;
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

void invalidate_descriptor(long descriptor) {
  if (const auto index = static_cast<std::size_t>(descriptor); index < descriptor_cache.size()) {
    descriptor_cache[index].store(kUnclassified);
  }
}

UdpSocket::UdpSocket(int descriptor, std::uint32_t inode)
    : descriptor_(descriptor),
      inode_(inode),
      state_(&get_socket_states()[inode % kSocketStateCount]) {}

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

QueueLock::QueueLock(const UdpSocket& socket) {
  if (holds_queue_lock.load(std::memory_order_relaxed)) {
    return;
  }
  holds_queue_lock.store(true, std::memory_order_relaxed);
  is_locked_ = &socket.get_state().is_locked;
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
