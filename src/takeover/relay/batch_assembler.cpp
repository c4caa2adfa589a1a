#include "takeover/relay/batch_assembler.h"

#include <algorithm>

#include "base/duration_math.h"

namespace mpdgram::takeover {
namespace {

/// The flags may have been lost with their datagrams. A batch has one deadline, except for
/// corrections of the sender's estimate of this clock.
bool continues_batch(const Delivery& first, const Delivery& next) {
  constexpr Duration kMaxDeadlineDifference = std::chrono::milliseconds{2};
  return !next.starts_batch && next.epoch == first.epoch &&
         std::chrono::abs(next.deadline - first.deadline) <= kMaxDeadlineDifference;
}

}  // namespace

void BatchAssembler::add_datagram(const Delivery& delivery, SubstreamId substream,
                                  const ControlMessage& message) {
  IncompleteBatch& own = batches_[static_cast<std::size_t>(delivery.priority)];
  for (IncompleteBatch& batch : batches_) {
    if (&batch != &own && batch.substream == substream) {
      flush_batch(batch);
    }
  }
  if (!own.deliveries.empty() &&
      (own.substream != substream || !continues_batch(own.deliveries.front(), delivery))) {
    flush_batch(own);
  }
  own.substream = substream;
  own.deliveries.emplace_back(delivery).payload = {};
  append_control_message(message, *own.batch.bytes);
  if (delivery.ends_batch || own.deliveries.size() == kMaxBatchSize) {
    flush_batch(own);
  }
}

Duration BatchAssembler::update_added_delay(TimePoint now, Priority priority, SendRate rate) {
  IncompleteBatch& incomplete = batches_[static_cast<std::size_t>(priority)];
  if (incomplete.deliveries.empty()) {
    incomplete.start_time = now;
  }
  const double bit_count = 8.0 * static_cast<double>(incomplete.batch.bytes->count_bytes());
  return rate.bits_per_second == 0
             ? Duration{}
             : std::min(now - incomplete.start_time,
                        from_seconds(bit_count / static_cast<double>(rate.bits_per_second)));
}

void BatchAssembler::handle_event(const Event& event) {
  const auto* const gap = std::get_if<Gap>(&event.detail);
  for (IncompleteBatch& batch : batches_) {
    if (std::holds_alternative<Reset>(event.detail) ||
        (gap != nullptr && !batch.deliveries.empty() &&
         gap->first_sequence > batch.deliveries.back().sequence)) {
      flush_batch(batch);
    }
  }
}

void BatchAssembler::flush_overdue_batches(TimePoint now) {
  for (IncompleteBatch& batch : batches_) {
    if (const auto first = batch.deliveries.begin();
        first != batch.deliveries.end() &&
        now >= first->capture_time + (first->deadline - first->capture_time) / 2) {
      flush_batch(batch);
    }
  }
}

void BatchAssembler::flush_batch(IncompleteBatch& incomplete) {
  auto& [substream, deliveries, batch, start_time] = incomplete;
  if (deliveries.empty()) {
    return;
  }
  const Delivery& earliest = *std::ranges::min_element(deliveries, {}, &Delivery::deadline);
  batch.options = earliest.get_relay_options(kControlChannel, earliest.priority);
  batch.options.subchannel = substream;
  batch.is_continuation = !deliveries.front().starts_batch;
  // The next batch probably has the same size.
  RelayBatch next{std::make_shared<BatchBuffer>(batch.size(), batch.bytes->count_bytes())};
  forward_batch_(std::exchange(batch, std::move(next)), deliveries);
  deliveries.clear();
}

}  // namespace mpdgram::takeover
