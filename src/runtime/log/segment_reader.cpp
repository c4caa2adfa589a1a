#include "runtime/log/segment_reader.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "base/error.h"
#include "runtime/log/append_file.h"
#include "runtime/log/durable_file.h"
#include "runtime/log/segment_directory.h"

namespace mpdgram::log {
namespace {

/// Far above the size at which a writer rotates. It bounds the memory of a reader.
constexpr std::size_t kMaxFileSize = std::size_t{256} << 20U;

/// Holds the trailer, the padding and the end of the last frame.
constexpr std::size_t kTailSize = 2 * AppendFile::kBlockSize;

/// Returns how many of `bytes` the file has, and leaves the others unchanged.
Result<std::size_t> read_at_offset(const std::filesystem::path& path, std::span<std::byte> bytes,
                                   std::size_t offset) {
  std::ifstream stream{path, std::ios::binary};
  stream.seekg(static_cast<std::streamoff>(offset));
  if (!stream.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes)) && !stream.eof()) {
    return io::make_system_error("cannot read the segment");
  }
  return static_cast<std::size_t>(stream.gcount());
}

/// Returns the offset of the first intact frame from `offset` on, or the size of `segment`.
std::size_t find_frame(std::span<const std::byte> segment, std::size_t offset) {
  while (offset < segment.size() && !parse_frame(segment.subspan(offset))) {
    ++offset;
  }
  return offset;
}

/// Returns the time of the last intact frame within `tail`.
std::optional<WallTime> read_last_commit_time(std::span<const std::byte> tail,
                                              std::uint16_t version) {
  std::optional<WallTime> time;
  for (std::size_t offset = 0; (offset = find_frame(tail, offset)) < tail.size();) {
    const auto bytes = parse_frame(tail.subspan(offset)).value_or(tail);
    wire::ByteReader payload{bytes};
    time = read_commit_time(payload, version);
    offset += kFrameHeaderSize + bytes.size();
  }
  return time;
}

/// A slow reader of a live segment can get the start of the padding, and then commits that have
/// replaced its rest. Returns the size of `content` before such padding in the file's last block.
std::size_t find_copied_padding(std::span<const std::byte> content, std::size_t file_offset) {
  const std::size_t last_block = (file_offset + content.size() - 1) / AppendFile::kBlockSize;
  for (std::size_t offset = 0; (offset = find_frame(content, offset)) < content.size();) {
    offset += kFrameHeaderSize + parse_frame(content.subspan(offset)).value_or(content).size();
    if ((file_offset + offset) / AppendFile::kBlockSize == last_block &&
        offset + kFrameHeaderSize <= content.size() &&
        std::ranges::max(content.subspan(offset, kFrameHeaderSize)) == std::byte{0}) {
      return offset;
    }
  }
  return content.size();
}

/// Sets the header, the times and the end of `file`, and reduces its size to that of the
/// content.
Result<void> read_header_and_tail(SegmentFile& file, const Result<std::uint64_t>& file_identity) {
  std::vector<std::byte> bytes(std::min(file.size, kTailSize));
  const std::size_t tail_offset = file.size - bytes.size();
  return read_at_offset(file.path, bytes, 0)
      .and_then([&](std::size_t /*size*/) { return parse_segment_header(bytes); })
      .and_then([&](const std::optional<SegmentHeader>& header) {
        file.header = header;
        file.is_original = header && file_identity && *file_identity == header->file_identity;
        if (header && bytes.size() > header->get_size() + kFrameHeaderSize) {
          wire::ByteReader payload{std::span{bytes}.subspan(header->get_size() + kFrameHeaderSize)};
          file.start_time = read_commit_time(payload, header->version);
          const auto frame = parse_frame(std::span{bytes}.subspan(header->get_size()));
          if (auto writer = frame ? decode_writer_record(*frame) : std::nullopt) {
            file.writer = std::make_shared<WriterRecord>(*std::move(writer));
          }
        }
        return read_at_offset(file.path, bytes, tail_offset);
      })
      .map([&](std::size_t size) {
        // A writer may have just removed its padding.
        std::ranges::fill(std::span{bytes}.subspan(size), std::byte{0});
        if (file.header) {
          SegmentTail tail = parse_segment_tail(*file.header, bytes);
          if (!file.is_original && file.header->version >= kTrailerVersion &&
              (!tail.end || tail.end == SegmentEnd::restored)) {
            const auto content = std::span{bytes}.first(tail.content_size);
            tail.content_size = find_copied_padding(content, tail_offset);
            std::ranges::fill(content.subspan(tail.content_size), std::byte{0});
          }
          file.size = tail_offset + tail.content_size;
          file.trailing_zero_count =
              tail.end == SegmentEnd::finished ? tail.trailer_offset - tail.content_size : 0;
          file.end = tail.end;
          file.end_time = read_last_commit_time(bytes, file.header->version);
        }
      });
}

auto make_error_prefixer(const std::string& path) {
  return [path](const Error& error) { return Error{path + ": " + error.message, error.code}; };
}

/// A power loss during a segment's first write leaves a short file or blocks of zeros.
bool is_header_torn(std::span<const std::byte> segment) {
  return segment.size() < kSegmentHeaderSize ||
         (segment.front() == std::byte{0} && find_frame(segment, 0) == segment.size());
}

void add_corrupt_range(SegmentDamage& damage, ByteRange range) {
  std::vector<ByteRange>& ranges = damage.corrupt_ranges;
  if (!ranges.empty() && ranges.back().offset + ranges.back().size == range.offset) {
    ranges.back().size += range.size;
  } else {
    ranges.push_back(range);
  }
}

}  // namespace

Result<SegmentDamage> parse_segment(std::span<const std::byte> segment,
                                    const CommitVisitor& visitor,
                                    ChecksumFunction compute_payload_checksum) {
  const auto header = parse_segment_header(segment);
  if (!header) {
    return tl::unexpected{header.error()};
  }
  if (!*header) {
    return is_header_torn(segment) ? SegmentDamage{.torn_size = segment.size()}
                                   : SegmentDamage{.corrupt_ranges = {{0, segment.size()}}};
  }
  SegmentDamage damage{.end_offset = (*header)->get_size()};
  CommitDecoder decoder{(*header)->version};
  const std::size_t content_size = parse_segment_tail(**header, segment).content_size;
  Commit commit;
  for (std::size_t offset = (*header)->get_size(); offset < content_size;) {
    const auto payload = parse_frame(segment.subspan(offset), compute_payload_checksum);
    const std::size_t end_offset =
        payload ? offset + kFrameHeaderSize + payload->size() : find_frame(segment, offset + 1);
    if (payload && decoder.decode_commit(*payload, commit)) {
      visitor(commit);
      if (decoder.has_lost_connection()) {
        add_corrupt_range(damage, {offset, end_offset - offset});
      }
    } else if (!payload && end_offset == segment.size()) {
      damage.torn_size = content_size - offset;
    } else {
      add_corrupt_range(damage, {offset, end_offset - offset});
    }
    offset = end_offset;
    damage.end_offset = damage.torn_size == 0 ? offset : damage.end_offset;
  }
  return damage;
}

Result<SegmentFile> inspect_segment(const std::filesystem::path& path) {
  const auto file = open_file(path, O_RDONLY | O_NONBLOCK);
  if (!file) {
    return tl::unexpected{file.error()};
  }
  const bool is_live = ::flock(file->get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  struct stat status {};
  ::fstat(file->get(), &status);
  const auto size = static_cast<std::size_t>(status.st_size);
  if (!S_ISREG(status.st_mode) || size > kMaxFileSize) {
    return make_error("{}: a segment is a regular file of at most {} bytes", path.string(),
                      kMaxFileSize);
  }
  SegmentFile segment{.path = path, .size = size, .is_live = is_live};
  return read_header_and_tail(segment, read_file_identity(*file))
      .map([&] { return segment; })
      .map_error(make_error_prefixer(path));
}

Result<std::vector<std::byte>> read_segment_bytes(const SegmentFile& file, std::size_t max_size) {
  // The zeros at the end of the last frame are not part of `file.size`.
  const bool is_padded = file.header && file.header->version >= kTrailerVersion;
  std::vector<std::byte> segment(
      std::min(max_size, file.size + (is_padded ? AppendFile::kBlockSize : 0)));
  const auto content = std::span{segment}.first(std::min(max_size, file.size));
  return read_at_offset(file.path, content, 0)
      .and_then([&](std::size_t size) -> Result<std::vector<std::byte>> {
        if (size < content.size()) {
          return make_error(ErrorCode::not_found, "the file has shrunk while it was read");
        }
        return std::move(segment);
      });
}

Result<SegmentDamage> read_segment(const SegmentFile& file, const CommitVisitor& visitor) {
  return read_segment_bytes(file)
      .and_then([&](const std::vector<std::byte>& segment) {
        return parse_segment(segment, visitor, file.compute_payload_checksum);
      })
      .map([&](SegmentDamage damage) {
        // Its writer has synced every frame, so no crash explains a torn one.
        if (const std::size_t end_offset = file.size + file.trailing_zero_count;
            file.end == SegmentEnd::finished && damage.end_offset < end_offset) {
          add_corrupt_range(damage, {damage.end_offset, end_offset - damage.end_offset});
          damage.torn_size = 0;
          damage.end_offset = end_offset;
        }
        return !file.header && has_segment_id(file.path)
                   ? SegmentDamage{.corrupt_ranges = {{0, file.size}}}
                   : damage;
      })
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
