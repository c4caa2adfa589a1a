#pragma once

// A record is a sequence of LEB128 integers: its type code, its time relative to the preceding
// record, the XOR of its robot with that of the preceding record, and then its members in order.

#include <cstddef>
#include <vector>

#include "core/wire/byte_io.h"
#include "lab/history/record.h"

namespace mpdgram::history {

inline constexpr std::size_t kMaxEncodedRecordSize = 128;

/// What encoder and decoder remember of the preceding record.
struct CodecState {
  TrueTime time{};
  std::uint32_t robot = 0;
};

/// Appends at most kMaxEncodedRecordSize bytes to `output`.
void encode_record(const Record& record, CodecState& state, std::vector<std::byte>& output);

/// Reads the next record from `input`. Returns false if it is malformed.
[[nodiscard]] bool decode_record(wire::ByteReader& input, CodecState& state, Record& record);

}  // namespace mpdgram::history
