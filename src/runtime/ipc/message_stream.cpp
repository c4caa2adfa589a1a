#include "runtime/ipc/message_stream.h"

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "runtime/io/clock.h"

namespace mpdgram::ipc {
namespace {

/// Bounds the time that a daemon spends on one client before it serves the others.
constexpr std::size_t kReadSize = std::size_t{128} << 10U;
/// An empty buffer keeps at most this capacity.
constexpr std::size_t kMaxIdleCapacity = std::size_t{1} << 20U;

std::span<const std::byte> get_bytes(const boost::beast::flat_buffer& buffer) {
  return {static_cast<const std::byte*>(buffer.data().data()), buffer.size()};
}

void release_idle_memory(boost::beast::flat_buffer& buffer) {
  if (buffer.size() == 0 && buffer.capacity() > kMaxIdleCapacity) {
    buffer.shrink_to_fit();
  }
}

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
  if (sent_size < 0 && errno != EPIPE) {
    return;
  }
  // After EPIPE, the stream breaks only once the other end's last message has been read.
  const std::size_t size = sent_size < 0 ? output_.size() : static_cast<std::size_t>(sent_size);
  std::size_t frame_end = size == output_.size() ? size : frame_remainder_;
  for (FrameLength length = 0; frame_end < size; frame_end += sizeof(length) + length) {
    std::memcpy(&length, &get_bytes(output_)[frame_end], sizeof(length));
  }
  frame_remainder_ = frame_end - size;
  output_.consume(size);
  release_idle_memory(output_);
}

boost::beast::flat_buffer MessageStream::take_unsent_frames() {
  boost::beast::flat_buffer frames = std::exchange(output_, {});
  std::ranges::copy(get_bytes(frames).first(frame_remainder_),
                    static_cast<std::byte*>(output_.prepare(frame_remainder_).data()));
  output_.commit(frame_remainder_);
  frames.consume(frame_remainder_);
  return frames;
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
  release_idle_memory(input_);
  const ssize_t size = recv(socket_.get(), input_.prepare(kReadSize).data(), kReadSize, 0);
  if (size > 0) {
    input_.commit(static_cast<std::size_t>(size));
  } else if (size == 0 || errno != EAGAIN) {
    is_broken_ = true;
  }
  return size == kReadSize;
}

std::optional<std::span<const std::byte>> MessageStream::take_frame(
    boost::beast::flat_buffer& buffer) {
  const std::span bytes = get_bytes(buffer);
  FrameLength length = 0;
  if (bytes.size() < sizeof(length)) {
    return std::nullopt;
  }
  std::memcpy(&length, bytes.data(), sizeof(length));
  is_broken_ |= length > kMaxEncodedSize;
  if (is_broken_ || bytes.size() - sizeof(length) < length) {
    return std::nullopt;
  }
  buffer.consume(sizeof(length) + length);
  return bytes.subspan(sizeof(length), length);
}

}  // namespace mpdgram::ipc
