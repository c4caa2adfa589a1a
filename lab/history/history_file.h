#pragma once

#include <filesystem>
#include <memory>

#include "lab/history/history.h"
#include "mpdgram/result.h"

namespace mpdgram::history {

inline constexpr const char* kHistoryFileExtension = ".history";

/// Creates or replaces the history file `path`. The file is written through a shared mapping, so a
/// record survives SIGKILL once append_record returns. It does not survive a power loss.
/// append_record throws std::system_error if the file cannot grow.
[[nodiscard]] Result<std::unique_ptr<Recorder>> create_history_file(
    const std::filesystem::path& path, ProcessId process);

/// Adds the records of the file `path` to `history`, with `clock_offset` added to their times.
[[nodiscard]] Result<void> load_history_file(const std::filesystem::path& path,
                                             Duration clock_offset, History& history);

}  // namespace mpdgram::history
