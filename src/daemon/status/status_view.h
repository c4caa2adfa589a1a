#pragma once

#include <cstddef>
#include <limits>
#include <string>
#include <string_view>

#include "mpdgram/result.h"

namespace mpdgram::daemon {

struct StatusViewOptions {
  std::string robot_name;  ///< If not empty, the only peer to show, with its paths and counters.
  bool is_json = false;
  bool shows_paths = false;
  /// The table omits further peers, which are the healthiest ones.
  std::size_t max_peer_count = std::numeric_limits<std::size_t>::max();
};

/// Returns the output of `mpdgram status` for `document`, the result of format_status_json.
[[nodiscard]] Result<std::string> format_status(std::string_view document,
                                                const StatusViewOptions& options);

}  // namespace mpdgram::daemon
