#pragma once

#include <ostream>

#include "runtime/timeline/timeline.h"

namespace mpdgram::timeline {

// These consume the entries of `timeline`.

/// Writes a table with one line per entry.
[[nodiscard]] Result<void> write_text(std::ostream& stream, Timeline& timeline);
[[nodiscard]] Result<void> write_json(std::ostream& stream, Timeline& timeline);

}  // namespace mpdgram::timeline
