#include "takeover/operator/lease_client.h"

#include "base/error.h"

namespace mpdgram::takeover {
namespace {

/// If the robot does not confirm a release in this time, the lease is left to expire.
constexpr Duration kReleaseTimeout = std::chrono::seconds{1};

/// `status` names another session than the one that has held the lease.
std::string describe_loss(const LeaseStatus& status, bool is_same_grant) {
  if (is_same_grant) {
    return fmt::format("was granted to {}, but a gateway has another name for this operator's key",
                       status.operator_name);
  }
  if (status.operator_name.empty()) {
    return "has ended: the robot's daemon has restarted, and has no record of this takeover";
  }
  return fmt::format("{} {}",
                     status.is_supervisor ? "was taken by supervisor" : "has passed to operator",
                     status.operator_name);
}

}  // namespace

bool LeaseClient::start_acquiring() {
  const bool is_querying = phase_ == Phase::querying;
  if (is_querying) {
    phase_ = Phase::acquiring;
  }
  return is_querying;
}

void LeaseClient::handle_status(TimePoint now, TimePoint send_time, LeaseStatus status) {
  // The robot may have obeyed others since the previous status, or this one, ran out.
  expire_lease(now);
  if (send_time + status.remaining_time <= now) {
    status.remaining_time = {};
  }
  const bool is_own = status.session == session_ && !status.operator_name.empty();
  // A gateway withholds the session if the grant has another name than it has for this operator.
  const bool is_same_grant = status.identity.instance == instance_ && status.term == term_ &&
                             !granted_name_.empty() && status.operator_name == granted_name_;
  instance_ = status.identity.instance;
  term_ = status.term;
  granted_name_ = status.operator_name;
  if (phase_ == Phase::releasing || phase_ == Phase::finished) {
    if (!is_own) {
      phase_ = Phase::finished;
    }
  } else if (is_own && status.is_held()) {
    if (std::exchange(phase_, Phase::holding) != Phase::holding) {
      host_.log_message(LogLevel::info, "holding the lease of {} as {}", view_.get_robot_name(),
                        status.operator_name);
    }
    timeout_ = send_time + status.remaining_time;
  } else if (!is_own && !is_waiting()) {
    fail_takeover(fmt::format("the lease of {} {}", view_.get_robot_name(),
                              describe_loss(status, is_same_grant)));
  } else if (phase_ == Phase::holding) {
    phase_ = Phase::expired;
    timeout_ = kNever;
  }
  view_.apply_status(send_time, status);
}

void LeaseClient::expire_lease(TimePoint now) {
  view_.expire_lease(now);
  if (phase_ == Phase::holding && now >= timeout_) {
    phase_ = Phase::expired;
    timeout_ = kNever;
    host_.log_message(LogLevel::warning,
                      "{} is silent and the lease has expired; requesting it again",
                      view_.get_robot_name());
  }
}

void LeaseClient::handle_tick(TimePoint now, std::string_view blocking_reason) {
  expire_lease(now);
  if (now < timeout_) {
    return;
  }
  timeout_ = kNever;
  if (is_waiting()) {
    fail_takeover(fmt::format("cannot take over {}: {}", view_.get_robot_name(), blocking_reason));
  } else {
    phase_ = Phase::finished;
  }
}

void LeaseClient::release_lease(TimePoint command_deadline) {
  if (phase_ != Phase::finished) {
    phase_ = phase_ == Phase::querying ? Phase::finished : Phase::releasing;
    timeout_ = command_deadline + kReleaseTimeout;
  }
}

void LeaseClient::fail_takeover(std::string_view message) {
  if (std::exchange(phase_, Phase::finished) != Phase::finished) {
    result_ = make_error("{}", message);
  }
}

std::optional<LeaseRequest> LeaseClient::get_request() const {
  if (phase_ == Phase::finished) {
    return std::nullopt;
  }
  LeaseRequest request{.session = session_, .term = term_, .name = view_.get_robot_name()};
  if (phase_ == Phase::holding || phase_ == Phase::expired) {
    request.action = LeaseAction::renew;
  } else if (phase_ != Phase::querying) {
    request.action = phase_ == Phase::releasing ? LeaseAction::release : LeaseAction::acquire;
  }
  return request;
}

}  // namespace mpdgram::takeover
