#pragma once

#include <filesystem>
#include <memory>

#include "mpdgram/result.h"

namespace mpdgram::log {

/// Exclusive use of a state directory. The kernel releases it when the process ends, also by a
/// crash. The workers of one gateway share one lock.
class StateLock;

/// Creates `state_directory` if it is missing, and locks it. Fails if another endpoint holds it.
[[nodiscard]] Result<std::shared_ptr<const StateLock>> lock_state_directory(
    const std::filesystem::path& state_directory);

}  // namespace mpdgram::log
