#pragma once

#include "mpdgram/result.h"

namespace mpdgram::api {

/// Returns the first failure among `results`, or success.
template <typename... Values>
[[nodiscard]] Result<void> check_all(const Result<Values>&... results) {
  Result<void> combined;
  const auto merge = [&combined](const auto& result) {
    if (combined && !result) {
      combined = tl::unexpected{result.error()};
    }
  };
  (merge(results), ...);
  return combined;
}

}  // namespace mpdgram::api
