#pragma once

#include <span>
#include <vector>

#include "daemon/channels/consumer_queue.h"
#include "daemon/channels/egress_flow.h"
#include "daemon/channels/loopback_probe.h"
#include "daemon/channels/receiver_registry.h"
#include "daemon/channels/stalled_member_filter.h"

namespace mpdgram::daemon {

/// For the lookups before and after unchecked sends, which then cost a worker about 2% of a core.
inline constexpr RateLimit kLookupLimit{.events_per_second = 2500, .burst_size = 256};

/// What one worker learns from the kernel about all of its applications' sockets.
struct NetworkObservers {
  NetworkObservers(std::unique_ptr<SocketInspector> socket_inspector, InputCounterReader reader,
                   const BacklogRegistry& backlogs)
      : inspector(std::move(socket_inspector)),
        firewall(std::move(reader), backlogs.get_reading_budget()),
        receivers(*inspector, backlogs.get_lister()) {}

  std::unique_ptr<SocketInspector> inspector;
  FirewallMonitor firewall;
  LoopbackProbe loopback;
  ReceiverRegistry receivers;
  RateLimiter second_lookup_limiter;
  RateLimiter diversion_listing_limiter;
};

/// An application's socket in this network namespace, and one worker's datagrams for it.
///
/// The socket is sampled before and after the sends. A datagram is delivered once it has passed the
/// firewall, the socket has dropped nothing and has been read up to it, and no other socket on the
/// address can have it. None is sent while the socket is full or stalled.
class ObservedSocket {
 public:
  /// `sample` is the result of a lookup for `flow`. `observers` must outlive the object.
  ObservedSocket(TimePoint now, const EgressFlow& flow, const SocketSample& sample,
                 std::shared_ptr<ConsumerBacklog> backlog, NetworkObservers& observers);

  void prepare_sample() { prepared_version_ = queue_.get_backlog_version(); }
  /// May reuse a listing that began after `min_listing_time`, which prepare_sample must precede.
  void take_sample(TimePoint now, std::optional<TimePoint> min_listing_time = std::nullopt);
  [[nodiscard]] bool can_postpone_sample(TimePoint now) const {
    return has_fast_samples() && queue_.can_postpone_sample(now);
  }
  /// Takes a sample if the latest one is `max_age` old, or shows no capacity for `size`.
  void refresh_sample(TimePoint now, Duration max_age, const SendSize& size = {});

  /// Returns why datagrams of `size` and `lifetime` must not be sent now. Otherwise reserves their
  /// space until finish_send.
  [[nodiscard]] std::optional<ChannelDropReason> check_send(TimePoint now, EgressFlow& flow,
                                                            const SendSize& size, Duration lifetime,
                                                            bool is_notice = false);
  /// See EgressTracker.
  [[nodiscard]] std::optional<ChannelDropReason> check_notice(TimePoint now, EgressFlow& flow,
                                                              const SendSize& size, bool is_urgent);
  /// Directly precedes a send call.
  void prepare_send(TimePoint now, const EgressFlow& flow);
  /// Directly follows that call if it succeeded. Settles `deliveries` later.
  void handle_send(TimePoint send_time, EgressFlow& flow, const SendSize& size,
                   std::span<const Delivery> deliveries);
  /// These two surround the send of a notice. The second returns false if the socket dropped it, or
  /// if it may have and `type` is idempotent.
  void prepare_notice_send(TimePoint now, const EgressFlow& flow, RecordType type);
  [[nodiscard]] bool handle_notice_send(TimePoint send_time, EgressFlow& flow, RecordType type);
  void finish_send() { queue_.release_capacity(); }
  /// Settles the datagrams that the latest sample decides. Returns true if further samples are due.
  [[nodiscard]] bool settle_datagrams(TimePoint now);
  void remove_flow(const EgressFlow& flow);

  /// Returns true if a gap notice needs a checked send for each datagram of `size`, and the
  /// worker has time for them.
  [[nodiscard]] bool needs_single_sends(const EgressFlow& flow, const SendSize& size) const;
  [[nodiscard]] bool is_closed() const { return is_closed_; }
  [[nodiscard]] bool has_backlog() const { return !is_closed_ && queue_.get_delay() > 0s; }
  /// Returns when another socket last appeared on the address.
  [[nodiscard]] TimePoint get_join_time() const { return group_->get_join_time(); }
  [[nodiscard]] std::uint64_t get_backlog_version() const { return queue_.get_backlog_version(); }

 private:
  using Route = StalledMemberFilter::Route;

  /// Sets `route_` for the next send. Returns true if that may pass the stalled members of a group.
  [[nodiscard]] bool select_route(TimePoint now, EgressFlow& flow, Duration min_timeout,
                                  bool is_notice);
  /// Returns false if a stalled member has dropped the latest send.
  bool finish_trial(TimePoint now, EgressFlow& flow);
  [[nodiscard]] Duration get_min_stall_timeout(Duration lifetime) const {
    return std::max(lifetime * 2 / 3, 2 * inspector_.get_sample_interval());
  }
  /// Returns true if the socket may overflow, and the gap notices of `flow` must then name the
  /// datagrams that it dropped.
  [[nodiscard]] bool must_locate_overflow(const EgressFlow& flow) const {
    return flow.notices != nullptr && queue_.may_overflow();
  }
  /// Returns true if a datagram from `source` may enter another socket on the address.
  [[nodiscard]] bool may_share_address(const SocketAddress& source) const {
    return group_->has_several_members(source) || !group_->has_member(queue_.get_sample().cookie);
  }
  /// Returns true if a sample is the sum over several sockets, which happens without udp_diag.
  [[nodiscard]] bool has_summed_samples() const {
    return !queue_.get_sample().max_queue_size && !group_->has_member(queue_.get_sample().cookie);
  }
  /// Returns true if a sample takes less time than a waiting application needs to read.
  [[nodiscard]] bool has_fast_samples() const {
    return inspector_.get_sample_interval() == kMinSampleInterval;
  }
  [[nodiscard]] CheckPriority get_check_priority(TimePoint now, const EgressFlow& flow) const;
  [[nodiscard]] Duration get_diversion_listing_interval() const;
  [[nodiscard]] std::optional<std::size_t> read_queue_size(const EgressFlow& flow);
  [[nodiscard]] bool allow_diversion_listing(TimePoint send_time, const EgressFlow& flow);
  [[nodiscard]] Proof prove_queued(const EgressFlow& flow);
  [[nodiscard]] bool detect_diversion(TimePoint send_time, const EgressFlow& flow);
  [[nodiscard]] ArrivalEvidence collect_unchecked_evidence(TimePoint send_time,
                                                           const EgressFlow& flow,
                                                           std::optional<std::size_t> queue_size);
  [[nodiscard]] ArrivalEvidence collect_evidence(TimePoint send_time, EgressFlow& flow);
  void release_share(TimePoint now, const SentDatagram& datagram) const;
  void add_arrival(TimePoint now, SentDatagram datagram);
  void collect_arrivals(TimePoint now, TimePoint sample_time);
  void collect_reads();
  [[nodiscard]] Proof prove_receiver(TimePoint now, const SentDatagram& datagram) const;
  [[nodiscard]] Proof prove_no_diversion(TimePoint now, const SentDatagram& datagram) const;
  [[nodiscard]] Proof prove_no_discard(TimePoint now, const SentDatagram& datagram);

  // The addresses of one flow that reaches the socket.
  SocketAddress source_;
  SocketAddress destination_;
  SocketInspector& inspector_;
  FirewallMonitor& firewall_;
  LoopbackProbe& loopback_;
  ReceiverRegistry& receivers_;
  RateLimiter& second_lookup_limiter_;
  RateLimiter& diversion_listing_limiter_;
  ConsumerQueue queue_;
  std::shared_ptr<ReceiverGroup> group_;
  SocketChecks checks_;
  StalledMemberFilter member_filter_{inspector_};
  Route route_ = Route::unknown;
  bool is_closed_ = false;
  bool may_have_received_ = false;  ///< In any sample.
  bool is_send_checked_ = false;
  bool has_other_receiver_ = false;  ///< A lookup since prepare_send found an unlisted socket.
  std::optional<std::size_t> queue_size_before_send_;
  TimePoint check_time_ = kDistantPast;
  TimePoint diversion_check_time_ = kDistantPast;
  std::uint64_t prepared_version_ = 0;  ///< Of the backlog, at prepare_sample.
  std::uint64_t drained_size_ = 0;      ///< The sum of the queue's decreases between samples.
  TimePoint drop_time_ = kDistantPast;  ///< Of the latest sample in which the drop count grew.
  RingQueue<SentDatagram> unsampled_;   ///< No sample has followed their arrival.
  RingQueue<SentDatagram> unread_;      ///< The socket has not dropped them.
  RingQueue<SentDatagram> unproven_;    ///< Read in time, if they entered this socket.
};

}  // namespace mpdgram::daemon
