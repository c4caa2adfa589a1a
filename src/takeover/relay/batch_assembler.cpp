#include "takeover/relay/batch_assembler.h"

#include <algorithm>

namespace mpdgram::takeover {
namespace {

/// The flags may have been lost with their datagrams. A batch has one deadline, except for
/// corrections of the sender's estimate of this clock.
bool continues_batch(const Delivery& first, const Delivery& next) {
  constexpr Duration kMaxDeadlineDifference = std::chrono::milliseconds{2};
  return !next.starts_batch && next.epoch == first.epoch && next.channel == first.channel &&
         next.priority == first.priority &&
         std::chrono::abs(next.deadline - first.deadline) <= kMaxDeadlineDifference;
}

}  // namespace

void BatchAssembler::add_datagram(const Delivery& delivery, EncodedMessage message,
                                  std::uint16_t subchannel) {
  if (!deliveries_.empty() &&
      (!continues_batch(deliveries_.front(), delivery) || subchannel != subchannel_)) {
    flush_batch();
  }
  subchannel_ = subchannel;
  deliveries_.emplace_back(delivery).payload = {};
  messages_.push_back(std::move(message));
  if (delivery.ends_batch || messages_.size() == kMaxBatchSize) {
    flush_batch();
  }
}

void BatchAssembler::handle_event(const Event& event) {
  const auto* gap = std::get_if<Gap>(&event.detail);
  if (std::holds_alternative<Reset>(event.detail) ||
      (gap != nullptr && !deliveries_.empty() &&
       gap->first_sequence > deliveries_.back().sequence)) {
    flush_batch();
  }
}

void BatchAssembler::flush_overdue_batch(TimePoint now) {
  if (deliveries_.empty()) {
    return;
  }
  if (const Delivery& first = deliveries_.front();
      now >= first.deadline - (first.deadline - first.capture_time) / 2) {
    flush_batch();
  }
}

void BatchAssembler::flush_batch() {
  if (deliveries_.empty()) {
    return;
  }
  const std::vector<Delivery> deliveries = std::exchange(deliveries_, {});
  Delivery earliest = deliveries.front();
  for (const Delivery& delivery : deliveries) {
    earliest.capture_time = std::min(earliest.capture_time, delivery.capture_time);
    earliest.deadline = std::min(earliest.deadline, delivery.deadline);
  }
  RelayBatch batch{std::exchange(messages_, {}),
                   earliest.get_relay_options(kControlChannel, earliest.priority)};
  batch.options.subchannel = get_command_subchannel(earliest.channel, subchannel_);
  batch.options.token = forwarder_.hold_receipts(deliveries);
  auto& interrupted = interrupted_batches_[static_cast<std::size_t>(earliest.priority)];
  batch.is_continuation = interrupted && continues_batch(*interrupted, earliest);
  earliest.receipt = {};
  interrupted = deliveries.back().ends_batch ? std::nullopt : std::optional{earliest};
  forward_batch_(earliest.epoch, batch);
}

}  // namespace mpdgram::takeover
