#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "daemon/channels/channel_counters.h"
#include "daemon/channels/consumer_share.h"
#include "daemon/channels/delivery.h"
#include "daemon/channels/firewall_monitor.h"
#include "daemon/channels/notice_queue.h"
#include "daemon/channels/socket_inspector.h"

namespace mpdgram::daemon {

class ObservedSocket;

/// What StalledMemberFilter has learned about one flow.
struct MemberTrial {
  std::vector<std::uint64_t> avoided_cookies;  ///< In ascending order.
  std::uint64_t reached_cookie = 0;
  TimePoint retry_time = kDistantPast;
  Duration retry_interval{};
  /// With RPS, the stalled members as a trial left them unchanged. The flow avoids them if they are
  /// still the same from `next_sample_time` on.
  std::vector<SocketSample> unconfirmed_samples;
  TimePoint next_sample_time = kDistantPast;
  Duration max_backoff{};  ///< After a trial that was not confirmed.
};

/// The datagrams from one of the daemon's sockets to one destination.
struct EgressFlow {
  SocketAddress source;
  SocketAddress destination;
  bool is_local = false;
  ChannelCounters* counters = nullptr;
  bool trusts_network = false;     ///< See ChannelConfig.
  NoticeQueue* notices = nullptr;  ///< Null without a header.
  /// The loopback device sent the latest datagram to `destination`. NAT may lead a local
  /// address elsewhere, even if a socket is bound to it.
  bool is_direct = false;
  /// Flows to one address reach different sockets with SO_REUSEPORT or connect(2).
  std::shared_ptr<ObservedSocket> socket;
  std::unique_ptr<ConsumerShare> share;  ///< Of `socket`.
  std::uint64_t failed_check_count = 0;  ///< Since a checked send last proved its arrival.
  TimePoint lookup_time = kDistantPast;
  bool is_lookup_omitted = false;  ///< For the current send, although `socket` may be outdated.
  /// Of `socket`, if the current send has a lookup, and the version of its backlog before that.
  std::optional<std::size_t> lookup_queue_size;
  std::uint64_t lookup_backlog_version = 0;
  TimePoint error_time = kDistantPast;
  MemberTrial member_trial;  ///< Of `socket`.
};

/// `source` is the address to which the daemon's socket is bound.
[[nodiscard]] EgressFlow make_egress_flow(SocketAddress source, const SocketAddress& destination,
                                          ChannelCounters& counters);
[[nodiscard]] bool is_on_this_host(const SocketAddress& address);
/// Returns the IP address from which this host sends to `destination`, or nothing without a route.
[[nodiscard]] std::optional<SocketAddress> find_route_source(const SocketAddress& destination);

/// A datagram that has left the daemon. Its receipt is already marked as unknown.
struct SentDatagram {
  Receipt receipt;
  EgressFlow* flow = nullptr;  ///< Null after detach_datagrams.
  TimePoint send_time;
  // The following members are for an observed socket.
  std::size_t payload_size = 0;
  ArrivalEvidence evidence;
  Epoch epoch = 0;
  SequenceNumber sequence = 0;
  bool is_lookup_omitted = false;
  bool avoids_stalled_members = false;
  TimePoint entry_time;          ///< SocketChecks::get_entry_time after the send.
  std::uint64_t end_offset = 0;  ///< In its ConsumerQueue.
  /// Like `end_offset`, in the sum of the queue's observed decreases, which assumes no arrival.
  std::uint64_t drain_offset = 0;
  TimePoint read_time;  ///< Follows the sample that reached `end_offset`.

  void confirm_delivery() const;
  /// For a datagram without a proof of its delivery, and without a sign of its loss.
  void count_unobserved() const;
  void count_drop(ChannelDropReason reason = ChannelDropReason::unconfirmed) const;
};

/// Removes the references to `flow` from `datagrams`. Their receipts are still settled later.
template <typename Container>
void detach_datagrams(Container& datagrams, const EgressFlow& flow) {
  for (std::size_t index = 0; index < datagrams.size(); ++index) {
    if (datagrams[index].flow == &flow) {
      datagrams[index].flow = nullptr;
      ++flow.counters->forwarded;
    }
  }
}

}  // namespace mpdgram::daemon
