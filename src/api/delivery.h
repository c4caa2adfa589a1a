#pragma once

#include "api/receipt.h"
#include "mpdgram/endpoint.h"

namespace mpdgram::api {

/// A received datagram with absolute times, which stay valid however long the daemon holds it.
struct Delivery {
  PeerId peer{};
  Epoch epoch = 0;
  SequenceNumber sequence = 0;
  ChannelId channel = 0;
  TimePoint capture_time;  ///< At or before the true capture time.
  TimePoint deadline;      ///< At or before the true deadline.
  Payload payload;
  Receipt receipt;
  Priority priority = Priority::normal;
  bool starts_batch = true;
  bool ends_batch = true;
  Payload relay_header;  ///< See TakenDatagram. It is valid as long as `payload`.

  /// Returns the options that preserve the age and the deadline over a further connection.
  [[nodiscard]] SendOptions get_relay_options(ChannelId relay_channel,
                                              Priority relay_priority) const {
    return {relay_channel, relay_priority, deadline - capture_time, capture_time};
  }
};

/// Runs `endpoint` once, and passes its output to the handlers. A connection's Connected event
/// precedes its deliveries. A delivery becomes a gap unless its receipt is confirmed.
template <typename Interface, typename DeliveryHandler, typename EventHandler>
void process_endpoint(InternalEndpoint<Interface>& endpoint, DeliveryHandler handle_delivery,
                      EventHandler handle_event) {
  const auto poll_events = [&] {
    while (const auto event = endpoint.poll_event()) {
      handle_event(*event);
    }
  };
  endpoint.process();
  poll_events();
  while (true) {
    // The clock is read first, so that a pause between the two calls cannot extend the deadline.
    const TimePoint now = endpoint.get_time();
    const auto taken = endpoint.take_datagram();
    if (!taken) {
      break;
    }
    const Datagram& datagram = taken->datagram;
    handle_delivery(Delivery{datagram.peer, datagram.epoch, datagram.sequence, datagram.channel,
                             now - datagram.age_bound, now + datagram.remaining_lifetime,
                             datagram.payload, Receipt{endpoint, taken->id}, datagram.priority,
                             datagram.starts_batch, datagram.ends_batch, taken->relay_header});
  }
  poll_events();
}

}  // namespace mpdgram::api
