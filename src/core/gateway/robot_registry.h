#pragma once

#include <deque>
#include <map>

#include "core/endpoint/basic_core.h"
#include "core/gateway/peer_changes.h"

namespace mpdgram::gateway {

/// What a gateway keeps about a robot, whether or not it is connected.
struct RobotRecord {
  Peer identity;
  bool is_authorized = true;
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

/// Every robot that a gateway has ever authorized. A PeerId stands for one name and key: a robot
/// keeps it across a revocation, and gets a new one if either changes.
class RobotRegistry {
 public:
  /// Returns the changes after which exactly `robots` are authorized. A list with an empty or
  /// repeated name or a repeated key is an error.
  [[nodiscard]] Result<std::vector<PeerChange>> list_changes(const std::vector<Peer>& robots) const;
  PeerId apply_change(const PeerChange& change);

  /// These two find only authorized robots.
  [[nodiscard]] std::optional<PeerId> find_by_key(const PublicKey& key) const;
  [[nodiscard]] std::optional<PeerId> find_by_name(std::string_view name) const;

  [[nodiscard]] std::size_t size() const { return records_.size(); }
  [[nodiscard]] bool contains(PeerId robot) const {
    return static_cast<std::size_t>(robot) < records_.size();
  }
  /// References stay valid for the life of the registry.
  RobotRecord& operator[](PeerId robot) { return records_[static_cast<std::size_t>(robot)]; }
  const RobotRecord& operator[](PeerId robot) const {
    return records_[static_cast<std::size_t>(robot)];
  }

 private:
  PeerId find_or_create_record(const Peer& robot);

  std::deque<RobotRecord> records_;
  /// The latest record of each key, authorized or not.
  std::map<PublicKey, PeerId> ids_by_key_;
  std::map<std::string, PeerId, std::less<>> authorized_ids_by_name_;
};

}  // namespace mpdgram::gateway
