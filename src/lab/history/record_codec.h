#pragma once

// A record is a sequence of LEB128 integers: its type code, its time relative to the preceding
// record, the XOR of its robot with that of the preceding record, and then its members in order.

#include <cstddef>
#include <span>

#include "lab/history/record.h"

namespace mpdgram::lab {

inline constexpr std::size_t kMaxEncodedRecordSize = 128;

/// What encoder and decoder remember of the preceding record.
struct CodecState {
  TrueTime time{};
  std::uint32_t robot = 0;
};

/// Returns the number of bytes written to `output`.
[[nodiscard]] std::size_t encode_record(const Record& record, CodecState& state,
                                        std::span<std::byte, kMaxEncodedRecordSize> output);

/// Removes one record from the front of `input`. Returns false if it is malformed.
[[nodiscard]] bool decode_record(std::span<const std::byte>& input, CodecState& state,
                                 Record& record);

}  // namespace mpdgram::lab
