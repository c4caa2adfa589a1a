#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "base/channel_set.h"
#include "base/downlink_source.h"
#include "base/random_source.h"
#include "base/robot_counters.h"
#include "core/endpoint/endpoint_core.h"
#include "core/gateway/credential_verifier.h"
#include "core/gateway/epoch_history.h"
#include "core/gateway/peer_directory.h"
#include "core/gateway/service_states.h"
#include "core/gateway/shared_monitors.h"
#include "core/membership/signed_list.h"
#include "core/wire/capabilities.h"
#include "core/wire/control_options.h"
#include "mpdgram/gateway.h"

namespace mpdgram::gateway {

/// The number of values of the steering byte, which selects a worker.
inline constexpr std::size_t kMaxWorkerCount = 256;

struct GatewayCoreConfig {
  /// The current key, followed by previous keys that are still accepted.
  std::vector<PrivateKey> private_keys;
  std::vector<Peer> robots;  ///< Used only if `directory` is null.
  std::vector<SocketAddress> advertised_addresses;
  std::size_t max_connections = kDefaultMaxConnections;
  TransportPolicy policy;
  /// This core serves the packets whose steering byte modulo `worker_count` is `worker_index`.
  std::size_t worker_index = 0;
  std::size_t worker_count = 1;
  /// Must outlive the core. If null, the core knows only the epochs that it has accepted itself.
  EpochHistory* epoch_history = nullptr;
  /// Shared by all workers of one gateway. If null, the core has its own.
  std::shared_ptr<SharedMonitors> monitors;
  /// The robots and operators, for any number of workers. If null, the core makes its own.
  SharedPeerDirectory directory;
};

/// The core of mpdgram::Gateway, which documents the operations.
class GatewayCore : public endpoint::EndpointCore {
 public:
  [[nodiscard]] virtual SendResult send_batch(TimePoint now, PeerId robot, Batch batch,
                                              const SendOptions& options) = 0;
  [[nodiscard]] virtual SendRate get_send_rate(TimePoint now, PeerId robot) const = 0;
  /// Returns true if `robot` has a standby connection that it is about to activate.
  [[nodiscard]] virtual bool has_standby(PeerId robot) const = 0;
  [[nodiscard]] virtual bool has_duplicate(TimePoint now, PeerId robot) const = 0;
  [[nodiscard]] virtual bool has_any_standby(PeerId robot) const = 0;
  /// Returns the peers that have opened a standby connection since the previous call.
  [[nodiscard]] virtual std::set<PeerId> take_arrived_peers() = 0;
  /// Tells `robot` which of its channels have readers. Returns false if nothing has changed.
  virtual bool set_read_channels(TimePoint now, PeerId robot, const ChannelSet& channels,
                                 const ChannelSet& new_channels) = 0;
  /// Returns true once the last datagram of a robot that has moved away was taken or given up.
  [[nodiscard]] virtual bool has_left(PeerId robot) const = 0;
  /// Returns the robots that have moved away, and hold a channel for a slow application.
  [[nodiscard]] virtual std::set<PeerId> take_waiting_robots() = 0;
  /// Returns true if datagrams to `robot` wait for transmission.
  [[nodiscard]] virtual bool has_queued_datagrams(PeerId robot) const = 0;
  /// Returns what `peer` has announced on its current connection. It is empty without one.
  [[nodiscard]] virtual wire::Capabilities get_peer_capabilities(PeerId peer) const = 0;
  virtual void set_downlink_source(TimePoint now, PeerId robot, DownlinkSource source) = 0;
  virtual void set_application_channels(TimePoint now, PeerId robot,
                                        const ChannelSet& channels) = 0;
  /// See InternalGateway::set_subscriber_count.
  virtual void set_subscriber_count(TimePoint now, PeerId robot, std::size_t count) = 0;
  [[nodiscard]] virtual std::size_t get_worker_index(PeerId robot) const = 0;
  virtual void announce_operator(TimePoint now, PeerId robot,
                                 const wire::OperatorNotice& notice) = 0;
  virtual void list_readable_peers(std::vector<PeerId>& peers) const = 0;
  [[nodiscard]] virtual std::optional<PeerId> find_robot(std::string_view name) const = 0;

  [[nodiscard]] virtual Result<void> set_profile(TimePoint now, PeerId robot, Profile profile) = 0;
  [[nodiscard]] virtual Result<void> set_weight(TimePoint now, PeerId robot, unsigned weight) = 0;
  [[nodiscard]] virtual Result<void> set_robots(TimePoint now, const std::vector<Peer>& robots) = 0;
  /// See api::InternalGateway.
  virtual void change_peers(TimePoint now, const SharedPeerDirectory& directory,
                            std::span<const PeerChange> changes) = 0;
  virtual void set_credential_verifier(TimePoint now, SharedCredentialVerifier verifier) = 0;
  [[nodiscard]] virtual const Grant* find_grant(TimePoint now, PeerId peer) const = 0;
  [[nodiscard]] virtual GrantError renew_grant(TimePoint now, PeerId peer, Payload credential) = 0;
  [[nodiscard]] virtual std::optional<ConnectionStatistics> sample_statistics(TimePoint now,
                                                                              PeerId robot) = 0;
  [[nodiscard]] virtual Statistics get_sampled_totals() const = 0;
  [[nodiscard]] virtual RobotCounters get_robot_totals() const = 0;
  [[nodiscard]] virtual DatagramCounters get_reported_counters(PeerId robot) const = 0;
  [[nodiscard]] virtual std::vector<std::string> list_unjoined_paths(PeerId robot) const = 0;
  /// Returns all zeros unless `robot` has stated its gateway list on its current connection.
  [[nodiscard]] virtual wire::GatewayListId get_robot_list_id(PeerId robot) const = 0;
  /// States which channels have a working application, also while no robot uses them.
  virtual void set_readiness(TimePoint now, const ChannelReadiness& readiness) = 0;
  [[nodiscard]] virtual ServiceStates get_service_states() const = 0;
  /// Sends `list` to each robot that has or connects with an older list.
  virtual void publish_gateway_list(TimePoint now, const membership::SignedList& list) = 0;
};

/// `random` must outlive the core.
[[nodiscard]] Result<std::unique_ptr<GatewayCore>> make_gateway_core(
    TimePoint now, const GatewayCoreConfig& config, RandomSource& random);

}  // namespace mpdgram::gateway
