#pragma once

// What the index needs from one segment. It depends on no other segment, so all cores can read.

#include <map>
#include <vector>

#include <boost/icl/interval_set.hpp>

#include "runtime/reconcile/segment_index.h"

namespace mpdgram::reconcile {

using SendIdSet = boost::icl::interval_set<std::uint64_t>;

[[nodiscard]] inline SendIdSet::interval_type make_send_id_interval(SendId first_id,
                                                                    std::uint64_t count) {
  return SendIdSet::interval_type::right_open(std::uint64_t{first_id},
                                              std::uint64_t{first_id} + count);
}

/// The range records of one connection in one segment.
struct RangeSummary {
  Appearance appearance;  ///< Only the members about sequence numbers are set.
  SequenceNumber sent_end = 0;
  /// The start of the last `sent` record that lies beyond the end of all earlier ones, or 0.
  SequenceNumber resumed_sequence = 0;
  bool has_unknown_client = false;
  SendIdsByClient client_send_ids;
};

struct SegmentDigest {
  Result<log::SegmentDamage> damage;
  /// The commits with openings, closes or EventKind::commands, without their other records.
  std::vector<LogBatch> batches;
  std::map<ConnectionKey, RangeSummary> ranges;
  std::uint64_t refused_count = 0;
  SendIdSet refused_ids;  ///< Only of a robot or an operator.
  SendIdSet sent_ids;     ///< Only of a segment with a CommandRange.
};

[[nodiscard]] SegmentDigest read_segment_digest(const log::SegmentFile& file);

}  // namespace mpdgram::reconcile
