#pragma once

#include <functional>
#include <initializer_list>

#include <boost/icl/interval_set.hpp>

#include "runtime/reconcile/finding.h"

namespace mpdgram::reconcile {

using SequenceSet = boost::icl::interval_set<std::uint64_t>;

/// Bounds the findings that wait for another log. Each such group costs one more reading of it.
inline constexpr std::size_t kMaxDeferredCount = 16384;

[[nodiscard]] inline SequenceSet::interval_type make_interval(SequenceNumber first_sequence,
                                                              std::uint64_t count) {
  const std::uint64_t first{std::min(first_sequence, log::kSequenceLimit)};
  return SequenceSet::interval_type::right_open(
      first, first + std::min(count, std::uint64_t{log::kSequenceLimit}));
}

[[nodiscard]] inline SequenceSet::interval_type get_interval(const Finding& finding,
                                                             std::uint64_t extra_count = 0) {
  return make_interval(finding.range.first_sequence, finding.range.count + extra_count);
}

/// Returns `sequences & interval`, without that operator's copy of all of `sequences`.
[[nodiscard]] SequenceSet select_sequences(const SequenceSet& sequences,
                                           const SequenceSet::interval_type& interval);

/// Passes a copy of `finding` for each interval in `resolutions` to `visitor`, in sequence order.
void split_by_resolution(const Finding& finding,
                         std::initializer_list<std::pair<Resolution, SequenceSet>> resolutions,
                         const std::function<void(const Finding&)>& visitor);

}  // namespace mpdgram::reconcile
