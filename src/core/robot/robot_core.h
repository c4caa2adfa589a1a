#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/random_source.h"
#include "core/endpoint/endpoint_core.h"
#include "core/robot/gateway_table.h"
#include "mpdgram/policy.h"

namespace mpdgram::robot {

struct RobotCoreConfig {
  PrivateKey private_key;
  std::vector<Peer> gateways;
  /// Greater than every epoch that this robot is known to have used.
  Epoch first_epoch = 1;
  TransportPolicy policy;
  /// Selects AES-256-GCM if true, and ChaCha20-Poly1305 otherwise.
  bool has_aes_instructions = true;
};

enum class LinkState : std::uint8_t { up, down, no_route };

/// One local link of a robot.
struct LocalPath {
  std::string name;
  /// For each of RobotCoreConfig::gateways, the addresses at which it may be, in order of
  /// preference. Handshakes race them. Empty: the gateway is unreachable on this path.
  std::vector<std::vector<SocketAddress>> gateway_addresses;
  LinkState link_state = LinkState::up;
  std::uint8_t priority = kDefaultPathPriority;
  bool is_metered = false;
  /// If true, `gateway_addresses` are relays, and addresses from MP_ADDADDR are not tried.
  bool is_relayed = false;
  std::size_t mtu = kMaxMtu;  ///< The MTU of the interface.
  std::string socket_error;  ///< Why the path's socket cannot be opened, if that is why it is down.
  friend bool operator==(const LocalPath&, const LocalPath&) = default;
};

struct PathReachability {
  /// The gateway of the current connection, unless it is silent on every path.
  std::optional<PeerId> gateway;
  /// The address at which that gateway answers on the path, if it does.
  std::optional<SocketAddress> responsive_address;
  friend bool operator==(const PathReachability&, const PathReachability&) = default;
};

/// The core of mpdgram::Robot. It starts to connect when it has a path.
class RobotCore : public endpoint::EndpointCore {
 public:
  [[nodiscard]] virtual SendResult send_batch(TimePoint now, Batch batch,
                                              const SendOptions& options) = 0;
  [[nodiscard]] virtual SendRate get_send_rate(TimePoint now) const = 0;
  /// Emits LossHint events for datagrams of the current connection, if that has `epoch`.
  virtual void report_loss(TimePoint now, Epoch epoch, SequenceNumber first_sequence,
                           std::uint64_t count) = 0;

  /// Adds the path `path_id` or updates it.
  virtual void set_path(TimePoint now, PathId path_id, const LocalPath& path) = 0;
  virtual void remove_path(TimePoint now, PathId path_id) = 0;
  [[nodiscard]] virtual PathReachability get_path_reachability(TimePoint now,
                                                               PathId path_id) const = 0;
  /// Replaces the gateway table, whose index is the PeerId. `gateways` must start with the
  /// identities that the robot already knows. The current connection continues, whatever its
  /// gateway's membership state.
  virtual void set_gateways(TimePoint now, const std::vector<KnownGateway>& gateways) = 0;
  [[nodiscard]] virtual std::optional<PeerId> get_current_gateway() const = 0;
  /// From now on, asks the current gateway for any list that is newer than `version`.
  virtual void set_gateway_list_version(std::uint64_t version) = 0;
  /// Returns the text of a list that the current gateway has sent.
  [[nodiscard]] virtual std::optional<std::string> poll_gateway_list() = 0;
  virtual void set_profile(TimePoint now, Profile profile) = 0;
  [[nodiscard]] virtual Result<void> set_weight(TimePoint now, unsigned weight) = 0;

  /// Returns the greatest epoch used so far, from which the runtime derives what it stores.
  [[nodiscard]] virtual Epoch get_latest_epoch() const = 0;
};

/// `random` must outlive the core.
[[nodiscard]] Result<std::unique_ptr<RobotCore>> make_robot_core(TimePoint now,
                                                                 const RobotCoreConfig& config,
                                                                 RandomSource& random);

}  // namespace mpdgram::robot
