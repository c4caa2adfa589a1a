#pragma once

// A restored backup and a disk that lost synced writes both leave a segment without its last
// commits. Only the second breaks a promise. The content does not tell them apart, but the file
// does: a restored one is not the file that the writer created.

#include <filesystem>
#include <optional>

#include "runtime/log/run.h"

namespace mpdgram::log {

/// Appends a trailer to the recent segments of `log_directory` that have neither one nor a writer.
/// A failure leaves the segment for the next call.
void recover_segments(const std::filesystem::path& log_directory,
                      const std::optional<RunState>& previous_run = std::nullopt);

}  // namespace mpdgram::log
