#pragma once

#include "base/log_record.h"
#include "mpdgram/statistics.h"

namespace mpdgram::driver {

/// Connects one endpoint::EndpointCore to a clock, a network and a disk, real or simulated.
class Driver {
 public:
  virtual ~Driver() = default;

  /// Returns a fresh reading of the endpoint's clock. Readings never decrease.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  /// Implements Endpoint::get_descriptor.
  [[nodiscard]] virtual int get_descriptor() const = 0;
  /// Returns when process is due for work other than the core's timers.
  [[nodiscard]] virtual TimePoint get_next_timeout() const { return kNever; }

  /// Passes waiting packets, log commits and expired timers to the core, and then flushes.
  virtual void process() = 0;
  /// Passes the core what it should know at `now` before it admits a batch.
  virtual void prepare_send(TimePoint /*now*/) {}
  /// Reports a datagram, in either direction, that should not have waited for a long tick.
  virtual void handle_urgent_traffic() {}
  /// Takes the core's packets and log batches, and arms the timer. Called after application input.
  virtual void flush() = 0;

  /// Fills in the socket and log members of `statistics`.
  virtual void complete_statistics(Statistics& /*statistics*/) const {}
  /// Implements api::InternalStation::describe_network_fault.
  [[nodiscard]] virtual std::string describe_network_fault() const { return {}; }
  /// Implements api::InternalEndpoint::set_event_observer.
  virtual void set_event_observer(const EventObserver& /*observer*/) {}
};

}  // namespace mpdgram::driver
