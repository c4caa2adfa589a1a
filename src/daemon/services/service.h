#pragma once

#include <cstdint>
#include <optional>

#include "daemon/status/snapshot.h"

namespace mpdgram::daemon {

/// What one Worker runs: a robot, an operator, or one worker's share of a gateway. A service adds
/// its descriptors to the worker's poller, with tokens below 2^63.
class Service {
 public:
  static constexpr Duration kTickInterval = takeover::kTickInterval;

  virtual ~Service() = default;

  virtual void handle_readable(std::uint64_t token) = 0;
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
