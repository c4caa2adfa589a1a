#include "runtime/log/free_space.h"

#include <algorithm>

#include "base/error.h"
#include "runtime/log/diagnostics.h"

namespace mpdgram::log {
namespace {

constexpr std::uintmax_t kMebibyte = 1U << 20U;
constexpr std::string_view kSpaceRemedy = "archive old log segments, or set a log retention";

}  // namespace

Result<void> FreeSpaceMonitor::check_space(const std::filesystem::space_info& space) {
  const std::uintmax_t reserved_size = std::min(space.capacity / 50, 256 * kMebibyte);
  const std::uintmax_t warning_size = std::min(space.capacity / 10, 4096 * kMebibyte);
  if (space.available < reserved_size) {
    return make_error(
        "cannot write to {}: No space left on device, except {} KiB kept for other files; {}",
        directory_.string(), reserved_size / 1024, kSpaceRemedy);
  }
  if (space.available < warning_size && !has_warned_) {
    has_warned_ = true;
    report_diagnostic(Severity::warning,
                      fmt::format("only {} MiB are free in {}; {}", space.available / kMebibyte,
                                  directory_.string(), kSpaceRemedy));
  } else if (space.available > warning_size + reserved_size) {
    has_warned_ = false;
  }
  return {};
}

}  // namespace mpdgram::log
