#include "daemon/takeover/lease_client.h"

#include "base/error.h"
#include "daemon/common/logging.h"

namespace mpdgram::daemon {
namespace {

/// If the robot does not confirm a release in this time, the lease is left to expire.
constexpr Duration kReleaseTimeout = std::chrono::seconds{1};

}  // namespace

void LeaseClient::handle_status(TimePoint send_time, const LeaseStatus& status) {
  const bool is_held = !status.operator_name.empty();
  const bool is_own = is_held && status.session == session_;
  if (phase_ == Phase::releasing || phase_ == Phase::finished) {
    if (!is_own) {
      phase_ = Phase::finished;
    }
  } else if (is_own) {
    if (std::exchange(phase_, Phase::holding) != Phase::holding) {
      log_message(LogLevel::info, "holding the lease of {} as {}", robot_name_,
                  status.operator_name);
    }
    timeout_ = send_time + status.remaining_time;
  } else if (is_held && phase_ != Phase::acquiring) {
    phase_ = Phase::finished;
    result_ = make_error("the lease of {} expired and passed to operator {}", robot_name_,
                         status.operator_name);
  } else if (is_held && status.operator_name != holder_name_) {
    log_message(LogLevel::warning, "waiting: operator {} holds the lease of {}",
                status.operator_name, robot_name_);
  }
  holder_name_ = status.operator_name;
}

void LeaseClient::handle_tick(TimePoint now, std::string_view silence_cause) {
  if (now < timeout_) {
    return;
  }
  timeout_ = kNever;
  if (phase_ == Phase::holding) {
    phase_ = Phase::expired;
    log_message(LogLevel::warning, "{} is silent and the lease has expired; requesting it again",
                robot_name_);
    return;
  }
  if (phase_ == Phase::acquiring) {
    result_ =
        make_error("cannot take over {}: {}", robot_name_,
                   holder_name_.empty() ? std::string{silence_cause}
                                        : fmt::format("operator {} holds its lease", holder_name_));
  }
  phase_ = Phase::finished;
}

void LeaseClient::release_lease(TimePoint now) {
  if (phase_ != Phase::finished) {
    phase_ = Phase::releasing;
    timeout_ = now + kReleaseTimeout;
  }
}

std::optional<LeaseRequest> LeaseClient::get_request() const {
  if (phase_ == Phase::finished) {
    return std::nullopt;
  }
  return LeaseRequest{session_, phase_ == Phase::releasing, robot_name_};
}

}  // namespace mpdgram::daemon
