#pragma once

#include <memory>
#include <vector>

#include <absl/container/node_hash_map.h>

#include "daemon/ports/application_port.h"
#include "daemon/ports/channel_counters.h"
#include "runtime/io/poller.h"

namespace mpdgram::daemon {

/// A PortSet uses the poller tokens below this number.
inline constexpr std::uint64_t kPortTokenCount = 16;

/// Connects the service of one worker to all of its applications.
class PortSet {
 public:
  /// With `single`, the ports see every delivery and event as one of kOnlyPeer.
  enum class Peers : std::uint8_t { single, many };

  PortSet(PeerSender& sender, io::Poller& poller, Peers peers)
      : sender_(sender), poller_(poller), has_single_peer_(peers == Peers::single) {}

  [[nodiscard]] Result<void> add_port(std::unique_ptr<ApplicationPort> port);

  // Called by the service.
  void handle_readable(std::uint64_t token) { ports_[token]->handle_readable(); }
  [[nodiscard]] ChannelSet get_read_channels(PeerId peer) const;
  /// See ApplicationPort.
  [[nodiscard]] std::uint64_t get_reader_version() const;
  void publish_new_readers();
  void withdraw_confirmed_copies(const std::set<PeerId>& peers);
  [[nodiscard]] ChannelReadiness check_readiness();
  void prefetch_peers(std::span<const PeerId> peers) const;
  /// Passes `delivery` to each port that has its channel, or counts a drop if there is none.
  void write_delivery(Delivery delivery, std::string_view peer_name);
  void handle_event(Event event, std::string_view peer_name);
  /// A TransmissionObserver.
  SendId record_transmission(SendToken token, const DatagramPosition& position, SendId send_id = 0);
  /// Must follow each run of write_delivery and handle_event calls.
  void flush();
  /// Returns the peer's final counters.
  ChannelCounters remove_peer(PeerId peer);
  /// Counts `batch` as dropped because of the robot's lease. Returns a result for a PeerSender.
  SendResult reject_without_lease(PeerId peer, Batch batch);
  [[nodiscard]] ChannelCounters copy_counters(PeerId peer) const;
  [[nodiscard]] std::vector<ClientSnapshot> list_clients() const;

  // Called by the ports.
  [[nodiscard]] bool has_single_peer() const { return has_single_peer_; }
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
    return has_single_peer_ ? kOnlyPeer : peer;
  }

  PeerSender& sender_;
  io::Poller& poller_;
  bool has_single_peer_;
  absl::node_hash_map<PeerId, PeerTotals> peers_;
  std::vector<std::unique_ptr<ApplicationPort>> ports_;
};

}  // namespace mpdgram::daemon
