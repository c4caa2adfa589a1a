#pragma once

// The runner reports bad input with a Result. A failure of the host, such as a full disk or a port
// in use, ends the run with an exception, and unwinding ends the child processes.

#include <stdexcept>
#include <type_traits>

#include "mpdgram/result.h"

namespace mpdgram::runner {

template <typename Value>
Value get_or_throw(Result<Value> result) {
  if (!result) {
    throw std::runtime_error{result.error().message};
  }
  if constexpr (!std::is_void_v<Value>) {
    return std::move(*result);
  }
}

}  // namespace mpdgram::runner
