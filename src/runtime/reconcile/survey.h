#pragma once

// The first pass over the logs. Its memory grows with connections and segments, not with traffic.

#include <filesystem>
#include <map>
#include <span>
#include <vector>

#include "runtime/log/segment_reader.h"
#include "runtime/reconcile/finding.h"

namespace mpdgram::reconcile {

/// One direction of one connection.
struct DirectionSurvey {
  /// The bounds of the receiver's range records.
  SequenceNumber first_received = log::kSequenceLimit;
  SequenceNumber end_received = 0;
  /// The bound of the range records of both ends.
  SequenceNumber end_sequence = 0;
  /// From the receiver's ConnectionClosedRecord.
  std::optional<SequenceNumber> first_undelivered;
  /// An estimate of the intervals that a DirectionJoin holds once adjacent records are merged.
  std::uint64_t interval_count = 0;
};

struct ConnectionSurvey {
  PerRole<std::string> names;
  PerRole<DirectionSurvey> sent_by;
  std::vector<std::size_t> segment_indexes;  ///< Into Survey::segments.
};

/// The log of one robot or gateway.
struct EndpointSurvey {
  bool lacks_oldest_segments = false;  ///< As retention leaves it.
  bool has_writer = false;
};

struct CorruptRange {
  std::filesystem::path path;
  log::ByteRange bytes;
};

struct InputSummary {
  std::size_t segment_count = 0;
  std::size_t connection_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t refused_count = 0;
  std::size_t torn_tail_count = 0;
  std::vector<CorruptRange> corrupt_ranges;
};

struct Survey {
  std::vector<log::SegmentFile> segments;
  std::map<ConnectionKey, ConnectionSurvey> connections;
  PerRole<std::map<PublicKey, EndpointSurvey>> endpoints;
  InputSummary input;
};

/// Reads the segments that are, or are below, `paths`. Of several copies of one segment, it reads
/// the longest. Fails if there is no segment at all.
[[nodiscard]] Result<Survey> survey_logs(std::span<const std::filesystem::path> paths);

}  // namespace mpdgram::reconcile
