#include "takeover/relay/forwarder.h"

namespace mpdgram::takeover {
namespace {

/// The later reports of a connection wait for a held receipt, and their sender waits for 4 s.
constexpr Duration kReceiptTimeout = std::chrono::milliseconds{2500};
/// After kReceiptTimeout, the second leg reports an outcome within this time.
constexpr Duration kExpiredReceiptRetention = std::chrono::seconds{5};
/// A token is kFirstTakeoverToken, the worker's index and the number of the receipt.
constexpr unsigned kReceiptNumberBitCount = 54;

}  // namespace

Forwarder::Forwarder(api::InternalGateway& gateway, WorkerBus& bus, Host& host)
    : gateway_(gateway),
      bus_(bus),
      host_(host),
      first_token_(kFirstTakeoverToken + (bus.get_worker_index() << kReceiptNumberBitCount)) {}

SendToken Forwarder::hold_receipts(std::span<const Delivery> deliveries) {
  const TimePoint expiry = gateway_.get_time() + kReceiptTimeout;
  for (const Delivery& delivery : deliveries) {
    receipts_.push_back({delivery.receipt.make_relay_copy(), expiry,
                         expiry + kExpiredReceiptRetention, delivery.epoch, delivery.sequence,
                         delivery.peer});
  }
  return first_token_ + (receipts_.size() - deliveries.size());
}

void Forwarder::handle_settlement(const Settlement& settlement) {
  const std::size_t begin = std::max(settlement.first_token, first_token_) - first_token_;
  const std::size_t end = std::min<std::size_t>(
      std::max(settlement.first_token + settlement.count, first_token_) - first_token_,
      receipts_.size());
  for (std::size_t index = begin, count = 0; index < end; index += count) {
    const HeldReceipt& first = receipts_[index];
    const auto extends_range = [&](const HeldReceipt& held) {
      return held.source == first.source && held.epoch == first.epoch &&
             held.sequence == first.sequence + count &&
             (settlement.is_loss() || held.get_local_outcome() == first.get_local_outcome());
    };
    for (count = 1; index + count < end && extends_range(receipts_[index + count]);) {
      ++count;
    }
    Settlement range = settlement;
    range.count = count;
    range.position.first_sequence += first_token_ + index - settlement.first_token;
    report_range(first, range);
  }
  for (std::size_t index = begin; index < end && settlement.outcome; ++index) {
    HeldReceipt& held = receipts_[index];
    const api::Receipt receipt = std::exchange(held.receipt, {});
    // A loss hint may follow an unconfirmed outcome.
    held.removal_time = settlement.is_unconfirmed() ? held.expiry : TimePoint::min();
    if (settlement.outcome == Outcome::delivered) {
      receipt.confirm();
    } else if (settlement.is_forwarded) {
      receipt.mark_forwarded();
    } else if (settlement.is_unconfirmed()) {
      // It has arrived on this leg. The second leg counts the unknown outcome.
      receipt.mark_unknown(Disposition::relayed);
    }
  }
}

void Forwarder::report_range(const HeldReceipt& first, const Settlement& settlement) {
  const auto count = static_cast<std::uint32_t>(settlement.count);
  if (settlement.is_loss()) {
    send_message(first.source, RelayedLoss{first.epoch, first.sequence, count}, kNoticeSendOptions);
    if (settlement.outcome && !is_robot(first.source)) {
      drops_[first.source].count_drops(Direction::commands, settlement.cause, count);
    }
  } else if (const LocalOutcome outcome =
                 settlement.is_unconfirmed() ? first.get_local_outcome() : first.outcome_at_expiry;
             outcome != LocalOutcome::settled && is_robot(first.source)) {
    // `reconcile` finds the datagrams in the operator's log by this record.
    const LegPosition source{get_key_prefix(gateway_.get_peer(first.source)->public_key),
                             first.epoch, first.sequence};
    gateway_.record_event(first.source,
                          encode_relayed_range({source, settlement.position,
                                                outcome == LocalOutcome::not_delivered, count}));
  }
}

Forwarder::LocalOutcome Forwarder::HeldReceipt::get_local_outcome() const {
  if (!receipt.is_pending()) {
    return outcome_at_expiry;
  }
  return receipt.is_only_copy() ? LocalOutcome::not_delivered : LocalOutcome::unknown;
}

void Forwarder::expire_receipts(TimePoint now) {
  for (expiry_token_ = std::max(expiry_token_, first_token_);
       expiry_token_ < first_token_ + receipts_.size() &&
       receipts_[expiry_token_ - first_token_].expiry <= now;
       ++expiry_token_) {
    HeldReceipt& held = receipts_[expiry_token_ - first_token_];
    held.outcome_at_expiry = held.get_local_outcome();
    std::exchange(held.receipt, {}).mark_unknown();
  }
  for (; !receipts_.empty() && receipts_.front().removal_time <= now; ++first_token_) {
    receipts_.pop_front();
  }
}

bool Forwarder::post_message(std::size_t worker_index, const RelayMessage& message,
                             std::size_t capacity) {
  const bool is_posted = bus_.post_message(worker_index, message, capacity);
  if (!is_posted) {
    host_.count_drops(HostDropReason::relay_overflow, 1);
  }
  return is_posted;
}

bool Forwarder::send_batch(PeerId peer, const RelayBatch& batch) {
  const SendResult result = gateway_.send_batch(peer, batch.bytes->get_payloads(), batch.options);
  if (!result) {
    refuse_batch(peer, batch, result.error().reason);
  }
  return result.has_value();
}

bool Forwarder::send_message(PeerId peer, const ControlMessage& message,
                             const SendOptions& options) {
  return gateway_.send(peer, encode_control_message(message), options).has_value();
}

void Forwarder::settle_refusal(PeerId peer, SendToken token, std::uint64_t count,
                               RefusalReason reason) {
  if (token != 0 && !is_robot(peer)) {
    drops_[peer].count_drops(Direction::uplink,
                             to_miss_cause(reason, MissCause::operator_link_full), count);
  }
  post_settlement(
      {token, count, Outcome::refused, to_miss_cause(reason, MissCause::robot_link_full)});
}

bool Forwarder::handle_feedback(const Event& event) {
  const auto* const hint = std::get_if<LossHint>(&event.detail);
  const auto* const report = std::get_if<OutcomeReport>(&event.detail);
  if (hint != nullptr && hint->first_token >= kFirstTakeoverToken) {
    post_settlement({hint->first_token, hint->count});
  } else if (report == nullptr || report->first_token < kFirstTakeoverToken) {
    return false;
  } else if (report->outcome == Outcome::refused) {
    settle_refusal(event.peer, report->first_token, report->count, report->refusal_reason);
  } else {
    const LegPosition position{get_key_prefix(gateway_.get_peer(event.peer)->public_key),
                               event.epoch, report->first_sequence};
    post_settlement(
        {report->first_token, report->count, report->outcome, {}, report->is_forwarded, position});
  }
  return true;
}

void Forwarder::post_settlement(const Settlement& settlement) {
  const std::size_t source =
      (settlement.first_token - kFirstTakeoverToken) >> kReceiptNumberBitCount;
  if (source == bus_.get_worker_index()) {
    handle_settlement(settlement);
  } else if (settlement.first_token != 0) {
    post_message(source, settlement);
  }
}

}  // namespace mpdgram::takeover
