#pragma once

// Messages about the state directory that an administrator must see. A library must not write to
// standard error by itself, so they are discarded unless the program sets a handler.

#include <cstdint>
#include <string>
#include <string_view>

#include "mpdgram/result.h"

namespace mpdgram::log {

enum class Severity : std::uint8_t { info, warning, error };

/// Runs on any thread, and must not block.
using DiagnosticHandler = void (*)(Severity severity, std::string_view message);

/// Sets the handler of the whole process, or none if `handler` is null.
void set_diagnostic_handler(DiagnosticHandler handler);
void report_diagnostic(Severity severity, std::string_view message);

/// Reports when a repeated write starts to fail, and when it succeeds again.
class FailureReporter {
 public:
  /// `subject` names what is written.
  explicit FailureReporter(std::string subject) : subject_(std::move(subject)) {}

  void handle_result(const Result<void>& result);

 private:
  std::string subject_;
  bool is_failing_ = false;
};

}  // namespace mpdgram::log
