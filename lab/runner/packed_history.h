#pragma once

// A compact form of a history, for copying between hosts. Records are grouped by robot and split
// into one column per member of each record type. A column holds the differences between
// consecutive values, most of which repeat, and is compressed by itself with zstd.

#include <span>
#include <vector>

#include "lab/history/history.h"

namespace mpdgram::runner {

using PackedHistory = std::vector<std::byte>;

/// Rounds the times and durations in `streams` down to multiples of `resolution`.
[[nodiscard]] PackedHistory pack_history(const history::StreamIndex& streams, Duration resolution);

/// Calls `visitor` for each record, in the original order within each stream. Throws
/// std::runtime_error if `packed` is damaged.
void unpack_history(std::span<const std::byte> packed, Duration resolution,
                    const std::function<void(const history::Record&)>& visitor);

}  // namespace mpdgram::runner
