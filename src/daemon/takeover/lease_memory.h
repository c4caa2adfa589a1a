#pragma once

#include <optional>

#include "daemon/takeover/shared_record.h"
#include "takeover/lease/lease.h"

namespace mpdgram::daemon {

/// Keeps a robot's latest lease across restarts of its daemon. A takeover ends with the host's
/// boot, and so does this memory.
class LeaseMemory {
 public:
  explicit LeaseMemory(takeover::InstallationId installation);

  /// Returns nothing if there is no lease that this user has stored.
  [[nodiscard]] std::optional<takeover::StoredLease> load_lease() const;
  /// Logs a failure, after which no lease can continue across a restart.
  void store_lease(std::optional<takeover::StoredLease> lease) const;
  /// Moves the record that release 0.3.0 has stored for `installation` here. It has no expiry.
  void import_version_1_record(takeover::InstallationId installation,
                               Duration lease_duration) const;

 private:
  SharedRecord record_;
  Duration clock_offset_;  ///< The next process may be in another time namespace.
};

}  // namespace mpdgram::daemon
