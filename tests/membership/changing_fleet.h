#pragma once

#include "endpoint/test_fleet.h"

namespace mpdgram::membership {

/// One robot with a Membership, and hosts on which gateways start and stop, in virtual time.
class ChangingFleet {
 public:
  ChangingFleet(std::size_t host_count, std::uint64_t seed);

  [[nodiscard]] PrivateKey draw_key() { return crypto::draw_private_key(fleet_.random); }
  [[nodiscard]] static GatewayAddress make_entry(std::size_t host, const PrivateKey& key);

  /// `keys` has the current key first. The gateway publishes `list`, unless its version is 0.
  void start_gateway(std::size_t host, std::vector<PrivateKey> keys, const SignedList& list);
  void stop_gateway(std::size_t host) { fleet_.gateways[host].core.reset(); }
  /// Does nothing if no gateway runs on `host`.
  void publish_list(std::size_t host, const SignedList& list);

  /// Starts or restarts the robot, which keeps only the text of its Membership.
  void start_robot(const std::vector<GatewayAddress>& configured_gateways);
  void stop_robot() { fleet_.robots[0].core.reset(); }
  [[nodiscard]] const Membership& get_membership() const {
    return *fleet_.robots[0].config.membership;
  }
  /// Returns the gateway key of each connection since the previous call.
  std::vector<PublicKey> take_connected_keys() { return std::exchange(connected_keys_, {}); }
  [[nodiscard]] bool is_connected() const;

  void run_for(Duration duration);

  std::set<std::size_t> unreachable_hosts;
  /// The packets for each key go to the host that is its value, which answers in its name.
  std::map<std::size_t, std::size_t> interceptions;

 private:
  [[nodiscard]] bool route_packet(endpoint::TestPacket& packet) const;
  void resolve_gateways();

  endpoint::TestFleet fleet_;
  std::vector<PublicKey> connected_keys_;
};

}  // namespace mpdgram::membership
