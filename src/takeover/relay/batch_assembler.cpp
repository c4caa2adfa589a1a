#include "takeover/relay/batch_assembler.h"

#include <algorithm>

namespace mpdgram::takeover {
namespace {

/// A batch has stalled if none of its datagrams has arrived for its lifetime divided by this.
constexpr int kStallTimeoutDivisor = 8;
/// A batch itself keeps the other channels of its priority silent for up to kMaxLifetime.
constexpr Duration kOtherChannelMemory = 5 * kMaxLifetime;

/// The flags may have been lost with their datagrams. A batch has one deadline, except for
/// corrections of the sender's estimate of this clock.
bool continues_batch(const Delivery& first, const Delivery& next) {
  constexpr Duration kMaxDeadlineDifference = std::chrono::milliseconds{2};
  return !next.starts_batch && next.epoch == first.epoch && next.channel == first.channel &&
         next.priority == first.priority &&
         std::chrono::abs(next.deadline - first.deadline) <= kMaxDeadlineDifference;
}

}  // namespace

void BatchAssembler::flush_finished_batch(const Delivery& delivery, std::uint16_t subchannel) {
  if (!deliveries_.empty() &&
      (!continues_batch(deliveries_.front(), delivery) || subchannel != subchannel_)) {
    flush_batch();
  }
}

void BatchAssembler::add_datagram(const Delivery& delivery, EncodedMessage message,
                                  std::uint16_t subchannel) {
  subchannel_ = subchannel;
  if (const std::uint16_t key = get_substream_id(delivery.channel, subchannel);
      std::exchange(channel_key_, key) != key) {
    other_channel_time_ = arrival_time_;
  }
  arrival_time_ = forwarder_.get_time();
  deliveries_.emplace_back(delivery).payload = {};
  messages_.push_back(std::move(message));
  if (delivery.ends_batch || messages_.size() == kMaxBatchSize) {
    flush_batch();
  }
}

void BatchAssembler::handle_event(const Event& event) {
  const auto* gap = std::get_if<Gap>(&event.detail);
  if (std::holds_alternative<Reset>(event.detail) ||
      (gap != nullptr && !deliveries_.empty() && !must_stay_whole() &&
       gap->first_sequence > deliveries_.back().sequence)) {
    flush_batch();
  }
}

void BatchAssembler::flush_overdue_batch(TimePoint now) {
  if (deliveries_.empty()) {
    return;
  }
  const Delivery& first = deliveries_.front();
  const Duration lifetime = first.deadline - first.capture_time;
  const bool is_arriving = must_stay_whole() && !is_stalled(now);
  if (now >= first.deadline - lifetime / 2 && !is_arriving) {
    flush_batch();
  }
}

bool BatchAssembler::is_stalled(TimePoint now) const {
  if (deliveries_.empty()) {
    return false;
  }
  const Delivery& first = deliveries_.front();
  return now >= arrival_time_ + (first.deadline - first.capture_time) / kStallTimeoutDivisor;
}

bool BatchAssembler::must_stay_whole() const {
  return has_long_lifetime(deliveries_.front()) &&
         arrival_time_ < other_channel_time_ + kOtherChannelMemory;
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
  batch.options.subchannel = get_substream_id(earliest.channel, subchannel_);
  batch.is_continuation = interrupted_batch_ && continues_batch(*interrupted_batch_, earliest);
  earliest.receipt = {};
  interrupted_batch_ = deliveries.back().ends_batch ? std::nullopt : std::optional{earliest};
  forward_batch_(std::move(batch), deliveries);
}

}  // namespace mpdgram::takeover
