#include "takeover/relay/forwarder.h"

namespace mpdgram::takeover {
namespace {

/// The later reports of a connection wait for a held receipt, and their sender waits for 4 s.
constexpr Duration kReceiptTimeout = std::chrono::milliseconds{2500};
/// After kReceiptTimeout, the second leg reports an outcome within this time.
constexpr Duration kExpiredReceiptRetention = std::chrono::seconds{5};

/// A token is kFirstTakeoverToken, the worker's index and the number of the receipt.
constexpr unsigned kReceiptNumberBitCount = 54;

std::size_t get_source_worker(SendToken token) {
  return (token - kFirstTakeoverToken) >> kReceiptNumberBitCount;
}

}  // namespace

Forwarder::Forwarder(api::InternalGateway& gateway, WorkerBus& bus, Host& host)
    : gateway_(gateway),
      bus_(bus),
      host_(host),
      next_token_(kFirstTakeoverToken | SendToken{bus.get_worker_index()}
                                            << kReceiptNumberBitCount) {}

SendToken Forwarder::hold_receipts(std::span<const Delivery> deliveries) {
  const SendToken first_token = next_token_;
  const TimePoint expiry = gateway_.get_time() + kReceiptTimeout;
  for (const Delivery& delivery : deliveries) {
    held_receipts_.emplace_hint(held_receipts_.end(), next_token_++,
                                HeldReceipt{delivery.receipt.make_relay_copy(), expiry,
                                            delivery.peer, delivery.epoch, delivery.sequence});
  }
  return first_token;
}

void Forwarder::handle_settlement(const Settlement& settlement) {
  if (settlement.outcome == Outcome::refused) {
    handle_loss({settlement.first_token, settlement.count});
  }
  record_relayed_ranges(expired_receipts_, settlement);
  const bool is_unconfirmed = settlement.outcome == Outcome::unknown && !settlement.is_forwarded;
  if (is_unconfirmed) {
    record_relayed_ranges(held_receipts_, settlement);
  }
  const auto [first, last] = find_receipts(settlement.first_token, settlement.count);
  for (auto entry = first; entry != last; ++entry) {
    const api::Receipt receipt = std::exchange(entry->second.receipt, {});
    if (settlement.outcome == Outcome::delivered) {
      receipt.confirm();
    } else if (settlement.is_forwarded) {
      receipt.mark_forwarded();
    } else if (is_unconfirmed) {
      // It has arrived on this leg. The second leg counts the unknown outcome.
      receipt.mark_unknown(Disposition::relayed);
    }
  }
  if (!is_unconfirmed) {  // Otherwise a LossNotice may follow.
    held_receipts_.erase(first, last);
  }
}

void Forwarder::record_relayed_ranges(const std::map<SendToken, HeldReceipt>& receipts,
                                      const Settlement& settlement) {
  if (!settlement.position) {
    return;
  }
  const auto last = receipts.lower_bound(settlement.first_token + settlement.count);
  for (auto entry = receipts.lower_bound(settlement.first_token); entry != last;) {
    const auto& [first_token, first] = *entry;
    const LocalOutcome local_outcome = first.get_local_outcome();
    std::uint64_t count = 0;
    while (entry != last && entry->first == first_token + count &&
           entry->second.source == first.source && entry->second.epoch == first.epoch &&
           entry->second.sequence == first.sequence + count &&
           entry->second.get_local_outcome() == local_outcome) {
      ++count;
      ++entry;
    }
    if (local_outcome != LocalOutcome::settled) {
      RelayedRange range{{get_key_prefix(gateway_.get_peer(first.source)->public_key), first.epoch,
                          first.sequence},
                         *settlement.position,
                         local_outcome == LocalOutcome::not_delivered,
                         count};
      range.target.first_sequence += first_token - settlement.first_token;
      gateway_.record_event(first.source, encode_relayed_range(range));
    }
  }
}

Forwarder::LocalOutcome Forwarder::HeldReceipt::get_local_outcome() const {
  if (!receipt.is_pending()) {
    return outcome_at_expiry;
  }
  return receipt.is_only_copy() ? LocalOutcome::not_delivered : LocalOutcome::unknown;
}

void Forwarder::handle_loss(const LossNotice& notice) {
  for (auto [entry, last] = find_receipts(notice.first_token, notice.count); entry != last;) {
    const PeerId source = entry->second.source;
    RelayedLoss loss{entry->second.epoch, entry->second.sequence};
    const auto extends_loss = [&](const HeldReceipt& held) {
      return held.source == source && held.epoch == loss.epoch &&
             held.sequence == loss.first_sequence + loss.count;
    };
    for (; entry != last && extends_loss(entry->second); ++entry) {
      ++loss.count;
    }
    send_message(source, loss, kNoticeSendOptions);
  }
}

void Forwarder::expire_receipts(TimePoint now) {
  while (!held_receipts_.empty() && held_receipts_.begin()->second.expiry <= now) {
    auto node = held_receipts_.extract(held_receipts_.begin());
    if (HeldReceipt& held = node.mapped(); held.receipt.is_pending()) {
      held.outcome_at_expiry = held.get_local_outcome();
      std::exchange(held.receipt, {}).mark_unknown();
      expired_receipts_.insert(expired_receipts_.end(), std::move(node));
    }
  }
  while (!expired_receipts_.empty() &&
         expired_receipts_.begin()->second.expiry + kExpiredReceiptRetention <= now) {
    expired_receipts_.erase(expired_receipts_.begin());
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

std::optional<RefusalReason> Forwarder::send_batch(PeerId peer, const RelayBatch& batch) {
  const SendResult result = gateway_.send_batch(peer, batch.get_payloads(), batch.options);
  return result ? std::nullopt : std::optional{result.error().reason};
}

bool Forwarder::send_message(PeerId peer, const ControlMessage& message,
                             const SendOptions& options) {
  return gateway_.send(peer, encode_control_message(message), options).has_value();
}

void Forwarder::discard_batch(const RelayBatch& batch) {
  if (is_relay_token(batch.options.token)) {
    post_settlement({batch.options.token, batch.size(), Outcome::refused});
  }
}

const OutcomeReport* Forwarder::handle_feedback(const Event& event) {
  if (const auto* hint = std::get_if<LossHint>(&event.detail);
      hint != nullptr && is_relay_token(hint->first_token)) {
    post_message(get_source_worker(hint->first_token), LossNotice{hint->first_token, hint->count});
  }
  const auto* report = std::get_if<OutcomeReport>(&event.detail);
  if (report == nullptr || !is_relay_token(report->first_token)) {
    return nullptr;
  }
  Settlement settlement{.first_token = report->first_token,
                        .count = report->count,
                        .outcome = report->outcome,
                        .is_forwarded = report->is_forwarded};
  if (const Peer& peer = *gateway_.get_peer(event.peer);
      report->outcome != Outcome::refused && peer.role != PeerRole::robot) {
    settlement.position = {get_key_prefix(peer.public_key), event.epoch, report->first_sequence};
  }
  post_settlement(settlement);
  return report->outcome == Outcome::refused ? report : nullptr;
}

void Forwarder::post_settlement(const Settlement& settlement) {
  if (const std::size_t source = get_source_worker(settlement.first_token);
      source == bus_.get_worker_index()) {
    handle_settlement(settlement);
  } else {
    post_message(source, settlement);
  }
}

}  // namespace mpdgram::takeover
