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
      deferred_(forwarder, [post_batch](Epoch epoch, RelayBatch batch) {
        batch.is_deferred = true;
        post_batch(epoch, batch);
      }) {}

void UplinkRelay::add_datagram(TimePoint now, const Delivery& delivery, SendRate operator_rate) {
  const std::size_t size = delivery.payload.size();
  if (const auto rate = static_cast<double>(operator_rate.bits_per_second); rate > 0) {
    backlog_end_time_ = std::min(
        std::max(backlog_end_time_, now) + from_seconds(8 * static_cast<double>(size) / rate),
        now + 2 * kMaxStreamBacklog);
  }
  const bool is_backlogged = backlog_end_time_ > now + kMaxStreamBacklog;
  TimePoint& end_time =
      deferral_end_times_.try_emplace(delivery.channel, TimePoint::min()).first->second;
  if (size >= (is_backlogged ? kMinBackloggedDeferredSize : kMinDeferredSize) &&
      delivery.deadline - delivery.capture_time > kDefaultLifetime) {
    end_time = std::max(end_time, delivery.deadline);
  }
  if (now > end_time) {  // No datagram overtakes one of its own channel.
    deferred_.flush_batch(delivery.priority);
    stream_.add_datagram(delivery, wrap_datagram(delivery, delivery.payload));
    return;
  }
  stream_.flush_batch();
  post_batch_(delivery.epoch, {{wrap_datagram(delivery, {}, RelayedPart::placeholder)},
                               delivery.get_relay_options(kControlChannel, delivery.priority)});
  deferred_.add_datagram(delivery,
                         wrap_datagram(delivery, delivery.payload, RelayedPart::deferred));
}

void UplinkRelay::handle_event(const Event& event) {
  stream_.handle_event(event);
  deferred_.handle_event(event);
}

EncodedMessage UplinkRelay::wrap_datagram(const Delivery& delivery, Payload payload,
                                          RelayedPart part) const {
  return encode_control_message(RelayedDatagram{
      delivery.epoch, delivery.sequence, connection_.skipped_count, delivery.channel,
      delivery.priority, payload, part, delivery.starts_batch, delivery.ends_batch});
}

}  // namespace mpdgram::takeover
