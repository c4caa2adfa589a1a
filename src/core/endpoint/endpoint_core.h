#pragma once

#include <optional>
#include <span>

#include "base/disposition.h"
#include "base/link_usage.h"
#include "base/log_record.h"
#include "base/mechanisms.h"
#include "base/packet_io.h"
#include "base/transmission.h"
#include "core/endpoint/load_monitor.h"
#include "core/endpoint/read_result.h"
#include "mpdgram/datagram.h"
#include "mpdgram/events.h"
#include "mpdgram/statistics.h"

namespace mpdgram::endpoint {

/// The top of the sans-I/O core: what a socket runtime or the simulator drives.
///
/// Not thread-safe. `now` must not decrease between calls. After any number of inputs (handle_*,
/// send_batch, receive, set_*, close), call poll_transmit, poll_event and poll_log_batch until each
/// has no output, and then arm a timer for get_next_timeout.
class EndpointCore {
 public:
  virtual ~EndpointCore() = default;

  /// A driver whose calls take time reports its reads to this monitor, and follows its decisions.
  [[nodiscard]] virtual LoadMonitor& get_load_monitor() = 0;
  /// Reports `packet` to the monitor. Returns false if it must not go to handle_packet.
  [[nodiscard]] virtual bool admit_packet(TimePoint now, const ReceivedPacket& packet) = 0;

  /// `now` must have been read after `packet` was taken from the socket.
  virtual void handle_packet(TimePoint now, const ReceivedPacket& packet) = 0;
  /// An optional hint that `packet` goes to handle_packet after two other packets.
  virtual void prefetch_state(const ReceivedPacket& /*packet*/) {}
  /// Ignores `report` unless it quotes the identifiers of an open connection and subflow.
  virtual void handle_packet_too_big(TimePoint now, const PacketTooBig& report) = 0;
  /// Runs the timers that have expired at `now`. Pass the waiting packets to handle_packet first.
  virtual void handle_timeout(TimePoint now) = 0;
  /// Reports the result of committing a batch from poll_log_batch: once per batch, in order.
  virtual void handle_log_commit(TimePoint now, std::uint64_t batch_id, bool is_durable) = 0;
  /// Adds `record` to the log, with the newest connection to `peer`, or to any peer.
  virtual void record_event(TimePoint now, std::optional<PeerId> peer, EventRecord record) = 0;
  /// `observer` may be empty, and must not call the core.
  virtual void set_transmission_observer(TransmissionObserver observer) = 0;
  /// Sets the wall clock (since 1970) less the core's clock. With a stated clock error, call this
  /// before each group of inputs.
  virtual void set_wall_clock_offset(TimePoint now, Duration offset) = 0;
  /// For simulations only. Call it before any other input.
  virtual void set_mechanisms(Mechanisms mechanisms) = 0;

  /// Writes the next packet to `buffer`, which has at least kMaxPacketSize bytes.
  [[nodiscard]] virtual std::optional<Transmit> poll_transmit(TimePoint now,
                                                              std::span<std::byte> buffer) = 0;
  [[nodiscard]] virtual std::optional<Event> poll_event() = 0;
  /// Replaces the content of `batch` and returns true if a group commit is due. The core schedules
  /// a few commits per second through get_next_timeout, and a last one when it is closed.
  [[nodiscard]] virtual bool poll_log_batch(TimePoint now, LogBatch& batch) = 0;
  /// Hands a datagram to the application. `now` must be a fresh clock reading.
  [[nodiscard]] virtual std::optional<Datagram> receive(TimePoint now) = 0;
  /// Like receive, but leaves the datagram's log record and outcome to settle_datagram.
  [[nodiscard]] virtual std::optional<TakenDatagram> take_datagram(TimePoint now) = 0;
  /// Returns true if the outputs must be polled, which is only at the end of a connection.
  [[nodiscard]] virtual bool settle_datagram(const DeliveryId& id, Disposition disposition) = 0;
  /// States that no local application can still read a taken datagram. Call it once for each,
  /// before or after settle_datagram, whose return value it shares.
  [[nodiscard]] virtual bool release_datagram(const DeliveryId& id, ReadResult result) = 0;
  /// Returns false only if receive and poll_event would both return nothing.
  [[nodiscard]] virtual bool has_application_output() const = 0;
  [[nodiscard]] virtual TimePoint get_next_timeout() const = 0;

  [[nodiscard]] virtual const Peer* get_peer(PeerId peer) const = 0;
  /// Takes time in proportion to the connections. The runtime fills in the socket and log members.
  [[nodiscard]] virtual Statistics get_statistics(TimePoint now) const = 0;
  /// Returns the usage of the robot whose name follows that of `previous`, or of the first robot if
  /// that is null. Every robot that has had a connection, even a standby, has one.
  [[nodiscard]] virtual std::optional<LinkUsage> sample_link_usage(TimePoint now,
                                                                   const LinkUsage* previous) = 0;

  /// Starts the orderly shutdown of Endpoint::close, which ends in bounded time.
  virtual void close(TimePoint now) = 0;
  /// Resets every connection at once. The outputs must still be polled.
  virtual void abort(TimePoint now) = 0;
  [[nodiscard]] virtual bool is_closed() const = 0;
};

}  // namespace mpdgram::endpoint
