#include "daemon/channels/udp_egress.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "daemon/channels/loopback_frame.h"
#include "daemon/common/logging.h"

namespace mpdgram::daemon {
namespace {

/// Beyond this, the last gap grows over the sequence numbers of other channels.
constexpr std::size_t kMaxPendingGapCount = 512;
/// Leaves space for datagrams in the buffer of an application that has just resumed.
constexpr std::size_t kMaxGapBurstSize = 32;

/// Returns true if a send of several datagrams that failed with `error_number` has sent none.
bool precedes_transmission(int error_number) {
  constexpr std::array kErrorNumbers{EAGAIN, ECONNREFUSED, EHOSTUNREACH, EINVAL,
                                     EIO,    EMSGSIZE,     ENETUNREACH,  EOPNOTSUPP};
  return std::ranges::count(kErrorNumbers, error_number) > 0;
}

}  // namespace

void UdpEgress::set_destination(const SocketAddress& destination) {
  remove_flow();
  flow_ = make_egress_flow(socket_.get_local_address(), destination, context_.counters);
  flow_->trusts_network = config_.trusts_network;
  route_source_ = find_route_source(destination);
  if (!config_.listen) {
    socket_.disconnect();
    if (!socket_.connect(destination)) {
      route_source_.reset();
    }
  }
}

void UdpEgress::follow_route(const std::optional<SocketAddress>& route_source) {
  if (route_source && route_source != route_source_) {
    set_destination(*config_.forward);
  }
}

void UdpEgress::remove_flow() {
  if (flow_) {
    context_.tracker.remove_flow(*flow_);
  }
}

void UdpEgress::write_deliveries(std::span<const Delivery> deliveries) {
  if (deliveries.size() > 1 && !config_.listen && !try_send(deliveries)) {
    return;
  }
  for (const Delivery& delivery : deliveries) {
    auto reason = try_send({&delivery, 1});
    if (reason == ChannelDropReason::socket_error) {
      // A send call fails once with the ICMP error of an earlier datagram.
      reason = try_send({&delivery, 1});
    }
    if (reason) {
      handle_drop(delivery, *reason);
    }
  }
}

std::optional<ChannelDropReason> UdpEgress::try_send(std::span<const Delivery> deliveries) {
  if (!flow_) {
    return ChannelDropReason::no_destination;
  }
  const std::size_t header_size =
      config_.has_header ? kFixedHeaderSize + context_.peer_name.size() : 0;
  SendSize size{deliveries.size()};
  for (const Delivery& delivery : deliveries) {
    size.byte_count += header_size + delivery.payload.size();
  }
  const TimePoint check_time = io::read_host_time();
  write_pending_gaps(check_time);
  const Duration lifetime = deliveries.front().deadline - deliveries.front().capture_time;
  if (const auto reason = context_.tracker.check_send(check_time, *flow_, size, lifetime)) {
    return reason;
  }
  const absl::Cleanup cleanup = [this] { EgressTracker::finish_send(*flow_); };
  const bool is_traced = EgressTracker::prepare_send(check_time, *flow_);

  const TimePoint now = io::read_host_time();
  std::array<Payload, io::kMaxSegmentCount> datagrams;
  for (std::size_t index = 0; index < deliveries.size(); ++index) {
    const Delivery& delivery = deliveries[index];
    if (now > delivery.deadline) {
      return ChannelDropReason::expired;
    }
    datagrams[index] = config_.has_header
                           ? context_.encoder.encode_record(make_header_record(delivery, now),
                                                            delivery.channel, context_.peer_name)
                           : delivery.payload;
  }
  send_error_number_ = send_datagrams(std::span{datagrams}.first(deliveries.size()), is_traced);
  return handle_send_result(now, size, deliveries, is_traced);
}

std::optional<ChannelDropReason> UdpEgress::handle_send_result(TimePoint now, const SendSize& size,
                                                               std::span<const Delivery> deliveries,
                                                               bool is_traced) {
  if (send_error_number_ != 0) {
    if (deliveries.size() == 1 || precedes_transmission(send_error_number_)) {
      return ChannelDropReason::socket_error;
    }
    for (const Delivery& delivery : deliveries) {
      delivery.receipt.mark_unknown();
    }
    context_.counters.count_drops(ChannelDropReason::unconfirmed, deliveries.size());
    return std::nullopt;
  }
  if (is_traced) {
    flow_->is_direct = false;  // Until read_errors finds the frame.
    // This host rejects a datagram for a closed port within the send call.
    if (read_errors() >= deliveries.size() && flow_->is_direct && !flow_->socket) {
      return ChannelDropReason::port_unreachable;
    }
  }
  context_.tracker.handle_send(now, *flow_, size, deliveries);
  if (flow_->socket || !flow_->is_local) {  // Otherwise this was the probe of a closed port.
    logged_drop_reason_.reset();
  }
  return std::nullopt;
}

void UdpEgress::handle_drop(const Delivery& delivery, ChannelDropReason reason) {
  context_.counters.count_drops(reason);
  if (!flow_) {
    return;
  }
  if (reason != ChannelDropReason::expired &&
      std::exchange(logged_drop_reason_, reason) != reason) {
    log_message(LogLevel::warning, "{}: channel {}: dropping datagrams for {}: {}",
                context_.peer_name, delivery.channel, to_string(flow_->destination),
                reason == ChannelDropReason::socket_error
                    ? std::generic_category().message(send_error_number_)
                    : std::string{to_string(reason)});
  }
  if (!config_.has_header) {
    return;
  }
  pending_gaps_.try_emplace(delivery.epoch, 0, kMaxPendingGapCount)
      .first->second.add_gap({delivery.sequence, 1});
  if (reason == ChannelDropReason::expired) {
    write_pending_gaps(io::read_host_time());
  }
}

void UdpEgress::write_pending_gaps(TimePoint now) {
  const std::size_t notice_size = kFixedHeaderSize + context_.peer_name.size();
  for (std::size_t count = 1; count <= kMaxGapBurstSize && !pending_gaps_.empty(); ++count) {
    if (context_.tracker.check_send(now, *flow_, {count, count * notice_size}, kDefaultLifetime)) {
      return;
    }
    write_oldest_gap();
    EgressTracker::finish_send(*flow_);
  }
}

void UdpEgress::write_oldest_gap() {
  const auto oldest = pending_gaps_.begin();
  const Gap gap = oldest->second.pop_gap().value_or(Gap{});
  write_notice({RecordType::gap, gap.count, oldest->first, gap.first_sequence});
  if (oldest->second.empty()) {
    pending_gaps_.erase(oldest);
  }
}

void UdpEgress::write_event(const Event& event) {
  if (const auto record = make_header_record(event)) {
    while (record->type == RecordType::reset && !pending_gaps_.empty()) {
      write_oldest_gap();
    }
    write_notice(*record);
  }
}

void UdpEgress::write_notice(const HeaderRecord& record) {
  if (!config_.has_header || !flow_) {
    return;
  }
  context_.tracker.prepare_notice(io::read_host_time(), *flow_);
  const Payload notice =
      context_.encoder.encode_record(record, config_.send_options.channel, context_.peer_name);
  if (send_datagrams({&notice, 1}) != 0) {
    send_datagrams({&notice, 1});
  }
}

int UdpEgress::send_datagrams(std::span<const Payload> datagrams, bool is_traced) {
  const int error_number = socket_.send_segments(
      datagrams, {.destination = config_.listen ? flow_->destination : SocketAddress{},
                  .requests_copy = is_traced});
  if (error_number != 0) {
    read_errors();
  }
  return error_number == EDESTADDRREQ ? ENETUNREACH : error_number;  // connect has failed.
}

std::size_t UdpEgress::read_errors() {
  using Origin = io::QueuedError::Origin;
  std::size_t icmp_count = 0;
  std::array<std::byte, kMaxFrameHeaderSize> buffer{};
  while (const auto error = socket_.poll_error(buffer)) {
    if (flow_ && error->origin == Origin::frame_copy) {
      const auto source = find_loopback_source(error->bytes, flow_->destination);
      flow_->is_direct = source.has_value();
      flow_->source = source.value_or(flow_->source);
    } else if (flow_ && error->origin == Origin::icmp && error->destination == flow_->destination) {
      context_.tracker.handle_icmp_error(io::read_host_time(), *flow_);
      ++icmp_count;
    }
  }
  return icmp_count;
}

}  // namespace mpdgram::daemon
