#pragma once

#include "base/disposition.h"
#include "mpdgram/endpoint.h"

namespace mpdgram::api {

/// Replaces Endpoint::receive for a program that passes datagrams on, and so learns only later
/// whether an application got them. Every Robot and Gateway of this library implements it.
class ForwardingReceiver {
 public:
  virtual ~ForwardingReceiver() = default;

  /// Like Endpoint::receive. The log records and outcomes of this and all later datagrams of the
  /// connection wait for settle_datagram, as does Endpoint::is_closed.
  [[nodiscard]] virtual std::optional<TakenDatagram> take_datagram() = 0;
  /// Must be called once for each taken datagram, in any order, also after its connection's Reset.
  /// Causes no Gap event.
  virtual void settle_datagram(const DeliveryId& id, Disposition disposition) = 0;
};

[[nodiscard]] inline ForwardingReceiver& get_forwarding_receiver(Endpoint& endpoint) {
  return dynamic_cast<ForwardingReceiver&>(endpoint);
}

}  // namespace mpdgram::api
