#include "runtime/timeline/segment_filter.h"

#include <algorithm>
#include <cstring>
#include <mutex>
#include <set>

#include "runtime/io/parallel.h"
#include "runtime/log/varint.h"

namespace mpdgram::timeline {
namespace {

using Bytes = std::span<const std::byte>;

/// A robot's segment almost always opens a connection within this many bytes.
constexpr std::size_t kRobotPrefixSize = 16 << 10;

/// The start of a segment, up to the end of its first commit with an opening record.
struct SegmentPrefix {
  std::size_t size = 0;
  PublicKey robot_key;
};

bool contains_bytes(Bytes segment, Bytes pattern) {
  return ::memmem(segment.data(), segment.size(), pattern.data(), pattern.size()) != nullptr;
}

/// Returns the size of the header and the intact frames after it, up to the first for which
/// `is_last` returns true.
std::size_t skip_frames(const log::SegmentFile& file, Bytes segment, auto is_last) {
  std::size_t offset = std::min(file.header->get_size(), segment.size());
  while (const auto payload =
             log::parse_frame(segment.subspan(offset), file.compute_payload_checksum)) {
    offset += log::kFrameHeaderSize + payload->size();
    if (is_last(*payload)) {
      break;
    }
  }
  return offset;
}

std::optional<SegmentPrefix> find_prefix(const log::SegmentFile& file, Bytes segment) {
  log::CommitDecoder decoder{file.header->version};
  log::Commit commit;
  bool has_opening = false;
  const std::size_t size = skip_frames(file, segment, [&](Bytes payload) {
    return has_opening = decoder.decode_commit(payload, commit) && !commit.batch.opened.empty();
  });
  if (!has_opening) {
    return std::nullopt;
  }
  return SegmentPrefix{std::min(size, file.size), commit.batch.opened.front().robot_key};
}

/// Returns the keys that a gateway's segment gives the name `robot`.
std::set<PublicKey> find_keys_of_name(const log::SegmentFile& file, const std::string& robot) {
  std::vector<std::byte> pattern;
  log::append_varint(pattern, robot.size());
  std::ranges::copy(std::as_bytes(std::span{robot}), std::back_inserter(pattern));
  std::set<PublicKey> keys;
  const auto segment = log::read_segment_bytes(file);
  if (!segment || !contains_bytes(*segment, pattern)) {
    return keys;
  }
  std::ignore = log::parse_segment(
      *segment,
      [&](const log::Commit& commit) {
        for (const ConnectionOpenedRecord& record : commit.batch.opened) {
          if (record.peer_name == robot) {
            keys.insert(record.robot_key);
          }
        }
      },
      file.compute_payload_checksum);
  return keys;
}

/// Returns how much of `file` to index.
std::size_t find_related_size(const log::SegmentFile& file, const std::set<PublicKey>& keys) {
  const bool is_of_robot = file.header->role == log::Role::robot;
  const auto segment = log::read_segment_bytes(file, is_of_robot ? kRobotPrefixSize : SIZE_MAX);
  const auto prefix = segment ? find_prefix(file, *segment) : std::nullopt;
  if (!prefix) {
    return file.size;
  }
  if (is_of_robot) {
    return keys.contains(prefix->robot_key) ? file.size : prefix->size;
  }
  const auto is_mentioned = [&](const PublicKey& key) {
    return contains_bytes(Bytes{*segment}.first(file.size), key.bytes);
  };
  // Damage may have hit the robot's opening records, and only the index reports it.
  const bool is_related =
      std::ranges::any_of(keys, is_mentioned) ||
      skip_frames(file, *segment, [](Bytes /*payload*/) { return false; }) < file.size;
  return is_related ? file.size : prefix->size;
}

}  // namespace

void shorten_unrelated_segments(std::vector<reconcile::InputSegment>& segments,
                                const std::string& robot) {
  std::set<PublicKey> keys;
  if (const auto key = parse_public_key(robot)) {
    keys.insert(*key);
  }
  std::mutex mutex;
  run_in_parallel(segments.size(), [&](std::size_t index) {
    if (const log::SegmentFile& file = segments[index].file;
        file.header && file.header->role == log::Role::gateway) {
      std::set<PublicKey> found_keys = find_keys_of_name(file, robot);
      const std::scoped_lock lock{mutex};
      keys.merge(found_keys);
    }
  });
  run_in_parallel(segments.size(), [&](std::size_t index) {
    if (log::SegmentFile& file = segments[index].file; file.header) {
      if (const std::size_t size = find_related_size(file, keys); size < file.size) {
        file.size = size;
        file.trailing_zero_count = 0;
      }
    }
  });
}

}  // namespace mpdgram::timeline
