#pragma once

#include <map>

#include "runtime/reconcile/segment_index.h"

namespace mpdgram::timeline {

/// The names of the robots and gateways in a set of logs. A log has only the names of its peers.
struct NameTable {
  /// Returns the name of `key` in a gateway's log at `epoch`, or else the nearest earlier or later
  /// one, or else the public key.
  [[nodiscard]] std::string get_robot_name(const PublicKey& key, Epoch epoch) const;

  std::map<PublicKey, std::map<Epoch, std::string>> robots;
  /// The address in a robot's log, or else the name of the gateway's state directory.
  std::map<PublicKey, std::string> gateways;
  /// The key of the endpoint that wrote each state directory, if it had a connection.
  reconcile::PerRole<std::map<std::filesystem::path, PublicKey>> writer_keys;
};

/// Returns the directory that holds all logs of the endpoint that wrote `file`.
[[nodiscard]] std::filesystem::path get_state_directory(const log::SegmentFile& file);

[[nodiscard]] NameTable build_name_table(const reconcile::SegmentIndex& log_index);

}  // namespace mpdgram::timeline
