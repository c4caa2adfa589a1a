#pragma once

#include <string_view>

#include "lab/history/record.h"

namespace mpdgram::runner {

/// Shows the state of a run on standard error: as one updated line on a terminal, and otherwise as
/// a line every few seconds.
class ProgressDisplay {
 public:
  ProgressDisplay();
  ProgressDisplay(const ProgressDisplay&) = delete;
  ProgressDisplay& operator=(const ProgressDisplay&) = delete;
  /// Erases the line from a terminal.
  ~ProgressDisplay();

  [[nodiscard]] bool is_update_due(history::TrueTime now) const { return now >= next_update_time_; }
  void show_progress(history::TrueTime now, std::string_view text);

 private:
  bool is_terminal_;
  history::TrueTime next_update_time_{};
};

}  // namespace mpdgram::runner
