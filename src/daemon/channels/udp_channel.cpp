#include "daemon/channels/udp_channel.h"

#include <algorithm>

#include "base/address_checks.h"
#include "base/error.h"
#include "daemon/common/logging.h"

namespace mpdgram::daemon {
namespace {

/// Holds several keyframes.
constexpr int kReceiveBufferSize = 1 << 20;
/// Bounds the time that one flooded channel takes from the others.
constexpr std::size_t kMaxReadCount = 256;
/// Less cannot have filled a receive buffer, so the drop counter is not worth reading.
constexpr SendSize kOverflowCheckThreshold{32, 32'000};
/// An application whose socket cannot be observed keeps a channel for this long after it sent.
constexpr Duration kUnobservedApplicationTimeout = 3s;
constexpr int kMaxBindCount = 16;

}  // namespace

bool is_configured_port(std::uint16_t port, std::span<const ChannelConfig> channels) {
  return std::ranges::any_of(channels, [&](const ChannelConfig& config) {
    return (config.forward && config.forward->port == port) ||
           (config.listen && config.listen->port == port);
  });
}

Result<std::unique_ptr<ChannelSocket>> open_channel_socket(ChannelHost& host,
                                                           const ChannelConfig& config,
                                                           const SocketAddress& source,
                                                           std::uint64_t token) {
  // Without the error queue, only a connected socket reports ICMP errors, and only those of a
  // closed port.
  io::UdpSocketOptions options{.allows_fragmentation = true, .queues_errors = true};
  options.receive_buffer_size = kReceiveBufferSize;
  if (config.listen) {
    options.local_address = *config.listen;
    options.reports_destination = true;
  } else {
    options.local_address = {source.ip, source.port, config.forward->family};
  }
  auto socket = host.open_socket(options, token);
  const auto result = socket.and_then([&](const std::unique_ptr<ChannelSocket>& opened) {
    const auto connected = config.listen ? Result<void>{} : opened->connect(*config.forward);
    // No later route makes a broadcast address usable.
    const bool is_usable = connected || connected.error().code != ErrorCode::permission_denied;
    return is_usable ? Result<void>{} : connected;
  });
  if (!result) {
    return make_error(result.error().code, "channel {}: {}", config.send_options.channel,
                      result.error().message);
  }
  return socket;
}

Result<std::unique_ptr<ChannelSocket>> open_channel_socket(ChannelHost& host,
                                                           const ChannelConfig& config,
                                                           std::span<const ChannelConfig> channels,
                                                           std::uint64_t token) {
  if (config.listen) {
    return open_channel_socket(host, config, *config.listen, token);
  }
  const auto open_on_port = [&](std::uint16_t port) -> Result<std::unique_ptr<ChannelSocket>> {
    if (is_configured_port(port, channels) ||
        (port >= ReceiptPort::kFirstPort && port <= ReceiptPort::kLastPort)) {
      return make_error("the free port {} is that of a channel, or is for receipts", port);
    }
    return open_channel_socket(host, config, SocketAddress{.port = port}, token);
  };
  for (int attempt_count = 1;; ++attempt_count) {
    const auto free_port =
        host.open_socket({.local_address = {.family = config.forward->family}}, token)
            .map([](const auto& probe) { return probe->get_local_address().port; });
    if (auto socket = free_port.and_then(open_on_port); socket || attempt_count == kMaxBindCount) {
      return socket;
    }
  }
}

UdpChannel::UdpChannel(ChannelContext& context, const ChannelConfig& config,
                       std::unique_ptr<ChannelSocket> socket)
    : context_(context),
      config_(config),
      socket_(std::move(socket)),
      identifies_peer_(context.worker.ports.has_single_peer() ||
                       !is_wildcard(socket_->get_local_address())) {
  if (config.forward) {
    egress_.set_destination(*config.forward);
  }
}

TimePoint UdpChannel::get_application_time() {
  const ConsumerMonitor* const monitor = egress_.get_monitor();
  return monitor != nullptr ? std::max(receive_time_, monitor->get_socket_time()) : receive_time_;
}

void UdpChannel::read_datagrams(TimePoint now) {
  SendSize total;
  bool has_more = true;
  while (has_more && total.datagram_count < kMaxReadCount) {
    std::span<const ReceivedPacket> packets;
    std::tie(packets, has_more) = socket_->receive();
    for (const ReceivedPacket& packet : packets) {
      handle_datagram(now, packet);
      total.byte_count += packet.bytes.size();
    }
    total.datagram_count += packets.size();
  }
  if (has_more) {
    bursts_.hold_last_burst(context_.worker.host.get_time());
  }
  if (total.datagram_count == 0) {
    egress_.read_errors();
  } else if (total.datagram_count >= kOverflowCheckThreshold.datagram_count ||
             total.byte_count >= kOverflowCheckThreshold.byte_count) {
    const auto previous = std::exchange(receive_drop_count_, socket_->get_receive_drop_count());
    if (receive_drop_count_ > previous) {
      drop_datagrams(now, ChannelDropReason::receive_overflow, receive_drop_count_ - previous);
    }
  }
}

void UdpChannel::handle_datagram(TimePoint now, const ReceivedPacket& packet) {
  const SocketAddress& source = packet.route.remote;
  // It confirms nothing, because this socket's arrival times are lower bounds.
  if (config_.receipt_mode != ReceiptMode::never &&
      context_.worker.receipt_port.is_receipt(packet.bytes)) {
    if (!std::exchange(has_logged_receipt_, true)) {
      log_message(LogLevel::warning,
                  "{}: channel {}: ignoring the receipts that {} sends to the data port; send them "
                  "to the receipt port of the header",
                  context_.peer_name, config_.send_options.channel, to_string(source));
    }
    return;
  }
  const ConsumerMonitor* const monitor = egress_.get_monitor();
  if (monitor != nullptr && source == monitor->get_destination()) {
    egress_.set_source(packet.route.local);
    receive_time_ = now;
  } else if (!config_.listen) {
    return;  // The kernel does not filter the packets that arrived between bind and connect.
  } else if (!config_.forward && may_replace_destination(now, source)) {
    egress_.set_destination(source);
    egress_.set_source(packet.route.local);
    receive_time_ = now;
  }
  ++context_.counters.received;
  std::optional<Payload> payload;
  if (identifies_peer_) {
    payload = packet.bytes;
  } else if (config_.has_header) {
    payload = strip_header(packet.bytes, config_.send_options.channel, context_.peer_name);
  }
  if (payload) {
    bursts_.append_datagram(packet.arrival_time, source, *payload);
  } else {
    drop_datagrams(now, ChannelDropReason::unidentified_robot, 1);
  }
}

bool UdpChannel::may_replace_destination(TimePoint now, const SocketAddress& source) {
  ConsumerMonitor* const monitor = egress_.get_monitor();
  if (monitor == nullptr) {
    return true;
  }
  const bool is_silent = now > receive_time_ + kUnobservedApplicationTimeout;
  const bool is_gone = monitor->is_local() ? !monitor->look_up_socket(now)
                                           : monitor->get_error_time() > receive_time_ ||
                                                 (is_silent && !io::is_loopback(source));
  if (!is_gone && std::exchange(logged_source_, source) != source) {
    log_message(LogLevel::warning,
                "channel {}: {} sends too, but datagrams still go to {}, which sent first; set "
                "forward to choose the receiver",
                config_.send_options.channel, to_string(source),
                to_string(monitor->get_destination()));
  }
  return is_gone;
}

void UdpChannel::offer_burst(TimePoint now) {
  const BurstAssembler::Burst burst = bursts_.pop_burst();
  SendOptions options = config_.send_options;
  options.capture_time = burst.capture_time;
  options.token = refusals_.allocate_tokens(burst.batch.size());
  if (burst.follows_refusal) {
    drop_datagrams(now, ChannelDropReason::frame_refused, burst.batch.size());
    return;
  }
  if (const auto result = context_.worker.ports.send_batch(context_.peer, burst.batch, options);
      !result) {
    if (result.error().reason == RefusalReason::would_block) {
      bursts_.handle_refusal();
    }
    refusals_.add_refusals(now, context_.peer_name, to_string(result.error().reason),
                           burst.batch.size());
  }
}

void UdpChannel::drop_datagrams(TimePoint now, ChannelDropReason reason, std::uint64_t count) {
  context_.counters.count_drops(reason, count);
  refusals_.add_refusals(now, context_.peer_name, to_string(reason), count);
}

void UdpChannel::handle_event(TimePoint now, const Event& event, std::string_view peer_name) {
  if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    refusals_.handle_report(now, *report, peer_name);
  } else if (const auto record = make_header_record(event)) {
    egress_.write_notice({*record, std::string{peer_name}});
  }
}

void UdpChannel::write_reports(TimePoint now) {
  refusals_.write_reports(now);
  socket_->update_empty_time();
}

}  // namespace mpdgram::daemon
