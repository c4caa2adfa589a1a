#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace mpdgram::runner {

/// Returns `bytes` as one zstd frame with a checksum.
[[nodiscard]] std::vector<std::byte> compress_bytes(std::span<const std::byte> bytes);

/// Throws std::runtime_error unless `frame` is an intact result of compress_bytes.
[[nodiscard]] std::vector<std::byte> decompress_bytes(std::span<const std::byte> frame);

}  // namespace mpdgram::runner
