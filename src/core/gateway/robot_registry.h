#pragma once

#include <vector>

#include <absl/container/node_hash_map.h>

#include "core/endpoint/basic_core.h"
#include "core/gateway/grant_holders.h"
#include "core/gateway/peer_directory.h"

namespace mpdgram::gateway {

/// What a worker keeps about a robot that it has dealt with, whether or not it is connected.
struct RobotRecord {
  /// The greatest epoch of a confirmed handshake. A Request that does not exceed it is a replay, or
  /// comes from a robot that has lost its counter.
  Epoch highest_epoch = 0;
  /// The greatest epoch of an answered Request since the latest confirmation. It proves nothing,
  /// and only decides a Request's Freshness.
  Epoch highest_requested_epoch = 0;
  std::array<RateLimiter, 2> handshake_limiters;  ///< Indexed by Freshness.
  RateLimiter part_request_limiter;               ///< For downloads of the gateway list.
  endpoint::Destination destination;
  /// The connection that replaces that of `destination` if the robot activates it.
  ConnectionId standby_id{};
};

/// One worker's view of a PeerDirectory and its GrantHolders, with a RobotRecord for each peer that
/// needs one.
class RobotRegistry {
 public:
  explicit RobotRegistry(SharedPeerDirectory directory);

  [[nodiscard]] const PeerDirectory& get_directory() const { return *directory_; }
  /// Adopts a successor of the directory. Its revocations apply at once, and each authorization
  /// with its apply_change, so that the caller can first end the connections of a name or key.
  void set_directory(SharedPeerDirectory directory);
  void apply_change(const PeerChange& change);

  [[nodiscard]] GrantHolders& get_holders() { return holders_; }
  [[nodiscard]] const GrantHolders& get_holders() const { return holders_; }
  /// Removes what GrantHolders::remove_idle_holders returns.
  void remove_idle_holders(TimePoint now, const endpoint::SessionTable& sessions);

  /// These two find only authorized peers of the directory.
  [[nodiscard]] std::optional<PeerId> find_by_key(const PublicKey& key) const;
  [[nodiscard]] std::optional<PeerId> find_by_name(std::string_view name) const;

  [[nodiscard]] bool contains(PeerId robot) const {
    return static_cast<std::size_t>(robot) < directory_->size() ||
           holders_.find_identity(robot) != nullptr;
  }
  [[nodiscard]] bool is_authorized(PeerId robot) const {
    return GrantHolders::is_holder_id(robot)
               ? holders_.find_grant(robot) != nullptr
               : directory_->is_authorized(robot) && is_enabled_[static_cast<std::size_t>(robot)];
  }
  /// The references of these three stay valid for as long as the registry contains `robot`.
  [[nodiscard]] const Peer& get_identity(PeerId robot) const {
    return GrantHolders::is_holder_id(robot) ? *holders_.find_identity(robot)
                                             : directory_->get_peer(robot);
  }
  [[nodiscard]] RobotRecord& find_or_create_record(PeerId robot);
  /// Returns a record with default values if `robot` has none.
  const RobotRecord& operator[](PeerId robot) const;

 private:
  SharedPeerDirectory directory_;
  std::vector<bool> is_enabled_;  ///< By PeerId: the state after the applied changes.
  GrantHolders holders_;
  absl::node_hash_map<PeerId, RobotRecord> records_;
  RobotRecord default_record_;
};

}  // namespace mpdgram::gateway
