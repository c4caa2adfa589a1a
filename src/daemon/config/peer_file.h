#pragma once

// The robots file and the operators file, which list the keys that a gateway accepts.

#include <cstddef>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/peer_name.h"
#include "mpdgram/result.h"

namespace mpdgram::daemon {

[[nodiscard]] Result<std::string> parse_peer_name(std::string_view text);

/// Returns the peers of both files, which have one "NAME PUBLIC_KEY" per line. An operator's line
/// may end with "supervisor", and `operators_path` may be empty. A name repeated in one file, or a
/// key repeated anywhere, is an error.
[[nodiscard]] Result<std::vector<Peer>> load_peers(const std::filesystem::path& robots_path,
                                                   const std::filesystem::path& operators_path);

[[nodiscard]] std::size_t count_robots(const std::vector<Peer>& peers);

}  // namespace mpdgram::daemon
