#pragma once

// A test payload is its DatagramId followed by a pattern. The pattern and the size are functions of
// the identifier and the flow, so a receiver can verify every byte.

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "lab/history/record.h"
#include "lab/scenario/scenario.h"

namespace mpdgram::application {

/// A smaller `size_bytes` is rounded up to this size, which holds the identifier and a pattern.
inline constexpr std::size_t kMinTestPayloadSize = 16;

[[nodiscard]] std::size_t get_payload_size(const history::DatagramId& id,
                                           const scenario::Traffic& traffic);

/// Fills `output`, which has get_payload_size bytes.
void write_payload(const history::DatagramId& id, std::uint32_t flow, std::span<std::byte> output);

/// Returns the identifier in `payload` if write_payload produced exactly these bytes for a flow on
/// `channel`.
[[nodiscard]] std::optional<history::DatagramId> verify_payload(
    Payload payload, ChannelId channel, std::span<const scenario::Traffic> flows);

}  // namespace mpdgram::application
