#include "lab/runner/progress_display.h"

#include <unistd.h>

#include <iostream>

namespace mpdgram::runner {
namespace {

constexpr std::string_view kEraseLine = "\r\x1B[K";
constexpr Duration kTerminalInterval = std::chrono::milliseconds{200};
constexpr Duration kLogInterval = std::chrono::seconds{5};

}  // namespace

ProgressDisplay::ProgressDisplay() : is_terminal_(::isatty(STDERR_FILENO) != 0) {}

ProgressDisplay::~ProgressDisplay() {
  if (is_terminal_) {
    std::cerr << kEraseLine;
  }
}

void ProgressDisplay::show_progress(history::TrueTime now, std::string_view text) {
  if (is_terminal_) {
    std::cerr << kEraseLine << text;
  } else {
    std::cerr << text << '\n';
  }
  next_update_time_ = now + (is_terminal_ ? kTerminalInterval : kLogInterval);
}

}  // namespace mpdgram::runner
