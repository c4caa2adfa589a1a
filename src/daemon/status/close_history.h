#pragma once

#include <map>
#include <string>
#include <vector>

#include "mpdgram/events.h"
#include "runtime/log/state_file.h"

namespace mpdgram::daemon {

/// When robots have closed their connections to this gateway themselves, and which robots were here
/// and so may have been revoked here. The alert rules take any other disappearance for a loss, so
/// this outlasts a restart and a gap in the scrapes. Thread-safe.
class CloseHistory {
 public:
  using CloseTimes = std::map<std::string, TimePoint>;  ///< By robot name, in host time.

  /// The window of `robot:mpdgram_lost` in alerts.yml.
  static constexpr std::chrono::hours kRetention{1};

  explicit CloseHistory(const std::filesystem::path& state_directory);

  void handle_event(const Event& event, const std::string& robot_name);
  /// Returns the closes of the past hour whose robots have not connected here since.
  [[nodiscard]] CloseTimes get_close_times() const;
  /// Returns the robots that are connected here, or were in the past hour.
  [[nodiscard]] std::vector<std::string> list_recent_robots() const;

 private:
  log::StateFile<CloseTimes> file_;
  /// When each robot's latest connection ended, for any reason, or kNever while it lasts.
  log::StateFile<CloseTimes> departure_file_;
};

}  // namespace mpdgram::daemon
