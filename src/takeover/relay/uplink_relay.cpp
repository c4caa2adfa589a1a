#include "takeover/relay/uplink_relay.h"

#include <algorithm>

#include "base/duration_math.h"

namespace mpdgram::takeover {
namespace {

/// A smaller message takes at most 16 ms on an operator's link of 4 Mbit/s.
constexpr std::size_t kMinDeferredSize = 8192;
/// Beyond this backlog, smaller datagrams are deferred too, unless their placeholders would take
/// much of their capacity.
constexpr Duration kMaxStreamBacklog = std::chrono::milliseconds{50};
constexpr std::size_t kMinBackloggedDeferredSize = 512;

}  // namespace

UplinkRelay::UplinkRelay(const RobotConnection& connection, Forwarder& forwarder,
                         const BatchAssembler::BatchSink& post_batch)
    : connection_(connection),
      post_batch_(post_batch),
      stream_(forwarder, std::bind_front(&UplinkRelay::post_stream_batch, this)),
      deferred_(forwarder, std::bind_front(&UplinkRelay::post_deferred_batch, this)) {}

void UplinkRelay::add_datagram(TimePoint now, const Delivery& delivery, SendRate operator_rate) {
  const auto rate = static_cast<double>(operator_rate.bits_per_second);
  const Duration transmission_time =
      rate > 0 ? from_seconds(8 * static_cast<double>(delivery.payload.size()) / rate) : Duration{};
  idle_time_ = backlog_end_time_ <= now ? now : idle_time_;
  backlog_end_time_ =
      std::min(std::max(backlog_end_time_, now) + transmission_time, now + 2 * kMaxStreamBacklog);
  Channel& channel = channels_[delivery.channel];
  bool is_deferred = deferred_.has_batch_of(delivery);
  if (!is_deferred && !stream_.has_batch_of(delivery)) {
    deferred_.flush_batch(delivery.priority);
    flush_placeholder();
    is_deferred = decide_deferral(now, delivery, channel);
    channel.transmission_time = {};
  }
  channel.transmission_time += transmission_time;
  if (!is_deferred) {
    add_stream_datagram(now, delivery);
    return;
  }
  stream_.flush_finished_batches(delivery);
  interrupt_stream_batch(now);
  channel.deferral_time = now;
  add_placeholder(delivery);
  deferred_.add_datagram(delivery,
                         wrap_datagram(delivery, delivery.payload, RelayedPart::deferred));
}

bool UplinkRelay::decide_deferral(TimePoint now, const Delivery& delivery, Channel& channel) const {
  const Duration backlog = backlog_end_time_ - now;
  const bool is_large_datagram =
      delivery.payload.size() >=
      (backlog > kMaxStreamBacklog ? kMinBackloggedDeferredSize : kMinDeferredSize);
  // The rest of the batch has not arrived, so the channel's previous batch predicts its size.
  const bool is_large_batch =
      !delivery.ends_batch &&
      (has_long_lifetime(delivery) || backlog + channel.transmission_time > kMaxStreamBacklog);
  if ((is_large_datagram || is_large_batch) &&
      delivery.deadline - delivery.capture_time > kDefaultLifetime) {
    channel.deferral_end_time = std::max(channel.deferral_end_time, delivery.deadline);
  }
  // No datagram overtakes one of its own channel, which may wait for as long as the backlog lasts.
  const Duration extension =
      channel.deferral_time > idle_time_ ? delivery.deadline - delivery.capture_time : Duration{};
  return now - extension <= channel.deferral_end_time;
}

void UplinkRelay::add_stream_datagram(TimePoint now, const Delivery& delivery) {
  flush_placeholder();
  stream_.flush_finished_batches(delivery);
  if (!stream_placeholders_.empty() &&
      stream_placeholders_.back().datagram.priority != delivery.priority) {
    interrupt_stream_batch(now);
  }
  if (stream_placeholders_.empty() || !stream_placeholders_.back().append_datagram(delivery)) {
    stream_placeholders_.push_back(make_placeholder(delivery));
  }
  stream_.add_datagram(delivery, wrap_datagram(delivery, delivery.payload));
}

void UplinkRelay::interrupt_stream_batch(TimePoint now) {
  stream_.flush_stalled_batches(now);
  if (stream_placeholders_.empty()) {
    return;
  }
  const Priority priority = stream_placeholders_.back().datagram.priority;
  if (!is_congested_) {
    stream_.flush_batch(priority);
    return;
  }
  for (const PendingPlaceholder& placeholder : std::exchange(stream_placeholders_, {})) {
    passed_counts_[static_cast<std::size_t>(priority)] += placeholder.datagram.count;
    post_placeholder(placeholder);
  }
}

void UplinkRelay::post_stream_batch(Epoch epoch, const RelayBatch& batch) {
  const Priority priority = batch.options.priority;
  std::erase_if(stream_placeholders_, [priority](const PendingPlaceholder& placeholder) {
    return placeholder.datagram.priority == priority;
  });
  const std::size_t passed_count =
      std::exchange(passed_counts_[static_cast<std::size_t>(priority)], 0);
  if (passed_count == 0) {
    post_batch_(epoch, batch);
    return;
  }
  RelayBatch passed_batch = batch;
  passed_batch.has_placeholders = true;
  for (EncodedMessage& message : std::span{passed_batch.messages}.first(passed_count)) {
    RelayedDatagram datagram = decode_message_as<RelayedDatagram>(message).value();
    datagram.part = RelayedPart::deferred;
    message = encode_control_message(datagram);
  }
  post_batch_(epoch, passed_batch);
}

bool UplinkRelay::PendingPlaceholder::append_datagram(const Delivery& delivery) {
  const bool is_adjacent = datagram.priority == delivery.priority &&
                           datagram.sequence + datagram.count == delivery.sequence;
  datagram.count += is_adjacent ? 1 : 0;
  return is_adjacent;
}

UplinkRelay::PendingPlaceholder UplinkRelay::make_placeholder(const Delivery& delivery) const {
  return {make_datagram(delivery, {}, RelayedPart::placeholder),
          delivery.get_relay_options(kControlChannel, delivery.priority)};
}

void UplinkRelay::add_placeholder(const Delivery& delivery) {
  if (!placeholder_ || !placeholder_->append_datagram(delivery)) {
    flush_placeholder();
    placeholder_ = make_placeholder(delivery);
  }
}

void UplinkRelay::flush_placeholder() {
  if (const auto pending = std::exchange(placeholder_, std::nullopt)) {
    post_placeholder(*pending);
  }
}

void UplinkRelay::post_placeholder(const PendingPlaceholder& placeholder) {
  post_batch_(placeholder.datagram.epoch,
              {.messages = {encode_control_message(placeholder.datagram)},
               .options = placeholder.options,
               .is_placeholder = true});
}

void UplinkRelay::post_deferred_batch(Epoch epoch, RelayBatch batch) {
  batch.is_deferred = true;
  if (placeholder_ && placeholder_->datagram.priority == batch.options.priority) {
    batch.placeholder = encode_control_message(placeholder_->datagram);
    placeholder_.reset();
  }
  post_batch_(epoch, batch);
}

void UplinkRelay::flush_stream(TimePoint now) {
  interrupt_stream_batch(now);
  flush_placeholder();
}

void UplinkRelay::flush_overdue_batches(TimePoint now) {
  stream_.flush_stalled_batches(now);
  deferred_.flush_overdue_batches(now);
}

void UplinkRelay::handle_event(const Event& event) {
  stream_.handle_event(event);
  deferred_.handle_event(event);
}

RelayedDatagram UplinkRelay::make_datagram(const Delivery& delivery, Payload payload,
                                           RelayedPart part) const {
  return {delivery.epoch,
          delivery.sequence,
          connection_.skipped_count,
          delivery.channel,
          delivery.priority,
          payload,
          part,
          delivery.starts_batch,
          delivery.ends_batch};
}

EncodedMessage UplinkRelay::wrap_datagram(const Delivery& delivery, Payload payload,
                                          RelayedPart part) const {
  return encode_control_message(make_datagram(delivery, payload, part));
}

}  // namespace mpdgram::takeover
