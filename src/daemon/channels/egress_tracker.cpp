#include "daemon/channels/egress_tracker.h"

#include <algorithm>

#include "runtime/io/udp_socket.h"

namespace mpdgram::daemon {

struct ObservedSocket {
  // The addresses of one flow that reaches the socket.
  SocketAddress source;
  SocketAddress destination;
  ConsumerQueue queue;
  std::vector<EgressTracker::SentDatagram> unsettled;  ///< Sent since the latest sample.
  bool is_closed = false;
  bool is_active = false;
};

namespace {

constexpr Duration kSampleInterval = 2ms;
/// For the timeouts that no datagram on an observed socket waits for.
constexpr Duration kCoarseInterval = 10ms;
/// An application is stalled once a datagram has waited this long and 2/3 of the lifetime.
constexpr Duration kMinStallDelay = 100ms;
constexpr Duration kLookupInterval = 1s;
/// A closed local port gets a datagram this often, because NAT may lead it to an unobserved socket.
constexpr Duration kClosedPortProbeInterval = 100ms;
/// How long an unobserved datagram waits for an ICMP error.
constexpr Duration kIcmpTimeout = 50ms;
/// Hosts limit their ICMP errors to one per second, and a failed ARP resolution takes 3 s.
constexpr Duration kIcmpErrorValidity = 4s;

void confirm_sent(const EgressTracker::SentDatagram& datagram) {
  datagram.receipt.confirm();
  ++datagram.flow->counters->forwarded;
}

void abandon_sent(const EgressTracker::SentDatagram& datagram, ChannelDropReason reason) {
  datagram.receipt.mark_unknown();
  datagram.flow->counters->count_drops(reason);
}

bool has_backlog(const ObservedSocket& socket) {
  return !socket.is_closed && socket.queue.get_delay() > 0s;
}

bool is_stalled(const ConsumerQueue& queue, Duration lifetime) {
  return queue.get_delay() + kSampleInterval >= std::max(kMinStallDelay, lifetime * 2 / 3);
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
  if (io::is_wildcard(source)) {
    const bool is_ipv4_loopback =
        destination.family == AddressFamily::ipv4 && io::is_loopback(destination);
    source.ip = is_ipv4_loopback ? decltype(source.ip){127, 0, 0, 1} : destination.ip;
  }
  return {source, destination, is_on_this_host(destination), &counters};
}

std::optional<ChannelDropReason> EgressTracker::check_send(TimePoint now, EgressFlow& flow,
                                                           const SendSize& size,
                                                           Duration lifetime) {
  if (ObservedSocket* socket = flow.socket.get();
      socket != nullptr && !socket->is_closed &&
      (now >= socket->queue.get_sample_time() + kSampleInterval ||
       !socket->queue.has_capacity(size))) {
    sample_socket(now, *socket);
  }
  const bool is_refused = flow.is_local && now < flow.error_time + kClosedPortProbeInterval;
  const bool is_lookup_due =
      now >= flow.lookup_time + kLookupInterval ||
      (flow.socket ? flow.socket->is_closed : now < flow.error_time + kIcmpErrorValidity);
  if (!(is_lookup_due ? look_up_socket(now, flow) : flow.socket != nullptr)) {
    return is_refused ? std::optional{ChannelDropReason::port_unreachable} : std::nullopt;
  }
  const ConsumerQueue& queue = flow.socket->queue;
  if (is_stalled(queue, lifetime)) {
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
  flow.socket->queue.handle_send(size);
  for (const Delivery& delivery : deliveries) {
    flow.socket->unsettled.push_back({delivery.receipt, &flow, send_time});
  }
  if (!std::exchange(flow.socket->is_active, true)) {
    active_sockets_.push_back(flow.socket);
  }
  next_timeout_ = std::min(next_timeout_, send_time + kSampleInterval);
}

void EgressTracker::prepare_notice(TimePoint now, const EgressFlow& flow) {
  if (flow.socket && !flow.socket->is_closed) {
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
  for (const auto& socket : active_sockets_) {
    if (!socket->unsettled.empty()) {
      sample_socket(io::read_host_time(), *socket);
    }
  }
  for (std::size_t index = 0; index < unobserved_.size(); ++index) {
    if (SentDatagram& datagram = unobserved_[index]; datagram.flow == &flow) {
      abandon_sent(std::exchange(datagram, {}), ChannelDropReason::unconfirmed);
    }
  }
}

bool EgressTracker::look_up_socket(TimePoint now, EgressFlow& flow) {
  flow.lookup_time = now;
  const auto sample =
      flow.is_local ? inspector_.find_socket(flow.source, flow.destination) : std::nullopt;
  if (!sample) {
    flow.socket = nullptr;
    return false;
  }
  auto& socket = sockets_[sample->cookie];
  if (!socket || socket->is_closed) {
    socket = std::make_shared<ObservedSocket>(ObservedSocket{
        flow.source, flow.destination,
        ConsumerQueue{now, *sample, backlogs_->find_or_create_backlog(sample->cookie)}});
  }
  if (std::exchange(flow.socket, socket) != socket) {
    sample_socket(now, *socket);  // The socket may already be stalled.
  }
  return true;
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
    socket->is_active = has_backlog(*socket) && socket->queue.get_delay() <= kMaxLifetime;
    return !socket->is_active;
  });
  while (!unobserved_.empty() && now >= unobserved_.front().send_time + kIcmpTimeout) {
    settle_unobserved(unobserved_.pop_front());
  }
  next_timeout_ = active_sockets_.empty() && unobserved_.empty() ? kNever : now + kCoarseInterval;
}

void EgressTracker::sample_socket(TimePoint now, ObservedSocket& socket) {
  auto lock = socket.queue.lock_backlog();
  const auto sample = inspector_.find_socket(socket.source, socket.destination);
  const SocketSample& previous = socket.queue.get_sample();
  socket.is_closed = !sample || sample->cookie != previous.cookie;
  const bool is_lossless = !socket.is_closed && sample->drop_count == previous.drop_count;
  if (!socket.is_closed) {
    socket.queue.handle_sample(now, *sample);
  }
  lock.unlock();
  for (const SentDatagram& datagram : socket.unsettled) {
    if (is_lossless) {
      confirm_sent(datagram);
    } else {
      abandon_sent(datagram, ChannelDropReason::unconfirmed);
    }
  }
  socket.unsettled.clear();
}

void EgressTracker::settle_unobserved(const SentDatagram& datagram) const {
  const EgressFlow* const flow = datagram.flow;
  if (flow == nullptr) {
    return;
  }
  if (flow->error_time >= datagram.send_time) {
    flow->counters->count_drops(ChannelDropReason::port_unreachable);
    if (!flow->is_local) {
      datagram.receipt.mark_unknown();  // The error may concern another datagram.
    }
  } else if (get_error_time(flow->destination) + kIcmpErrorValidity > datagram.send_time) {
    abandon_sent(datagram, ChannelDropReason::unconfirmed);
  } else {
    confirm_sent(datagram);
  }
}

}  // namespace mpdgram::daemon
