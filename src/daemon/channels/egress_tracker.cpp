#include "daemon/channels/egress_tracker.h"

#include <algorithm>

#include "base/prefetch.h"
#include "daemon/common/logging.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {

namespace {

/// The interval of timeouts and samples while nothing is sent.
constexpr Duration kCoarseInterval = 10ms;
constexpr Duration kLookupInterval = 1s;
/// A closed local port gets a datagram this often, because NAT may lead it to an unobserved socket.
constexpr Duration kClosedPortProbeInterval = 100ms;
/// How long an unobserved datagram waits for an ICMP error.
constexpr Duration kIcmpTimeout = 50ms;
/// The sample for is_ready may be this many sample intervals old, which bounds its cost.
constexpr int kReadinessAgeFactor = 20;
/// The socket of an application that polls is rarely empty, so a recent read counts too.
constexpr Duration kReadinessTimeout = 500ms;
/// For this long after a sign that sockets come and go, each send has a lookup.
constexpr Duration kReceiverChangeValidity = 1s;

/// Returns the key under which BacklogRegistry has the errors of all ports of `destination`.
SocketAddress get_host_address(const SocketAddress& destination) {
  return {destination.ip, 0, destination.family};
}

}  // namespace

/// A lookup for each send would take up to a fifth of a busy worker's time. Under load, the
/// listings and the reports of closed sockets show instead which sockets may have a datagram.
bool EgressTracker::can_omit_lookup(TimePoint now) const {
  return (!observers_.second_lookup_limiter.has_token(now, kLookupLimit) ||
          observers_.firewall.is_overloaded(now)) &&
         now >= std::max(receiver_change_time_, observers_.receivers.get_report_failure_time()) +
                    kReceiverChangeValidity;
}

bool EgressTracker::refresh_flow(TimePoint now, EgressFlow& flow, const SendSize& size) {
  const Duration interval = observers_.inspector->get_sample_interval();
  if (flow.socket) {
    flow.socket->refresh_sample(now, interval, size);
  }
  // Another socket may join the address, and close again, between two listings.
  const bool may_have_changed =
      flow.socket && observers_.inspector->poll_change_time(now) > flow.lookup_time;
  flow.is_lookup_omitted = may_have_changed && can_omit_lookup(now);
  flow.lookup_queue_size.reset();
  const bool is_lookup_due = flow.socket ? (may_have_changed && !flow.is_lookup_omitted) ||
                                               flow.socket->is_closed() ||
                                               flow.socket->get_join_time() > flow.lookup_time ||
                                               now >= flow.lookup_time + kLookupInterval
                                         : now < flow.error_time + kIcmpErrorValidity ||
                                               now >= flow.lookup_time + kClosedPortProbeInterval;
  if (is_lookup_due && look_up_socket(now, flow, interval)) {
    flow.socket->refresh_sample(now, interval, size);  // The socket may already be stalled.
  }
  return flow.socket || !flow.is_local || now >= flow.error_time + kClosedPortProbeInterval;
}

std::optional<ChannelDropReason> EgressTracker::check_send(TimePoint now, EgressFlow& flow,
                                                           const SendSize& size,
                                                           Duration lifetime) {
  if (!refresh_flow(now, flow, size)) {
    return ChannelDropReason::port_unreachable;
  }
  return flow.socket ? flow.socket->check_send(now, flow, size, lifetime) : std::nullopt;
}

void EgressTracker::prepare_send(TimePoint now, const EgressFlow& flow) {
  if (flow.socket) {
    flow.socket->prepare_send(now, flow);
  }
}

void EgressTracker::handle_send(TimePoint send_time, EgressFlow& flow, const SendSize& size,
                                std::span<const Delivery> deliveries) {
  const bool is_observed = flow.socket && flow.is_direct;
  if (flow.socket) {
    prefetch_object(flow.counters->forwarded);
    flow.socket->handle_send(send_time, flow, size, is_observed ? deliveries : deliveries.first(0));
    active_sockets_.insert(flow.socket);
  }
  for (const Delivery& delivery : deliveries) {
    delivery.receipt.mark_unknown();
    if (!is_observed) {
      unobserved_.push_back({delivery.receipt, &flow, send_time});
    }
  }
  const Duration timeout = flow.socket ? observers_.inspector->get_sample_interval() : kIcmpTimeout;
  next_timeout_ = std::min(next_timeout_, send_time + timeout);
}

void EgressTracker::finish_send(const EgressFlow& flow) {
  if (flow.socket) {
    flow.socket->finish_send();
  }
}

std::optional<ChannelDropReason> EgressTracker::check_notice(TimePoint now, EgressFlow& flow,
                                                             const SendSize& size, bool is_urgent) {
  if (flow.socket) {  // The notice could otherwise hide that the queue was emptied.
    flow.socket->refresh_sample(now,
                                observers_.inspector->get_sample_interval() - kMinSampleInterval);
  }
  if (!refresh_flow(now, flow, size)) {
    return ChannelDropReason::port_unreachable;
  }
  return flow.socket ? flow.socket->check_notice(now, flow, size, is_urgent) : std::nullopt;
}

void EgressTracker::handle_icmp_error(TimePoint now, EgressFlow& flow) {
  flow.error_time = now;
  backlogs_->add_error(now, flow.destination);
  // A host's rate limit covers all ports, so this error may suppress those of another port. The
  // loopback device has no limit.
  if (!flow.is_direct) {
    backlogs_->add_error(now, get_host_address(flow.destination));
  }
}

void EgressTracker::remove_flow(EgressFlow& flow) {
  for (const auto& socket : active_sockets_) {
    socket->remove_flow(flow);
  }
  detach_datagrams(unobserved_, flow);
}

bool EgressTracker::look_up_socket(TimePoint now, EgressFlow& flow, Duration max_age) {
  flow.lookup_time = now;
  flow.is_lookup_omitted = false;
  flow.lookup_backlog_version = flow.socket ? flow.socket->get_backlog_version() : 0;
  const auto sample =
      flow.is_local ? observers_.inspector->find_socket(flow.source, flow.destination, max_age)
                    : std::nullopt;
  if (!sample) {
    flow.socket = nullptr;
    flow.share = nullptr;
    return false;
  }
  auto& socket = sockets_[{sample->cookie, flow.destination}];
  if (!socket || socket->is_closed()) {
    socket = std::make_shared<ObservedSocket>(
        now, flow, *sample, backlogs_->find_or_create_backlog(sample->cookie), observers_);
  }
  if (flow.socket == socket) {
    flow.lookup_queue_size = sample->queue_size;
  } else {
    receiver_change_time_ = flow.socket ? now : receiver_change_time_;
    flow.socket = socket;
    flow.member_trial = {};
    flow.share = std::make_unique<ConsumerShare>(backlogs_->find_or_create_backlog(sample->cookie));
  }
  return true;
}

bool EgressTracker::is_ready(const SocketAddress& destination) const {
  if (!is_on_this_host(destination)) {
    return true;
  }
  const auto sample = observers_.inspector->find_socket(
      destination, destination, kReadinessAgeFactor * observers_.inspector->get_sample_interval());
  return sample && (sample->queue_size == 0 || backlogs_->get_catch_up_time(sample->cookie) >
                                                   io::read_host_time() - kReadinessTimeout);
}

void EgressTracker::sweep_sockets(TimePoint now) {
  sweep_time_ = now;
  std::erase_if(sockets_, [&](const auto& entry) {
    ObservedSocket& socket = *entry.second;
    if (socket.has_backlog()) {
      socket.take_sample(now);
    }
    // A stall outlasts the flows that detected it.
    return entry.second.use_count() == 1 && !socket.has_backlog();
  });
}

void EgressTracker::handle_timeout(TimePoint now, bool may_have_errors) {
  if (now >= sweep_time_ + kLookupInterval) {
    sweep_sockets(now);
  }
  if (now < next_timeout_) {
    return;
  }
  // Without udp_diag, a listing for each socket would leave the worker no time for datagrams.
  for (const auto& socket : active_sockets_) {
    socket->prepare_sample();
  }
  const TimePoint min_listing_time = io::read_host_time();
  absl::erase_if(active_sockets_, [&](const std::shared_ptr<ObservedSocket>& socket) {
    if (socket->can_postpone_sample(now)) {
      return false;
    }
    socket->take_sample(now, min_listing_time);
    return !socket->settle_datagrams(now);
  });
  const Duration timeout = may_have_errors ? kMaxStallTimeout : kIcmpTimeout;
  while (!unobserved_.empty() && now >= unobserved_.front().send_time + timeout) {
    if (may_have_errors) {
      unobserved_.pop_front().count_drop();
    } else {
      settle_unobserved(unobserved_.pop_front());
    }
  }
  const Duration interval = std::max(kCoarseInterval, observers_.inspector->get_sample_interval());
  next_timeout_ = active_sockets_.empty() && unobserved_.empty() ? kNever : now + interval;
}

void EgressTracker::settle_unobserved(const SentDatagram& datagram) {
  const EgressFlow* const flow = datagram.flow;
  if (flow != nullptr && flow->error_time >= datagram.send_time) {
    datagram.count_drop(ChannelDropReason::port_unreachable);
  } else if (flow == nullptr ||
             get_error_time(flow->destination) + kIcmpErrorValidity > datagram.send_time) {
    datagram.count_drop();
  } else if (flow->trusts_network) {
    if (get_error_time(get_host_address(flow->destination)) + kIcmpErrorValidity >
        datagram.send_time) {
      datagram.count_unobserved();
    } else {
      datagram.confirm_delivery();
    }
  } else {
    datagram.count_unobserved();
    if (!std::exchange(has_logged_unobserved_, true)) {
      log_message(LogLevel::warning,
                  "{} does not lead to a socket of this network namespace, so the outcome of "
                  "datagrams for it "
                  "is unknown; with trust_network=true they count as delivered",
                  to_string(flow->destination));
    }
  }
}

}  // namespace mpdgram::daemon
