#include "runtime/log/segment_reader.h"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "runtime/log/durable_file.h"
#include "runtime/log/segment_directory.h"

namespace mpdgram::log {
namespace {

/// Far above the size at which a writer rotates. It bounds the memory of a reader.
constexpr std::size_t kMaxFileSize = std::size_t{256} << 20U;

Result<std::vector<std::byte>> read_prefix(const std::filesystem::path& path, std::size_t size) {
  std::vector<std::byte> bytes(size);
  if (!std::ifstream{path, std::ios::binary}.read(reinterpret_cast<char*>(bytes.data()), size)) {
    return make_error("cannot read {} bytes", size);
  }
  return bytes;
}

auto make_error_prefixer(const std::filesystem::path& path) {
  return [&path](const Error& error) { return Error{path.string() + ": " + error.message}; };
}

/// Returns the offset of the first intact frame from `offset` on, or the size of `segment`.
std::size_t find_frame(std::span<const std::byte> segment, std::size_t offset) {
  while (offset < segment.size() && !parse_frame(segment.subspan(offset))) {
    ++offset;
  }
  return offset;
}

/// A power loss during a segment's first write leaves a short file or blocks of zeros.
bool is_header_torn(std::span<const std::byte> segment) {
  return segment.size() < kSegmentHeaderSize ||
         (segment.front() == std::byte{0} && find_frame(segment, 0) == segment.size());
}

}  // namespace

Result<SegmentDamage> parse_segment(std::span<const std::byte> segment,
                                    const CommitVisitor& visitor) {
  const auto header = parse_segment_header(segment);
  if (!header) {
    return tl::unexpected{header.error()};
  }
  if (!*header) {
    return is_header_torn(segment) ? SegmentDamage{.torn_size = segment.size()}
                                   : SegmentDamage{.corrupt_ranges = {{0, segment.size()}}};
  }
  SegmentDamage damage;
  CommitDecoder decoder;
  Commit commit;
  for (std::size_t offset = kSegmentHeaderSize; offset < segment.size();) {
    const auto payload = parse_frame(segment.subspan(offset));
    const std::size_t end_offset =
        payload ? offset + kFrameHeaderSize + payload->size() : find_frame(segment, offset + 1);
    if (payload && decoder.decode_commit(*payload, commit)) {
      visitor(commit);
    } else if (!payload && end_offset == segment.size()) {
      damage.torn_size = end_offset - offset;
    } else {
      damage.corrupt_ranges.push_back({offset, end_offset - offset});
    }
    offset = end_offset;
  }
  return damage;
}

Result<SegmentFile> inspect_segment(const std::filesystem::path& path) {
  const auto file = open_file(path, O_RDONLY | O_NONBLOCK);
  if (!file) {
    return tl::unexpected{file.error()};
  }
  const bool has_writer = ::flock(file->get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  std::error_code error;
  const std::size_t size = std::filesystem::file_size(path, error);
  if (error || size > kMaxFileSize) {
    return make_error("{}: a segment is a regular file of at most {} bytes", path.string(),
                      kMaxFileSize);
  }
  return read_prefix(path, std::min(size, kSegmentHeaderSize))
      .and_then(parse_segment_header)
      .map([&](const auto& header) {
        return SegmentFile{path, size, header, has_writer};
      })
      .map_error(make_error_prefixer(path));
}

Result<SegmentDamage> read_segment(const SegmentFile& file, const CommitVisitor& visitor) {
  return read_prefix(file.path, file.size)
      .and_then([&](const auto& segment) { return parse_segment(segment, visitor); })
      .map_error(make_error_prefixer(file.path));
}

Result<void> read_log(const std::filesystem::path& state_directory, const CommitVisitor& visitor) {
  const auto paths = find_segments(state_directory);
  if (!paths) {
    return tl::unexpected{paths.error()};
  }
  for (const auto& path : *paths) {
    const auto damage = inspect_segment(path).and_then(
        [&](const SegmentFile& file) { return read_segment(file, visitor); });
    if (!damage) {
      return tl::unexpected{damage.error()};
    }
    if (!damage->corrupt_ranges.empty()) {
      return make_error("{}: the segment is corrupt at offset {}", path.string(),
                        damage->corrupt_ranges.front().offset);
    }
  }
  return {};
}

}  // namespace mpdgram::log
