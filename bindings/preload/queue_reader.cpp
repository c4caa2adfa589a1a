#include "bindings/preload/queue_reader.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include <csignal>
#include <utility>

#include "bindings/preload/datagram.h"
#include "bindings/preload/interposition.h"
#include "bindings/preload/message_batch.h"
#include "bindings/preload/process_settings.h"
#include "runtime/io/clock.h"

// In a program with ThreadSanitizer, that sees this library's copies, but not its atomic variables.
extern "C" [[gnu::weak, gnu::visibility("default")]] void annotate_acquire(void*) __asm__(
    "__tsan_acquire");
extern "C" [[gnu::weak, gnu::visibility("default")]] void annotate_release(void*) __asm__(
    "__tsan_release");

namespace mpdgram::preload {

/// Too large for a thread's or a signal handler's stack. Zeroed memory is a valid initial state.
struct Workspace {
  ReceiptBatch receipts;
  Datagram datagram;
  MessageBatch batch;
};

namespace {

/// Longer than kReadMargin, so that a reported datagram outlasts the following receive call.
constexpr Duration kReportMargin = std::chrono::milliseconds{2};
/// Added for each further message of a batch. Otherwise a backlog would end each batch at its first
/// datagram, which is then always close to its deadline.
constexpr Duration kMessageMargin = std::chrono::microseconds{4};
/// A peek with no larger a buffer only asks whether a datagram is queued, or for its size.
constexpr std::size_t kMaxProbeSize = 1;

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

std::size_t compute_capacity(const msghdr& message) {
  std::size_t capacity = 0;
  for (const iovec& buffer : std::span{message.msg_iov, message.msg_iovlen}) {
    capacity += buffer.iov_len;
  }
  return capacity;
}

}  // namespace

QueueReader::QueueReader(const UdpSocket& socket)
    : socket_(socket), workspace_(acquire_workspace()) {}

/// The receipts of expired datagrams precede those of their successors.
QueueReader::~QueueReader() {
  if (workspace_ != nullptr) {
    workspace_->batch.confirm_messages(workspace_->receipts);
    workspace_->receipts.send_receipt();
    release_workspace(workspace_);
  }
}

bool QueueReader::find_live_datagram(int flags, Duration margin, std::size_t capacity) {
  if (workspace_ == nullptr) {
    errno = ENOMEM;
    return false;
  }
  std::optional<bool> is_found;
  while (!is_found.has_value()) {
    is_found = examine_first_datagram(flags, margin, capacity);
  }
  return *is_found;
}

std::optional<bool> QueueReader::examine_first_datagram(int flags, Duration margin,
                                                        std::size_t capacity) {
  Datagram& datagram = workspace_->datagram;
  const int descriptor = socket_.get_descriptor();
  Report report = socket_.get_report();
  // A datagram that conflicts with the description must stay in the queue.
  const int used_flags = report.is_description() ? flags | MSG_PEEK : flags;
  if (!datagram.receive_from(descriptor, used_flags)) {
    return false;
  }
  const bool is_described = report.is_description() && !report.is_revoked;
  const bool is_live = datagram.remove_headers(descriptor, is_described ? kReadMargin : margin);
  const auto segments = datagram.get_segments();
  if (is_live && is_described && datagram.get_size() != report.size &&
      std::ranges::any_of(segments, &Datagram::Segment::is_expired)) {
    revoke_report(report);
    return std::nullopt;
  }
  if (is_live && !report.allows_datagram(datagram.get_size(), capacity)) {
    has_conflict_ = true;
    errno = EAGAIN;
    return false;
  }
  if (is_live && used_flags == flags) {
    return true;
  }
  if (segments.empty()) {  // It has no token by which to remove it, so receive it again.
    socket_.set_report({});
    return std::nullopt;
  }
  if ((used_flags & MSG_PEEK) != 0 &&
      !remove_peeked_datagram(descriptor, segments.front().header.token)) {
    return errno == EAGAIN ? std::nullopt : std::optional{false};
  }
  if (is_live) {
    return true;
  }
  has_discarded_ = true;
  report_expired_segments();
  if (report.kind == Report::Kind::readable) {
    report.size = datagram.get_first_payload_size();
  }
  revoke_report(report);
  return std::nullopt;
}

void QueueReader::revoke_report(Report report) {
  if (report.kind != Report::Kind::none && !std::exchange(report.is_revoked, true)) {
    socket_.get_state().revocation_time = io::read_host_time();
    socket_.set_report(report);
  }
}

void QueueReader::record_report(Report::Kind kind) {
  const Datagram& datagram = workspace_->datagram;
  const Report previous = socket_.get_report();
  // Only a channel's datagram can expire. A replacement inherits the size that was told.
  const bool is_kept = !previous.is_revoked || previous.size != 0;
  socket_.set_report(datagram.get_segments().empty()
                         ? Report{}
                         : Report{is_kept ? std::max(kind, previous.kind) : kind, false,
                                  static_cast<std::uint16_t>(datagram.get_size())});
}

/// A datagram whose content the program has seen by a peek is no gap.
void QueueReader::report_expired_segments() {
  const Datagram& datagram = workspace_->datagram;
  for (const Datagram::Segment& segment : datagram.get_segments()) {
    if (segment.is_expired && segment.deadline.time != kNever &&
        socket_.get_state().peeked_token != datagram.get_token_hash()) {
      workspace_->receipts.add_token(receipts::ReceiptType::expired, datagram.get_source(),
                                     segment.header);
    }
  }
}

bool QueueReader::read_datagram(mmsghdr& message, int flags, std::size_t remaining_count) {
  const QueueLock lock{socket_};
  if ((flags & MSG_PEEK) != 0) {
    if (!peek_datagram(message, flags)) {
      return errno == EAGAIN && answer_probe(message, flags);
    }
  } else {
    const Duration margin = kReadMargin + static_cast<long>(remaining_count) * kMessageMargin;
    if (!find_live_datagram(flags, margin, compute_capacity(message.msg_hdr))) {
      return false;
    }
    if (const Report report = socket_.get_report(); report.kind != Report::Kind::none) {
      fulfilled_report_ = report;
      has_described_ = report.is_description();
      socket_.set_report({});
    }
    report_expired_segments();
    workspace_->batch.add_message(workspace_->datagram, message, flags);
  }
  if (workspace_->datagram.get_segments().empty()) {
    warn_of_missing_header();
  } else {
    has_read_channel_ = true;
  }
  return true;
}

bool QueueReader::peek_datagram(mmsghdr& message, int flags) {
  if (!find_live_datagram(flags, kReportMargin)) {
    return false;
  }
  const Datagram& datagram = workspace_->datagram;
  const std::size_t copied_size = datagram.copy_to(message, flags);
  const msghdr& header = message.msg_hdr;
  const bool has_details =
      copied_size > 0 || header.msg_name != nullptr || header.msg_controllen > 0;
  record_report(has_details ? Report::Kind::datagram : Report::Kind::size);
  has_described_ = !datagram.get_segments().empty();
  if (has_described_ && copied_size > 0 &&
      (copied_size > kMaxProbeSize || copied_size == datagram.get_size())) {
    socket_.get_state().peeked_token = datagram.get_token_hash();
  }
  return true;
}

/// An event loop such as Qt's reads only if a probe succeeds, and reports the socket again only
/// after a read. So the probe succeeds without content, and that read fails.
bool QueueReader::answer_probe(mmsghdr& message, int flags) {
  Report report = socket_.get_report();
  if (!report.is_revoked || compute_capacity(message.msg_hdr) > kMaxProbeSize ||
      message.msg_hdr.msg_name != nullptr || socket_.is_blocking()) {
    return false;
  }
  if ((flags & MSG_TRUNC) == 0) {
    report = {Report::Kind::size, true, 0};
  }
  report.kind = std::max(report.kind, Report::Kind::size);
  socket_.set_report(report);
  message.msg_len = report.size;
  message.msg_hdr.msg_flags = report.size > 0 ? MSG_TRUNC : 0;
  message.msg_hdr.msg_controllen = 0;
  has_described_ = true;
  return true;
}

bool QueueReader::is_batch_complete() const {
  return has_described_ || workspace_->batch.is_complete();
}

std::size_t QueueReader::remove_expired_messages(int flags) {
  const std::size_t count = workspace_ == nullptr || has_described_
                                ? 0
                                : workspace_->batch.remove_expired_messages(
                                      workspace_->datagram, flags, workspace_->receipts);
  if (count > 0 && workspace_->batch.is_empty()) {
    fulfilled_report_.is_revoked = false;
    revoke_report(fulfilled_report_);
  }
  return count;
}

bool QueueReader::report_readiness(bool can_withdraw_event) {
  const QueueLock lock{socket_};
  if (!can_withdraw_event) {
    socket_.report_uninspected_event();
  }
  if (find_live_datagram(MSG_PEEK, kReportMargin)) {
    record_report(Report::Kind::readable);
    return true;
  }
  if (has_conflict_ || !has_discarded_ || !can_withdraw_event) {
    return true;
  }
  if (!socket_.get_report().is_description() && socket_.is_blocking()) {
    socket_.set_report({});  // The program is now told that a read would block.
  }
  return false;
}

int QueueReader::report_size() {
  const QueueLock lock{socket_};
  const bool is_found = find_live_datagram(MSG_PEEK, kReportMargin);
  Report report = socket_.get_report();
  if (is_found || (has_conflict_ && report.kind == Report::Kind::size)) {
    record_report(Report::Kind::size);
    return static_cast<int>(workspace_->datagram.get_size());
  }
  if (!report.is_revoked) {
    return 0;
  }
  // As for a probe. A program with a blocking socket may not expect its read to fail.
  if (report.kind != Report::Kind::datagram) {
    report = {Report::Kind::size, true, socket_.is_blocking() ? std::uint16_t{} : report.size};
    socket_.set_report(report);
  }
  return report.size;
}

bool has_peek_offset(const UdpSocket& socket) {
  const ErrnoGuard errno_guard;
  int offset = -1;
  socklen_t size = sizeof(offset);
  getsockopt(socket.get_descriptor(), SOL_SOCKET, SO_PEEK_OFF, &offset, &size);
  return offset >= 0;
}

}  // namespace mpdgram::preload
