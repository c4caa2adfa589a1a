#include "lab/checker/sequence_set.h"

#include <algorithm>
#include <set>

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace mpdgram::checker {
namespace {

using Ranges = std::vector<std::pair<std::uint8_t, std::uint8_t>>;

struct ModelledSet {
  explicit ModelledSet(const Ranges& ranges) {
    for (const auto& [first, length] : ranges) {
      const std::uint64_t count = length % 8;
      actual.add_range(first, count);
      for (std::uint64_t offset = 0; offset < count; ++offset) {
        repeat_count += model.insert(first + offset).second ? 0 : 1;
      }
    }
  }
  SequenceSet actual;
  std::set<SequenceNumber> model;
  std::uint64_t repeat_count = 0;
};

RC_GTEST_PROP(SequenceSetTest, MatchesStandardSet,
              (const Ranges& left_ranges, const Ranges& right_ranges)) {
  const ModelledSet left{left_ranges};
  const ModelledSet right{right_ranges};
  const std::uint64_t common_count = std::ranges::count_if(
      left.model, [&](SequenceNumber number) { return right.model.contains(number); });
  RC_ASSERT(left.actual.get_size() == left.model.size());
  RC_ASSERT(left.actual.get_repeat_count() == left.repeat_count);
  RC_ASSERT(left.actual.get_end() ==
            (left.model.empty() ? SequenceNumber{} : *left.model.rbegin() + 1));
  RC_ASSERT(left.actual.count_common(right.actual) == common_count);
}

}  // namespace
}  // namespace mpdgram::checker
