#pragma once

// Decides whether the datagrams sent to UDP applications have reached them, which the result of a
// send call does not show.
//
// A datagram that the loopback device has sent to a socket of this network namespace is settled by
// its ObservedSocket. Any other destination is unobserved, and confirms nothing unless it is
// trusted. A sent datagram is a gap only if this host has rejected it.

#include <map>
#include <memory>
#include <span>
#include <vector>

#include <absl/container/flat_hash_set.h>

#include "daemon/channels/observed_socket.h"

namespace mpdgram::daemon {

class EgressTracker {
 public:
  /// The workers of a daemon share `backlogs`, so that each detects a stall or a closed port from
  /// the datagrams of all.
  EgressTracker(std::unique_ptr<SocketInspector> inspector, InputCounterReader counter_reader,
                std::shared_ptr<BacklogRegistry> backlogs)
      : observers_(std::move(inspector), std::move(counter_reader), *backlogs),
        backlogs_(std::move(backlogs)) {}
  EgressTracker(const EgressTracker&) = delete;
  EgressTracker& operator=(const EgressTracker&) = delete;

  /// Returns why datagrams of `size` and `lifetime` must not be sent now.
  [[nodiscard]] std::optional<ChannelDropReason> check_send(TimePoint now, EgressFlow& flow,
                                                            const SendSize& size,
                                                            Duration lifetime);
  /// Directly precedes a send that check_send has allowed. The send of a local flow must update
  /// EgressFlow::is_direct.
  static void prepare_send(TimePoint now, const EgressFlow& flow);
  /// Directly follows that send if it succeeded. Settles and counts `deliveries` later.
  void handle_send(TimePoint send_time, EgressFlow& flow, const SendSize& size,
                   std::span<const Delivery> deliveries);
  /// Must follow a check_send that allowed a send, whether or not that took place.
  static void finish_send(const EgressFlow& flow);
  /// Like check_send, for a notice. One that `is_urgent` does not wait for the end of a stall.
  [[nodiscard]] std::optional<ChannelDropReason> check_notice(TimePoint now, EgressFlow& flow,
                                                              const SendSize& size, bool is_urgent);
  void handle_icmp_error(TimePoint now, EgressFlow& flow);
  /// Must precede the destruction of `flow`.
  void remove_flow(EgressFlow& flow);

  /// Returns true if a socket in this network namespace receives `flow`, or did so within
  /// `max_age`.
  [[nodiscard]] bool look_up_socket(TimePoint now, EgressFlow& flow, Duration max_age = {});
  /// Returns true if a socket of this network namespace is bound to `destination`.
  [[nodiscard]] bool has_socket(const SocketAddress& destination) const {
    return is_on_this_host(destination) &&
           observers_.inspector->find_socket(destination, destination, {});
  }
  /// Returns true if the socket at `destination` is empty or being read, or is on another host.
  [[nodiscard]] bool is_ready(const SocketAddress& destination) const;
  /// Returns when any flow of any worker to `destination` last got an ICMP error, if recently.
  [[nodiscard]] TimePoint get_error_time(const SocketAddress& destination) const {
    return backlogs_->get_error_time(destination);
  }

  /// Pass the waiting ICMP errors to handle_icmp_error first, or set `may_have_errors`.
  void handle_timeout(TimePoint now, bool may_have_errors = false);
  [[nodiscard]] TimePoint get_next_timeout() const { return next_timeout_; }

 private:
  /// Brings the socket of `flow` and its sample up to date. Returns false for a closed local port.
  [[nodiscard]] bool refresh_flow(TimePoint now, EgressFlow& flow, const SendSize& size);
  [[nodiscard]] bool can_omit_lookup(TimePoint now) const;
  void sweep_sockets(TimePoint now);
  void settle_unobserved(const SentDatagram& datagram);

  NetworkObservers observers_;
  std::shared_ptr<BacklogRegistry> backlogs_;
  /// By cookie and destination.
  std::map<std::pair<std::uint64_t, SocketAddress>, std::shared_ptr<ObservedSocket>> sockets_;
  /// The sockets with unsettled or unread datagrams.
  absl::flat_hash_set<std::shared_ptr<ObservedSocket>> active_sockets_;
  RingQueue<SentDatagram> unobserved_;
  TimePoint next_timeout_ = kNever;
  TimePoint sweep_time_ = kDistantPast;
  TimePoint receiver_change_time_ = kDistantPast;  ///< A lookup found another socket for a flow.
  bool has_logged_unobserved_ = false;
};

}  // namespace mpdgram::daemon
