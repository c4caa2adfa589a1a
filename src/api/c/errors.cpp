#include "api/c/errors.h"

#include <array>
#include <new>

#include <fmt/core.h>

namespace mpdgram::api::c {
namespace {

/// Has a fixed size, so that recording an allocation failure cannot fail.
thread_local std::array<char, 1024> last_error_message{};

mpdgram_status record_error(mpdgram_status status, std::string_view message) {
  const auto length = message.copy(last_error_message.data(), last_error_message.size() - 1);
  last_error_message[length] = '\0';
  return status;
}

}  // namespace

void reject_argument(std::string_view parameter_name, std::string_view problem) {
  throw CallError(MPDGRAM_ERROR_INVALID_ARGUMENT, fmt::format("{} {}", parameter_name, problem));
}

mpdgram_status record_current_exception() noexcept {
  try {
    throw;
  } catch (const CallError& error) {
    return record_error(error.get_status(), error.what());
  } catch (const std::bad_alloc&) {
    return record_error(MPDGRAM_ERROR_OUT_OF_MEMORY, "out of memory");
  } catch (const std::exception& error) {
    return record_error(MPDGRAM_ERROR_FAILED, error.what());
  } catch (...) {
    return record_error(MPDGRAM_ERROR_FAILED, "unknown exception");
  }
}

extern "C" const char* mpdgram_get_last_error() { return last_error_message.data(); }

}  // namespace mpdgram::api::c
