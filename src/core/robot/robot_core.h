#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "base/operator_presence.h"
#include "base/random_source.h"
#include "core/crypto/cipher.h"
#include "core/endpoint/endpoint_core.h"
#include "core/membership/membership.h"
#include "core/robot/gateway_table.h"
#include "core/wire/capabilities.h"
#include "mpdgram/policy.h"

namespace mpdgram::robot {

struct RobotCoreConfig {
  PrivateKey private_key;
  /// The name of each is its address. Gateways that the robot learns get the following PeerIds.
  std::vector<Peer> gateways;
  /// Greater than every epoch that this robot is known to have used.
  Epoch first_epoch = 1;
  /// Whether the first gateway may raise that to its wall clock.
  bool accepts_clock_epoch = true;
  TransportPolicy policy;
  /// Selects AES-256-GCM if true, and ChaCha20-Poly1305 otherwise.
  bool has_aes_instructions = true;
  /// What the robot has learned about the gateways, and goes on learning. Null: it uses only
  /// `gateways`.
  std::shared_ptr<membership::Membership> membership;
  std::uint64_t instance = 0;  ///< See handshake::RequestPayload::instance.
  bool is_operator = false;
  std::vector<std::byte> credential;  ///< Of an operator with a grant. At most kMaxCredentialSize.

  [[nodiscard]] crypto::Cipher get_cipher() const {
    return has_aes_instructions ? crypto::Cipher::aes_256_gcm : crypto::Cipher::chacha20_poly1305;
  }
};

enum class LinkState : std::uint8_t { up, down, no_route };

/// One local link of a robot.
struct LocalPath {
  std::string name;
  /// For each gateway, by PeerId, the addresses at which it may be, in order of
  /// preference. Handshakes race them. Empty: the gateway is unreachable on this path.
  std::vector<std::vector<SocketAddress>> gateway_addresses;
  LinkState link_state = LinkState::up;
  std::uint8_t priority = kDefaultPathPriority;
  bool is_metered = false;
  bool reads_socket_queue = false;  ///< For the driver. See PathConfig.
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
  /// Whether the robot must leave that gateway, and no other one answers.
  bool is_search_unanswered = false;
  /// An operator's further gateways, each with the address at which it answers on the path.
  std::map<PeerId, std::optional<SocketAddress>> other_gateways;
  friend bool operator==(const PathReachability&, const PathReachability&) = default;
};

/// What the driver needs of a core that opens connections: a robot's or an operator's. It starts to
/// connect when it has a path.
class InitiatorCore : public endpoint::EndpointCore {
 public:
  /// Adds the path `path_id` or updates it.
  virtual void set_path(TimePoint now, PathId path_id, const LocalPath& path) = 0;
  /// See Robot::report_path_queue.
  virtual void report_path_queue(TimePoint now, PathId path_id, std::size_t queued_bytes) = 0;
  virtual void remove_path(TimePoint now, PathId path_id) = 0;
  [[nodiscard]] virtual PathReachability get_path_reachability(TimePoint now,
                                                               PathId path_id) const = 0;
  /// Returns the paths that a carrier may be throttling. The driver gives each a new source port.
  [[nodiscard]] virtual std::vector<PathId> take_throttled_paths(TimePoint now) = 0;

  /// Returns the greatest epoch used so far, from which the runtime derives what it stores.
  [[nodiscard]] virtual Epoch get_latest_epoch() const = 0;
  /// Handshakes with a greater epoch than `limit` wait, because a restart could repeat it.
  virtual void set_epoch_limit(Epoch limit) = 0;
};

/// The core of mpdgram::Robot.
class RobotCore : public InitiatorCore {
 public:
  [[nodiscard]] virtual SendResult send_batch(TimePoint now, Batch batch,
                                              const SendOptions& options) = 0;
  [[nodiscard]] virtual SendRate get_send_rate(TimePoint now) const = 0;
  /// Like send_batch, but does not wait for the end of a move, so it can overtake earlier batches.
  [[nodiscard]] virtual SendResult send_at_once(TimePoint now, Batch batch,
                                                const SendOptions& options) = 0;
  /// Reserves `delay` of each lifetime for a relay.
  virtual void set_relay_delay(Duration delay) = 0;
  /// Returns true if an accepted datagram is neither transmitted nor refused.
  [[nodiscard]] virtual bool has_queued_datagrams() const = 0;
  /// Returns what the current gateway has announced. It is empty without a connection.
  [[nodiscard]] virtual wire::Capabilities get_peer_capabilities() const = 0;
  /// Makes moves prefer a gateway that the operator has reached.
  virtual void set_operator_contact(TimePoint now, OperatorContact contact) = 0;
  /// While `is_permitted` is false, a planned move stays in its preparation, for a bounded time.
  virtual void set_move_permitted(bool is_permitted) = 0;
  /// See Handover::awaits_old_applications.
  [[nodiscard]] virtual bool awaits_old_applications() const = 0;
  /// See Handover::has_old_downlink_ended.
  [[nodiscard]] virtual bool has_old_downlink_ended() const = 0;
  /// Emits LossHint events for datagrams of the current connection, if that has `epoch`.
  virtual void report_loss(TimePoint now, Epoch epoch, SequenceNumber first_sequence,
                           std::uint64_t count) = 0;

  virtual void set_profile(TimePoint now, Profile profile) = 0;
  [[nodiscard]] virtual Result<void> set_weight(TimePoint now, unsigned weight) = 0;
};

[[nodiscard]] Result<void> validate_config(const RobotCoreConfig& config);
/// `random` must outlive the core.
[[nodiscard]] Result<std::unique_ptr<RobotCore>> make_robot_core(TimePoint now,
                                                                 const RobotCoreConfig& config,
                                                                 RandomSource& random);

}  // namespace mpdgram::robot
