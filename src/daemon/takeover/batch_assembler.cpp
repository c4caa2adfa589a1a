#include "daemon/takeover/batch_assembler.h"

#include <algorithm>

namespace mpdgram::daemon {

void BatchAssembler::add_datagram(const Delivery& delivery, EncodedMessage message) {
  if (const auto entry = batches_.find(delivery.peer); entry != batches_.end()) {
    const Delivery& first = entry->second.deliveries.front();
    // The flags may have been lost with their datagrams. A batch has one deadline, except for
    // corrections of the sender's estimate of this clock.
    constexpr Duration kMaxDeadlineDifference = std::chrono::milliseconds{2};
    if (delivery.starts_batch || delivery.epoch != first.epoch ||
        delivery.priority != first.priority ||
        std::chrono::abs(delivery.deadline - first.deadline) > kMaxDeadlineDifference) {
      flush_batch(delivery.peer);
    }
  }
  PartialBatch& batch = batches_[delivery.peer];
  batch.deliveries.emplace_back(delivery).payload = {};
  batch.messages.push_back(std::move(message));
  if (delivery.ends_batch || batch.messages.size() == kMaxBatchSize) {
    flush_batch(delivery.peer);
  }
}

void BatchAssembler::handle_event(const Event& event) {
  const auto* gap = std::get_if<Gap>(&event.detail);
  if (gap == nullptr && !std::holds_alternative<Reset>(event.detail)) {
    return;
  }
  if (const auto entry = batches_.find(event.peer);
      entry != batches_.end() &&
      (gap == nullptr || gap->first_sequence > entry->second.deliveries.back().sequence)) {
    flush_batch(event.peer);
  }
}

void BatchAssembler::flush_batch(PeerId source) {
  auto entry = batches_.extract(source);
  if (!entry) {
    return;
  }
  RelayBatch batch{std::move(entry.mapped().messages)};
  Delivery earliest = entry.mapped().deliveries.front();
  for (const Delivery& delivery : entry.mapped().deliveries) {
    earliest.capture_time = std::min(earliest.capture_time, delivery.capture_time);
    earliest.deadline = std::min(earliest.deadline, delivery.deadline);
  }
  batch.options = earliest.get_relay_options(kControlChannel, earliest.priority);
  batch.first_receipt = exchange_.hold_receipts(entry.mapped().deliveries);
  forward_batch_(source, earliest.epoch, batch);
}

}  // namespace mpdgram::daemon
