#pragma once

#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>

#include <absl/container/flat_hash_map.h>

#include "base/gap_accumulator.h"
#include "base/ring_queue.h"
#include "mpdgram/client.h"
#include "mpdgram/statistics.h"
#include "runtime/ipc/messages.h"

namespace mpdgram::api {

/// What a local client shows to its application: the peers, the connections, and the waiting
/// datagrams and events. It outlives the links to a daemon, and every PeerId here is the client's.
class ClientState {
 public:
  /// Returns the PeerId of `identity`, which is the same in every call.
  PeerId add_peer(const Peer& identity, bool is_gateway);
  [[nodiscard]] bool is_gateway(PeerId peer) const { return gateways_.contains(peer); }
  void add_datagram(PeerId peer, const ipc::DatagramOffer& offer,
                    const std::shared_ptr<ipc::ClaimTable>& claims);
  void add_event(Event event);
  /// Reports what a connection carried before an attachment, unless the client is being opened.
  /// Omits the sequence numbers that the previous attachment has reported.
  void add_initial_gap(PeerId peer, Epoch epoch, const Gap& gap);
  void set_opening(bool is_opening) { is_opening_ = is_opening; }
  void count_refusals(RefusalReason reason, std::uint64_t count);
  /// Bounds the memory of an application that does not call receive_datagram.
  void discard_expired_datagrams(TimePoint now);
  /// Reports Writable after the next Connected of `peer`, or of any peer if it is kDefaultPeer.
  void defer_writable(PeerId peer) { blocked_peers_.insert(peer); }
  /// Reports the end of every connection, when the client leaves its daemon.
  void reset_connections(ResetReason reason);

  /// Returns nothing once before the first datagram that follows an unpolled LeaseChange of a
  /// robot, so that an application that empties both queues in turn gets them in order.
  [[nodiscard]] std::optional<Datagram> receive_datagram();
  [[nodiscard]] std::optional<Event> poll_event();
  [[nodiscard]] bool has_events() const {
    return !events_.empty() || !pending_gaps_.empty() || !deferred_events_.empty();
  }
  [[nodiscard]] bool has_output() const { return !datagrams_.empty() || has_events(); }

  /// Returns the robot of the latest polled AccessChange with an active lease, or kDefaultPeer.
  [[nodiscard]] PeerId get_driven_robot() const { return driven_robot_; }
  [[nodiscard]] const Peer* get_peer(PeerId peer) const;
  [[nodiscard]] std::optional<PeerId> find_peer(std::string_view name) const;
  [[nodiscard]] Statistics get_statistics() const;

 private:
  using ConnectionKey = std::pair<PeerId, Epoch>;

  struct QueuedDatagram {
    ipc::DatagramOffer offer;
    std::vector<std::byte> payload;
    std::shared_ptr<ipc::ClaimTable> claims;  ///< Null once the datagram is discarded.
  };

  /// An event that waits for the datagrams that were queued before it.
  struct DeferredEvent {
    Event event;
    std::uint64_t datagram_count = 0;  ///< The value of `added_datagram_count_` at its arrival.
  };

  /// Reports `datagram` in a Gap, unless it was discarded before.
  void discard_datagram(QueuedDatagram& datagram);
  void discard_datagrams(ConnectionKey connection);
  [[nodiscard]] Event pop_gap(std::map<ConnectionKey, GapAccumulator>::iterator pending);
  [[nodiscard]] bool is_own_lease_change(const Event& event) const;
  [[nodiscard]] bool follows_datagrams(const Event& event) const;
  /// Queues each deferred LeaseChange at once.
  void release_lease_changes();
  void apply_event(const Event& event);
  void advance_position(ConnectionKey connection, SequenceNumber end);

  std::deque<Peer> peers_;  ///< Indexed by PeerId.
  std::multimap<std::string, PeerId, std::less<>> peer_ids_;
  std::set<PeerId> gateways_;
  PeerId driven_robot_ = kDefaultPeer;
  std::map<std::string, PeerId, std::less<>>
      connected_peer_ids_;  ///< Of each name's latest Connected.
  std::map<ConnectionKey, ConnectionStatistics> connections_;
  /// The sequence number after the latest datagram or Gap. It outlasts the loss of a daemon.
  absl::flat_hash_map<ConnectionKey, SequenceNumber> positions_;
  bool is_opening_ = false;
  std::multiset<ConnectionKey> unpolled_resets_;
  std::map<ConnectionKey, GapAccumulator>
      pending_gaps_;  ///< Of discarded datagrams. None is empty.
  std::set<PeerId> blocked_peers_;
  RingQueue<QueuedDatagram> datagrams_;
  std::uint64_t added_datagram_count_ = 0;
  RingQueue<DeferredEvent> deferred_events_;
  /// The value of `added_datagram_count_` at each unpolled LeaseChange of a robot.
  std::deque<std::uint64_t> lease_change_positions_;
  std::size_t passed_lease_change_count_ = 0;  ///< Of those, by receive_datagram.
  RingQueue<Event> events_;
  std::vector<std::byte> received_payload_;
  std::vector<std::vector<std::byte>> free_payloads_;
  Statistics totals_;
};

}  // namespace mpdgram::api
