#include "daemon/channels/udp_egress.h"

#include <algorithm>

#include "daemon/common/logging.h"

namespace mpdgram::daemon {
namespace {

/// Beyond this, the last gap grows over the sequence numbers of other channels.
constexpr std::size_t kMaxPendingGapCount = 512;
/// Leaves space for datagrams in the buffer of an application that has just resumed.
constexpr std::size_t kMaxGapBurstSize = 32;

}  // namespace

void UdpEgress::set_destination(const SocketAddress& destination) {
  remove_flow();
  flow_ = make_egress_flow(socket_.get_local_address(), destination, context_.counters);
  flow_->trusts_network = config_.trusts_network;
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
  send_error_number_ = send_datagrams(std::span{datagrams}.first(deliveries.size()));
  if (send_error_number_ != 0) {
    return ChannelDropReason::socket_error;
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

int UdpEgress::send_datagrams(std::span<const Payload> datagrams) {
  const Payload first = datagrams.front();
  int error_number = 0;
  if (datagrams.size() > 1) {
    error_number = socket_.send_segments(datagrams);
  } else if (config_.listen) {
    error_number = socket_.send_to(flow_->destination, first);
  } else if (send(socket_.get_descriptor(), first.data(), first.size(), 0) < 0) {
    // Without an address, a connected socket skips the route lookup (journal/udp-channels.md).
    error_number = errno;
  }
  if (error_number != 0) {
    read_errors();
  }
  return error_number;
}

void UdpEgress::read_errors() {
  io::NativeAddress destination{};
  msghdr message{.msg_name = &destination, .msg_namelen = sizeof(destination)};
  while (recvmsg(socket_.get_descriptor(), &message, MSG_ERRQUEUE) >= 0) {
    if (flow_ && flow_->destination == io::from_native_address(destination)) {
      context_.tracker.handle_icmp_error(io::read_host_time(), *flow_);
    }
  }
}

}  // namespace mpdgram::daemon
