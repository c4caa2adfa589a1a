#include "api/c/errors.h"

#include <array>
#include <new>
#include <system_error>

#include "base/error.h"

namespace mpdgram::api::c {
namespace {

/// Has a fixed size, so that recording an allocation failure cannot fail.
thread_local std::array<char, 1024> last_error_message{};
thread_local ErrorCode last_error_code = ErrorCode::system;

mpdgram_status record_error(mpdgram_status status, ErrorCode code, std::string_view message) {
  last_error_code = code;
  const auto length = message.copy(last_error_message.data(), last_error_message.size() - 1);
  last_error_message[length] = '\0';
  return status;
}

}  // namespace

void reject_argument(std::string_view parameter_name, std::string_view problem) {
  throw CallError(MPDGRAM_ERROR_INVALID_ARGUMENT,
                  {fmt::format("{} {}", parameter_name, problem), ErrorCode::invalid_argument});
}

mpdgram_status record_current_exception() noexcept {
  try {
    throw;
  } catch (const CallError& error) {
    return record_error(error.get_status(), error.get_code(), error.what());
  } catch (const std::bad_alloc&) {
    return record_error(MPDGRAM_ERROR_OUT_OF_MEMORY, ErrorCode::resource_exhausted,
                        "out of memory");
  } catch (const std::system_error& error) {
    return record_error(MPDGRAM_ERROR_FAILED, to_error_code(error.code().value()), error.what());
  } catch (const std::exception& error) {
    return record_error(MPDGRAM_ERROR_FAILED, ErrorCode::system, error.what());
  } catch (...) {
    return record_error(MPDGRAM_ERROR_FAILED, ErrorCode::system, "unknown exception");
  }
}

extern "C" const char* mpdgram_get_last_error() { return last_error_message.data(); }

extern "C" mpdgram_error_code mpdgram_get_last_error_code() {
  return static_cast<mpdgram_error_code>(last_error_code);
}

}  // namespace mpdgram::api::c
