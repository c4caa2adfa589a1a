#include "takeover/lease/lease.h"

#include <algorithm>
#include <utility>

namespace mpdgram::takeover {
namespace {

/// Ten requests of the latest holder, which may also have to learn of the robot's new gateway.
constexpr Duration kReservationDuration = std::chrono::seconds{1};
using StoredExpiryUnit = std::chrono::duration<std::int64_t, std::ratio<1, 4>>;

}  // namespace

void Lease::restore_lease(TimePoint now, const StoredLease& stored) {
  holder_ = {stored.lease_id, stored.operator_name, stored.is_supervisor,
             std::min(stored.expiry, stored.is_held ? now + duration_ : now)};
  is_running_ = stored.is_held;
}

std::optional<StoredLease> Lease::get_stored_lease(TimePoint now) const {
  if (!holder_.lease_id) {
    return std::nullopt;
  }
  return StoredLease{*holder_.lease_id, holder_.operator_name, holder_.is_supervisor,
                     std::chrono::ceil<StoredExpiryUnit>(holder_.expiry), is_held(now)};
}

void Lease::handle_request(TimePoint now, TimePoint send_time, const LeaseRequest& request,
                           std::uint64_t settled_count) {
  if (!is_held(now)) {
    record_end(LeaseEndReason::expired);
  }
  if (may_acquire(now, request)) {
    record_end(LeaseEndReason::preempted);
    ++term_;
    holder_ = {request.lease_id, std::string{request.name}};
  }
  if (request.action == LeaseAction::query || !is_from_holder(request)) {
    return;
  }
  if (request.action == LeaseAction::release &&
      std::max(settled_count, request.state.expired_command_count) >= request.command_count) {
    record_end(LeaseEndReason::released);
    holder_.lease_id.reset();
    holder_.expiry = TimePoint::min();
    return;
  }
  holder_.is_supervisor = request.is_supervisor;
  supervisor_term_ = request.is_supervisor ? term_ : supervisor_term_;
  holder_.expiry = std::max(holder_.expiry, send_time + duration_);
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
          .lease_id = holder_.lease_id.value_or(LeaseId{}),
          .remaining_time = std::chrono::ceil<Milliseconds>(std::max(holder_.expiry, now) - now),
          .is_supervisor = holder_.is_supervisor,
          .operator_name = holder_.operator_name,
          .end_count = end_count_ + (has_expired ? 1 : 0),
          .end_reason = has_expired ? LeaseEndReason::expired : end_reason_};
}

bool Lease::may_acquire(TimePoint now, const LeaseRequest& request) const {
  const bool is_taken =
      is_held(now) || (holder_.lease_id && now < reconnect_time_ + kReservationDuration);
  const std::uint32_t min_term = request.is_supervisor ? supervisor_term_ : term_;
  return request.action == LeaseAction::acquire && request.instance == identity_.instance &&
         request.term >= min_term && request.term <= term_ && !request.name.empty() &&
         !is_from_holder(request) &&
         (!is_taken || (request.is_supervisor && !holder_.is_supervisor));
}

}  // namespace mpdgram::takeover
