#include "takeover/lease/lease.h"

#include <algorithm>
#include <utility>

namespace mpdgram::takeover {
namespace {

/// Ten requests of the latest holder, which may also have to learn of the robot's new gateway.
constexpr Duration kReservationDuration = std::chrono::seconds{1};
using StoredExpiryUnit = std::chrono::duration<std::int64_t, std::ratio<1, 4>>;

}  // namespace

void Lease::restore_grant(TimePoint now, const StoredGrant& grant) {
  grant_ = {grant.session, grant.operator_name, grant.is_supervisor,
            std::min(grant.expiry, grant.is_held ? now + duration_ : now)};
  is_running_ = grant.is_held;
}

std::optional<StoredGrant> Lease::get_stored_grant(TimePoint now) const {
  if (!grant_.session) {
    return std::nullopt;
  }
  return StoredGrant{*grant_.session, grant_.operator_name, grant_.is_supervisor,
                     std::chrono::ceil<StoredExpiryUnit>(grant_.expiry), is_held(now)};
}

void Lease::handle_request(TimePoint now, TimePoint send_time, const LeaseRequest& request,
                           std::uint64_t settled_count) {
  if (!is_held(now)) {
    record_end(LeaseEndReason::expired);
  }
  if (may_acquire(now, request)) {
    record_end(LeaseEndReason::preempted);
    ++term_;
    grant_ = {request.session, std::string{request.name}};
  }
  if (request.action == LeaseAction::query || !is_granted_to(request)) {
    return;
  }
  if (request.action == LeaseAction::release &&
      std::max(settled_count, request.state.expired_command_count) >= request.command_count) {
    record_end(LeaseEndReason::released);
    grant_.session.reset();
    grant_.expiry = TimePoint::min();
    return;
  }
  grant_.is_supervisor = request.is_supervisor;
  supervisor_term_ = request.is_supervisor ? term_ : supervisor_term_;
  grant_.expiry = std::max(grant_.expiry, send_time + duration_);
  is_running_ = is_held(now);
}

void Lease::record_end(LeaseEndReason reason) {
  if (std::exchange(is_running_, false)) {
    ++end_count_;
    end_reason_ = reason;
  }
}

LeaseStatus Lease::get_status(TimePoint now) const {
  const bool has_expired = is_running_ && !is_held(now);
  return {.identity = identity_,
          .term = term_,
          .session = grant_.session.value_or(SessionId{}),
          .remaining_time = std::chrono::ceil<Milliseconds>(std::max(grant_.expiry, now) - now),
          .is_supervisor = grant_.is_supervisor,
          .operator_name = grant_.operator_name,
          .end_count = end_count_ + (has_expired ? 1 : 0),
          .end_reason = has_expired ? LeaseEndReason::expired : end_reason_};
}

bool Lease::may_acquire(TimePoint now, const LeaseRequest& request) const {
  const bool is_taken =
      is_held(now) || (grant_.session && now < reconnect_time_ + kReservationDuration);
  const std::uint32_t min_term = request.is_supervisor ? supervisor_term_ : term_;
  return request.action == LeaseAction::acquire && request.instance == identity_.instance &&
         request.term >= min_term && request.term <= term_ && !request.name.empty() &&
         !is_granted_to(request) && (!is_taken || (request.is_supervisor && !grant_.is_supervisor));
}

}  // namespace mpdgram::takeover
