#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "core/endpoint/tick_policy.h"
#include "daemon/ports/deferred_write.h"
#include "daemon/status/snapshot.h"

namespace mpdgram::daemon {

/// What one Worker runs: a robot, an operator, or one worker's share of a gateway. A service adds
/// its descriptors to the worker's poller, with tokens below 2^63.
class Service {
 public:
  static constexpr Duration kTickInterval = takeover::kTickInterval;

  virtual ~Service() = default;

  virtual void handle_readable(std::uint64_t token) = 0;
  /// Runs an endpoint that has the worker's driver::ThreadLink, when that link demands it.
  virtual void poll_endpoint(endpoint::TickMode /*tick_mode*/) {}
  /// Called at the end of each tick of that link. See ApplicationPort.
  virtual void list_deferred_writes(TimePoint /*now*/, std::vector<DeferredWrite*>& /*writes*/) {}
  /// Called every kTickInterval. No handle_readable call is pending, so it may close descriptors.
  virtual void handle_tick(TimePoint now) = 0;
  /// Takes a slice of the next snapshot, and returns that once it is complete. It may close
  /// descriptors, like handle_tick.
  [[nodiscard]] virtual std::optional<Snapshot> poll_snapshot(TimePoint now) = 0;

  /// Starts an orderly shutdown, which ends in bounded time.
  virtual void close() = 0;
  [[nodiscard]] virtual bool is_closed() const = 0;
};

}  // namespace mpdgram::daemon
