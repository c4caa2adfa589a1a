#pragma once

#include <optional>

#include "mpdgram/datagram.h"
#include "mpdgram/events.h"
#include "mpdgram/statistics.h"

namespace mpdgram {

/// The operations common to Robot and Gateway. No call blocks, and one thread at a time may use an
/// endpoint. The application's event loop drives it:
///
///     wait until get_descriptor() is readable
///     process()
///     receive() and then poll_event(), each until it returns nothing
///
/// A forked child may close and destroy an inherited endpoint, which does not affect the parent.
/// It has none of the endpoint's UDP sockets, nor the lock of its state directory.
class Endpoint {
 public:
  Endpoint() = default;
  Endpoint(const Endpoint&) = delete;
  Endpoint& operator=(const Endpoint&) = delete;
  /// Resets the remaining connections and commits the log.
  virtual ~Endpoint() = default;

  /// Returns a descriptor that is readable while process, receive or poll_event has work.
  [[nodiscard]] virtual int get_descriptor() const = 0;
  /// Returns when process is next due, or kNever. The descriptor also becomes readable then.
  [[nodiscard]] virtual TimePoint get_next_timeout() const = 0;
  [[nodiscard]] virtual TimePoint get_time() const = 0;

  /// Reads the sockets, runs the expired timers and transmits.
  virtual void process() = 0;
  /// Returns the next datagram that is provably on time, checked on a fresh clock reading.
  [[nodiscard]] virtual std::optional<Datagram> receive() = 0;
  [[nodiscard]] virtual std::optional<Event> poll_event() = 0;

  /// Returns the identity of `peer`, or null if this endpoint never issued that PeerId.
  [[nodiscard]] virtual const Peer* get_peer(PeerId peer) const = 0;
  [[nodiscard]] virtual Statistics get_statistics() const = 0;

  /// Starts an orderly shutdown, in which outstanding outcomes are collected and a gateway moves
  /// its robots to other gateways. Keep driving the endpoint until is_closed.
  virtual void close() = 0;
  [[nodiscard]] virtual bool is_closed() const = 0;
};

}  // namespace mpdgram
