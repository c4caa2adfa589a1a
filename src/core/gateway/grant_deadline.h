#pragma once

#include <algorithm>

#include "core/gateway/credential_verifier.h"

namespace mpdgram::gateway {

/// When the successive grants of one connection end. Setting the wall clock back postpones nothing,
/// and a renewal only by the difference between the two expiries. Only the wall clock shortens it.
class GrantDeadline {
 public:
  /// Must be called for each renewal, and periodically to follow the wall clock and `verifier`.
  void update_time(TimePoint now, const CredentialVerifier& verifier, const Grant& grant) {
    const TimePoint wall_deadline = now + verifier.get_remaining_validity(grant);
    const TimePoint limit =
        time_ == kNever ? kNever : earliest_time_ + (grant.expiry_time - expiry_time_);
    earliest_time_ = std::min(limit, wall_deadline);
    time_ = std::min(std::max(time_, earliest_time_), wall_deadline);
    expiry_time_ = grant.expiry_time;
  }
  [[nodiscard]] TimePoint get_time() const { return time_; }

 private:
  TimePoint time_ = kNever;
  GrantTime expiry_time_;    ///< Of the latest grant.
  TimePoint earliest_time_;  ///< Of `expiry_time_`, by all readings of the wall clock.
};

}  // namespace mpdgram::gateway
