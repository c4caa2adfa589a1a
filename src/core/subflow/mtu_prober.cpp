#include "core/subflow/mtu_prober.h"

#include <algorithm>
#include <utility>

namespace mpdgram::subflow {
namespace {

using namespace std::chrono_literals;

/// Consecutive failures after which the limit no longer counts as validated.
constexpr unsigned kInvalidationFailureCount = 2;
constexpr unsigned kVerifyFailureCount = 4;
constexpr unsigned kConfirmFailureCount = 16;
/// Consecutive rounds without any answer after which the reference size is verified again.
constexpr unsigned kMaxUnansweredRoundCount = 8;
constexpr Duration kMinRestartInterval = 1s;
constexpr Duration kMinRaiseInterval = 30s;
constexpr Duration kMaxRaiseInterval = 480s;
constexpr Duration kDemandedRaiseInterval = 3s;
constexpr Duration kRoundTimeoutMargin = 100ms;
constexpr Duration kReorderMargin = 5ms;

}  // namespace

MtuProber::MtuProber(TimePoint start_time, std::size_t max_size)
    : max_size_(max_size),
      limit_(max_size),
      upper_bound_(max_size),
      raise_interval_(kMinRaiseInterval),
      next_time_(start_time) {}

void MtuProber::restart_search(TimePoint now) {
  if (phase_ == Phase::raise) {
    end_round();
    enter_phase(Phase::verify);
    next_time_ = std::max(now, finish_time_ + kMinRestartInterval);
  }
}

void MtuProber::handle_route_change(TimePoint now) {
  validated_size_ = passed_size_ = tentative_size_ = 0;
  verify_limit(now, limit_);
  next_time_ = now;
}

bool MtuProber::set_max_size(TimePoint now, std::size_t max_size) {
  const std::size_t previous_size = std::exchange(max_size_, max_size);
  if (max_size == previous_size) {
    return false;
  }
  // A limit that only the interface has imposed follows the interface upward too.
  verify_limit(now, limit_ == previous_size ? max_size : std::min(limit_, max_size));
  return true;
}

void MtuProber::lower_limit(TimePoint now, std::size_t size) {
  if (size < limit_) {
    verify_limit(now, size);
  }
}

void MtuProber::verify_limit(TimePoint now, std::size_t limit) {
  if (phase_ == Phase::raise || trial_) {
    next_time_ = now;
  }
  end_round();
  previous_trial_.reset();
  passed_size_ = std::min({passed_size_, limit_, limit});
  limit_ = limit;
  upper_bound_ = limit;
  validated_size_ = std::min(validated_size_, limit);
  if (limit <= base_size_) {
    base_size_ = kMinLimit;
  }
  enter_phase(Phase::verify);
}

void MtuProber::handle_reported_limit(TimePoint now, std::size_t size) {
  if (size < limit_) {
    reported_limit_ = size;
    restart_search(now);
  }
}

bool MtuProber::record_demand(TimePoint now, std::size_t size) {
  if (trial_ || size <= std::max(get_data_size(), get_tentative_size()) || size > max_size_) {
    return false;
  }
  const TimePoint time =
      phase_ == Phase::raise ? std::max(now, finish_time_ + kDemandedRaiseInterval) : now;
  return time < std::exchange(next_time_, std::min(next_time_, time));
}

std::optional<std::size_t> MtuProber::poll_probe(TimePoint now, Duration rtt, PacketNumber number) {
  if (reference_number_ && now >= next_time_) {
    is_unanswered_ = !is_reference_acknowledged_;
    end_round();
    if (!is_unanswered_ || phase_ == Phase::raise) {
      handle_failure(now);
    } else if (++unanswered_round_count_ == kMaxUnansweredRoundCount) {
      if (phase_ == Phase::confirm && lower_bound_ == base_size_) {
        base_size_ = kMinLimit;
      }
      enter_phase(Phase::verify);
    }
  }
  if (now < next_time_) {
    return std::nullopt;
  }
  if (!trial_) {
    trial_ = Probe{number, get_trial_size()};
    return trial_->size;
  }
  reference_number_ = number;
  next_time_ = now + 2 * rtt + kRoundTimeoutMargin;
  // A full queue or a policer drops large packets first, but treats sizes one byte apart alike.
  return phase_ == Phase::confirm ? lower_bound_ : kReferenceSize;
}

void MtuProber::handle_sync_ack(TimePoint now, Duration rtt, PacketNumber acknowledged_number) {
  is_unanswered_ = false;
  if (reference_number_ == acknowledged_number) {
    is_reference_acknowledged_ = true;
    unanswered_round_count_ = 0;
    next_time_ = now + rtt / 4 + kReorderMargin;
    return;
  }
  for (const auto probe : {trial_, previous_trial_}) {
    if (probe && probe->number == acknowledged_number && probe->size > lower_bound_) {
      handle_success(now, probe->size);
    }
  }
}

void MtuProber::handle_success(TimePoint now, std::size_t size) {
  end_round();
  next_time_ = now;
  lower_bound_ = size;
  validated_size_ = size;
  passed_size_ = std::max(passed_size_, size);
  limit_ = std::max(limit_, size);
  if (size == max_size_ || size == reported_limit_ || (phase_ == Phase::verify && size == limit_)) {
    finish_search(now);
    return;
  }
  if (size > upper_bound_) {
    upper_bound_ = max_size_;
  }
  enter_phase(lower_bound_ < upper_bound_ ? Phase::search : Phase::confirm);
}

void MtuProber::handle_failure(TimePoint now) {
  ++failure_count_;
  if (phase_ == Phase::verify && failure_count_ == kInvalidationFailureCount) {
    validated_size_ = base_size_;
    tentative_size_ = is_tentative_size_confirmed_ ? tentative_size_ : 0;
  }
  if (phase_ == Phase::search ||
      (phase_ == Phase::verify && failure_count_ == kVerifyFailureCount)) {
    upper_bound_ = get_trial_size() - 1;
    enter_phase(lower_bound_ < upper_bound_ ? Phase::search : Phase::confirm);
  } else if (phase_ == Phase::raise || failure_count_ == kConfirmFailureCount) {
    finish_search(now);
  }
}

void MtuProber::finish_search(TimePoint now) {
  finish_time_ = now;
  reported_limit_ = 0;
  limit_ = lower_bound_;
  upper_bound_ = lower_bound_;
  enter_phase(Phase::raise);
  const bool is_lowered = limit_ < max_size_;
  next_time_ = is_lowered ? now + raise_interval_ : kNever;
  raise_interval_ =
      is_lowered ? std::min(2 * raise_interval_, kMaxRaiseInterval) : kMinRaiseInterval;
}

void MtuProber::enter_phase(Phase phase) {
  phase_ = phase;
  failure_count_ = 0;
  unanswered_round_count_ = 0;
  if (phase == Phase::verify) {
    lower_bound_ = base_size_;
  }
}

void MtuProber::end_round() {
  previous_trial_ = std::exchange(trial_, std::nullopt);
  reference_number_.reset();
  is_reference_acknowledged_ = false;
}

std::size_t MtuProber::get_trial_size() const {
  if (phase_ == Phase::verify) {
    return limit_;
  }
  if (phase_ != Phase::search) {
    return lower_bound_ + 1;
  }
  const bool is_report_plausible =
      lower_bound_ < reported_limit_ && reported_limit_ <= upper_bound_;
  return is_report_plausible ? reported_limit_ : (lower_bound_ + upper_bound_ + 1) / 2;
}

}  // namespace mpdgram::subflow
