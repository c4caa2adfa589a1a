#include "daemon/channels/udp_egress.h"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "daemon/channels/error_queue_reservation.h"
#include "daemon/channels/loopback_frame.h"
#include "daemon/common/logging.h"

namespace mpdgram::daemon {
namespace {

/// Gaps and refusals leave the application's buffer and time to datagrams, and to other robots.
constexpr RateLimit kNoticeLimit{.events_per_second = 2000, .burst_size = 32};
/// A frame that no device has sent after this time counts as lost.
constexpr Duration kMaxFrameDelay = 1s;

/// Returns true if a send of several datagrams that failed with `error_number` has sent none.
bool precedes_transmission(int error_number) {
  constexpr std::array kErrorNumbers{EAGAIN, ECONNREFUSED, EHOSTUNREACH, EINVAL,
                                     EIO,    EMSGSIZE,     ENETUNREACH,  EOPNOTSUPP};
  return std::ranges::count(kErrorNumbers, error_number) > 0;
}

}  // namespace

UdpEgress::~UdpEgress() {
  notice_limiter_ = {};
  write_pending_notices();
  for (; !notices_.is_empty(); notices_.remove_first_notice()) {
    if (const HeaderRecord record = notices_.get_first_notice(); is_state_change(record.type)) {
      send_notice(record);  // It may still fit.
    }
  }
  remove_flow();
}

void UdpEgress::set_destination(const SocketAddress& destination) {
  remove_flow();
  source_ = {};
  flow_ = make_egress_flow(socket_.get_local_address(), destination, context_.counters);
  flow_->trusts_network = config_.trusts_network;
  flow_->notices = config_.has_header ? &notices_ : nullptr;
  route_source_ = find_route_source(destination);
  if (!config_.listen) {
    socket_.disconnect();
    if (!socket_.connect(destination)) {
      route_source_.reset();
    }
  }
}

void UdpEgress::set_source(const SocketAddress& source) {
  if (source != SocketAddress{} && source != source_) {
    source_ = source;
    flow_->source = source;
    flow_->lookup_time = kDistantPast;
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

SendSize UdpEgress::get_send_size(std::span<const Delivery> deliveries) const {
  const std::size_t header_size =
      config_.has_header ? kFixedHeaderSize + context_.peer_name.size() : 0;
  SendSize size{deliveries.size()};
  for (const Delivery& delivery : deliveries) {
    size.byte_count += header_size + delivery.payload.size();
  }
  return size;
}

void UdpEgress::write_deliveries(std::span<const Delivery> deliveries) {
  const bool needs_single_sends =
      config_.listen || (flow_ && flow_->socket &&
                         flow_->socket->needs_single_sends(*flow_, get_send_size(deliveries)));
  if (deliveries.size() > 1 && !needs_single_sends && !try_send(deliveries)) {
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
  if (const SocketAddress& bound = socket_.get_local_address();
      flow_->is_local && is_wildcard(bound) && bound.port == flow_->destination.port) {
    return ChannelDropReason::port_unreachable;  // The channel would read it back.
  }
  const SendSize size = get_send_size(deliveries);
  write_pending_notices();
  const TimePoint check_time = io::read_host_time();
  const Duration lifetime = deliveries.front().deadline - deliveries.front().capture_time;
  if (const auto reason = context_.tracker.check_send(check_time, *flow_, size, lifetime)) {
    return reason;
  }
  const absl::Cleanup cleanup = [this] { EgressTracker::finish_send(*flow_); };
  if (notices_.has_state_change()) {
    return send_error_number_ != 0 ? ChannelDropReason::socket_error
                                   : ChannelDropReason::application_overflow;
  }
  EgressTracker::prepare_send(check_time, *flow_);
  std::optional<ErrorQueueReservation> reservation;
  if (flow_->is_local) {
    reservation.emplace(socket_.get_descriptor());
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
  send_error_number_ =
      send_datagrams(std::span{datagrams}.first(deliveries.size()), flow_->is_local);
  return handle_send_result(now, size, deliveries);
}

std::optional<ChannelDropReason> UdpEgress::handle_send_result(
    TimePoint now, const SendSize& size, std::span<const Delivery> deliveries) {
  const auto mark_unconfirmed = [&] {
    context_.counters.count_drops(ChannelDropReason::unconfirmed, deliveries.size());
    for (const Delivery& delivery : std::exchange(deliveries, {})) {
      delivery.receipt.mark_unknown();
    }
  };
  if (send_error_number_ != 0) {
    if (deliveries.size() == 1 || precedes_transmission(send_error_number_)) {
      return ChannelDropReason::socket_error;
    }
    mark_unconfirmed();
    return std::nullopt;
  }
  const TimePoint end_time = io::read_host_time();
  if (flow_->is_local) {
    flow_->is_direct = false;  // Until read_errors finds the frame.
    const std::size_t earlier_count =
        now < missing_frame_time_ + kMaxFrameDelay ? missing_frame_count_ : 0;
    missing_frame_count_ = earlier_count + 1;
    const std::size_t icmp_count = read_errors();
    missing_frame_time_ = missing_frame_count_ > earlier_count ? now : missing_frame_time_;
    // This host rejects a datagram for a closed port within the send call.
    if (icmp_count >= deliveries.size() && flow_->is_direct && !flow_->socket) {
      return ChannelDropReason::port_unreachable;
    }
  }
  // The daemon may have paused between its check of the deadline and the send call.
  if (end_time > std::ranges::min_element(deliveries, {}, &Delivery::deadline)->deadline) {
    mark_unconfirmed();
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
  notices_.add_notice({RecordType::gap, 1, delivery.epoch, delivery.sequence});
  if (reason == ChannelDropReason::expired) {
    write_pending_notices();
  }
}

void UdpEgress::write_event(const Event& event) {
  if (const auto record = make_header_record(event)) {
    write_notice(*record);
  }
}

void UdpEgress::write_notice(const HeaderRecord& record) {
  if (config_.has_header && flow_) {
    notices_.add_notice(record);
    write_pending_notices();
  }
}

void UdpEgress::write_pending_notices() {
  for (; !notices_.is_empty(); notices_.remove_first_notice()) {
    if (!write_first_notice()) {
      context_.has_notices = true;
      return;
    }
  }
}

bool UdpEgress::write_first_notice() {
  const TimePoint now = io::read_host_time();
  const bool is_urgent = notices_.has_state_change();
  if (!is_urgent && !notice_limiter_.has_token(now, kNoticeLimit)) {
    return false;
  }
  const SendSize size{1, kFixedHeaderSize + context_.peer_name.size()};
  if (const auto reason = context_.tracker.check_notice(now, *flow_, size, is_urgent)) {
    // An application that starts later has no use for the history of the connections.
    return is_urgent && reason == ChannelDropReason::port_unreachable;
  }
  notice_limiter_.take_token(now, kNoticeLimit);
  const HeaderRecord record = notices_.get_first_notice();
  ObservedSocket* const receiver = flow_->socket.get();
  if (receiver != nullptr) {
    receiver->prepare_notice_send(now, *flow_, record.type);
  }
  const TimePoint send_time = io::read_host_time();
  const bool is_sent =
      send_notice(record) &&
      (receiver == nullptr || receiver->handle_notice_send(send_time, *flow_, record.type));
  EgressTracker::finish_send(*flow_);
  return is_sent;
}

bool UdpEgress::send_notice(const HeaderRecord& record) {
  const Payload notice =
      context_.encoder.encode_record(record, config_.send_options.channel, context_.peer_name);
  // A send call fails once with the ICMP error of an earlier datagram.
  send_error_number_ = send_datagrams({&notice, 1}) == 0 ? 0 : send_datagrams({&notice, 1});
  return send_error_number_ == 0;
}

int UdpEgress::send_datagrams(std::span<const Payload> datagrams, bool is_traced) {
  const int error_number = socket_.send_segments(
      datagrams, {source_, config_.listen ? flow_->destination : SocketAddress{}, is_traced});
  if (error_number != 0 && read_errors() == 0 && source_ != SocketAddress{} &&
      (error_number == EINVAL || error_number == ENETUNREACH)) {
    source_ = {};  // A broadcast address, or a removed one.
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
      // A qdisc may have delayed the frame of an earlier send.
      missing_frame_count_ -= std::min<std::size_t>(missing_frame_count_, 1);
      flow_->is_direct = source && missing_frame_count_ == 0;
      flow_->source = source.value_or(flow_->source);
    } else if (flow_ && error->origin == Origin::icmp && error->destination == flow_->destination) {
      context_.tracker.handle_icmp_error(io::read_host_time(), *flow_);
      ++icmp_count;
    }
  }
  return icmp_count;
}

}  // namespace mpdgram::daemon
