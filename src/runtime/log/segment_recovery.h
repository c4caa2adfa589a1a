#pragma once

// A restored backup and a disk that lost synced writes both leave a segment without its last
// commits. Only the second breaks a promise. The content does not tell them apart, but the file
// does: a restored one is not the file that the writer created.

#include <cstdint>
#include <filesystem>

#include "runtime/io/file_descriptor.h"

namespace mpdgram::log {

/// Returns a value that survives renaming and rebooting, and differs for a copy of `file`.
[[nodiscard]] Result<std::uint64_t> read_file_identity(const io::FileDescriptor& file);

/// Appends the trailer `interrupted` or `restored` to the recent segments of `log_directory` that
/// have neither a trailer nor a writer. A worker's newest segment changes from `interrupted` to
/// `restored` if it is a copy. A failure leaves the segment for the next call. Returns true if an
/// original lacked its trailer, which shows a crash.
bool recover_segments(const std::filesystem::path& log_directory);

}  // namespace mpdgram::log
