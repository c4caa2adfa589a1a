#pragma once

#include <string>
#include <vector>

#include "runtime/log/diagnostics.h"

namespace mpdgram::log {

/// Collects the diagnostics of one thread during its lifetime.
struct DiagnosticRecorder {
  DiagnosticRecorder() {
    messages.clear();
    set_diagnostic_handler([](Severity /*severity*/, std::string_view message) {
      get_messages().emplace_back(message);
    });
  }
  DiagnosticRecorder(const DiagnosticRecorder&) = delete;
  DiagnosticRecorder& operator=(const DiagnosticRecorder&) = delete;
  ~DiagnosticRecorder() { set_diagnostic_handler(nullptr); }

  static std::vector<std::string>& get_messages() {
    static std::vector<std::string> recorded_messages;
    return recorded_messages;
  }

  std::vector<std::string>& messages = get_messages();
};

}  // namespace mpdgram::log
