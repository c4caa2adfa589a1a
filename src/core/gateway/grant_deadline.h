#pragma once

#include <algorithm>

#include "core/gateway/credential_verifier.h"

namespace mpdgram::gateway {

/// When the successive grants of one connection end. Setting the wall clock back postpones nothing,
/// and a renewal only by the difference between the two expiries.
class GrantDeadline {
 public:
  /// Must be called for each renewal, and periodically to follow the wall clock and `verifier`.
  void update_time(TimePoint now, const CredentialVerifier& verifier, const Grant& grant) {
    const TimePoint limit = time_ == kNever ? kNever : time_ + (grant.expiry_time - expiry_time_);
    time_ = std::min(limit, now + verifier.get_remaining_validity(grant));
    expiry_time_ = grant.expiry_time;
  }
  [[nodiscard]] TimePoint get_time() const { return time_; }

 private:
  TimePoint time_ = kNever;
  GrantTime expiry_time_;  ///< Of the latest grant.
};

}  // namespace mpdgram::gateway
