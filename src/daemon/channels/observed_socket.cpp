#include "daemon/channels/observed_socket.h"

#include <algorithm>

#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

/// A listing walks the kernel's whole table of sockets.
constexpr Duration kListingInterval = 10ms;

}  // namespace

ObservedSocket::ObservedSocket(TimePoint now, const EgressFlow& flow, const SocketSample& sample,
                               std::shared_ptr<ConsumerBacklog> backlog, SocketInspector& inspector,
                               FirewallMonitor& firewall)
    : source_(flow.source),
      destination_(flow.destination),
      inspector_(inspector),
      firewall_(firewall),
      queue_(now, sample, std::move(backlog)) {
  take_sample(now);
}

void ObservedSocket::take_sample(TimePoint now) {
  auto lock = queue_.lock_backlog();
  const auto sample = inspector_.find_socket(source_, destination_, {});
  const SocketSample& previous = queue_.get_sample();
  is_closed_ = is_closed_ || !sample || sample->cookie != previous.cookie;
  const bool is_lossless = !is_closed_ && sample->drop_count == previous.drop_count;
  if (!is_closed_) {
    queue_.handle_sample(now, *sample);
  }
  lock.unlock();
  if (now >= group_.get_update_time() + kListingInterval) {
    if (const auto sockets = inspector_.list_sockets(destination_)) {
      group_.update_members(now, *sockets);
    }
  }
  for (SentDatagram& datagram : unsampled_) {
    if (is_lossless) {
      datagram.end_offset = queue_.get_write_offset();
      unread_.push_back(std::move(datagram));
      continue;
    }
    release_share(now, datagram);
    datagram.count_drop();
    if (!is_closed_ && datagram.flow != nullptr && datagram.flow->notices != nullptr) {
      datagram.flow->notices->add_notice({RecordType::gap, 1, datagram.epoch, datagram.sequence});
    }
  }
  unsampled_.clear();
  collect_reads();
}

void ObservedSocket::refresh_sample(TimePoint now, Duration max_age, const SendSize& size) {
  if (!is_closed_ && (now >= queue_.get_sample_time() + max_age || !queue_.has_capacity(size))) {
    take_sample(now);
  }
}

std::optional<ChannelDropReason> ObservedSocket::check_send(TimePoint now, EgressFlow& flow,
                                                            const SendSize& size,
                                                            Duration lifetime) {
  const Duration min_timeout = std::max(lifetime * 2 / 3, 2 * inspector_.get_sample_interval());
  if (const auto reason = flow.share->check_send(now, queue_, min_timeout)) {
    return reason;
  }
  return queue_.reserve_capacity(size) ? std::nullopt
                                       : std::optional{ChannelDropReason::application_overflow};
}

std::optional<ChannelDropReason> ObservedSocket::check_notice(TimePoint now, EgressFlow& flow,
                                                              const SendSize& size,
                                                              bool is_urgent) {
  if (queue_.may_be_full() ||
      (is_urgent ? !queue_.reserve_capacity(size) : queue_.is_nearly_full())) {
    return ChannelDropReason::application_overflow;
  }
  return is_urgent ? std::nullopt : check_send(now, flow, size, kDefaultLifetime);
}

bool ObservedSocket::prepare_send(TimePoint now, const EgressFlow& flow) {
  is_send_checked_ = checks_.select_send(now, flow.checks);
  if (is_send_checked_) {
    firewall_.update_counters(destination_.family);
    queue_size_before_send_ = read_queue_size();
  }
  queue_.prepare_send();
  return is_send_checked_;
}

void ObservedSocket::handle_send(TimePoint send_time, EgressFlow& flow, const SendSize& size,
                                 std::span<const Delivery> deliveries) {
  const ArrivalEvidence evidence = collect_evidence(send_time, flow);
  queue_.handle_send(
      size, evidence.kind >= ArrivalEvidence::Kind::predicted && !group_.has_several_members());
  for (const Delivery& delivery : deliveries) {
    flow.share->add_datagram(delivery.payload.size());
    unsampled_.push_back({delivery.receipt, &flow, send_time, delivery.payload.size(), evidence,
                          delivery.epoch, delivery.sequence});
  }
}

/// Returns nothing if a sample takes longer than a waiting application needs to read.
std::optional<std::size_t> ObservedSocket::read_queue_size() {
  const auto sample = inspector_.get_sample_interval() == kMinSampleInterval
                          ? inspector_.find_socket(source_, destination_, {})
                          : std::nullopt;
  return sample ? std::optional{sample->queue_size} : std::nullopt;
}

ArrivalEvidence ObservedSocket::collect_evidence(TimePoint send_time, EgressFlow& flow) {
  using Kind = ArrivalEvidence::Kind;
  ArrivalEvidence evidence{checks_.predicts_arrival(flow.checks) ? Kind::predicted : Kind::doubtful,
                           firewall_.get_discarded_count(destination_.family)};
  if (!flow.is_direct) {
    evidence.kind = Kind::missing;
  } else if (is_send_checked_) {
    // Unlike the counters, this proof also holds while the firewall discards a flood.
    const bool has_grown = queue_size_before_send_ && read_queue_size() > queue_size_before_send_ &&
                           queue_.is_sole_sender();
    evidence.kind = has_grown ? Kind::proven : firewall_.update_counters(destination_.family);
  }
  if (is_send_checked_) {
    checks_.add_result(send_time, flow.checks, evidence.kind == Kind::proven);
  }
  return evidence;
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
      unproven_.push_back(unread_.pop_front());
    } else {
      unread_.pop_front().count_drop();
    }
  }
}

Proof ObservedSocket::prove_delivery(TimePoint now, const SentDatagram& datagram) {
  const EgressFlow* const flow = datagram.flow;
  // An ICMP error shows that the sampled socket may not have been the receiver.
  if (flow != nullptr ? flow->error_time >= datagram.send_time : group_.has_several_members()) {
    return Proof::failed;
  }
  return std::min(
      group_.prove_others_drained(queue_.get_sample().cookie,
                                  flow != nullptr ? flow->source : source_, datagram.send_time),
      firewall_.prove_arrival(now, datagram.send_time, destination_.family, datagram.evidence,
                              checks_));
}

bool ObservedSocket::settle_datagrams(TimePoint now) {
  while (!unproven_.empty()) {
    const Proof proof = prove_delivery(now, unproven_.front());
    if (proof == Proof::complete) {
      unproven_.pop_front().confirm_delivery();
    } else if (proof == Proof::failed || now > unproven_.front().send_time + kMaxStallTimeout) {
      unproven_.pop_front().count_drop();
    } else {
      return true;
    }
  }
  return !unread_.empty() || (has_backlog() && queue_.get_delay() <= kMaxLifetime);
}

void ObservedSocket::remove_flow(const EgressFlow& flow) {
  detach_datagrams(unsampled_, flow);
  detach_datagrams(unread_, flow);
  detach_datagrams(unproven_, flow);
}

}  // namespace mpdgram::daemon
