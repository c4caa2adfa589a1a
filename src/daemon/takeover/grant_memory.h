#pragma once

#include <optional>
#include <string>

#include "takeover/lease/lease.h"

namespace mpdgram::daemon {

/// Keeps a robot's latest grant across restarts of its daemon, in POSIX shared memory.
///
/// A takeover ends with the host's boot, and so does this memory. Unlike a file in the state
/// directory, it can be written on the packet thread before the grant takes effect, and no old,
/// empty, slow or read-only disk affects it.
class GrantMemory {
 public:
  explicit GrantMemory(takeover::InstallationId installation);

  /// Returns nothing if there is no grant that this user has stored.
  [[nodiscard]] std::optional<takeover::StoredGrant> load_grant() const;
  /// Logs a failure, after which no session can continue across a restart.
  void store_grant(const std::optional<takeover::StoredGrant>& grant) const;

 private:
  std::string name_;
};

}  // namespace mpdgram::daemon
