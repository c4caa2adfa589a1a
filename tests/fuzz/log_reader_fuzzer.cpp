// Parses the input as a segment, and again as the payload of an intact frame, because a fuzzer
// rarely passes a checksum. Whatever is accepted must survive a round trip through the encoder.

#include <algorithm>
#include <cstdint>
#include <cstdlib>

#include "runtime/log/segment_reader.h"

namespace mpdgram::log {
namespace {

void check_round_trip(const Commit& commit) {
  // A connection may have been opened by an earlier commit, which this encoder has not seen.
  const auto remove_connection = [](RangeRecord record) {
    record.connection_id = {};
    return record;
  };
  CommitEncoder encoder;
  Commit decoded;
  if (!CommitDecoder{kFormatVersion}.decode_commit(encoder.encode_commit(commit.time, commit.batch),
                                                   decoded) ||
      decoded.time != commit.time || decoded.batch.opened != commit.batch.opened ||
      decoded.batch.closed.size() != commit.batch.closed.size() ||
      decoded.batch.events.size() != commit.batch.events.size() ||
      !std::ranges::equal(decoded.batch.ranges, commit.batch.ranges, {}, remove_connection,
                          remove_connection)) {
    std::abort();
  }
}

void fuzz_segment(std::span<const std::byte> input) {
  static_cast<void>(parse_segment(input, check_round_trip));
  static_cast<void>(decode_writer_record(input));

  std::vector<std::byte> segment;
  append_segment_header(segment, {});
  if (!input.empty()) {
    append_frame(segment, input);
  }
  segment.insert(segment.end(), input.begin(), input.end());
  if (!parse_segment(segment, check_round_trip)) {
    std::abort();
  }
}

}  // namespace
}  // namespace mpdgram::log

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  mpdgram::log::fuzz_segment(std::as_bytes(std::span{data, size}));
  return 0;
}
