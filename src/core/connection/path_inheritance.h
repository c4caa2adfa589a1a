#pragma once

// In a planned move, the new connection inherits the old one's knowledge of each path.

#include "core/connection/connection_state.h"

namespace mpdgram::connection {

/// Returns what this end knows of the sending direction of its open subflows, and of reordering in
/// the receiving direction.
[[nodiscard]] wire::PathSummaries summarize_paths(TimePoint now, const ConnectionState& state);
/// Robot only: replaces the subflows of `previous` in `summaries` by those of `next` that use the
/// same local paths, and leaves out the others.
[[nodiscard]] wire::PathSummaries translate_summaries(const wire::PathSummaries& summaries,
                                                      const ConnectionState& previous,
                                                      const ConnectionState& next);
void inherit_paths(TimePoint now, ConnectionState& state, const wire::PathSummaries& summaries);

}  // namespace mpdgram::connection
