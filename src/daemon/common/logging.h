#pragma once

// Messages for people, on standard error. Logging never blocks a packet thread.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include <fmt/format.h>

#include "base/log_statement.h"
#include "base/rate_limiter.h"
#include "runtime/log/diagnostics.h"

namespace mpdgram::daemon {

using LogLevel = log::Severity;

/// Admits a burst of kBurstSize messages, and then one per kInterval.
class LogRateLimiter {
 public:
  static constexpr int kBurstSize = 20;
  static constexpr RateLimit kLimit{.events_per_second = 1, .burst_size = kBurstSize};

  /// Returns nothing if the message must be suppressed, and otherwise how many messages were
  /// suppressed since the last admitted one.
  [[nodiscard]] std::optional<std::uint64_t> admit_message(TimePoint now);

 private:
  RateLimiter limiter_;
  std::uint64_t suppressed_count_ = 0;
};

/// Returns `text` with control characters and invalid UTF-8 escaped as in a string literal.
[[nodiscard]] std::string escape_text(std::string_view text);

/// Starts the thread that writes the messages, so that no later message needs a new thread.
void start_logging();

/// Writes one escaped line, rate-limited per thread and `statement`.
void write_log(LogLevel level, const LogStatement& statement, fmt::format_args arguments);

template <typename... Arguments>
void log_message(LogLevel level, LogFormat<Arguments...> format, const Arguments&... arguments) {
  write_log(level, format, fmt::make_format_args(arguments...));
}

/// A log::DiagnosticHandler.
inline void log_diagnostic(LogLevel level, std::string_view message) {
  log_message(level, "{}", message);
}

}  // namespace mpdgram::daemon
