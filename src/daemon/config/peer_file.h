#pragma once

// The robots file and the operators file, which list the keys that a gateway accepts.

#include <cstddef>
#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "mpdgram/peer.h"
#include "mpdgram/result.h"

namespace mpdgram::daemon {

inline constexpr std::size_t kMaxNameSize = 64;

/// Returns true if `text` has 1 to kMaxNameSize ASCII letters, digits and "._-:@", as the name of a
/// robot or an operator must. Such a name is safe in logs, labels and terminals.
[[nodiscard]] bool is_peer_name(std::string_view text);
[[nodiscard]] Result<std::string> parse_peer_name(std::string_view text);

/// Returns the peers of both files, which have one "NAME PUBLIC_KEY" per line. An operator's line
/// may end with "supervisor", and `operators_path` may be empty. A name repeated in one file, or a
/// key repeated anywhere, is an error.
[[nodiscard]] Result<std::vector<Peer>> load_peers(const std::filesystem::path& robots_path,
                                                   const std::filesystem::path& operators_path);

/// Returns the name of `peer` in the operators file, or nothing if it is from the robots file.
/// The role is part of Peer::name, as a prefix that no name in a file can have.
[[nodiscard]] std::optional<std::string_view> get_operator_name(const Peer& peer);
/// Returns true if `peer` is an operator who may preempt other operators.
[[nodiscard]] bool is_supervisor(const Peer& peer);
[[nodiscard]] std::size_t count_robots(const std::vector<Peer>& peers);

}  // namespace mpdgram::daemon
