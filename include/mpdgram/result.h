#pragma once

#include <string>

#include <tl/expected.hpp>

namespace mpdgram {

/// A failure to report to a person. `message` names the cause, and the file and line if any.
struct Error {
  std::string message;
};

template <typename Value, typename Failure = Error>
using Result = tl::expected<Value, Failure>;

}  // namespace mpdgram
