#include "bindings/preload/read_retry.h"

#include <utility>

namespace mpdgram::preload {
namespace {

/// Of the socket that the thread has polled between a description and its read, or 0.
constinit thread_local std::uint32_t polled_inode = 0;
/// Of that socket once the read has failed, or 0.
constinit thread_local std::uint32_t failed_inode = 0;

/// Returns the socket if the call waits only to read it, and has a timeout.
std::optional<UdpSocket> find_awaited_socket(std::span<const pollfd> requests, int timeout_ms) {
  return requests.size() == 1 && timeout_ms > 0 && requests.data() != nullptr &&
                 (requests.front().events & POLLIN) != 0
             ? find_udp_socket(requests.front().fd)
             : std::nullopt;
}

}  // namespace

bool take_poll_timeout(std::span<const pollfd> requests, int timeout_ms) {
  const std::uint32_t inode = std::exchange(failed_inode, 0);
  const auto socket = inode != 0 ? find_awaited_socket(requests, timeout_ms) : std::nullopt;
  return socket && socket->get_inode() == inode;
}

void record_poll(std::span<const pollfd> requests, int timeout_ms) {
  const auto socket = find_awaited_socket(requests, timeout_ms);
  polled_inode = socket && socket->get_report().is_description() ? socket->get_inode() : 0;
}

void record_receive_call(const UdpSocket& socket, bool is_revoked) {
  const std::uint32_t inode = std::exchange(polled_inode, 0);
  failed_inode = is_revoked && inode == socket.get_inode() ? inode : 0;
}

}  // namespace mpdgram::preload
