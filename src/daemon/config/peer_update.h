#pragma once

// Applies the robots and operators files to the peers in use, so that an error blocks no
// revocation.

#include <string>
#include <vector>

#include "daemon/config/peer_file.h"

namespace mpdgram::daemon {

struct PeerUpdate {
  std::vector<Peer> peers;  ///< In the order of the files.
  std::vector<std::string> errors;

  /// Returns the first errors and the number of the others, for a log message and the status.
  [[nodiscard]] std::string summarize_errors() const;
};

/// Returns the peers of the valid lines, and those of `previous_peers` whose name or key is on an
/// invalid line. Of two lines that share a key, or a name in one file, the changed or else the
/// later one is invalid. A file that is unreadable or seems truncated keeps all of its previous
/// peers.
[[nodiscard]] PeerUpdate update_peers(const std::vector<Peer>& previous_peers,
                                      const PeerFile& robots, const PeerFile& operators);

}  // namespace mpdgram::daemon
