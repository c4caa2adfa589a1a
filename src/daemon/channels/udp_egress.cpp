#include "daemon/channels/udp_egress.h"

#include <algorithm>

#include "base/address_checks.h"
#include "daemon/channels/udp_channel.h"
#include "daemon/common/logging.h"

namespace mpdgram::daemon {
namespace {

/// Gaps and refusals leave the application's buffer and time to datagrams, and to other robots.
constexpr RateLimit kNoticeLimit{.events_per_second = 2000, .burst_size = 32};
/// Before one reset, for which they must leave space in a socket on another host.
constexpr std::size_t kMaxConditionalGapCount = 64;

/// Returns true if a send of several datagrams that failed with `error_number` has sent none.
bool precedes_transmission(int error_number) {
  constexpr std::array kErrorNumbers{EAGAIN, ECONNREFUSED, EHOSTUNREACH, EINVAL,
                                     EIO,    EMSGSIZE,     ENETUNREACH,  EOPNOTSUPP};
  return std::ranges::count(kErrorNumbers, error_number) > 0;
}

}  // namespace

Result<void> WorkerContext::open_receipt_port() {
  return receipt_port.open_socket(
      [&](std::uint16_t port) { return is_configured_port(port, configs); });
}

UdpEgress::~UdpEgress() {
  receipts_.reset();
  notice_limiter_ = {};
  write_pending_notices();
  if (notices_.is_empty() || follow_announcement(host_.get_time())) {
    return;
  }
  for (; !notices_.is_empty(); notices_.remove_first_notice()) {
    if (const Notice notice = notices_.get_first_notice(); is_state_change(notice.record.type)) {
      send_notice(notice);  // It may still fit.
    }
  }
}

void UdpEgress::start_monitor(SocketAddress destination, bool has_receipts) {
  receipts_.reset();
  has_receipts_ = has_receipts;
  monitor_.emplace(host_, context_.worker.consumers, socket_.get_local_address(), destination,
                   has_receipts);
  if (source_ != SocketAddress{}) {
    monitor_->set_source(source_);
  }
  if (has_receipts) {
    receipts_ = std::make_unique<ReceiptTracker>(
        context_.worker.receipt_port, *monitor_, context_.counters,
        config_.has_header ? std::bind_front(&UdpEgress::queue_notice, this)
                           : ReceiptTracker::NoticeHandler{});
  }
}

std::optional<ChannelDropReason> UdpEgress::follow_announcement(TimePoint now) {
  if (config_.receipt_mode == ReceiptMode::exec && !monitor_->is_announced(now)) {
    if (!monitor_->lacks_socket()) {
      return ChannelDropReason::no_destination;
    }
    monitor_->handle_icmp_error(now);  // As a datagram for the closed port would cause.
    return ChannelDropReason::port_unreachable;
  }
  if (config_.receipt_mode == ReceiptMode::automatic &&
      monitor_->is_wrapped(now) != has_receipts_) {
    if (!has_receipts_ && !context_.worker.open_receipt_port()) {
      send_error_number_ = EADDRNOTAVAIL;
      return ChannelDropReason::socket_error;
    }
    start_monitor(monitor_->get_destination(), !has_receipts_);
  }
  return std::nullopt;
}

void UdpEgress::set_destination(const SocketAddress& destination) {
  source_ = {};
  start_monitor(destination, requires_receipts(config_));
  route_source_ = host_.find_route_source(destination);
  if (!config_.listen && !socket_.connect(destination)) {
    route_source_.reset();
  }
}

void UdpEgress::set_source(const SocketAddress& source) {
  if (source != SocketAddress{} && source != source_) {
    source_ = source;
    monitor_->set_source(source);
  }
}

void UdpEgress::follow_route(const std::optional<SocketAddress>& route_source) {
  if (route_source && route_source != route_source_) {
    set_destination(*config_.forward);
  }
}

void UdpEgress::request_ticks() {
  if (!is_linked()) {
    context_.worker.active_egresses.push_back(*this);
  }
}

bool UdpEgress::handle_tick(TimePoint now, bool has_all_receipts) {
  const bool has_unread_datagrams = monitor_->handle_tick(now);
  if (receipts_ && has_all_receipts && receipts_->handle_timeouts(now) &&
      monitor_->detect_missing_receipts(now, now - ReceiptTracker::kReportTimeout)) {
    log_message(LogLevel::warning,
                "channel {}: the application at {} reads without receipts, so it may take headers "
                "for payload: it runs without mpdgram exec or bypasses it, its buffer is too "
                "small, or a firewall blocks the receipts",
                config_.send_options.channel, to_string(monitor_->get_destination()));
  }
  write_pending_notices();
  return has_unread_datagrams || !notices_.is_empty() || (receipts_ && !receipts_->is_empty());
}

std::size_t UdpEgress::get_header_size(std::string_view peer_name) const {
  return (config_.has_header ? kFixedHeaderSize + peer_name.size() : 0) +
         (has_receipts_ ? sizeof(receipts::Header) : 0);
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
  if (!monitor_) {
    return ChannelDropReason::no_destination;
  }
  if (const SocketAddress& bound = socket_.get_local_address();
      monitor_->is_local() && is_wildcard(bound) &&
      bound.port == monitor_->get_destination().port) {
    return ChannelDropReason::port_unreachable;  // The channel would read it back.
  }
  write_pending_notices();
  const TimePoint now = host_.get_time();
  if (const auto reason = follow_announcement(now)) {
    return reason;
  }
  SendSize size{deliveries.size()};
  for (const Delivery& delivery : deliveries) {
    size.byte_count += get_header_size(context_.peer_name) + delivery.payload.size();
  }
  const Duration lifetime = deliveries.front().deadline - deliveries.front().capture_time;
  if (const auto reason = monitor_->begin_send(now, size, lifetime)) {
    return reason;
  }
  const auto reason = send_deliveries(deliveries);
  const TimePoint end_time = host_.get_time();
  monitor_->end_send(end_time, size, !reason);
  if (!reason) {
    settle_sent_deliveries(end_time, deliveries);
    request_ticks();
  }
  return reason;
}

std::optional<ChannelDropReason> UdpEgress::send_deliveries(std::span<const Delivery> deliveries) {
  if (notices_.is_urgent()) {
    return send_error_number_ != 0 ? ChannelDropReason::socket_error
                                   : ChannelDropReason::application_overflow;
  }
  const TimePoint now = host_.get_time();
  std::array<Payload, io::kMaxSegmentCount> datagrams;
  for (std::size_t index = 0; index < deliveries.size(); ++index) {
    const Delivery& delivery = deliveries[index];
    if (now > delivery.deadline) {
      return ChannelDropReason::expired;
    }
    datagrams[index] =
        get_header_size(context_.peer_name) == 0
            ? delivery.payload
            : context_.worker.encoder.encode_record(
                  make_header_record(delivery, now), delivery.channel, context_.peer_name,
                  receipts_ ? std::optional{receipts_->make_header(now, delivery, index)}
                            : std::nullopt);
  }
  if (!send_datagrams(std::span{datagrams}.first(deliveries.size())) &&
      (deliveries.size() == 1 || precedes_transmission(send_error_number_))) {
    return ChannelDropReason::socket_error;
  }
  return std::nullopt;
}

void UdpEgress::settle_sent_deliveries(TimePoint end_time, std::span<const Delivery> deliveries) {
  latest_send_count_ = deliveries.size();
  notices_.record_send(deliveries.back());
  // This host rejects a datagram for a closed port within the send call.
  const bool is_rejected = monitor_->lacks_socket() && read_errors() > 0;
  if (!is_rejected) {
    logged_drop_reason_.reset();
  }
  if (receipts_ && !is_rejected) {
    receipts_->add_datagrams(end_time, deliveries, context_.peer_name);
    return;
  }
  for (const Delivery& delivery : deliveries) {
    // The daemon may have paused between its check of the deadline and the send call.
    if (send_error_number_ == 0 && !is_rejected && end_time <= delivery.deadline) {
      delivery.receipt.mark_forwarded();
      ++context_.counters.forwarded;
    } else {
      delivery.receipt.mark_unknown();
      context_.counters.count_drops(ChannelDropReason::unconfirmed, is_rejected ? 0 : 1);
    }
  }
}

std::string UdpEgress::describe_drop(ChannelDropReason reason) const {
  if (reason == ChannelDropReason::socket_error) {
    return std::generic_category().message(send_error_number_);
  }
  std::string text{to_string(reason)};
  if (reason == ChannelDropReason::no_destination) {
    text +=
        "; receipts = \"exec\" needs an application that runs under mpdgram exec in this network "
        "namespace. Otherwise set true if it handles the header, or false to accept late reads";
  } else if (reason == ChannelDropReason::application_stalled && !has_receipts_ &&
             config_.receipt_mode == ReceiptMode::automatic) {
    text += "; it will read earlier ones late, which mpdgram exec prevents";
  }
  return text;
}

void UdpEgress::handle_drop(const Delivery& delivery, ChannelDropReason reason) {
  context_.counters.count_drops(reason);
  if (!monitor_) {
    return;
  }
  if (reason != ChannelDropReason::expired &&
      std::exchange(logged_drop_reason_, reason) != reason) {
    log_message(LogLevel::warning, "{}: channel {}: dropping datagrams for {}: {}",
                context_.peer_name, delivery.channel, to_string(monitor_->get_destination()),
                describe_drop(reason));
  }
  if (config_.has_header) {
    queue_notice({{RecordType::gap, 1, delivery.epoch, delivery.sequence}, context_.peer_name});
  }
  if (reason == ChannelDropReason::expired) {
    write_pending_notices();
  }
}

void UdpEgress::write_notice(const Notice& notice) {
  if (config_.has_header && monitor_) {
    if (notice.record.type == RecordType::reset) {
      write_conditional_gaps();
    }
    queue_notice(notice);
    write_pending_notices();
  }
}

void UdpEgress::write_conditional_gaps() {
  const TimePoint now = host_.get_time();
  if (follow_announcement(now) || !receipts_) {
    return;
  }
  context_.worker.receipt_port.read_receipts();
  if (monitor_->is_local() && !monitor_->is_wrapped(now)) {
    return;  // It would ignore conditional gaps, so its notices follow the reset.
  }
  std::size_t sent_count = 0;
  receipts_->offer_conditional_gaps([&](const Notice& notice, const receipts::Token& token) {
    const SendSize size{1, get_header_size(notice.peer_name)};
    if (++sent_count > kMaxConditionalGapCount ||
        monitor_->begin_notice(now, size, NoticeUrgency::urgent)) {
      return false;
    }
    const bool is_sent = send_notice(notice, token);
    monitor_->end_send(now, size, false);
    return is_sent;
  });
}

void UdpEgress::queue_notice(const Notice& notice) {
  notices_.add_notice(notice);
  request_ticks();
}

void UdpEgress::write_pending_notices() {
  while (!notices_.is_empty() && write_first_notice()) {
    notices_.remove_first_notice();
  }
}

bool UdpEgress::write_first_notice() {
  const TimePoint now = host_.get_time();
  if (!notices_.is_urgent() && !notice_limiter_.has_token(now, kNoticeLimit)) {
    return false;
  }
  // This may add notices, so it comes first.
  const bool is_unusable = follow_announcement(now).has_value();
  const bool is_urgent = notices_.is_urgent();
  NoticeUrgency urgency = notices_.has_backlog() ? NoticeUrgency::backlog : NoticeUrgency::normal;
  urgency = is_urgent ? NoticeUrgency::urgent : urgency;
  const Notice notice = notices_.get_first_notice();
  const SendSize size{1, get_header_size(notice.peer_name) + notice.record.payload.size()};
  if (const auto reason = is_unusable ? ChannelDropReason::port_unreachable
                                      : monitor_->begin_notice(now, size, urgency)) {
    // An application that starts later has no use for the history of the connections.
    return is_urgent && reason == ChannelDropReason::port_unreachable;
  }
  notice_limiter_.take_token(now, kNoticeLimit);
  const bool is_sent = send_notice(notice);
  monitor_->end_send(now, size, false);
  if (monitor_->lacks_socket()) {
    read_errors();
  }
  return is_sent;
}

bool UdpEgress::send_notice(const Notice& notice, const receipts::Token& token) {
  std::optional<receipts::Header> prefix;
  if (has_receipts_) {
    prefix = context_.worker.receipt_port.make_header(receipts::Header::kIsNotice |
                                                      receipts::Header::kHasVersion1Header);
    if (notice.record.type == RecordType::conditional_gap) {
      prefix->flags |= receipts::Header::kIsConditionalGap;
      prefix->token = token;
    }
  }
  const Payload datagram = context_.worker.encoder.encode_record(
      notice.record, config_.send_options.channel, notice.peer_name, prefix);
  // A send call fails once with the ICMP error of an earlier datagram.
  return send_datagrams({&datagram, 1}) || send_datagrams({&datagram, 1});
}

bool UdpEgress::send_datagrams(std::span<const Payload> datagrams) {
  const int error_number = socket_.send_segments(
      datagrams, {source_, config_.listen ? monitor_->get_destination() : SocketAddress{}});
  if (error_number != 0 && read_errors() == 0 && source_ != SocketAddress{} &&
      (error_number == EINVAL || error_number == ENETUNREACH)) {
    source_ = {};  // A broadcast address, or a removed one.
  }
  // Without a destination address, connect has failed.
  send_error_number_ = error_number == EDESTADDRREQ ? ENETUNREACH : error_number;
  return error_number == 0;
}

std::size_t UdpEgress::read_errors() {
  const std::size_t count =
      socket_.take_icmp_errors(monitor_ ? monitor_->get_destination() : SocketAddress{});
  if (count > 0 && monitor_) {
    monitor_->handle_icmp_error(host_.get_time());
    context_.counters.count_drops(ChannelDropReason::port_unreachable,
                                  std::min(count, std::exchange(latest_send_count_, 0)));
  }
  return count;
}

}  // namespace mpdgram::daemon
