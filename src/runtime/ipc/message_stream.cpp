#include "runtime/ipc/message_stream.h"

#include <poll.h>
#include <sys/socket.h>

#include <cstring>

#include "runtime/io/clock.h"

namespace mpdgram::ipc {
namespace {

/// Bounds the time that a daemon spends on one client before it serves the others.
constexpr std::size_t kReadSize = std::size_t{128} << 10U;

}  // namespace

std::span<std::byte> MessageStream::append_frame(std::size_t size) {
  const auto length = static_cast<FrameLength>(size);
  auto* const frame = static_cast<std::byte*>(output_.prepare(sizeof(length) + size).data());
  output_.commit(sizeof(length) + size);
  std::memcpy(frame, &length, sizeof(length));
  return {frame + sizeof(length), size};
}

void MessageStream::flush_output() {
  if (output_.size() == 0) {
    return;
  }
  const ssize_t sent_size =
      send(socket_.get(), output_.data().data(), output_.size(), MSG_NOSIGNAL);
  if (sent_size >= 0) {
    output_.consume(static_cast<std::size_t>(sent_size));
  } else if (errno == EPIPE) {
    output_.clear();  // The stream breaks only after the other end's last message has been read.
  }
}

void MessageStream::wait_until_ready(Duration timeout) const {
  pollfd request{.fd = socket_.get(), .events = POLLIN};
  if (output_.size() > 0) {
    request.events |= POLLOUT;
  }
  const timespec limit = io::to_timespec(timeout);
  ppoll(&request, 1, &limit, nullptr);
}

bool MessageStream::read_input() {
  const ssize_t size = recv(socket_.get(), input_.prepare(kReadSize).data(), kReadSize, 0);
  if (size > 0) {
    input_.commit(static_cast<std::size_t>(size));
  } else if (size == 0 || errno != EAGAIN) {
    is_broken_ = true;
  }
  return size == kReadSize;
}

std::optional<std::span<const std::byte>> MessageStream::take_frame() {
  const std::span bytes{static_cast<const std::byte*>(input_.data().data()), input_.size()};
  FrameLength length = 0;
  if (bytes.size() < sizeof(length)) {
    return std::nullopt;
  }
  std::memcpy(&length, bytes.data(), sizeof(length));
  is_broken_ |= length > kMaxEncodedSize;
  if (is_broken_ || bytes.size() - sizeof(length) < length) {
    return std::nullopt;
  }
  input_.consume(sizeof(length) + length);
  return bytes.subspan(sizeof(length), length);
}

}  // namespace mpdgram::ipc
