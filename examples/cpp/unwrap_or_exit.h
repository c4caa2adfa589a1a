#pragma once

#include <cstdlib>
#include <iostream>
#include <utility>

#include <mpdgram/result.h>

/// Returns the value of `result`, or prints its error and ends the process.
template <typename Value>
Value unwrap_or_exit(mpdgram::Result<Value> result) {
  if (!result) {
    std::cerr << result.error().message << '\n';
    std::exit(EXIT_FAILURE);
  }
  return *std::move(result);
}
