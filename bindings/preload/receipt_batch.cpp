#include "bindings/preload/receipt_batch.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <cstring>

#include "bindings/preload/interposition.h"
#include "bindings/preload/udp_socket.h"

namespace mpdgram::preload {
namespace {

/// Above the descriptors that programs assign themselves. From 64 on, the kernel would have to
/// enlarge the descriptor table, which stalls a process with threads for milliseconds.
constexpr int kMinReceiptDescriptor = 48;

/// The program may close the descriptor and reuse its number, which `inode` reveals.
struct alignas(8) ReceiptSocket {
  int descriptor = 0;
  std::uint32_t inode = 0;
};

constinit std::atomic<ReceiptSocket> ipv4_receipt_socket;
constinit std::atomic<ReceiptSocket> ipv6_receipt_socket;

int open_receipt_socket(int family) {
  const long descriptor = call_kernel(SYS_socket, family, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  const long moved_descriptor =
      call_kernel(SYS_fcntl, descriptor, F_DUPFD_CLOEXEC, kMinReceiptDescriptor);
  if (moved_descriptor < 0) {
    return static_cast<int>(descriptor);
  }
  call_kernel(SYS_close, descriptor);
  return static_cast<int>(moved_descriptor);
}

/// Returns -1 if no socket can be opened.
int get_receipt_descriptor(int family) {
  auto& shared_socket = family == AF_INET ? ipv4_receipt_socket : ipv6_receipt_socket;
  ReceiptSocket socket = shared_socket.load();
  if (socket.inode != 0 && read_socket_inode(socket.descriptor) == socket.inode) [[likely]] {
    return socket.descriptor;
  }
  const int descriptor = open_receipt_socket(family);
  if (shared_socket.compare_exchange_strong(socket, {descriptor, read_socket_inode(descriptor)})) {
    return descriptor;
  }
  call_kernel(SYS_close, descriptor);
  return socket.descriptor;
}

SocketName make_destination(const SocketName& source, std::uint16_t port) {
  SocketName name{};
  if (source.generic.sa_family == AF_INET) {
    name.ipv4 = source.ipv4;
  } else if (IN6_IS_ADDR_V4MAPPED(&source.ipv6.sin6_addr)) {
    name.ipv4.sin_family = AF_INET;
    name.ipv4.sin_addr.s_addr = source.ipv6.sin6_addr.s6_addr32[3];
  } else {
    name.ipv6 = source.ipv6;
  }
  name.ipv4.sin_port = htons(port);
  return name;
}

}  // namespace

void ReceiptBatch::add_token(receipts::ReceiptType type, const SocketName& source,
                             const receipts::Header& header) {
  const SocketName destination = make_destination(source, header.receipt_port.value());
  if (token_count_ == tokens_.size() || type != type_ ||
      std::memcmp(&destination.ipv6, &destination_.ipv6, sizeof(destination.ipv6)) != 0) {
    send_receipt();
  }
  type_ = type;
  destination_ = destination;
  tokens_[token_count_++] = header.token;
}

void ReceiptBatch::send_receipt() {
  if (token_count_ == 0) {
    return;
  }
  const ErrnoGuard errno_guard;
  const auto receipt = receipts::encode_receipt(type_, {tokens_.data(), token_count_}, buffer_);
  token_count_ = 0;
  const int family = destination_.generic.sa_family;
  call_kernel(SYS_sendto, get_receipt_descriptor(family), receipt.data(), receipt.size(),
              MSG_DONTWAIT | MSG_NOSIGNAL, &destination_,
              family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
}

}  // namespace mpdgram::preload
