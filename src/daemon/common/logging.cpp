#include "daemon/common/logging.h"

#include <algorithm>
#include <array>
#include <map>
#include <utility>

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>

#include "base/quote.h"
#include "runtime/io/background_thread.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

constexpr std::size_t kLogQueueSize = 256;

struct AsyncLog {
  std::shared_ptr<spdlog::async_logger> logger;
  /// Declared last, because its destructor writes the queued messages through `logger`.
  std::shared_ptr<spdlog::details::thread_pool> pool;
};

spdlog::logger& get_logger() {
  static const AsyncLog async_log = [] {
    const auto pool = io::start_threads_with(
        [] { return std::make_shared<spdlog::details::thread_pool>(kLogQueueSize, 1); });
    const auto logger = std::make_shared<spdlog::async_logger>(
        "", std::make_shared<spdlog::sinks::stderr_sink_st>(), pool,
        spdlog::async_overflow_policy::overrun_oldest);
    logger->set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %l: %v", spdlog::pattern_time_type::utc);
    return AsyncLog{logger, pool};
  }();
  return *async_log.logger;
}

}  // namespace

std::optional<std::uint64_t> LogRateLimiter::admit_message(TimePoint now) {
  if (!limiter_.take_token(now, kLimit)) {
    ++suppressed_count_;
    return std::nullopt;
  }
  return std::exchange(suppressed_count_, 0);
}

std::string escape_text(std::string_view text) {
  // The debug format also adds quotation marks, and escapes those and backslashes. Undo both.
  const std::string quoted = quote_text(text);
  std::string result;
  for (std::size_t index = 1; index + 1 < quoted.size(); ++index) {
    if (quoted[index] == '\\' && (quoted[index + 1] == '"' || quoted[index + 1] == '\\')) {
      ++index;
    }
    result += quoted[index];
  }
  return result;
}

void start_logging() { (void)get_logger(); }

void write_log(LogLevel level, const LogStatement& statement, fmt::format_args arguments) {
  thread_local std::map<std::pair<const char*, int>, LogRateLimiter> limiters;
  const auto suppressed_count =
      limiters[{statement.file_name, statement.line_number}].admit_message(io::read_host_time());
  if (!suppressed_count) {
    return;
  }
  std::string line = escape_text(fmt::vformat(statement.format, arguments));
  if (*suppressed_count > 0) {
    line += fmt::format(" ({} similar messages suppressed)", *suppressed_count);
  }
  constexpr std::array kLevels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  get_logger().log(kLevels[static_cast<std::size_t>(level)], line);
}

}  // namespace mpdgram::daemon
