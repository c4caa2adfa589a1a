#pragma once

// Inside the C API a failure is an exception, which guard_call turns into a status and a message.

#include <stdexcept>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>

#include "mpdgram/mpdgram.h"
#include "mpdgram/result.h"

namespace mpdgram::api::c {

class CallError : public std::runtime_error {
 public:
  CallError(mpdgram_status status, const Error& error)
      : std::runtime_error(error.message), status_(status), code_(error.code) {}
  [[nodiscard]] mpdgram_status get_status() const { return status_; }
  [[nodiscard]] ErrorCode get_code() const { return code_; }

 private:
  mpdgram_status status_;
  ErrorCode code_;
};

/// Throws MPDGRAM_ERROR_INVALID_ARGUMENT with the message "`parameter_name` `problem`".
[[noreturn]] void reject_argument(std::string_view parameter_name, std::string_view problem);

/// Stores the message of the exception being handled for mpdgram_get_last_error.
[[nodiscard]] mpdgram_status record_current_exception() noexcept;

/// Runs `body`, which returns a status or nothing, and lets no exception escape.
template <typename Body>
[[nodiscard]] mpdgram_status guard_call(const Body& body) noexcept {
  try {
    if constexpr (std::is_void_v<decltype(body())>) {
      body();
      return MPDGRAM_OK;
    } else {
      return body();
    }
  } catch (...) {
    return record_current_exception();
  }
}

/// Returns the value of `result`, or throws its error as MPDGRAM_ERROR_FAILED.
template <typename Value>
Value unwrap_result(Result<Value> result) {
  if (!result) {
    throw CallError(MPDGRAM_ERROR_FAILED, result.error());
  }
  if constexpr (!std::is_void_v<Value>) {
    return *std::move(result);
  }
}

}  // namespace mpdgram::api::c
