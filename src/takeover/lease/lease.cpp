#include "takeover/lease/lease.h"

#include <algorithm>
#include <utility>

namespace mpdgram::takeover {

void Lease::handle_request(TimePoint now, TimePoint send_time, const LeaseRequest& request) {
  if (request.action == LeaseAction::query || request.instance != identity_.instance ||
      request.session == released_session_ || request.name.empty()) {
    return;
  }
  if (request.action == LeaseAction::release) {
    if (is_held_by(now, request)) {
      released_session_ = grant_.session;
      grant_ = {};
    }
    return;
  }
  if (!is_held_by(now, request)) {
    const bool may_preempt = request.is_supervisor && !grant_.is_supervisor;
    if (is_held(now) && !may_preempt) {
      return;
    }
    grant_ = {.session = request.session,
              .operator_name = std::string{request.name},
              .command_count = request.command_count};
  }
  grant_.is_supervisor = request.is_supervisor;
  grant_.expiry = std::max(grant_.expiry, send_time + duration_);
  grant_.missed_command_count =
      request.command_count - std::min(request.command_count, grant_.command_count);
}

bool Lease::admit_command(TimePoint now, Epoch epoch, const Command& command) {
  if (!is_held(now) || command.session != grant_.session) {
    return false;
  }
  if (std::exchange(grant_.epoch, epoch) != epoch) {
    grant_.min_command_number = grant_.max_command_number;
  }
  if (command.number < grant_.min_command_number) {
    return false;
  }
  grant_.max_command_number = std::max(grant_.max_command_number, command.number);
  ++grant_.command_count;
  return true;
}

LeaseStatus Lease::get_status(TimePoint now) const {
  if (!is_held(now)) {
    return {.identity = identity_};
  }
  return {.identity = identity_,
          .session = grant_.session,
          .remaining_time = std::chrono::ceil<Milliseconds>(grant_.expiry - now),
          .is_supervisor = grant_.is_supervisor,
          .missed_command_count = grant_.missed_command_count,
          .operator_name = grant_.operator_name};
}

}  // namespace mpdgram::takeover
