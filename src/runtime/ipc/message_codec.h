#pragma once

// core/wire/serializer.h describes the encoding of a message.

#include <optional>
#include <span>

#include "runtime/ipc/messages.h"

namespace mpdgram::ipc {

// `Message` is ClientMessage or DaemonMessage.

template <typename Message>
[[nodiscard]] std::size_t get_encoded_size(const Message& message);

/// `output` must have get_encoded_size bytes.
template <typename Message>
void encode_message(const Message& message, std::span<std::byte> output);

/// The payloads in the result refer to `bytes`. Returns nothing if `bytes` are malformed.
template <typename Message>
[[nodiscard]] std::optional<Message> decode_message(std::span<const std::byte> bytes);

}  // namespace mpdgram::ipc
