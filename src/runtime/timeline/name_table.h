#pragma once

#include <map>

#include "runtime/reconcile/segment_index.h"

namespace mpdgram::timeline {

/// The names of the robots and gateways in a set of logs. A log has only the names of its peers.
struct NameTable {
  /// Returns the name of `key` in a gateway's log at `epoch`, or else the nearest earlier or later
  /// one, or else the public key.
  [[nodiscard]] std::string get_robot_name(const PublicKey& key, Epoch epoch) const;
  /// Likewise for the address in a robot's log, or else the element of `gateways`.
  [[nodiscard]] std::string get_gateway_name(const PublicKey& key, Epoch epoch) const;
  /// Returns the key of the endpoint that wrote `file`, if the segment has it.
  [[nodiscard]] std::optional<PublicKey> find_writer(const log::SegmentFile& file) const;

  std::map<PublicKey, std::map<Epoch, std::string>> robots;
  std::map<PublicKey, std::map<Epoch, std::string>> gateway_addresses;
  /// The address in a robot's log, or else the name of a directory that has no other gateway's
  /// segments, or else the public key.
  std::map<PublicKey, std::string> gateways;
  std::map<std::uint64_t, PublicKey> writer_keys;  ///< By segment ID.
};

/// Returns the directory of `file`, without `log` and an operator's `gateway-N`. Only a label.
[[nodiscard]] std::filesystem::path get_state_directory(const log::SegmentFile& file);

[[nodiscard]] NameTable build_name_table(const reconcile::SegmentIndex& log_index);

}  // namespace mpdgram::timeline
