#include "runtime/reconcile/sequence_set.h"

#include <map>

namespace mpdgram::reconcile {

SequenceSet select_sequences(const SequenceSet& sequences,
                             const SequenceSet::interval_type& interval) {
  SequenceSet selection;
  boost::icl::add_intersection(selection, sequences, interval);
  return selection;
}

void split_by_resolution(const Finding& finding,
                         std::initializer_list<std::pair<Resolution, SequenceSet>> resolutions,
                         const std::function<void(const Finding&)>& visitor) {
  std::map<std::uint64_t, ResolvedRange> ranges;
  for (const auto& [resolution, parts] : resolutions) {
    for (const auto& part : parts) {
      const std::uint64_t first = boost::icl::first(part);
      ResolvedRange& range = ranges[first] = finding.range;
      if (range.first_send_id) {
        *range.first_send_id += first - std::uint64_t{range.first_sequence};
      }
      range.resolution = resolution;
      range.first_sequence = first;
      range.count = boost::icl::length(part);
    }
  }
  for (const auto& [first, range] : ranges) {
    visitor({finding.connection, finding.names, finding.sender, range});
  }
}

}  // namespace mpdgram::reconcile
