#include "runtime/log/diagnostics.h"

#include <atomic>
#include <utility>

#include <fmt/format.h>

namespace mpdgram::log {
namespace {

std::atomic<DiagnosticHandler>& get_diagnostic_handler() {
  static std::atomic<DiagnosticHandler> handler = nullptr;
  return handler;
}

}  // namespace

void set_diagnostic_handler(DiagnosticHandler handler) { get_diagnostic_handler() = handler; }

void report_diagnostic(Severity severity, std::string_view message) {
  if (const DiagnosticHandler handler = get_diagnostic_handler()) {
    handler(severity, message);
  }
}

void FailureReporter::handle_result(const Result<void>& result) {
  const bool was_failing = std::exchange(is_failing_, !result);
  if (is_failing_ && !was_failing) {
    report_diagnostic(Severity::error,
                      fmt::format("{} is not being saved: {}", subject_, result.error().message));
  } else if (was_failing && !is_failing_) {
    report_diagnostic(Severity::info, fmt::format("{} is being saved again", subject_));
  }
}

}  // namespace mpdgram::log
