#pragma once

#include <optional>
#include <span>

#include <boost/beast/core/flat_buffer.hpp>

#include "runtime/io/file_descriptor.h"
#include "runtime/ipc/message_codec.h"

namespace mpdgram::ipc {

inline constexpr std::size_t kMaxEncodedSize = std::size_t{4} << 20U;

/// Buffered, length-prefixed messages on a non-blocking stream socket.
class MessageStream {
 public:
  explicit MessageStream(io::FileDescriptor socket) : socket_(std::move(socket)) {}

  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  /// Whether the other end has closed the socket or has sent a message that cannot be decoded.
  [[nodiscard]] bool is_broken() const { return is_broken_; }
  [[nodiscard]] const std::optional<wire::DecodeError>& get_decode_error() const {
    return decode_error_;
  }
  void mark_broken() { is_broken_ = true; }
  /// Returns the number of appended bytes that the socket has not accepted yet.
  [[nodiscard]] std::size_t get_backlog_size() const { return output_.size(); }

  /// Returns false, and appends nothing, if `message` exceeds kMaxEncodedSize.
  template <typename Message>
  bool append_message(const Message& message) {
    const std::size_t size = get_encoded_size(message);
    if (size <= kMaxEncodedSize) {
      encode_message(message, append_frame(size));
    }
    return size <= kMaxEncodedSize;
  }
  /// Writes as much of the backlog as the socket accepts.
  void flush_output();
  /// Removes the messages of which the socket has taken no byte, and frees their memory. Passes
  /// each to `handle_message`, which may append it again.
  template <typename Message, typename Handler>
  void withdraw_backlog(Handler handle_message) {
    boost::beast::flat_buffer frames = take_unsent_frames();
    while (const auto frame = take_frame(frames)) {
      if (const auto message = decode_message<Message>(*frame)) {
        handle_message(*message);
      }
    }
  }
  /// Waits for at most `timeout` until read_messages or flush_output can make progress.
  void wait_until_ready(Duration timeout) const;

  /// Reads a bounded number of bytes, and passes each complete message to `handle_message`, which
  /// must not keep its payloads. Skips a DaemonMessage of an unknown type, but no request, whose
  /// sender waits for a reply. Returns true if more bytes may be waiting.
  template <typename Message, typename Handler>
  bool read_messages(Handler handle_message) {
    const bool has_more = read_input();
    while (const auto frame = take_frame(input_)) {
      const auto message = decode_message<Message>(*frame);
      if (message) {
        std::visit(handle_message, *message);
      } else if (!std::same_as<Message, DaemonMessage> ||
                 message.error().kind != wire::DecodeError::Kind::unknown_type) {
        decode_error_ = message.error();
        is_broken_ = true;
        break;
      }
    }
    return has_more && !is_broken_;
  }

 private:
  using FrameLength = std::uint32_t;

  std::span<std::byte> append_frame(std::size_t size);
  bool read_input();
  boost::beast::flat_buffer take_unsent_frames();
  /// The result is valid until `buffer` grows.
  std::optional<std::span<const std::byte>> take_frame(boost::beast::flat_buffer& buffer);

  io::FileDescriptor socket_;
  boost::beast::flat_buffer input_;
  boost::beast::flat_buffer output_;
  std::size_t frame_remainder_ = 0;  ///< The unsent bytes of a frame that was sent in part.
  std::optional<wire::DecodeError> decode_error_;
  bool is_broken_ = false;
};

}  // namespace mpdgram::ipc
