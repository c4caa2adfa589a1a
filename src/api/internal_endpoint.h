#pragma once

// What the daemons need of a Robot or a Gateway beyond the public API.

#include <set>

#include "base/channel_set.h"
#include "base/disposition.h"
#include "base/downlink_source.h"
#include "base/link_id.h"
#include "base/link_usage.h"
#include "base/operator_presence.h"
#include "base/robot_counters.h"
#include "base/transmission.h"
#include "core/endpoint/read_result.h"
#include "core/gateway/credential_verifier.h"
#include "core/gateway/peer_directory.h"
#include "core/gateway/service_states.h"
#include "core/membership/signed_list.h"
#include "mpdgram/gateway.h"
#include "mpdgram/robot.h"

namespace mpdgram::api {

/// Replaces Endpoint::receive for a program that passes datagrams on, and so learns only later
/// whether an application got them.
class ForwardingReceiver {
 public:
  virtual ~ForwardingReceiver() = default;

  /// Like Endpoint::receive. The log records and outcomes of this and all later datagrams of the
  /// connection wait for settle_datagram, as does Endpoint::is_closed.
  [[nodiscard]] virtual std::optional<TakenDatagram> take_datagram() = 0;
  /// Must be called once for each taken datagram, in any order, also after its connection's Reset.
  /// Causes no Gap event.
  virtual void settle_datagram(const DeliveryId& id, Disposition disposition) = 0;
  /// States that no local application can still read a taken datagram, which a planned move waits
  /// for. Must be called once for each, before or after settle_datagram.
  virtual void release_datagram(const DeliveryId& /*id*/, endpoint::ReadResult /*result*/) {}
};

/// `Interface` is Robot, Gateway or Endpoint.
template <typename Interface>
class InternalEndpoint : public Interface, public ForwardingReceiver {
 public:
  /// Adds `record` to the log. Sets its time, and its connection to the newest one with `peer`, or
  /// with any peer.
  virtual void record_event(std::optional<PeerId> peer, const EventRecord& record) = 0;
  /// Passes each EventRecord to `observer` on its way to the log. That must not call the endpoint.
  virtual void set_event_observer(const EventObserver& observer) = 0;
  /// `observer` may be empty, and must not call the endpoint.
  virtual void set_transmission_observer(TransmissionObserver observer) = 0;
  /// See endpoint::EndpointCore::sample_link_usage.
  [[nodiscard]] virtual std::optional<LinkUsage> sample_link_usage(const LinkUsage* previous) = 0;
};

class InternalRobot : public InternalEndpoint<Robot> {
 public:
  /// Takes losses that a relay has observed beyond the gateway: causes LossHint events for the
  /// `count` datagrams from `first_sequence` that this robot sent on the connection `epoch`.
  /// Ignores those that already had a hint, were never sent or are older than kMaxLifetime, and
  /// every connection but the current one.
  virtual void report_loss(Epoch epoch, SequenceNumber first_sequence, std::uint64_t count) = 0;
  /// Like send, but does not wait for the end of a move. It can overtake earlier calls of send.
  [[nodiscard]] virtual SendResult send_at_once(Payload payload, const SendOptions& options) = 0;
  /// Sets how much of each lifetime a relay needs, and a move or a long message may therefore not
  /// use.
  virtual void set_relay_delay(Duration delay) = 0;
  /// A robot with an operator moves only to a gateway that the operator has reached, if it can
  /// wait. It leaves a gateway for one at which its operator searches for it, if `contact` is lost.
  virtual void set_operator_contact(OperatorContact contact) = 0;
  /// In a planned move, a robot with a relay delay receives from both gateways at once. Returns
  /// true if a datagram of the old gateway's applications may then still follow.
  [[nodiscard]] virtual bool awaits_old_applications() const = 0;
  /// Returns true after a planned move, once no datagram of the old gateway can follow.
  [[nodiscard]] virtual bool has_old_downlink_ended() const = 0;
  /// While `is_permitted` is false, the preparation of a planned move lasts up to 3 s.
  virtual void set_move_permitted(bool is_permitted) = 0;
  /// Returns true if an accepted datagram has been neither transmitted nor refused.
  [[nodiscard]] virtual bool has_queued_datagrams() const = 0;
  /// Like set_path_priority and set_path_available, until expire_path_hints is called after
  /// `lifetime`.
  [[nodiscard]] virtual Result<void> hint_path(std::string_view path_name,
                                               std::optional<unsigned> priority,
                                               std::optional<bool> is_available,
                                               Duration lifetime) = 0;
  virtual void expire_path_hints() = 0;
  /// Like close, but resets the connections at once.
  virtual void abort() = 0;
};

/// An operator's endpoint, which has a link to each gateway.
class InternalStation : public InternalEndpoint<Endpoint> {
 public:
  /// Grows when the endpoint learns of a gateway.
  [[nodiscard]] virtual std::size_t get_link_count() const = 0;
  [[nodiscard]] virtual LinkId get_link_id(PeerId gateway) const = 0;
  [[nodiscard]] virtual LinkStatus get_link_status(LinkId link) const = 0;
  /// Returns why this host cannot send to the gateways, or an empty string if it knows no cause.
  [[nodiscard]] virtual std::string describe_network_fault() const = 0;

  // These are like the functions of Robot and InternalRobot, for one link.
  [[nodiscard]] virtual SendResult send_batch(LinkId link, Batch batch,
                                              const SendOptions& options) = 0;
  [[nodiscard]] virtual SendRate get_send_rate(LinkId link) const = 0;
  [[nodiscard]] virtual bool has_queued_datagrams(LinkId link) const = 0;
  virtual void report_loss(LinkId link, Epoch epoch, SequenceNumber first_sequence,
                           std::uint64_t count) = 0;
  virtual void set_relay_delay(Duration delay) = 0;
  /// While `is_observing_only`, all links use Profile::economy. The confirmations of a driver take
  /// 150 kbit/s of each direction for each gateway, which a slow observer needs for the statuses.
  virtual void set_observing_only(bool is_observing_only) = 0;
  /// For a robot that has moved: has both ends of `link` start from what the connection of
  /// `previous` knows of each path.
  virtual void inherit_paths(LinkId link, LinkId previous) = 0;
  /// Later handshakes present `credential`, which has at most kMaxCredentialSize bytes. Returns the
  /// previous one.
  virtual std::vector<std::byte> exchange_credential(Payload credential) = 0;
};

class InternalGateway : public InternalEndpoint<Gateway> {
 public:
  /// Like set_gateway_list, for a list that is already parsed.
  [[nodiscard]] virtual Result<void> publish_gateway_list(const membership::SignedList& list) = 0;
  /// Returns true if `robot` has a standby connection here, and its own gateway is silent.
  [[nodiscard]] virtual bool has_standby(PeerId robot) const = 0;
  /// Returns ConnectionStatistics::has_duplicate_peer of the current connection of `robot`.
  [[nodiscard]] virtual bool has_duplicate(PeerId robot) const = 0;
  /// Returns true if `robot` has a standby connection here, whether or not it is about to move.
  [[nodiscard]] virtual bool has_any_standby(PeerId robot) const = 0;
  /// Returns the peers that have opened a standby connection, as each connection is at first.
  [[nodiscard]] virtual std::set<PeerId> take_arrived_peers() = 0;
  /// Returns true once the last datagram of a robot that has moved away was taken or given up.
  [[nodiscard]] virtual bool has_left(PeerId robot) const = 0;
  /// Returns the robots that have moved away, and hold a channel for a slow application although
  /// another reader has confirmed its datagrams. Withdrawing those copies ends the hold.
  [[nodiscard]] virtual std::set<PeerId> take_waiting_robots() = 0;
  /// Returns true if datagrams to `robot` wait for transmission.
  [[nodiscard]] virtual bool has_queued_datagrams(PeerId robot) const = 0;
  /// Both apply to the current connection of `robot`, if it has one. The robot gets a ReadChannels
  /// event if `channels` are new to that connection, or include any of `new_channels`.
  virtual void set_read_channels(PeerId robot, const ChannelSet& channels,
                                 const ChannelSet& new_channels) = 0;
  virtual void set_downlink_source(PeerId robot, DownlinkSource source) = 0;
  /// Tells a planned move which channels of the relayed `robot` also have readers at the gateway.
  virtual void set_application_channels(PeerId robot, const ChannelSet& channels) = 0;
  /// States to how many operators the datagrams of `robot` are relayed, which adds to its load.
  virtual void set_subscriber_count(PeerId robot, std::size_t count) = 0;
  /// Returns the worker that gets the packets of `robot`, whether or not it is connected.
  [[nodiscard]] virtual std::size_t get_worker_index(PeerId robot) const = 0;
  /// Tells the standby connection of `robot`, if it has one. `rtt` is that to the operator. While
  /// `presence` is `searching`, the robot's operator queries get an answer. The current
  /// connection also gets `observer_count`, so that a planned move can wait for the observers.
  virtual void announce_operator(PeerId robot, OperatorPresence presence, Duration rtt,
                                 std::uint32_t observer_count) = 0;
  /// Sets `peers` to a bounded number of those whose datagrams take_datagram returns next.
  virtual void list_readable_peers(std::vector<PeerId>& peers) const = 0;

  // A grant admits an operator whose key no file lists. Its connection is reset as `revoked` when
  // the grant ends, and get_peer returns null for it about 90 s after its last connection.

  /// `verifier` must not be null. It also applies to the grants in use.
  virtual void set_credential_verifier(gateway::SharedCredentialVerifier verifier) = 0;
  /// Returns null unless a grant authorizes `peer` now.
  [[nodiscard]] virtual const Grant* find_grant(PeerId peer) const = 0;
  /// Replaces the grant of `peer`, unless it returns an error. Another name ends the connection.
  [[nodiscard]] virtual GrantError renew_grant(PeerId peer, Payload credential) = 0;

  // These replace set_robots and get_statistics, whose time grows with the number of robots.

  /// Applies a part of the changes that lead to `directory`. The parts must come in order.
  virtual void change_peers(const gateway::SharedPeerDirectory& directory,
                            std::span<const gateway::PeerChange> changes) = 0;
  /// Returns the statistics of the current connection of `robot`, if it has one.
  [[nodiscard]] virtual std::optional<ConnectionStatistics> sample_statistics(PeerId robot) = 0;
  /// Returns no `connections`, and counts each one as of its latest sample_statistics or its end.
  /// No total ever decreases.
  [[nodiscard]] virtual Statistics get_sampled_totals() const = 0;
  /// Likewise, for the connections of robots only.
  [[nodiscard]] virtual RobotCounters get_robot_totals() const = 0;
  /// Returns the `missed` and `refused` that `robot` has reported on its current connection.
  [[nodiscard]] virtual DatagramCounters get_reported_counters(PeerId robot) const = 0;
  /// Likewise, the names of its paths that have no subflow.
  [[nodiscard]] virtual std::vector<std::string> list_unjoined_paths(PeerId robot) const = 0;
  /// Returns true if the gateway list of `robot` outranks the one that this gateway publishes.
  [[nodiscard]] virtual bool has_newer_list(PeerId robot) const = 0;

  /// States which channels have a working application. Call it periodically, on one worker.
  virtual void set_readiness(const ChannelReadiness& readiness) = 0;
  [[nodiscard]] virtual gateway::ServiceStates get_service_states() const = 0;
};

}  // namespace mpdgram::api
