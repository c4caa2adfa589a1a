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

BatchAssembler make_deferred_assembler(Forwarder& forwarder,
                                       const BatchAssembler::BatchSink& post_batch) {
  return {forwarder, [post_batch](Epoch epoch, RelayBatch batch) {
            batch.is_deferred = true;
            post_batch(epoch, batch);
          }};
}

}  // namespace

UplinkRelay::UplinkRelay(const RobotConnection& connection, Forwarder& forwarder,
                         const BatchAssembler::BatchSink& post_batch)
    : connection_(connection),
      post_batch_(post_batch),
      stream_(forwarder, post_batch),
      deferred_{make_deferred_assembler(forwarder, post_batch),
                make_deferred_assembler(forwarder, post_batch),
                make_deferred_assembler(forwarder, post_batch)} {}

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
  const bool is_deferred = now <= end_time;  // No datagram overtakes one of its own channel.
  BatchAssembler& own_assembler = deferred_[static_cast<std::size_t>(delivery.priority)];
  for (BatchAssembler& assembler : deferred_) {
    if (&assembler == &own_assembler ? !is_deferred : assembler.has_channel(delivery.channel)) {
      assembler.flush_batch();
    }
  }
  if (!is_deferred) {
    stream_.add_datagram(delivery, wrap_datagram(delivery, delivery.payload));
    return;
  }
  stream_.flush_batch();
  post_batch_(delivery.epoch, {{wrap_datagram(delivery, {}, RelayedPart::placeholder)},
                               delivery.get_relay_options(kControlChannel, delivery.priority)});
  own_assembler.add_datagram(delivery,
                             wrap_datagram(delivery, delivery.payload, RelayedPart::deferred));
}

void UplinkRelay::handle_event(const Event& event) {
  stream_.handle_event(event);
  for (BatchAssembler& assembler : deferred_) {
    assembler.handle_event(event);
  }
}

void UplinkRelay::flush_deferred_batches(TimePoint now) {
  for (BatchAssembler& assembler : deferred_) {
    assembler.flush_overdue_batch(now);
  }
}

EncodedMessage UplinkRelay::wrap_datagram(const Delivery& delivery, Payload payload,
                                          RelayedPart part) const {
  return encode_control_message(RelayedDatagram{
      delivery.epoch, delivery.sequence, connection_.skipped_count, delivery.channel,
      delivery.priority, payload, part, delivery.starts_batch, delivery.ends_batch});
}

}  // namespace mpdgram::takeover
