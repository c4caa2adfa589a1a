#pragma once

#include "core/endpoint/session.h"

namespace mpdgram::robot {

/// Compares a robot's own contact with its operator to what a standby's gateway reports.
class OperatorLocator {
 public:
  void set_contact(OperatorContact contact) {
    contact_ = contact;
    replacement_count_ = 0;
  }
  /// Call it after every input to a session. `standby` is the permanent one, or null.
  void observe_standby(TimePoint now, const endpoint::Session* standby, std::size_t gateway_count) {
    const bool is_absent =
        standby != nullptr && standby->get_connection().is_established() && is_missing_at(*standby);
    // A failover is slower during a replacement, so only one pass over the gateways is fast.
    const bool has_untried_gateway = replacement_count_ + 2 < gateway_count;
    const Duration timeout =
        has_lost_contact() && has_untried_gateway ? kSearchAbsenceTimeout : kAbsenceTimeout;
    replacement_time_ = is_absent ? std::min(replacement_time_, now + timeout) : kNever;
  }
  void record_replacement() {
    replacement_time_ = kNever;
    ++replacement_count_;
  }

  [[nodiscard]] bool has_lost_contact() const { return contact_ == OperatorContact::lost; }
  /// Returns true if a move to `standby` would leave the operator behind.
  [[nodiscard]] bool is_missing_at(const endpoint::Session& standby) const {
    return contact_ != OperatorContact::none && get_presence(standby) == OperatorPresence::absent;
  }
  /// Returns true if only a move to `standby` can restore the contact. Loss on the operator's own
  /// links affects both gateways, and is no reason.
  [[nodiscard]] bool is_searching_at(const endpoint::Session& standby) const {
    return has_lost_contact() && get_presence(standby) == OperatorPresence::searching;
  }
  /// Returns from when the permanent standby should be at another gateway.
  [[nodiscard]] TimePoint get_replacement_time() const { return replacement_time_; }

 private:
  /// An operator contacts a restarted gateway within 1 s.
  static constexpr Duration kAbsenceTimeout = std::chrono::milliseconds{1500};
  /// While no command arrives, the robot waits only for two of the operator's requests.
  static constexpr Duration kSearchAbsenceTimeout = std::chrono::milliseconds{220};

  [[nodiscard]] static OperatorPresence get_presence(const endpoint::Session& standby) {
    return standby.get_connection().get_operator_notice().presence;
  }

  OperatorContact contact_ = OperatorContact::none;
  TimePoint replacement_time_ = kNever;
  std::size_t replacement_count_ = 0;  ///< Since `contact_` was set.
};

}  // namespace mpdgram::robot
