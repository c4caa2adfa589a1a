#pragma once

#include <string_view>

#include <gtest/gtest.h>

namespace mpdgram {

/// Ends a deterministic test for the known issue or documented limit `title`. The test counts as
/// skipped while the promise is broken, and fails once it is kept.
inline void expect_known_issue(std::string_view title, bool is_promise_kept,
                               std::string_view observation) {
  ASSERT_FALSE(is_promise_kept) << "the known issue is fixed: " << title << ": " << observation;
  GTEST_SKIP() << "expected failure: " << title << ": " << observation;
}

}  // namespace mpdgram
