#pragma once

#include <set>
#include <string_view>

#include "base/channel_set.h"
#include "base/transmission.h"
#include "daemon/ports/channel_counters.h"
#include "daemon/ports/deferred_write.h"
#include "daemon/ports/delivery.h"

namespace mpdgram::daemon {

/// One way for applications to attach to a worker, such as UDP channels, for all of its peers.
/// A port sends through its PortSet. A robot and an operator have one peer, which is kOnlyPeer.
class ApplicationPort {
 public:
  virtual ~ApplicationPort() = default;

  /// The descriptor is readable while handle_readable has work.
  [[nodiscard]] virtual int get_descriptor() const = 0;
  virtual void handle_readable() = 0;
  /// Sends or refuses everything that its applications have written so far. A port with a single
  /// ordered input needs no such call.
  virtual void offer_pending_input() {}

  /// Returns false if an application of this port cannot say which peer it means.
  [[nodiscard]] virtual bool names_peers() const { return true; }
  /// Returns the channels on which an application receives from `peer`.
  [[nodiscard]] virtual ChannelSet get_read_channels(PeerId peer) const = 0;
  /// Returns a number that increases whenever those channels may have changed for any peer.
  [[nodiscard]] virtual std::uint64_t get_reader_version() const { return 0; }
  /// See takeover::Host.
  [[nodiscard]] virtual ChannelSet take_new_readers(PeerId /*peer*/) { return {}; }
  /// Adds this port's channels to `readiness`.
  virtual void add_readiness(ChannelReadiness& readiness) = 0;
  /// Prefetches what write_delivery needs for `peers`.
  virtual void prefetch_peers(std::span<const PeerId> /*peers*/) const {}
  /// Called for the result of get_read_channels. The payload is valid during the call only. The
  /// port confirms the receipt once an application has the datagram, and reports its own drops to
  /// its applications.
  virtual void write_delivery(const Delivery& delivery, std::string_view peer_name) = 0;
  /// Called instead for a delivery on any other channel.
  virtual void skip_delivery(const Delivery& /*delivery*/) {}
  /// Receives every event of a peer.
  virtual void handle_event(const Event& event, std::string_view peer_name) = 0;
  /// See TransmissionObserver. kNoSequence withdraws the position of a datagram that was refused.
  virtual void record_transmission(SendToken /*token*/, const DatagramPosition& /*position*/) {}
  /// Makes gaps of the unread datagrams of `peers` that another reader has confirmed, because a
  /// planned move waits for them. For a stalled application, it suffices that another reader has
  /// them.
  virtual void withdraw_confirmed_copies(const std::set<PeerId>& /*peers*/) {}
  /// Ends a run of write_delivery and handle_event calls.
  virtual void flush() = 0;
  /// While PortSet::is_ticking, appends what flush has left. The results stay valid until the
  /// port's next call.
  virtual void list_deferred_writes(TimePoint /*now*/, std::vector<DeferredWrite*>& /*writes*/) {}
  /// Releases the resources of a peer that is no longer connected. It may connect again.
  virtual void remove_peer(PeerId peer) = 0;
  virtual void append_clients(std::vector<ClientSnapshot>& /*clients*/) const {}
};

inline constexpr PeerId kOnlyPeer{};

/// How a service sends the datagrams of applications. It applies the service's lease rules.
class PeerSender {
 public:
  virtual ~PeerSender() = default;

  [[nodiscard]] virtual SendResult send_batch(PeerId peer, Batch batch,
                                              const SendOptions& options) = 0;
  [[nodiscard]] virtual SendRate get_send_rate(PeerId peer) const = 0;
};

}  // namespace mpdgram::daemon
