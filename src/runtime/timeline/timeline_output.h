#pragma once

#include <ostream>

#include "runtime/timeline/timeline.h"

namespace mpdgram::timeline {

/// Writes a table with one line per entry.
void write_text(std::ostream& stream, const Timeline& timeline);
void write_json(std::ostream& stream, const Timeline& timeline);

}  // namespace mpdgram::timeline
