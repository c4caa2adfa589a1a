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
      stream_(forwarder, post_batch),
      deferred_(forwarder, std::bind_front(&UplinkRelay::post_deferred_batch, this)) {}

void UplinkRelay::add_datagram(TimePoint now, const Delivery& delivery, SendRate operator_rate) {
  const auto rate = static_cast<double>(operator_rate.bits_per_second);
  const Duration transmission_time =
      rate > 0 ? from_seconds(8 * static_cast<double>(delivery.payload.size()) / rate) : Duration{};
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
    flush_placeholder();
    stream_.add_datagram(delivery, wrap_datagram(delivery, delivery.payload));
    return;
  }
  stream_.flush_batch();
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
  return now <= channel.deferral_end_time;  // No datagram overtakes one of its own channel.
}

void UplinkRelay::add_placeholder(const Delivery& delivery) {
  if (placeholder_) {
    if (RelayedDatagram& pending = placeholder_->datagram;
        pending.priority == delivery.priority &&
        pending.sequence + pending.count == delivery.sequence) {
      ++pending.count;
      return;
    }
  }
  flush_placeholder();
  placeholder_ = {make_datagram(delivery, {}, RelayedPart::placeholder),
                  delivery.get_relay_options(kControlChannel, delivery.priority)};
}

void UplinkRelay::flush_placeholder() {
  if (const auto pending = std::exchange(placeholder_, std::nullopt)) {
    post_batch_(pending->datagram.epoch, {.messages = {encode_control_message(pending->datagram)},
                                          .options = pending->options,
                                          .is_placeholder = true});
  }
}

void UplinkRelay::post_deferred_batch(Epoch epoch, RelayBatch batch) {
  batch.is_deferred = true;
  if (placeholder_ && placeholder_->datagram.priority == batch.options.priority) {
    batch.placeholder = encode_control_message(placeholder_->datagram);
    placeholder_.reset();
  }
  post_batch_(epoch, batch);
}

void UplinkRelay::flush_stream() {
  stream_.flush_batch();
  flush_placeholder();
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
