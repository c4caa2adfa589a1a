#include "daemon/channels/egress_tracker.h"

#include <algorithm>

#include "base/address_checks.h"
#include "base/prefetch.h"
#include "daemon/common/logging.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::daemon {

struct ObservedSocket {
  // The addresses of one flow that reaches the socket.
  SocketAddress source;
  SocketAddress destination;
  ConsumerQueue queue;
  std::vector<EgressTracker::SentDatagram> unsampled;  ///< Sent since the latest sample.
  RingQueue<EgressTracker::SentDatagram> unread;       ///< Known to have entered the socket.
  bool is_closed = false;
  bool is_active = false;
};

namespace {

/// The interval of timeouts and samples while nothing is sent.
constexpr Duration kCoarseInterval = 10ms;
constexpr Duration kLookupInterval = 1s;
/// A closed local port gets a datagram this often, because NAT may lead it to an unobserved socket.
constexpr Duration kClosedPortProbeInterval = 100ms;
/// How long an unobserved datagram waits for an ICMP error.
constexpr Duration kIcmpTimeout = 50ms;
/// Hosts limit their ICMP errors to one per second, and a failed ARP resolution takes 3 s.
constexpr Duration kIcmpErrorValidity = 4s;
/// The sample for is_ready may be this many sample intervals old, which bounds its cost.
constexpr int kReadinessAgeFactor = 20;

void confirm_sent(const EgressTracker::SentDatagram& datagram) {
  datagram.receipt.confirm();
  if (datagram.flow != nullptr) {
    ++datagram.flow->counters->forwarded;
  }
}

void abandon_sent(const EgressTracker::SentDatagram& datagram) {
  datagram.receipt.mark_unknown();
  if (datagram.flow != nullptr) {
    datagram.flow->counters->count_drops(ChannelDropReason::unconfirmed);
  }
}

/// Settles the datagrams that the application has read, or that it has left unread for too long.
void settle_unread(TimePoint now, ObservedSocket& socket) {
  while (!socket.unread.empty()) {
    const EgressTracker::SentDatagram& datagram = socket.unread.front();
    const bool is_read = datagram.end_offset <= socket.queue.get_read_offset();
    if (!is_read && !socket.is_closed && now < datagram.send_time + kMaxStallTimeout) {
      return;
    }
    // An ICMP error shows that the sampled socket may not have been the receiver.
    if (is_read && (datagram.flow == nullptr || datagram.flow->error_time < datagram.send_time)) {
      confirm_sent(datagram);
    } else {
      abandon_sent(datagram);
    }
    socket.unread.pop_front();
  }
}

bool has_backlog(const ObservedSocket& socket) {
  return !socket.is_closed && socket.queue.get_delay() > 0s;
}

bool is_on_this_host(const SocketAddress& address) {
  // With net.ipv4.ip_nonlocal_bind, only connect fails for another host's address.
  return io::is_loopback(address) ||
         io::UdpSocket::open({.local_address = {address.ip, 0, address.family}})
             .and_then([&](io::UdpSocket socket) { return socket.connect(address); })
             .has_value();
}

}  // namespace

EgressFlow make_egress_flow(SocketAddress source, const SocketAddress& destination,
                            ChannelCounters& counters) {
  if (is_wildcard(source)) {
    const bool is_ipv4_loopback =
        destination.family == AddressFamily::ipv4 && io::is_loopback(destination);
    source.ip = is_ipv4_loopback ? decltype(source.ip){127, 0, 0, 1} : destination.ip;
  }
  return {source, destination, is_on_this_host(destination), &counters};
}

std::optional<ChannelDropReason> EgressTracker::check_send(TimePoint now, EgressFlow& flow,
                                                           const SendSize& size,
                                                           Duration lifetime) {
  const Duration interval = inspector_->get_sample_interval();
  const auto refresh_sample = [&] {
    if (ObservedSocket* socket = flow.socket.get();
        socket != nullptr && !socket->is_closed &&
        (now >= socket->queue.get_sample_time() + interval || !socket->queue.has_capacity(size))) {
      sample_socket(now, *socket);
    }
  };
  refresh_sample();
  const bool is_lookup_due =
      flow.socket ? flow.socket->is_closed || now >= flow.lookup_time + kLookupInterval
                  : now < flow.error_time + kIcmpErrorValidity ||
                        now >= flow.lookup_time + kClosedPortProbeInterval;
  if (is_lookup_due && look_up_socket(now, flow, interval)) {
    refresh_sample();  // The socket may already be stalled.
  }
  if (!flow.socket) {
    const bool is_refused = flow.is_local && now < flow.error_time + kClosedPortProbeInterval;
    return is_refused ? std::optional{ChannelDropReason::port_unreachable} : std::nullopt;
  }
  ConsumerQueue& queue = flow.socket->queue;
  queue.prepare_send();
  if (queue.is_stalled(std::max(lifetime * 2 / 3, 2 * interval))) {
    return ChannelDropReason::application_stalled;
  }
  return queue.has_capacity(size) ? std::nullopt
                                  : std::optional{ChannelDropReason::application_overflow};
}

void EgressTracker::handle_send(TimePoint send_time, EgressFlow& flow, const SendSize& size,
                                std::span<const Delivery> deliveries) {
  if (!flow.socket) {
    for (const Delivery& delivery : deliveries) {
      unobserved_.push_back({delivery.receipt, &flow, send_time});
    }
    next_timeout_ = std::min(next_timeout_, send_time + kIcmpTimeout);
    return;
  }
  prefetch_object(flow.counters->forwarded);
  flow.socket->queue.handle_send(size);
  for (const Delivery& delivery : deliveries) {
    flow.socket->unsampled.push_back({delivery.receipt, &flow, send_time});
  }
  if (!std::exchange(flow.socket->is_active, true)) {
    active_sockets_.push_back(flow.socket);
  }
  next_timeout_ = std::min(next_timeout_, send_time + inspector_->get_sample_interval());
}

void EgressTracker::prepare_notice(TimePoint now, const EgressFlow& flow) {
  const Duration min_interval = inspector_->get_sample_interval() - kMinSampleInterval;
  if (flow.socket && !flow.socket->is_closed &&
      now >= flow.socket->queue.get_sample_time() + min_interval) {
    sample_socket(now, *flow.socket);
  }
}

void EgressTracker::handle_icmp_error(TimePoint now, EgressFlow& flow) {
  flow.error_time = now;
  std::erase_if(error_times_, [&](const auto& entry) {
    return entry.first == flow.destination || now > entry.second + 2 * kIcmpErrorValidity;
  });
  error_times_.emplace_back(flow.destination, now);
}

TimePoint EgressTracker::get_error_time(const SocketAddress& destination) const {
  const auto entry =
      std::ranges::find(error_times_, destination, &decltype(error_times_)::value_type::first);
  return entry == error_times_.end() ? kDistantPast : entry->second;
}

void EgressTracker::remove_flow(EgressFlow& flow) {
  // The receipts are still settled later.
  const auto detach_datagrams = [&](auto& datagrams) {
    for (std::size_t index = 0; index < datagrams.size(); ++index) {
      if (datagrams[index].flow == &flow) {
        datagrams[index].flow = nullptr;
        ++flow.counters->forwarded;
      }
    }
  };
  for (const auto& socket : active_sockets_) {
    detach_datagrams(socket->unsampled);
    detach_datagrams(socket->unread);
  }
  detach_datagrams(unobserved_);
}

bool EgressTracker::look_up_socket(TimePoint now, EgressFlow& flow, Duration max_age) {
  flow.lookup_time = now;
  const auto sample = flow.is_local
                          ? inspector_->find_socket(flow.source, flow.destination, max_age)
                          : std::nullopt;
  if (!sample) {
    flow.socket = nullptr;
    return false;
  }
  auto& socket = sockets_[sample->cookie];
  if (!socket || socket->is_closed) {
    socket = std::make_shared<ObservedSocket>(ObservedSocket{
        flow.source, flow.destination,
        ConsumerQueue{now, *sample, backlogs_->find_or_create_backlog(sample->cookie)}});
    sample_socket(now, *socket);
  }
  flow.socket = socket;
  return true;
}

bool EgressTracker::is_ready(const SocketAddress& destination) {
  if (!is_on_this_host(destination)) {
    return true;
  }
  const auto sample = inspector_->find_socket(
      destination, destination, kReadinessAgeFactor * inspector_->get_sample_interval());
  return sample && sample->queue_size == 0;
}

void EgressTracker::sweep_sockets(TimePoint now) {
  sweep_time_ = now;
  absl::erase_if(sockets_, [&](const auto& entry) {
    ObservedSocket& socket = *entry.second;
    if (has_backlog(socket)) {
      sample_socket(now, socket);
    }
    // A stall outlasts the flows that detected it.
    return entry.second.use_count() == 1 && !has_backlog(socket);
  });
}

void EgressTracker::handle_timeout(TimePoint now) {
  if (now >= sweep_time_ + kLookupInterval) {
    sweep_sockets(now);
  }
  if (now < next_timeout_) {
    return;
  }
  std::erase_if(active_sockets_, [&](const std::shared_ptr<ObservedSocket>& socket) {
    sample_socket(now, *socket);
    settle_unread(now, *socket);
    socket->is_active = !socket->unread.empty() ||
                        (has_backlog(*socket) && socket->queue.get_delay() <= kMaxLifetime);
    return !socket->is_active;
  });
  while (!unobserved_.empty() && now >= unobserved_.front().send_time + kIcmpTimeout) {
    settle_unobserved(unobserved_.pop_front());
  }
  const Duration interval = std::max(kCoarseInterval, inspector_->get_sample_interval());
  next_timeout_ = active_sockets_.empty() && unobserved_.empty() ? kNever : now + interval;
}

void EgressTracker::sample_socket(TimePoint now, ObservedSocket& socket) {
  auto lock = socket.queue.lock_backlog();
  const auto sample = inspector_->find_socket(socket.source, socket.destination, {});
  const SocketSample& previous = socket.queue.get_sample();
  socket.is_closed = !sample || sample->cookie != previous.cookie;
  const bool is_lossless = !socket.is_closed && sample->drop_count == previous.drop_count;
  if (!socket.is_closed) {
    socket.queue.handle_sample(now, *sample);
  }
  lock.unlock();
  for (SentDatagram& datagram : socket.unsampled) {
    if (is_lossless) {
      datagram.end_offset = socket.queue.get_write_offset();
      socket.unread.push_back(std::move(datagram));
    } else {
      abandon_sent(datagram);
    }
  }
  socket.unsampled.clear();
}

void EgressTracker::settle_unobserved(const SentDatagram& datagram) {
  const EgressFlow* const flow = datagram.flow;
  if (flow != nullptr && flow->error_time >= datagram.send_time) {
    flow->counters->count_drops(ChannelDropReason::port_unreachable);
    if (!flow->is_local) {
      datagram.receipt.mark_unknown();  // The error may concern another datagram.
    }
  } else if (flow == nullptr ||
             get_error_time(flow->destination) + kIcmpErrorValidity > datagram.send_time) {
    abandon_sent(datagram);
  } else if (flow->trusts_network) {
    confirm_sent(datagram);
  } else {
    datagram.receipt.mark_unknown(Disposition::unobserved);
    ++flow->counters->forwarded;
    if (!std::exchange(has_logged_unobserved_, true)) {
      log_message(
          LogLevel::warning,
          "{} is not a socket of this network namespace, so the outcome of datagrams for it "
          "is unknown; with trust_network=true they count as delivered",
          to_string(flow->destination));
    }
  }
}

}  // namespace mpdgram::daemon
