#pragma once

// Decides whether the datagrams sent to UDP applications have reached them, which the result of a
// send call does not show.
//
// A socket in this network namespace is sampled before and after the sends. A datagram is delivered
// once the socket has dropped nothing and the application has read it. None is sent while the
// socket is full or stalled. Any other destination is unobserved, and confirms nothing unless it is
// trusted.

#include <memory>
#include <span>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/duration_math.h"
#include "daemon/channels/channel_counters.h"
#include "daemon/channels/consumer_queue.h"
#include "daemon/channels/delivery.h"

namespace mpdgram::daemon {

struct ObservedSocket;

/// The datagrams from one of the daemon's sockets to one destination.
struct EgressFlow {
  SocketAddress source;
  SocketAddress destination;
  bool is_local = false;
  ChannelCounters* counters = nullptr;
  bool trusts_network = false;  ///< See ChannelConfig.
  /// Flows to one address reach different sockets with SO_REUSEPORT or connect(2).
  std::shared_ptr<ObservedSocket> socket;
  TimePoint lookup_time = kDistantPast;
  TimePoint error_time = kDistantPast;
};

/// `source` is the address to which the daemon's socket is bound.
[[nodiscard]] EgressFlow make_egress_flow(SocketAddress source, const SocketAddress& destination,
                                          ChannelCounters& counters);

class EgressTracker {
 public:
  struct SentDatagram {
    Receipt receipt;
    EgressFlow* flow = nullptr;  ///< Null after remove_flow.
    TimePoint send_time;
    std::uint64_t end_offset = 0;  ///< In the ConsumerQueue of an observed socket.
  };

  /// The workers of a daemon share `backlogs`, so that each detects a stall from the datagrams of
  /// all.
  EgressTracker(std::unique_ptr<SocketInspector> inspector,
                std::shared_ptr<BacklogRegistry> backlogs)
      : inspector_(std::move(inspector)), backlogs_(std::move(backlogs)) {}

  /// Returns why datagrams of `size` and `lifetime` must not be sent now.
  [[nodiscard]] std::optional<ChannelDropReason> check_send(TimePoint now, EgressFlow& flow,
                                                            const SendSize& size,
                                                            Duration lifetime);
  /// Follows a send that check_send has allowed. Settles and counts `deliveries` later.
  void handle_send(TimePoint send_time, EgressFlow& flow, const SendSize& size,
                   std::span<const Delivery> deliveries);
  /// Precedes the send of a notice, which could otherwise hide that the queue was emptied.
  void prepare_notice(TimePoint now, const EgressFlow& flow);
  void handle_icmp_error(TimePoint now, EgressFlow& flow);
  /// Must precede the destruction of `flow`.
  void remove_flow(EgressFlow& flow);

  /// Returns true if a socket in this network namespace receives `flow`, or did so within
  /// `max_age`.
  [[nodiscard]] bool look_up_socket(TimePoint now, EgressFlow& flow, Duration max_age = {});
  /// Returns true if the socket at `destination` exists and is empty, or is on another host.
  [[nodiscard]] bool is_ready(const SocketAddress& destination);
  /// Returns when any flow to `destination` last got an ICMP error, if that was recent.
  [[nodiscard]] TimePoint get_error_time(const SocketAddress& destination) const;

  /// Pass the waiting ICMP errors to handle_icmp_error first.
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

 private:
  void sample_socket(TimePoint now, ObservedSocket& socket);
  void sweep_sockets(TimePoint now);
  void settle_unobserved(const SentDatagram& datagram);

  std::unique_ptr<SocketInspector> inspector_;
  std::shared_ptr<BacklogRegistry> backlogs_;
  absl::flat_hash_map<std::uint64_t, std::shared_ptr<ObservedSocket>> sockets_;  ///< By cookie.
  /// The sockets with unsettled or unread datagrams.
  std::vector<std::shared_ptr<ObservedSocket>> active_sockets_;
  RingQueue<SentDatagram> unobserved_;
  std::vector<std::pair<SocketAddress, TimePoint>> error_times_;
  TimePoint next_timeout_ = kNever;
  TimePoint sweep_time_ = kDistantPast;
  bool has_logged_unobserved_ = false;
};

}  // namespace mpdgram::daemon
