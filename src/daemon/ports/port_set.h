#pragma once

#include <memory>
#include <vector>

#include <absl/container/node_hash_map.h>

#include "core/endpoint/tick_policy.h"
#include "daemon/ports/application_port.h"
#include "daemon/ports/channel_counters.h"
#include "runtime/io/poller.h"

namespace mpdgram::daemon {

/// A PortSet uses the poller tokens below this number.
inline constexpr std::uint64_t kPortTokenCount = 16;

/// Connects the service of one worker to all of its applications.
class PortSet {
 public:
  /// With `single`, the ports see every delivery and event as one of kOnlyPeer. With `selected`,
  /// a port that names no peers sees only that of select_peer, as kOnlyPeer, and the others all.
  enum class Peers : std::uint8_t { single, selected, many };

  PortSet(PeerSender& sender, io::Poller& poller, Peers peers)
      : sender_(sender), poller_(poller), mode_(peers) {}

  [[nodiscard]] Result<void> add_port(std::unique_ptr<ApplicationPort> port);

  // Called by the service.
  void handle_readable(std::uint64_t token) { ports_[token]->handle_readable(); }
  /// Must precede a release, a switch or a shutdown, which would otherwise overtake a datagram that
  /// an application has written earlier. A port may call it from within handle_readable.
  void offer_pending_input();
  [[nodiscard]] ChannelSet get_read_channels(PeerId peer) const;
  /// See ApplicationPort.
  [[nodiscard]] std::uint64_t get_reader_version() const;
  [[nodiscard]] ChannelSet take_new_readers(PeerId peer);
  void withdraw_confirmed_copies(const std::set<PeerId>& peers);
  [[nodiscard]] ChannelReadiness check_readiness();
  void prefetch_peers(std::span<const PeerId> peers) const;
  /// Passes `delivery` to each port that has its channel, or counts a drop if there is none and
  /// no operator reads it either.
  void write_delivery(Delivery delivery, std::string_view peer_name, bool is_relayed = false);
  void handle_event(Event event, std::string_view peer_name);
  /// Ends the selected peer's connection for the ports that name no peers, and starts that of
  /// `peer` if `epoch` is not 0. kOnlyPeer selects none.
  void select_peer(PeerId peer, Epoch epoch, std::string_view peer_name, bool is_reachable);
  /// A TransmissionObserver.
  SendId record_transmission(SendToken token, const DatagramPosition& position, SendId send_id = 0);
  /// Must follow each run of write_delivery and handle_event calls.
  void flush();
  /// Unless `mode` is `none`, the service calls flush and list_deferred_writes at least every few
  /// milliseconds, so that the ports need no timers for their periodic work. flush must follow.
  void set_tick_mode(endpoint::TickMode mode) { tick_mode_ = mode; }
  void list_deferred_writes(TimePoint now, std::vector<DeferredWrite*>& writes);
  /// Returns the peer's final counters.
  ChannelCounters remove_peer(PeerId peer);
  /// Counts `batch` as dropped because of the robot's lease. Returns a result for a PeerSender.
  SendResult reject_without_lease(PeerId peer, Batch batch);
  [[nodiscard]] ChannelCounters copy_counters(PeerId peer) const;
  [[nodiscard]] std::vector<ClientSnapshot> list_clients() const;

  // Called by the ports.
  [[nodiscard]] endpoint::TickMode get_tick_mode() const { return tick_mode_; }
  [[nodiscard]] bool is_ticking() const { return tick_mode_ != endpoint::TickMode::none; }
  [[nodiscard]] bool has_single_peer() const { return mode_ != Peers::many; }
  [[nodiscard]] SendResult send_batch(PeerId peer, Batch batch, const SendOptions& options);
  [[nodiscard]] SendRate get_send_rate(PeerId peer) const { return sender_.get_send_rate(peer); }
  /// Returns the payload bytes that send_batch has accepted from all ports.
  [[nodiscard]] std::uint64_t get_sent_byte_count(PeerId peer) const;
  /// The result is valid until the ports' remove_peer has returned.
  [[nodiscard]] ChannelCounters& get_counters(PeerId peer) { return peers_[peer].counters; }

 private:
  struct PeerTotals {
    ChannelCounters counters;
    std::uint64_t sent_byte_count = 0;
  };

  [[nodiscard]] PeerId to_port_peer(PeerId peer) const {
    return mode_ == Peers::single ? kOnlyPeer : peer;
  }
  /// Returns nothing if `port` does not see `peer`.
  [[nodiscard]] std::optional<PeerId> to_port_peer(const ApplicationPort& port, PeerId peer) const {
    if (mode_ != Peers::selected || port.names_peers()) {
      return to_port_peer(peer);
    }
    return peer == selected_peer_ ? std::optional{kOnlyPeer} : std::nullopt;
  }

  PeerSender& sender_;
  io::Poller& poller_;
  Peers mode_;
  endpoint::TickMode tick_mode_ = endpoint::TickMode::none;
  PeerId selected_peer_ = kOnlyPeer;
  Epoch selected_epoch_ = 0;  ///< Of its connection, or 0.
  std::string selected_name_;
  absl::node_hash_map<PeerId, PeerTotals> peers_;
  std::vector<std::unique_ptr<ApplicationPort>> ports_;
};

}  // namespace mpdgram::daemon
