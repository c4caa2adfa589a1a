#include "takeover/operator/lease_client.h"

namespace mpdgram::takeover {
namespace {

/// A takeover finishes this long after its last deadline if the robot does not confirm the release.
constexpr Duration kReleaseTimeout = std::chrono::seconds{1};
/// While the lease has not expired, it waits up to this long instead.
constexpr Duration kMaxReleaseTimeout = std::chrono::seconds{3};
/// A process that keeps running then repeats the release for this long.
constexpr Duration kClosureTimeout = std::chrono::minutes{1};

/// `status` names another lease ID than the one that has held the lease.
std::string describe_loss(const LeaseStatus& status, bool is_same_term) {
  if (status.operator_name.empty()) {
    return "has ended: the robot's daemon has restarted, and has no record of this takeover";
  }
  // A gateway withholds the lease ID if the lease has another name than it has for this operator.
  if (is_same_term) {
    return fmt::format("is held by {}, but a gateway has another name for this operator's key",
                       status.operator_name);
  }
  return fmt::format("{} {}",
                     status.is_supervisor ? "was taken by supervisor" : "has passed to operator",
                     status.operator_name);
}

}  // namespace

void LeaseClient::handle_status(TimePoint now, TimePoint send_time, const LeaseStatus& status) {
  if (is_holder()) {
    handle_tick(now, {});
  }
  const decltype(term_) term{status.identity.instance, status.term, status.operator_name};
  const bool is_same_term = std::exchange(term_, term) == term;
  if (is_ending()) {
    if (confirms_closure(status)) {
      phase_ = Phase::finished;
      awaits_closure_ = false;
    }
  } else if (is_own(status) && now < send_time + status.remaining_time) {
    if (std::exchange(phase_, Phase::holding) != Phase::holding) {
      host_.log_message(LogLevel::info, "holding the lease of {} as {}", view_.get_robot_name(),
                        status.operator_name);
    }
    timeout_ = send_time + status.remaining_time;
  } else if (!is_own(status) && !is_waiting()) {
    phase_ = Phase::finished;
    failure_ = fmt::format("the lease of {} {}", view_.get_robot_name(),
                           describe_loss(status, is_same_term));
  } else if (phase_ == Phase::holding) {
    expire_lease();
  }
}

void LeaseClient::expire_lease() {
  phase_ = Phase::expired;
  timeout_ = kNever;
  if (!host_.resumes_expired_lease()) {
    fail_takeover("the lease has expired during an outage");
  }
}

bool LeaseClient::confirms_closure(const LeaseStatus& status) const {
  return status.closed_lease_digest ? status.closed_lease_digest == lease_id_digest_
                                    : !is_own(status);
}

void LeaseClient::handle_tick(TimePoint now, std::string_view blocking_reason) {
  if (now >= timeout_ && is_waiting()) {
    fail_takeover(blocking_reason);
  } else if (now >= timeout_ && is_holder()) {
    expire_lease();
    if (!is_finished()) {
      host_.log_message(LogLevel::warning,
                        "{} is silent and the lease has expired; requesting it again",
                        view_.get_robot_name());
    }
  } else if (now >= timeout_) {
    phase_ = Phase::finished;
  }
}

void LeaseClient::expire_closure(TimePoint now) {
  if (is_finished()) {
    exit_time_ = std::min(exit_time_, now + kReleaseTimeout);
    awaits_closure_ = awaits_closure_ && now < exit_time_ + kClosureTimeout;
  }
}

void LeaseClient::release_lease(TimePoint now, TimePoint command_deadline) {
  if (!is_ending()) {
    const TimePoint expiry = is_holder() ? std::min(timeout_, now + kMaxReleaseTimeout) : now;
    exit_time_ = timeout_ = std::max(expiry, std::max(now, command_deadline) + kReleaseTimeout);
    phase_ = is_querying() ? Phase::finished : Phase::releasing;
  }
}

void LeaseClient::fail_takeover(std::string_view reason) {
  failure_ = is_waiting()
                 ? fmt::format("cannot take over {}: {}", view_.get_robot_name(), reason)
                 : fmt::format("the takeover of {} has ended: {}", view_.get_robot_name(), reason);
  phase_ = Phase::finished;
}

LeaseAction LeaseClient::get_action() const {
  using enum LeaseAction;
  constexpr std::array kActions{query, acquire, renew, renew, release, release};
  return kActions.at(static_cast<std::size_t>(phase_));
}

std::optional<CommandSummary> LeaseClient::make_summary(TimePoint now,
                                                        TimePoint command_deadline) const {
  if (is_querying()) {
    return std::nullopt;
  }
  return CommandSummary{lease_id_digest_, instance_digest_,
                        std::chrono::ceil<Milliseconds>(std::max(now, command_deadline) - now),
                        is_ending()};
}

}  // namespace mpdgram::takeover
