#include "core/receive/receiver.h"

#include "core/wire/truncated_number.h"

namespace mpdgram::receive {
namespace {

/// How late the timers of an overloaded endpoint may be. One pass over its connections takes 20 ms.
constexpr Duration kOverloadTimerMargin = 40ms;
/// Covers a late timer, and the jitter of the second leg. A larger margin discards the datagrams
/// that a modem's handover has delayed, and that can still be on time (journal/video-freezes.md).
constexpr Duration kRelayMargin = 10ms;
/// A shorter wait would drop the datagrams of a slower path that works.
constexpr Duration kMinRelayWait = 25ms;
/// How soon a loss is checked again that unread packets may still disprove.
constexpr Duration kLossCheckInterval = 1ms;

/// Like expand_number, but never before 0, where the sequence starts.
template <unsigned Bits>
SequenceNumber expand_sequence(std::uint64_t truncated, SequenceNumber reference) {
  return std::max<std::int64_t>(
      static_cast<std::int64_t>(wire::expand_number<Bits>(truncated, reference)), 0);
}

}  // namespace

Receiver::Receiver(path::ConnectionContext& context, const path::Paths& paths,
                   DeliveryLedger& ledger)
    : context_(context),
      ledger_(ledger),
      buffer_(reorder::get_policy(context.config.policy.reorder)),
      loss_timer_(paths) {}

[[gnu::flatten]] void Receiver::handle_datagram(TimePoint now, const path::IncomingPacket& packet,
                                                const wire::DatagramOption& option,
                                                estimation::PeerTime send_time,
                                                Duration reorder_tolerance) {
  // A false deadline or lifetime cannot keep a datagram buffered for longer than kMaxLifetime.
  const Duration lifetime = std::min(option.lifetime, kMaxLifetime);
  const TimePoint deadline = std::min(path::expand_timestamp(option.deadline, now), now + lifetime);
  const SequenceNumber sequence =
      expand_sequence<48>(*packet.datagram_sequence, buffer_.get_next_sequence());
  reorder::BufferedDatagram datagram{
      .payload =
          option.fragment ? nullptr : context_.endpoint.payload_pool.copy_payload(packet.payload),
      .deadline = deadline,
      .lifetime = lifetime,
      .channel = option.channel,
      .priority = option.priority,
      .starts_batch = option.starts_batch,
      .ends_batch = option.ends_batch,
      .has_relay_header = option.has_relay_header};
  const reorder::PathHints hints{packet.slot, reorder_tolerance, option.predecessor_slots,
                                 send_time.time_since_epoch()};
  const auto drop_reason = option.fragment
                               ? store_fragment(now, sequence, packet.payload, *option.fragment,
                                                std::move(datagram), hints)
                               : buffer_.insert_datagram(now, sequence, std::move(datagram), hints);
  if (drop_reason) {
    count_drops(*drop_reason, 1);
  } else if (is_overloaded_ || relay_delay_ > 0s) {
    buffer_.expect_datagrams(now, sequence, compute_wait_end(now, deadline));
  }
  discard_if_stopped();
}

TimePoint Receiver::compute_wait_end(TimePoint now, TimePoint deadline) const {
  const Duration timer_margin = is_overloaded_ ? kOverloadTimerMargin : 0s;
  const TimePoint relay_end = deadline - relay_delay_ - kRelayMargin;
  // A datagram that can hardly cross the second leg must not discard its predecessors.
  return relay_delay_ == 0s || relay_end < now + kMinRelayWait
             ? deadline - timer_margin
             : std::min(relay_end, deadline - relay_delay_ - timer_margin);
}

[[gnu::noinline]] std::optional<DropReason> Receiver::store_fragment(
    TimePoint now, SequenceNumber sequence, Payload payload, const wire::Fragment& fragment,
    reorder::BufferedDatagram&& datagram, const reorder::PathHints& hints) {
  if (fragment.message_size > kMaxMessageSize && datagram.channel != kReservedChannel &&
      !datagram.has_relay_header) {
    return DropReason::malformed;
  }
  const bool is_last = fragment.offset + payload.size() == fragment.message_size;
  if (!is_last) {
    buffer_.record_progress(now, sequence, hints);
    if (now > datagram.deadline || is_stopped_) {
      return is_stopped_ ? DropReason::after_gap : DropReason::expired;
    }
  } else if (const auto drop_reason = buffer_.record_last_fragment(now, sequence, datagram.deadline,
                                                                   hints, fragment.slots)) {
    return drop_reason;
  }
  auto message = reassembler_.add_fragment(
      fragment, payload, is_last ? std::optional{sequence} : std::nullopt, datagram.deadline);
  if (!message.sequence || (!message.payload && !message.drop_reason)) {
    return message.drop_reason;
  }
  // An arrival without a payload becomes a gap, for which no later datagram waits.
  datagram.payload = std::move(message.payload);
  const auto drop_reason = buffer_.insert_message(now, *message.sequence, std::move(datagram));
  return message.drop_reason ? message.drop_reason : drop_reason;
}

void Receiver::handle_progress(TimePoint now, const wire::SenderProgress& progress) {
  const SequenceNumber reference = buffer_.get_next_sequence();
  ledger_.handle_acknowledgement(
      expand_sequence<32>(progress.first_unresolved_sequence, reference));
  buffer_.expect_datagrams(
      now, expand_sequence<32>(progress.next_sequence, reference),
      std::min(path::expand_timestamp(progress.latest_deadline, now), now + kMaxLifetime));
  discard_if_stopped();
}

void Receiver::handle_timeout(TimePoint now) {
  buffer_.handle_timeout(now);
  reassembler_.discard_expired(now);
  if (const auto awaited = buffer_.find_awaited(); awaited && compute_loss_time(*awaited) <= now) {
    // After a pause or under load, the missing datagram may be in a socket.
    const TimePoint read_time = std::min(now, context_.endpoint.drain_time);
    buffer_.skip_lost(now, [&](const reorder::MissingDatagram& missing) {
      return compute_loss_time(missing) <= read_time;
    });
    loss_check_time_ = now + (buffer_.is_readable() ? 0s : kLossCheckInterval);
  }
}

TimePoint Receiver::get_wait_timeout() const {
  const auto awaited = buffer_.find_awaited();
  return std::min({buffer_.get_next_timeout(), reassembler_.get_next_timeout(),
                   awaited ? std::max(compute_loss_time(*awaited), loss_check_time_) : kNever});
}

TimePoint Receiver::compute_loss_time(const reorder::MissingDatagram& missing) const {
  return loss_timer_.compute_loss_time(missing, path::is_driven(context_.config.policy.weight));
}

[[gnu::flatten]] std::optional<Datagram> Receiver::receive(TimePoint now) {
  auto datagram = pop_datagram(now);
  if (datagram && datagram->channel == kReservedChannel) [[unlikely]] {
    skip_reserved_datagrams(now, datagram);
  }
  if (datagram) {
    ledger_.append_range(1, true);
    count_disposition(Disposition::delivered, context_.counters);
  }
  return datagram;
}

[[gnu::noinline]] void Receiver::skip_reserved_datagrams(TimePoint now,
                                                         std::optional<Datagram>& datagram) {
  for (; datagram && datagram->channel == kReservedChannel; datagram = pop_datagram(now)) {
    ledger_.append_range(1, false);
    context_.emit_event(Gap{datagram->sequence, 1});
  }
}

[[gnu::flatten]] std::optional<Datagram> Receiver::take_datagram(TimePoint now) {
  auto datagram = pop_datagram(now);
  if (datagram) {
    ledger_.append_unsettled(1);
  }
  return datagram;
}

[[gnu::flatten]] void Receiver::settle_datagram(SequenceNumber sequence, Disposition disposition) {
  Disposition logged_disposition = disposition;
  if (disposition == Disposition::relayed) {
    logged_disposition = Disposition::unknown;
  } else if (disposition == Disposition::unread) {
    logged_disposition = Disposition::dropped;
  }
  ledger_.settle_range(sequence, logged_disposition);
  count_disposition(disposition, context_.counters);
}

std::optional<Datagram> Receiver::pop_datagram(TimePoint now) {
  const std::uint64_t previous_expired_count = buffer_.get_expired_count();
  auto datagram = buffer_.pop_datagram(now);
  if (buffer_.get_expired_count() != previous_expired_count) [[unlikely]] {
    count_drops(DropReason::expired, buffer_.get_expired_count() - previous_expired_count);
  }
  if (!datagram) {
    report_gap_until(buffer_.get_next_sequence());
    return std::nullopt;
  }
  const SequenceNumber sequence = buffer_.get_next_sequence() - 1;
  if (sequence != ledger_.get_end() || !reassembler_.is_empty()) [[unlikely]] {
    report_gap_until(sequence);
  }
  context_.endpoint.delivered_payload = std::move(datagram->payload);
  Payload payload = context_.endpoint.delivered_payload->get_payload();
  if (datagram->has_relay_header && !payload.empty()) {
    // A false size byte must not leave the application more than kMaxMessageSize.
    const std::size_t header_size = 1 + std::to_integer<std::size_t>(payload.front());
    payload = payload.last(
        std::min(payload.size() - std::min(header_size, payload.size()), kMaxMessageSize));
  }
  const Duration remaining_lifetime = datagram->deadline - now;
  return Datagram{.peer = context_.config.peer,
                  .epoch = context_.config.epoch,
                  .sequence = sequence,
                  .channel = datagram->channel,
                  .age_bound = datagram->lifetime - remaining_lifetime,
                  .remaining_lifetime = remaining_lifetime,
                  .payload = payload,
                  .priority = datagram->priority,
                  .starts_batch = datagram->starts_batch,
                  .ends_batch = datagram->ends_batch};
}

[[gnu::noinline]] void Receiver::stop_receiving() {
  is_stopped_ = true;
  buffer_.discard_all();
  reassembler_.discard_expired(kNever);
  report_gap_until(buffer_.get_next_sequence());
}

void Receiver::discard_if_stopped() {
  if (is_stopped_) [[unlikely]] {
    stop_receiving();
  }
}

[[gnu::noinline]] void Receiver::report_gap_until(SequenceNumber end) {
  reassembler_.discard_before(buffer_.get_next_sequence());
  if (end > ledger_.get_end()) {
    const Gap gap{ledger_.get_end(), end - ledger_.get_end()};
    ledger_.append_range(gap.count, false);
    context_.counters.missed += gap.count;
    gap_count_ += gap.count;
    context_.emit_event(gap);
  }
}

void Receiver::count_drops(DropReason reason, std::uint64_t count) {
  context_.counters.dropped[static_cast<std::size_t>(reason)] += count;
}

}  // namespace mpdgram::receive
