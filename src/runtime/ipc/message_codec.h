#pragma once

#include <span>

#include "runtime/ipc/messages.h"

namespace mpdgram::ipc {

// `Message` is ClientMessage, DaemonMessage or DaemonDescription.

template <typename Message>
[[nodiscard]] std::size_t get_encoded_size(const Message& message);

/// `output` must have at least get_encoded_size bytes.
template <typename Message>
void encode_message(const Message& message, std::span<std::byte> output);

/// The payloads in the result refer to `bytes`.
template <typename Message>
[[nodiscard]] Result<Message, wire::DecodeError> decode_message(std::span<const std::byte> bytes);

}  // namespace mpdgram::ipc
