#include "daemon/channels/observed_socket.h"

#include <algorithm>

#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

/// How long a read datagram waits for readings that exclude a discarded packet.
constexpr Duration kDiscardProofTimeout = 250ms;
/// Without udp_diag, a worker's listings for detect_diversion are this many sample intervals apart
/// on average, whatever the number of its applications.
constexpr int kDiversionCheckIntervalFactor = 2;
constexpr int kDiversionCheckBurstSize = 4;
/// A socket may borrow the listings of up to kMaxListingAdvance, in proportion to the time since
/// its latest one, up to kMaxListingWait. The same sockets would otherwise always come first.
constexpr Duration kMaxListingAdvance = 400ms;
constexpr Duration kMaxListingWait = 1s;
/// A check stands for the sends to its socket within at least this time.
constexpr Duration kMinCheckInterval = 10ms;
/// After this time without a sign that datagrams enter a socket, its check precedes others.
constexpr Duration kMaxCheckInterval = 50ms;

}  // namespace

ObservedSocket::ObservedSocket(TimePoint now, const EgressFlow& flow, const SocketSample& sample,
                               std::shared_ptr<ConsumerBacklog> backlog,
                               NetworkObservers& observers)
    : source_(flow.source),
      destination_(flow.destination),
      inspector_(*observers.inspector),
      firewall_(observers.firewall),
      loopback_(observers.loopback),
      receivers_(observers.receivers),
      second_lookup_limiter_(observers.second_lookup_limiter),
      diversion_listing_limiter_(observers.diversion_listing_limiter),
      queue_(now, sample, std::move(backlog)),
      group_(receivers_.find_or_create_group(destination_, sample.cookie)) {
  firewall_.update_history(destination_.family, io::read_host_time());
  take_sample(now);
}

void ObservedSocket::take_sample(TimePoint now, std::optional<TimePoint> min_listing_time) {
  TimePoint sample_time = io::read_host_time();
  auto lock = queue_.lock_backlog();
  Duration max_age{};
  // The listing must follow every worker's latest sample of the socket, and its latest send.
  if (min_listing_time && queue_.get_backlog_version() == prepared_version_) {
    max_age = sample_time - *min_listing_time;
    sample_time = *min_listing_time;
  }
  const auto sample = inspector_.find_socket(source_, destination_, max_age);
  const SocketSample& previous = queue_.get_sample();
  is_closed_ = is_closed_ || !sample || sample->cookie != previous.cookie;
  if (!is_closed_) {
    drop_time_ = sample->drop_count != previous.drop_count ? sample_time : drop_time_;
    drained_size_ += previous.queue_size - std::min(previous.queue_size, sample->queue_size);
    may_have_received_ |= sample->may_have_received;
    if (sample->queue_size > previous.queue_size) {
      checks_.add_growth(sample_time);
    }
    queue_.handle_sample(now, *sample);
  }
  lock.unlock();
  if (sample && sample->queue_size == 0 && has_fast_samples()) {
    group_->handle_empty_queue(sample_time - loopback_.measure_delay(sample_time),
                               io::read_host_time(), sample->cookie);
  }
  receivers_.update_groups(now);
  if (has_summed_samples() && group_->drains_at_intervals()) {
    queue_.clear_lag();
  }
  collect_arrivals(now, sample_time);
  collect_reads();
}

void ObservedSocket::add_arrival(TimePoint now, SentDatagram datagram) {
  if (datagram.avoids_stalled_members) {
    // The sum of the group never drains, so only ReceiverGroup can prove the read.
    release_share(now, datagram);
    datagram.read_time = now;
    unproven_.push_back(std::move(datagram));
    return;
  }
  datagram.end_offset = queue_.get_write_offset();
  datagram.drain_offset = drained_size_ + queue_.get_sample().queue_size;
  unread_.push_back(std::move(datagram));
}

/// Sorts the datagrams that the latest sample includes by whether the socket may have dropped them.
void ObservedSocket::collect_arrivals(TimePoint now, TimePoint sample_time) {
  const Duration delay = loopback_.measure_delay(sample_time);
  while (!unsampled_.empty() && unsampled_.front().send_time + delay <= sample_time) {
    SentDatagram datagram = unsampled_.pop_front();
    if (!is_closed_ && (drop_time_ < datagram.send_time ||
                        firewall_.excludes_overflow(destination_.family, datagram.send_time,
                                                    datagram.send_time + delay))) {
      add_arrival(now, std::move(datagram));
      continue;
    }
    release_share(now, datagram);
    datagram.count_drop();
    if (!is_closed_ && datagram.flow != nullptr && datagram.flow->notices != nullptr) {
      datagram.flow->notices->add_notice({RecordType::gap, 1, datagram.epoch, datagram.sequence});
    }
  }
}

void ObservedSocket::refresh_sample(TimePoint now, Duration max_age, const SendSize& size) {
  if (!is_closed_ && ((now >= queue_.get_sample_time() + max_age && !can_postpone_sample(now)) ||
                      !queue_.has_capacity(size))) {
    take_sample(now);
  }
}

bool ObservedSocket::select_route(TimePoint now, EgressFlow& flow, Duration min_timeout,
                                  bool is_notice) {
  route_ = Route::unknown;
  if (has_summed_samples()) {
    // The sample is the sum of a group, in which the reads of one member can hide another's stall.
    const Duration timeout = std::max(min_timeout, queue_.get_stall_timeout()) *
                             (queue_.is_stalled(min_timeout) ? 1 : 2);
    const auto cookies = group_->list_stalled_members(flow.source, timeout);
    // With RPS, a stalled member may drop a notice after the end of its trial.
    if (!is_notice || loopback_.measure_delay(now) == 0s ||
        std::ranges::includes(flow.member_trial.avoided_cookies, cookies)) {
      route_ = member_filter_.find_route(now, flow, cookies);
    }
  }
  return route_ == Route::on_trial || route_ == Route::avoids_members;
}

bool ObservedSocket::finish_trial(TimePoint now, EgressFlow& flow) {
  using TrialResult = StalledMemberFilter::TrialResult;
  if (route_ != Route::on_trial) {
    return true;
  }
  const TrialResult result = member_filter_.finish_trial(now, flow, loopback_.measure_delay(now));
  route_ = result == TrialResult::avoided ? Route::avoids_members : Route::reaches_member;
  return result != TrialResult::dropped;
}

std::optional<ChannelDropReason> ObservedSocket::check_send(TimePoint now, EgressFlow& flow,
                                                            const SendSize& size, Duration lifetime,
                                                            bool is_notice) {
  const Duration min_timeout = get_min_stall_timeout(lifetime);
  const bool passes_stall = select_route(now, flow, min_timeout, is_notice);
  if (route_ == Route::reaches_member) {
    return ChannelDropReason::application_stalled;
  }
  // A sum does not show the read intervals of the members, since none of their reads drains it.
  const Duration timeout = has_summed_samples()
                               ? std::max(min_timeout, group_->get_stall_timeout(flow.source))
                               : min_timeout;
  if (const auto reason =
          passes_stall ? std::nullopt : flow.share->check_send(now, queue_, timeout)) {
    return reason;
  }
  return queue_.reserve_capacity(size) ? std::nullopt
                                       : std::optional{ChannelDropReason::application_overflow};
}

std::optional<ChannelDropReason> ObservedSocket::check_notice(TimePoint now, EgressFlow& flow,
                                                              const SendSize& size,
                                                              bool is_urgent) {
  if (select_route(now, flow, get_min_stall_timeout(kDefaultLifetime), true) &&
      queue_.reserve_capacity(size)) {
    return std::nullopt;
  }
  if (queue_.may_be_full() ||
      (is_urgent ? !queue_.reserve_capacity(size) : queue_.is_nearly_full())) {
    return ChannelDropReason::application_overflow;
  }
  return is_urgent ? std::nullopt : check_send(now, flow, size, kDefaultLifetime, true);
}

CheckPriority ObservedSocket::get_check_priority(TimePoint now, const EgressFlow& flow) const {
  if (now > check_time_ + kMaxCheckInterval &&
      checks_.get_entry_time(now, kMaxCheckInterval) < now) {
    return CheckPriority::highest;
  }
  if (!must_locate_overflow(flow)) {
    return CheckPriority::normal;
  }
  return queue_.may_be_full() || queue_.is_nearly_full() ? CheckPriority::highest
                                                         : CheckPriority::high;
}

bool ObservedSocket::needs_single_sends(const EgressFlow& flow, const SendSize& size) const {
  if (!must_locate_overflow(flow)) {
    return false;
  }
  const TimePoint now = io::read_host_time();
  const CheckPriority priority =
      queue_.may_be_full(size) ? CheckPriority::highest : get_check_priority(now, flow);
  return firewall_.has_checks(now, priority, size.datagram_count);
}

void ObservedSocket::prepare_send(TimePoint now, const EgressFlow& flow) {
  has_other_receiver_ = false;
  // A single failure is usually that of another packet, so it is checked again at once.
  is_send_checked_ = flow.failed_check_count == 1 ||
                     firewall_.allow_check(now, destination_.family, get_check_priority(now, flow));
  if (is_send_checked_) {
    firewall_.start_check(destination_.family);
    queue_size_before_send_ = read_queue_size(flow);
    check_time_ = now;
  } else {
    // Another worker may have finished a send since the lookup.
    const bool is_current = flow.lookup_queue_size && has_fast_samples() &&
                            flow.lookup_backlog_version == queue_.get_backlog_version();
    queue_size_before_send_ = is_current ? flow.lookup_queue_size : std::nullopt;
  }
  queue_.prepare_send(is_send_checked_ ? queue_size_before_send_ : std::nullopt);
}

void ObservedSocket::prepare_notice_send(TimePoint now, const EgressFlow& flow, RecordType type) {
  // If the sample shows space in the buffer, no later one proves the drop of the notice. A reading
  // would only give another sender time to fill that space.
  is_send_checked_ = must_locate_overflow(flow) &&
                     (is_idempotent(type) || !queue_.get_sample().max_queue_size) &&
                     firewall_.allow_check(now, destination_.family, get_check_priority(now, flow));
  if (is_send_checked_) {
    firewall_.read_counters(destination_.family);
  }
}

bool ObservedSocket::handle_notice_send(TimePoint send_time, EgressFlow& flow, RecordType type) {
  if (!is_send_checked_ || route_ == Route::on_trial) {
    return finish_trial(send_time, flow);
  }
  firewall_.read_counters(destination_.family);
  if (firewall_.excludes_overflow(destination_.family, send_time, send_time)) {
    return true;
  }
  const std::size_t previous_size = queue_.get_sample().queue_size;
  queue_.release_capacity();  // The sample would otherwise attribute the notice to another sender.
  take_sample(io::read_host_time());
  const bool excludes_entry =
      queue_.is_sole_sender() ||
      (previous_size > 0 && queue_.get_sample().queue_size == previous_size);
  return drop_time_ < send_time || !(is_idempotent(type) || excludes_entry);
}

void ObservedSocket::handle_send(TimePoint send_time, EgressFlow& flow, const SendSize& size,
                                 std::span<const Delivery> deliveries) {
  const ArrivalEvidence evidence = collect_evidence(send_time, flow);
  if (evidence.kind >= ArrivalEvidence::Kind::predicted) {
    finish_trial(send_time, flow);
  }
  const bool is_lookup_omitted = flow.is_lookup_omitted && !is_send_checked_;
  queue_.handle_send(size, evidence.kind >= ArrivalEvidence::Kind::predicted &&
                               !is_lookup_omitted && !may_share_address(flow.source));
  const TimePoint entry_time = checks_.get_entry_time(
      send_time, std::max(kMinCheckInterval, get_diversion_listing_interval()));
  for (const Delivery& delivery : deliveries) {
    flow.share->add_datagram(delivery.payload.size());
    unsampled_.push_back({delivery.receipt, &flow, send_time, delivery.payload.size(), evidence,
                          delivery.epoch, delivery.sequence, is_lookup_omitted,
                          route_ == Route::avoids_members, entry_time});
  }
}

std::optional<std::size_t> ObservedSocket::read_queue_size(const EgressFlow& flow) {
  const auto sample =
      has_fast_samples() ? inspector_.find_socket(flow.source, destination_, {}) : std::nullopt;
  if (sample && sample->cookie == queue_.get_sample().cookie) {
    return sample->queue_size;
  }
  has_other_receiver_ |= sample && !group_->has_member(sample->cookie);
  return std::nullopt;
}

Duration ObservedSocket::get_diversion_listing_interval() const {
  return has_fast_samples() ? receivers_.get_listing_interval()
                            : kDiversionCheckIntervalFactor * inspector_.get_sample_interval();
}

/// Returns true if a listing may follow the send. The repetition of a failed check has tokens in
/// reserve.
bool ObservedSocket::allow_diversion_listing(TimePoint send_time, const EgressFlow& flow) {
  const Duration interval = get_diversion_listing_interval();
  const bool is_repetition = flow.failed_check_count == 1;
  const Duration wait =
      is_repetition ? std::max(kMaxListingWait, interval) : send_time - diversion_check_time_;
  const auto borrowed_count = static_cast<int>(kMaxListingAdvance / interval *
                                               std::min(wait, kMaxListingWait) / kMaxListingWait);
  const RateLimit limit{
      .events_per_second = std::max(1, static_cast<int>(1s / interval)),
      .burst_size = (is_repetition ? 2 : 1) * kDiversionCheckBurstSize + borrowed_count};
  if (wait < interval || !diversion_listing_limiter_.take_token(send_time, limit)) {
    return false;
  }
  diversion_check_time_ = send_time;
  return true;
}

/// Proves that a queue on the address has grown by the latest send. The proof fails if none can
/// hold the datagram.
Proof ObservedSocket::prove_queued(const EgressFlow& flow) {
  const auto sample = inspector_.find_socket(flow.source, destination_, {});
  if (!sample || sample->drop_count != queue_.get_sample().drop_count) {
    return Proof::pending;
  }
  if (!may_share_address(flow.source)) {
    return sample->queue_size > queue_size_before_send_.value_or(0) ? Proof::complete
                                                                    : Proof::failed;
  }
  // A lookup ignores the steering program of a group, so any member may have the datagram.
  auto members = inspector_.list_sockets({destination_.port, destination_.port});
  if (!members) {
    return Proof::pending;
  }
  std::erase_if(*members, [&](const ListedSocket& member) {
    const std::size_t previous_size =
        member.sample.cookie == sample->cookie ? queue_size_before_send_.value_or(0) : 0;
    return member.sample.queue_size <= previous_size || !member.accepts_source(flow.source) ||
           !member.accepts_destination(destination_);
  });
  if (members->empty()) {
    return Proof::failed;
  }
  const auto has_changed = [&](const ListedSocket& member) {
    return !group_->has_queue_size(member.sample);
  };
  return std::ranges::any_of(*members, has_changed) ? Proof::complete : Proof::pending;
}

/// Returns true if the latest send has entered no socket on the address: no queue has grown,
/// although no socket was read. A rule in `prerouting` or `input` can select another socket or a
/// closed port, which neither the frame nor the count of discarded packets shows.
bool ObservedSocket::detect_diversion(TimePoint send_time, const EgressFlow& flow) {
  const bool is_shared = may_share_address(flow.source);
  // Without a reading before the send, only an empty queue shows a diversion.
  if (firewall_.has_reads_since_check(destination_.family) ||
      (!is_shared && !queue_size_before_send_ && queue_.get_sample().queue_size > 0) ||
      ((is_shared || !queue_size_before_send_) && !allow_diversion_listing(send_time, flow))) {
    return false;
  }
  const Proof proof = prove_queued(flow);
  if (proof == Proof::complete) {
    checks_.add_growth(send_time);
    return false;
  }
  // A receive call frees the datagram's memory shortly before it counts the read.
  firewall_.read_counters(destination_.family);
  firewall_.read_counters(destination_.family);
  return proof == Proof::failed && !firewall_.has_reads_since_check(destination_.family) &&
         loopback_.measure_delay(send_time, true) == 0s;
}

/// `queue_size` is from a lookup after the send.
ArrivalEvidence ObservedSocket::collect_unchecked_evidence(TimePoint send_time,
                                                           const EgressFlow& flow,
                                                           std::optional<std::size_t> queue_size) {
  using Kind = ArrivalEvidence::Kind;
  const ArrivalEvidence prediction{flow.failed_check_count == 0 && checks_.predicts_arrival()
                                       ? Kind::predicted
                                       : Kind::doubtful};
  if (!queue_size || !queue_size_before_send_ || loopback_.measure_delay(send_time) > 0s) {
    return prediction;
  }
  if (queue_size > queue_size_before_send_) {
    return queue_.is_sole_sender() ? ArrivalEvidence{Kind::queued} : prediction;
  }
  // Until a socket is read, the readings of the latest check also precede this send.
  const AddressFamily family = destination_.family;
  if (firewall_.has_reads_since_check(family) || checks_.has_missing_send(send_time)) {
    return prediction;
  }
  firewall_.read_counters(family);
  return detect_diversion(send_time, flow) ? ArrivalEvidence{Kind::diverted} : prediction;
}

ArrivalEvidence ObservedSocket::collect_evidence(TimePoint send_time, EgressFlow& flow) {
  using Kind = ArrivalEvidence::Kind;
  if (!flow.is_direct) {
    return {Kind::missing};
  }
  // A socket may have bound the address since the lookup that preceded the send.
  const auto queue_size =
      is_send_checked_ || (!flow.is_lookup_omitted &&
                           second_lookup_limiter_.take_token(send_time, kLookupLimit))
          ? read_queue_size(flow)
          : std::nullopt;
  if (has_other_receiver_) {
    return {Kind::diverted};
  }
  const bool has_grown = queue_size_before_send_ && queue_size > queue_size_before_send_;
  if (has_grown) {
    checks_.add_growth(send_time);
  }
  if (!is_send_checked_) {
    return collect_unchecked_evidence(send_time, flow, queue_size);
  }
  // Unlike the counters, this proof also holds while the firewall discards a flood.
  const bool is_queued = has_grown && queue_.is_sole_sender();
  ArrivalEvidence evidence = is_queued ? ArrivalEvidence{Kind::queued}
                                       : firewall_.finish_check(destination_.family, send_time);
  if (!has_grown && evidence.kind == Kind::proven && detect_diversion(send_time, flow)) {
    evidence.kind = Kind::diverted;
  } else if (firewall_.has_reads_since_check(destination_.family)) {
    checks_.add_read(send_time);
  }
  // The counters may not include the datagram yet, so they only suggest its fate.
  const bool is_deferred =
      !is_queued && loopback_.measure_delay(send_time, evidence.kind == Kind::missing) > 0s;
  if (is_deferred && evidence.kind == Kind::missing) {
    evidence.kind = Kind::doubtful;
  }
  checks_.add_result(send_time, evidence.kind);
  flow.failed_check_count = evidence.kind >= Kind::proven ? 0 : flow.failed_check_count + 1;
  return is_deferred ? ArrivalEvidence{std::min(evidence.kind, Kind::predicted)} : evidence;
}

void ObservedSocket::release_share(TimePoint now, const SentDatagram& datagram) const {
  if (datagram.flow != nullptr && datagram.flow->socket.get() == this) {
    datagram.flow->share->remove_datagram(queue_, datagram.payload_size, now - datagram.send_time);
  }
}

/// Removes the datagrams that the application has read, or that it has left unread for too long.
void ObservedSocket::collect_reads() {
  // The daemon may have paused before the sample, so only a later time bounds that of a read.
  const TimePoint now = io::read_host_time();
  while (!unread_.empty()) {
    const bool is_read = unread_.front().end_offset <= queue_.get_read_offset();
    const bool is_late = now >= unread_.front().send_time + kMaxStallTimeout;
    if (!is_read && !is_late && !is_closed_) {
      return;
    }
    release_share(now, unread_.front());
    if (is_read && !is_late) {
      unread_.front().read_time = now;
      unproven_.push_back(unread_.pop_front());
    } else {
      unread_.pop_front().count_drop();
    }
  }
}

/// Proves that no other socket got `datagram` without reading it.
Proof ObservedSocket::prove_receiver(TimePoint now, const SentDatagram& datagram) const {
  using Kind = ArrivalEvidence::Kind;
  // A lookup ignores the steering program of a group, so it may name a member that never receives.
  const bool has_receiver = may_have_received_ || (may_share_address(source_) &&
                                                   group_->may_have_received(datagram.send_time));
  if (!has_receiver || datagram.evidence.kind == Kind::diverted ||
      (datagram.evidence.kind != Kind::queued && checks_.has_diverted_sends(datagram.send_time))) {
    return Proof::failed;
  }
  const EgressFlow* const flow = datagram.flow;
  // An ICMP error shows that the sampled socket may not have been the receiver.
  if (flow != nullptr ? flow->error_time >= datagram.send_time
                      : group_->has_several_members(source_)) {
    return Proof::failed;
  }
  return group_->prove_others_drained(
      queue_.get_sample().cookie, flow != nullptr ? flow->source : source_, datagram.send_time,
      datagram.avoids_stalled_members ? loopback_.measure_delay(now) : Duration{});
}

/// Proves that neither a rule nor a socket that no listing has shown took `datagram`.
Proof ObservedSocket::prove_no_diversion(TimePoint now, const SentDatagram& datagram) const {
  if (datagram.evidence.kind == ArrivalEvidence::Kind::queued) {
    return Proof::complete;
  }
  if (group_->get_closure_time() >= datagram.send_time) {
    return Proof::failed;
  }
  return std::min(checks_.prove_no_diversion(now, datagram.send_time, datagram.entry_time),
                  datagram.is_lookup_omitted ? receivers_.prove_sockets_known(datagram.send_time)
                                             : Proof::complete);
}

/// Proves that the firewall has not discarded `datagram`. Unless the queue was seen to drain, it
/// must not have discarded a later one either, which ConsumerQueue would have taken for a read.
Proof ObservedSocket::prove_no_discard(TimePoint now, const SentDatagram& datagram) {
  const TimePoint send_time = datagram.send_time;
  const bool is_proven = datagram.evidence.kind >= ArrivalEvidence::Kind::proven;
  const Proof lack_of_proof =
      now < datagram.read_time + kDiscardProofTimeout ? Proof::pending : Proof::failed;
  // A packet in flight during the readings before a send can hide its discard. So the counters
  // prove nothing while other sends to the socket are being discarded.
  const DiscardHistory& history = firewall_.get_history(destination_.family);
  const bool has_missing_send =
      checks_.has_missing_send(send_time) && !(is_proven && checks_.has_recovered(send_time));
  const bool has_discarded_sends =
      has_missing_send || (checks_.has_failing_checks(send_time) && history.has_recent_discards());
  // The missing send may only have been late, which further probes can still show.
  if (datagram.evidence.kind != ArrivalEvidence::Kind::queued && has_discarded_sends &&
      loopback_.measure_delay(now, has_missing_send) == 0s) {
    return lack_of_proof;
  }
  const bool has_drained =
      drained_size_ >= datagram.drain_offset && io::read_host_time() < send_time + kMaxStallTimeout;
  if (is_proven && has_drained) {
    return Proof::complete;
  }
  if (checks_.has_diverted_sends(send_time)) {
    return lack_of_proof;
  }
  const TimePoint end_time =
      has_drained ? send_time + loopback_.measure_delay(now) : datagram.read_time;
  if (!history.excludes_discards(send_time, end_time)) {
    firewall_.update_history(destination_.family, std::max(now, end_time));
  }
  return history.excludes_discards(send_time, end_time) ? Proof::complete : lack_of_proof;
}

bool ObservedSocket::settle_datagrams(TimePoint now) {
  for (; !unproven_.empty(); unproven_.pop_front()) {
    const SentDatagram& datagram = unproven_.front();
    const Proof receiver_proof = prove_receiver(now, datagram);
    const Proof proof = std::min(
        {receiver_proof, prove_no_diversion(now, datagram), prove_no_discard(now, datagram)});
    if (proof == Proof::complete) {
      datagram.confirm_delivery();
    } else if (proof == Proof::pending && now <= datagram.send_time + kMaxStallTimeout) {
      return true;
    } else if (receiver_proof == Proof::complete && checks_.has_proven_send(datagram.send_time) &&
               (datagram.evidence.kind == ArrivalEvidence::Kind::proven ||
                !checks_.has_missing_send(datagram.send_time))) {
      datagram.count_unobserved();  // A port scan must not make robots leave the gateway.
    } else {
      datagram.count_drop();
    }
  }
  return !unsampled_.empty() || !unread_.empty() ||
         (has_backlog() && queue_.get_delay() <= kMaxLifetime);
}

void ObservedSocket::remove_flow(const EgressFlow& flow) {
  detach_datagrams(unsampled_, flow);
  detach_datagrams(unread_, flow);
  detach_datagrams(unproven_, flow);
}

}  // namespace mpdgram::daemon
