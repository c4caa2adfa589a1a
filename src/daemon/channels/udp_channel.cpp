#include "daemon/channels/udp_channel.h"

#include <algorithm>

#include "base/error.h"
#include "daemon/channels/channel_header.h"
#include "daemon/common/logging.h"

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;

/// Holds several keyframes.
constexpr int kListenBufferSize = 1 << 20;
/// Fewer packets cannot have filled a receive buffer, so the drop counter is not worth reading.
constexpr std::size_t kOverflowCheckThreshold = 32;
/// A sender's consecutive system calls are closer than kMaxBurstGap. The datagrams of a batch share
/// the capture time of the first, so kMaxBurstDuration bounds the lifetime that the last one loses.
constexpr Duration kMaxBurstGap = 250us;
constexpr Duration kMaxBurstDuration = 2ms;

bool is_too_large(const SendResult& result) {
  return !result && result.error().reason == RefusalReason::too_large;
}

}  // namespace

io::ReceiveBatch make_ingress_batch() {
  // The extra byte keeps a truncated datagram too large, so that the transport refuses it.
  return io::ReceiveBatch{kIngressBatchSize, kMaxPayloadSize + 1};
}

std::size_t get_burst_length(std::span<const ReceivedPacket> packets) {
  const auto last = std::ranges::adjacent_find(packets, [&](const auto& packet, const auto& next) {
    return std::max(packet.bytes.size(), next.bytes.size()) > kMaxPayloadSize ||
           next.route.remote != packet.route.remote || next.arrival_time < packet.arrival_time ||
           next.arrival_time > packet.arrival_time + kMaxBurstGap ||
           next.arrival_time > packets.front().arrival_time + kMaxBurstDuration;
  });
  return std::min(packets.size(), static_cast<std::size_t>(last - packets.begin()) + 1);
}

Result<UdpChannel> UdpChannel::open(const ChannelConfig& config, const SocketAddress& source) {
  io::UdpSocketOptions options{.allows_fragmentation = true};
  if (config.listen) {
    options.local_address = *config.listen;
    options.receive_buffer_size = kListenBufferSize;
  } else {
    options.local_address = {source.ip, source.port, config.forward->family};
  }
  auto socket = io::UdpSocket::open(options);
  const auto result = socket.and_then([&](io::UdpSocket& opened) {
    return config.listen ? Result<void>{} : opened.connect(*config.forward);
  });
  if (!result) {
    return make_error("channel {}: {}", config.send_options.channel, result.error().message);
  }
  return UdpChannel{config, std::move(*socket)};
}

void UdpChannel::read_datagrams(io::ReceiveBatch& storage, BatchHandler send_batch,
                                ChannelCounters& counters) {
  std::span<const ReceivedPacket> packets = socket_.receive(storage);
  if (packets.empty() && !config_->listen) {
    // A connected socket is also readable while it holds an ICMP error.
    counters.count_drops(ChannelDropReason::port_unreachable);
  }
  if (packets.size() >= kOverflowCheckThreshold) {
    const auto previous = std::exchange(receive_drop_count_, socket_.get_receive_drop_count());
    counters.count_drops(ChannelDropReason::receive_overflow, receive_drop_count_ - previous);
  }
  while (!packets.empty()) {
    const auto burst = packets.first(config_->batches_bursts ? get_burst_length(packets) : 1);
    packets = packets.subspan(burst.size());
    const SocketAddress& source = burst.front().route.remote;
    if (!config_->forward) {
      destination_ = source;
    }
    // The kernel does not filter the packets that arrived between bind and connect.
    if (config_->listen || source == destination_) {
      counters.received += burst.size();
      offer_burst(burst, send_batch);
    }
  }
}

void UdpChannel::offer_burst(std::span<const ReceivedPacket> burst, BatchHandler send_batch) const {
  std::array<Payload, kIngressBatchSize> payloads;
  std::ranges::transform(burst, payloads.begin(), &ReceivedPacket::bytes);
  const Batch batch = std::span{payloads}.first(burst.size());
  SendOptions options = config_->send_options;
  options.capture_time = burst.front().arrival_time;
  if (!is_too_large(send_batch(batch, options))) {
    return;
  }
  // A burst is only presumed to be one frame, so an oversized datagram must not affect the others.
  for (const Payload& payload : batch) {
    if (batch.size() == 1 || is_too_large(send_batch({&payload, 1}, options))) {
      log_message(LogLevel::warning,
                  "channel {}: refused a datagram of {}{} bytes as too_large; configure the "
                  "application to send at most 1200 bytes",
                  get_id(), payload.size() > kMaxPayloadSize ? "at least " : "", payload.size());
    }
  }
}

void UdpChannel::write_datagram(const Delivery& delivery, std::string_view peer_name,
                                ChannelCounters& counters) {
  if (!destination_) {
    counters.count_drops(ChannelDropReason::no_destination);
    return;
  }
  // ECONNREFUSED reports the loss of an earlier datagram and sends nothing, so it is retried once.
  int error_number = ECONNREFUSED;
  for (int attempt = 0; attempt < 2 && error_number == ECONNREFUSED; ++attempt) {
    const TimePoint now = io::read_host_time();
    if (now > delivery.deadline) {
      counters.count_drops(ChannelDropReason::expired);
      write_notice({delivery.peer, delivery.epoch, Gap{delivery.sequence, 1}}, peer_name);
      return;
    }
    HeaderBuffer buffer;
    error_number = send_bytes(
        config_->has_header ? encode_delivery(delivery, peer_name, now, buffer) : delivery.payload);
    if (error_number == ECONNREFUSED) {
      counters.count_drops(ChannelDropReason::port_unreachable);
    }
  }
  if (error_number == 0) {
    ++counters.forwarded;
    delivery.receipt.confirm();
    return;
  }
  counters.count_drops(ChannelDropReason::socket_error);
  log_message(LogLevel::warning, "channel {}: cannot send to {}: {}", get_id(),
              to_string(*destination_), std::generic_category().message(error_number));
}

void UdpChannel::write_batch(const DeliveryBatch& batch, std::string_view peer_name,
                             ChannelCounters& counters) {
  const std::span<const Delivery> deliveries = batch.get_deliveries();
  if (deliveries.size() > 1 && !config_->listen &&
      try_send_segments(deliveries, peer_name, counters)) {
    counters.forwarded += deliveries.size();
    std::ranges::for_each(deliveries, &Receipt::confirm, &Delivery::receipt);
    return;
  }
  for (const Delivery& delivery : deliveries) {
    write_datagram(delivery, peer_name, counters);
  }
}

bool UdpChannel::try_send_segments(std::span<const Delivery> deliveries, std::string_view peer_name,
                                   ChannelCounters& counters) {
  std::array<HeaderBuffer, io::kMaxSegmentCount> buffers;
  std::array<Payload, io::kMaxSegmentCount> segments;
  const TimePoint now = io::read_host_time();
  for (std::size_t index = 0; index < deliveries.size(); ++index) {
    const Delivery& delivery = deliveries[index];
    if (now > delivery.deadline) {
      return false;
    }
    segments[index] = config_->has_header
                          ? encode_delivery(delivery, peer_name, now, buffers[index])
                          : delivery.payload;
  }
  const int error_number = socket_.send_segments(std::span{segments}.first(deliveries.size()));
  if (error_number == ECONNREFUSED) {
    counters.count_drops(ChannelDropReason::port_unreachable);
  }
  return error_number == 0;
}

void UdpChannel::write_notice(const Event& event, std::string_view peer_name) {
  if (!config_->has_header || !destination_) {
    return;
  }
  HeaderBuffer buffer;
  if (const auto notice = encode_notice(event, get_id(), peer_name, buffer)) {
    send_bytes(*notice);
  }
}

int UdpChannel::send_bytes(Payload bytes) {
  if (config_->listen) {
    return socket_.send_to(*destination_, bytes);
  }
  // Without an address, a connected socket skips the route lookup. sendmmsg gains nothing here,
  // and would separate the deadline check from the send (journal/udp-channels.md).
  return send(socket_.get_descriptor(), bytes.data(), bytes.size(), 0) < 0 ? errno : 0;
}

}  // namespace mpdgram::daemon
