#include "bindings/preload/receipt_batch.h"

#include <sys/syscall.h>

#include <cstring>

#include "bindings/preload/discard_history.h"
#include "bindings/preload/interposition.h"
#include "bindings/preload/udp_socket.h"

namespace mpdgram::preload {
namespace {

constinit std::atomic<PrivateSocket> ipv4_receipt_socket;
constinit std::atomic<PrivateSocket> ipv6_receipt_socket;

/// Returns -1 if no socket can be opened.
int get_receipt_descriptor(int family) {
  auto& shared_socket = family == AF_INET ? ipv4_receipt_socket : ipv6_receipt_socket;
  PrivateSocket socket = shared_socket.load();
  if (socket.is_open()) [[likely]] {
    return socket.descriptor;
  }
  const PrivateSocket new_socket = open_private_socket(family, kMinPrivateDescriptor);
  if (shared_socket.compare_exchange_strong(socket, new_socket)) {
    return new_socket.descriptor;
  }
  call_kernel(SYS_close, new_socket.descriptor);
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
  if (type == receipts::ReceiptType::expired) {
    record_discard(header.token);
  }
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
