#include "daemon/channels/firewall_monitor.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

/// Covers every command of a robot, and costs a worker about 3% of a core.
constexpr RateLimit kCheckLimit{.events_per_second = 400, .burst_size = 8};
/// Costs up to 13% of a core. A socket of the default size holds 256 small datagrams.
constexpr RateLimit kExtraCheckLimit{.events_per_second = 1600, .burst_size = 256};
/// Further tokens of that limit, for the sends that fill such a socket and for as many after them.
constexpr int kReservedCheckCount = 512;
/// No sample follows a send by more.
constexpr Duration kOverflowRetention = 1s;
/// How long a datagram waits for a later check. The last ones of a stream get none, so a check
/// that preceded them by no more than this then stands for them.
constexpr Duration kLaterCheckTimeout = 500ms;
/// The readings beyond kMinReadingCount cost up to 10% of a core.
constexpr RateLimit kRepetitionLimit{.events_per_second = 4000, .burst_size = 128};
/// A namespace is busy if its packets are less far apart on average.
constexpr Duration kBusyPacketInterval = 10us;
constexpr Duration kPacketRateInterval = 100ms;
/// DiscardHistory needs two readings with the same count.
constexpr std::size_t kMinReadingCount = 2;
constexpr std::size_t kMaxReadingCount = 2 * DiscardHistory::kWindowSize;
/// For how long the result of a check says something about later sends.
constexpr Duration kCheckValidity = 1s;
/// Another socket may be read during a diverted send. So each diversion adds to the number of
/// consecutive reads that prove nothing.
constexpr int kDoubtfulReadCount = 4;
constexpr int kMaxDoubtfulReadCount = 12;
/// Three consecutive failures exceed the limit.
constexpr double kFailureRatioGain = 1.0 / 16;
constexpr double kMaxFailureRatio = 1.0 / 8;
/// Of 16 checks.
constexpr int kMinFailingCheckCount = 14;
constexpr std::uint64_t kRecoveryCheckCount = 8;

RateLimit get_extra_check_limit(CheckPriority priority) {
  RateLimit limit = kExtraCheckLimit;
  limit.burst_size += priority == CheckPriority::highest ? kReservedCheckCount : 0;
  return limit;
}

}  // namespace

void SocketChecks::add_result(TimePoint now, ArrivalEvidence::Kind kind) {
  const bool has_arrived = kind >= ArrivalEvidence::Kind::proven;
  failure_ratio_ += kFailureRatioGain * ((has_arrived ? 0 : 1) - failure_ratio_);
  failure_ratio_ = std::min(failure_ratio_, 2 * kMaxFailureRatio);  // Bounds the recovery.
  failure_bits_ = static_cast<std::uint16_t>(2U * failure_bits_ + (has_arrived ? 0U : 1U));
  failing_time_ = std::popcount(failure_bits_) >= kMinFailingCheckCount ? now : failing_time_;
  success_count_ = has_arrived ? success_count_ + 1 : 0;
  if (kind == ArrivalEvidence::Kind::missing) {
    is_intermittent_ = has_missing_send(now) && (is_intermittent_ || has_recovered(now));
    missing_time_ = now;
    recovery_time_ = kNever;
  } else if (success_count_ >= kRecoveryCheckCount && !is_intermittent_) {
    recovery_time_ = std::min(recovery_time_, now);
  }
  proven_time_ = has_arrived ? now : proven_time_;
  if (kind != ArrivalEvidence::Kind::diverted) {
    return;
  }
  doubtful_read_count_ = std::min(doubtful_read_count_ + kDoubtfulReadCount, kMaxDoubtfulReadCount);
  read_count_ = 0;
  if (std::exchange(diversion_time_, now) + kCheckValidity >= now) {
    repeated_diversion_time_ = now;
    missing_time_ = now;
  }
}

void SocketChecks::add_growth(TimePoint now) {
  failure_bits_ = 0;
  add_entry(now);
}

void SocketChecks::add_entry(TimePoint now) {
  entry_time_ = std::max(entry_time_, now);
  doubtful_read_count_ = 0;
  read_count_ = 0;
}

void SocketChecks::add_read(TimePoint now) {
  if (read_count_ >= doubtful_read_count_) {
    read_time_ = now;
  }
  if (read_count_ > doubtful_read_count_) {
    add_entry(now);
  }
  ++read_count_;
}

bool SocketChecks::has_diverted_sends(TimePoint send_time) const {
  return repeated_diversion_time_ + kCheckValidity >= send_time;
}

bool SocketChecks::has_proven_send(TimePoint send_time) const {
  return proven_time_ + kCheckValidity >= send_time;
}

bool SocketChecks::has_missing_send(TimePoint send_time) const {
  return missing_time_ + kCheckValidity >= send_time;
}

bool SocketChecks::has_failing_checks(TimePoint send_time) const {
  return failing_time_ >= send_time || std::popcount(failure_bits_) >= kMinFailingCheckCount;
}

bool SocketChecks::predicts_arrival() const { return failure_ratio_ <= kMaxFailureRatio; }

Proof SocketChecks::prove_no_diversion(TimePoint now, TimePoint send_time,
                                       TimePoint entry_time) const {
  if (send_time <= entry_time) {
    return Proof::complete;
  }
  if (diversion_time_ > entry_time) {
    return Proof::failed;
  }
  const bool has_timed_out =
      now >= send_time + kLaterCheckTimeout && send_time <= entry_time + kLaterCheckTimeout;
  return entry_time_ >= send_time || has_timed_out ? Proof::complete : Proof::pending;
}

FirewallMonitor::FirewallMonitor(InputCounterReader reader, std::shared_ptr<ReadingBudget> budget)
    : reader_(std::move(reader)), budget_(std::move(budget)) {
  for (const AddressFamily family : {AddressFamily::ipv4, AddressFamily::ipv6}) {
    update_history(family, io::read_host_time());
  }
}

void FirewallMonitor::read_counters(AddressFamily family) {
  FamilyState& state = get_state(family);
  const TimePoint previous_time = std::exchange(state.read_time, io::read_host_time());
  const auto counters = reader_.read_counters(family);
  if (!counters || counters->udp_error_count != state.counters.udp_error_count) {
    auto& intervals = state.overflow_intervals;
    intervals.push_back({previous_time, io::read_host_time()});
    while (intervals.size() > 1 && state.read_time > intervals[1].end_time + kOverflowRetention) {
      intervals.pop_front();
      intervals.front().start_time = kDistantPast;
    }
  }
  if (counters) {
    state.counters = *counters;
    state.history.add_reading(state.read_time, *counters);
  }
  if (state.read_time >= state.rate_start_time + kPacketRateInterval) {
    const std::int64_t count = state.counters.delivered_count;
    const Duration interval =
        state.read_time - std::exchange(state.rate_start_time, state.read_time);
    state.is_busy =
        count - std::exchange(state.rate_start_count, count) > interval / kBusyPacketInterval;
  }
  if (state.is_busy) {
    budget_->charge_reading(state.read_time);
  }
}

bool FirewallMonitor::excludes_overflow(AddressFamily family, TimePoint start_time,
                                        TimePoint end_time) {
  const FamilyState& state = get_state(family);
  const auto next =
      std::ranges::lower_bound(state.overflow_intervals, start_time, {}, &Interval::end_time);
  return end_time < (next == state.overflow_intervals.end() ? state.read_time : next->start_time);
}

void FirewallMonitor::update_history(AddressFamily family, TimePoint time, bool is_check) {
  const FamilyState& state = get_state(family);
  // After an earlier call for `time` has given up, all readings are repetitions.
  const std::size_t min_count = state.read_time > time ? 0 : kMinReadingCount;
  for (std::size_t count = 0; count < kMaxReadingCount && state.history.get_decided_time() <= time;
       ++count) {
    const TimePoint now = io::read_host_time();
    if ((!is_check && !budget_->allows_proof(now)) ||
        (count >= min_count && !repetition_limiter_.take_token(now, kRepetitionLimit))) {
      return;
    }
    read_counters(family);
  }
}

bool FirewallMonitor::allow_check(TimePoint now, AddressFamily family, CheckPriority priority) {
  if (priority == CheckPriority::normal && is_overloaded(now)) {
    return false;
  }
  return check_limiter_.take_token(now, kCheckLimit) ||
         ((priority != CheckPriority::normal || get_history(family).has_recent_discards()) &&
          extra_check_limiter_.take_token(now, get_extra_check_limit(priority)));
}

bool FirewallMonitor::has_checks(TimePoint now, CheckPriority priority, std::size_t count) const {
  RateLimit limit = get_extra_check_limit(priority);
  limit.burst_size -= static_cast<int>(count) - 1;
  return extra_check_limiter_.has_token(now, limit);
}

void FirewallMonitor::start_check(AddressFamily family) {
  FamilyState& state = get_state(family);
  const TimePoint previous_time = state.read_time;
  read_counters(family);
  if (state.history.get_decided_time() < previous_time) {
    read_counters(family);  // More would delay the datagram.
  }
  state.initial_read_count = state.counters.udp_read_count;
}

ArrivalEvidence FirewallMonitor::finish_check(AddressFamily family, TimePoint send_time) {
  const FamilyState& state = get_state(family);
  const InputCounters before = state.counters;
  update_history(family, send_time, true);
  if (state.counters.delivered_count == before.delivered_count) {
    return {ArrivalEvidence::Kind::missing};
  }
  return {state.history.excludes_discards(send_time, send_time) ? ArrivalEvidence::Kind::proven
                                                                : ArrivalEvidence::Kind::doubtful};
}

}  // namespace mpdgram::daemon
