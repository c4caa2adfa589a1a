#pragma once

#include <map>

#include "runtime/reconcile/segment_index.h"

namespace mpdgram::timeline {

/// The names of the robots and gateways in a set of logs. A log has only the names of its peers.
struct NameTable {
  /// The name in a gateway's log, or else the public key.
  std::map<PublicKey, std::string> robots;
  /// The address in a robot's log, or else the name of the gateway's state directory.
  std::map<PublicKey, std::string> gateways;
  /// The name of the endpoint that wrote each directory of segments, if it had a connection.
  std::map<std::filesystem::path, std::string> writers;
};

[[nodiscard]] NameTable build_name_table(const reconcile::SegmentIndex& log_index);

}  // namespace mpdgram::timeline
