#include "bindings/preload/queue_reader.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <csignal>

#include "bindings/preload/datagram.h"
#include "bindings/preload/interposition.h"
#include "bindings/preload/process_settings.h"
#include "bindings/preload/receipt_batch.h"

// In a program with ThreadSanitizer, that sees this library's copies, but not its atomic variables.
extern "C" [[gnu::weak, gnu::visibility("default")]] void annotate_acquire(void*) __asm__(
    "__tsan_acquire");
extern "C" [[gnu::weak, gnu::visibility("default")]] void annotate_release(void*) __asm__(
    "__tsan_release");

namespace mpdgram::preload {

/// Too large for a thread's or a signal handler's stack. Zeroed memory is a valid initial state.
struct Workspace {
  ReceiptBatch read_receipts;
  ReceiptBatch expiry_receipts;
  Datagram datagram;
};

namespace {

/// The time to send the receipt and return to the program.
constexpr Duration kReadMargin = std::chrono::milliseconds{1};
/// Longer, so that a datagram that is reported as ready outlasts the following receive call.
constexpr Duration kReadinessMargin = std::chrono::milliseconds{2};

struct PoolEntry {
  std::atomic<bool> is_in_use;
  std::atomic<Workspace*> workspace;  ///< Mapped at its first use.
};

/// Further concurrent calls map a workspace each.
constinit std::array<PoolEntry, 64> workspace_pool{};

Workspace* map_workspace() {
  void* const mapping =
      mmap(nullptr, sizeof(Workspace), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  return mapping == MAP_FAILED ? nullptr : static_cast<Workspace*>(mapping);
}

Workspace* acquire_workspace() {
  for (PoolEntry& entry : workspace_pool) {
    if (entry.is_in_use.load(std::memory_order_relaxed) || entry.is_in_use.exchange(true)) {
      continue;
    }
    Workspace* workspace = entry.workspace;
    if (workspace == nullptr) {
      entry.workspace = workspace = map_workspace();
      entry.is_in_use = workspace != nullptr;
    }
    if (annotate_acquire != nullptr) {
      annotate_acquire(&entry);
    }
    return workspace;
  }
  return map_workspace();
}

void release_workspace(Workspace* workspace) {
  for (PoolEntry& entry : workspace_pool) {
    if (entry.workspace == workspace) {
      if (annotate_release != nullptr) {
        annotate_release(&entry);
      }
      entry.is_in_use.store(false, std::memory_order_release);
      return;
    }
  }
  munmap(workspace, sizeof(Workspace));
}

/// Fails with EAGAIN if a signal handler has taken the datagram with `token` since the peek.
bool remove_peeked_datagram(int descriptor, const receipts::Token& token) {
  const std::uint64_t all_signals = UINT64_MAX;
  std::uint64_t previous_signals = 0;
  call_kernel(SYS_rt_sigprocmask, SIG_BLOCK, &all_signals, &previous_signals, sizeof(all_signals));
  receipts::Header header;
  const auto receive_header = [&](int flags) {
    return call_kernel(SYS_recvfrom, descriptor, &header, sizeof(header), flags | MSG_DONTWAIT) >=
           0;
  };
  errno = EAGAIN;
  const bool is_removed = receive_header(MSG_PEEK) && header.token == token && receive_header(0);
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &previous_signals, nullptr, sizeof(all_signals));
  return is_removed;
}

void warn_of_missing_header() {
  static constinit std::atomic<bool> has_warned = false;
  if (get_settings().has_port_list() && !has_warned.exchange(true)) {
    print_warning({"a datagram for --port ", get_settings().port_list.data(),
                   " has no deadline, and may be late; its channel needs receipts = true"});
  }
}

}  // namespace

QueueReader::QueueReader(const UdpSocket& socket)
    : socket_(socket), workspace_(acquire_workspace()) {}

QueueReader::~QueueReader() {
  if (workspace_ != nullptr) {
    workspace_->read_receipts.send_receipt();
    workspace_->expiry_receipts.send_receipt();
    release_workspace(workspace_);
  }
}

bool QueueReader::find_live_datagram(int flags, Duration margin) {
  if (workspace_ == nullptr) {
    errno = ENOMEM;
    return false;
  }
  Datagram& datagram = workspace_->datagram;
  const int descriptor = socket_.get_descriptor();
  while (true) {
    {
      const QueueLock lock{socket_};
      if (!datagram.receive_from(descriptor, flags)) {
        return false;
      }
      if (datagram.remove_headers(descriptor, margin)) {
        return true;
      }
      if ((flags & MSG_PEEK) != 0 &&
          !remove_peeked_datagram(descriptor, datagram.get_segments().front().header.token)) {
        if (errno != EAGAIN) {
          return false;
        }
        continue;
      }
    }
    has_discarded_ = true;
    report_segments(0);
  }
}

/// A datagram that the program has seen only in part, or only by a peek, gets no receipt: it was
/// neither delivered nor is it a gap.
void QueueReader::report_segments(std::size_t copied_size) {
  const Datagram& datagram = workspace_->datagram;
  for (const Datagram::Segment& segment : datagram.get_segments()) {
    if ((segment.header.flags & receipts::Header::kIsNotice) != 0) {
      continue;
    }
    if (!segment.is_expired && segment.payload_end <= copied_size) {
      workspace_->read_receipts.add_token(receipts::ReceiptType::read, datagram.get_source(),
                                          segment.header);
    } else if (segment.is_expired &&
               socket_.get_state().peeked_token != datagram.get_token_prefix()) {
      workspace_->expiry_receipts.add_token(receipts::ReceiptType::expired, datagram.get_source(),
                                            segment.header);
    }
  }
}

ssize_t QueueReader::read_datagram(msghdr& message, int flags) {
  if (!find_live_datagram(flags, kReadMargin)) {
    return -1;
  }
  const Datagram& datagram = workspace_->datagram;
  const std::size_t copied_size = datagram.copy_to(message);
  const bool is_plain = datagram.get_segments().empty();
  socket_.get_state().plain_inode.store(is_plain ? socket_.get_inode() : 0,
                                        std::memory_order_relaxed);
  if (is_plain) {
    warn_of_missing_header();
  } else {
    has_read_channel_ = true;
    if ((flags & MSG_PEEK) == 0) {
      report_segments(copied_size);
    } else if (copied_size > 0) {
      socket_.get_state().peeked_token = datagram.get_token_prefix();
    }
  }
  return static_cast<ssize_t>((flags & MSG_TRUNC) != 0 ? datagram.get_size() : copied_size);
}

ssize_t QueueReader::peek_size() {
  return find_live_datagram(MSG_PEEK, kReadinessMargin)
             ? static_cast<ssize_t>(workspace_->datagram.get_size())
             : -1;
}

bool has_peek_offset(const UdpSocket& socket) {
  const ErrnoGuard errno_guard;
  int offset = -1;
  socklen_t size = sizeof(offset);
  getsockopt(socket.get_descriptor(), SOL_SOCKET, SO_PEEK_OFF, &offset, &size);
  return offset >= 0;
}

}  // namespace mpdgram::preload
