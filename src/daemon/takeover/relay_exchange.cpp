#include "daemon/takeover/relay_exchange.h"

namespace mpdgram::daemon {
namespace {

/// The later reports of a connection wait for a held receipt, and their sender waits for 4 s.
constexpr Duration kReceiptTimeout = std::chrono::milliseconds{2500};

}  // namespace

bool RelayExchange::post_message(std::size_t worker_index, const RelayMessage& message) {
  const bool is_posted = mailboxes_[worker_index]->post_message(message);
  if (!is_posted) {
    counters_.count_drops(ChannelDropReason::relay_overflow);
  }
  return is_posted;
}

void RelayExchange::post_to_operator(const OperatorRoute& route, const RelayBatch& batch) {
  if (!post_message(route.worker_index, ToOperatorLeg{route, worker_index_, batch})) {
    discard_batch(batch);
  }
}

ReceiptId RelayExchange::hold_receipts(std::span<const Delivery> deliveries) {
  const ReceiptId first_id{worker_index_, next_receipt_number_};
  const TimePoint expiry = gateway_.get_time() + kReceiptTimeout;
  for (const Delivery& delivery : deliveries) {
    held_receipts_.emplace(
        next_receipt_number_++,
        HeldReceipt{delivery.receipt, expiry, delivery.peer, delivery.epoch, delivery.sequence});
  }
  return first_id;
}

void RelayExchange::record_loss(const LossNotice& notice) {
  const auto entry = held_receipts_.find(notice.receipt_number);
  if (entry == held_receipts_.end()) {
    return;
  }
  const HeldReceipt& held = entry->second;
  if (held.source != loss_source_ || held.epoch != loss_.epoch ||
      held.sequence != loss_.first_sequence + loss_.count) {
    flush_losses();
  }
  if (loss_.count == 0) {
    loss_source_ = held.source;
    loss_ = {held.epoch, held.sequence};
  }
  ++loss_.count;
}

void RelayExchange::flush_losses() {
  if (loss_.count > 0) {
    send_message(loss_source_, std::exchange(loss_, {}));
  }
}

void RelayExchange::settle_receipt(const Settlement& settlement) {
  if (settlement.outcome == Outcome::refused) {
    record_loss({settlement.receipt_number});
  }
  const auto entry = held_receipts_.find(settlement.receipt_number);
  if (entry == held_receipts_.end()) {
    return;
  }
  if (settlement.outcome == Outcome::unknown) {
    std::exchange(entry->second.receipt, {}).mark_unknown();
    return;  // A LossNotice may follow.
  }
  if (settlement.outcome == Outcome::delivered) {
    entry->second.receipt.confirm();
  }
  held_receipts_.erase(entry);
}

void RelayExchange::expire_receipts(TimePoint now) {
  while (!held_receipts_.empty() && held_receipts_.begin()->second.expiry <= now) {
    held_receipts_.begin()->second.receipt.mark_unknown();
    held_receipts_.erase(held_receipts_.begin());
  }
}

std::optional<RefusalReason> RelayExchange::send_batch(PeerId peer, const RelayBatch& batch) {
  const std::vector<Payload> payloads{batch.messages.begin(), batch.messages.end()};
  const SendResult result = gateway_.send_batch(peer, payloads, batch.options);
  if (!result) {
    return result.error().reason;
  }
  for (std::size_t index = 0; batch.first_receipt && index < payloads.size(); ++index) {
    const auto [worker_index, number] = *batch.first_receipt;
    sent_datagrams_.add_datagram(peer, *result + index, {worker_index, number + index});
  }
  return std::nullopt;
}

bool RelayExchange::send_message(PeerId peer, const ControlMessage& message,
                                 const SendOptions& options) {
  return gateway_.send(peer, encode_control_message(message), options).has_value();
}

void RelayExchange::discard_batch(const RelayBatch& batch) {
  for (std::size_t index = 0; batch.first_receipt && index < batch.messages.size(); ++index) {
    const auto [worker_index, number] = *batch.first_receipt;
    report_outcome({worker_index, number + index}, Outcome::refused);
  }
}

std::uint32_t RelayExchange::handle_outcome(PeerId peer, const OutcomeReport& report) {
  std::uint32_t count = 0;
  sent_datagrams_.resolve_datagrams(peer, report, [&](auto /*index*/, const ReceiptId& id) {
    report_outcome(id, report.outcome);
    ++count;
  });
  return count;
}

void RelayExchange::handle_loss_hint(PeerId peer, const LossHint& hint) {
  sent_datagrams_.visit_datagrams(peer, hint, [this](auto /*index*/, const ReceiptId& id) {
    post_message(id.worker_index, LossNotice{id.number});
  });
}

void RelayExchange::report_outcome(const ReceiptId& id, Outcome outcome) {
  if (id.worker_index == worker_index_) {
    settle_receipt({id.number, outcome});
  } else {
    post_message(id.worker_index, Settlement{id.number, outcome});
  }
}

}  // namespace mpdgram::daemon
