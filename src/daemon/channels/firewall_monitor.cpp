#include "daemon/channels/firewall_monitor.h"

#include <algorithm>
#include <utility>

#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

/// Covers every command of a robot, and costs a worker about 3% of a core.
constexpr RateLimit kCheckLimit{.events_per_second = 400, .burst_size = 8};
/// Costs up to 13% of a core. A socket of the default size holds 256 small datagrams.
constexpr RateLimit kExtraCheckLimit{.events_per_second = 1600, .burst_size = 256};
/// The readings beyond kMinReadingCount cost up to 10% of a core.
constexpr RateLimit kRepetitionLimit{.events_per_second = 4000, .burst_size = 128};
/// DiscardHistory needs two readings with the same count.
constexpr std::size_t kMinReadingCount = 2;
constexpr std::size_t kMaxReadingCount = 2 * DiscardHistory::kWindowSize;
/// For how long the result of a check says something about later sends.
constexpr Duration kCheckValidity = 1s;
/// Three consecutive failures exceed the limit.
constexpr double kFailureRatioGain = 1.0 / 16;
constexpr double kMaxFailureRatio = 1.0 / 8;

}  // namespace

void SocketChecks::add_result(TimePoint now, ArrivalEvidence::Kind kind) {
  const bool has_arrived = kind >= ArrivalEvidence::Kind::proven;
  failure_ratio_ += kFailureRatioGain * ((has_arrived ? 0 : 1) - failure_ratio_);
  failure_ratio_ = std::min(failure_ratio_, 2 * kMaxFailureRatio);  // Bounds the recovery.
  missing_time_ = kind == ArrivalEvidence::Kind::missing ? now : missing_time_;
  proven_time_ = has_arrived ? now : proven_time_;
  if (kind == ArrivalEvidence::Kind::diverted &&
      std::exchange(diversion_time_, now) + kCheckValidity >= now) {
    repeated_diversion_time_ = now;
    missing_time_ = now;
  }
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

bool SocketChecks::predicts_arrival() const { return failure_ratio_ <= kMaxFailureRatio; }

FirewallMonitor::FirewallMonitor(InputCounterReader reader) : reader_(std::move(reader)) {
  for (const AddressFamily family : {AddressFamily::ipv4, AddressFamily::ipv6}) {
    update_history(family, io::read_host_time());
  }
}

void FirewallMonitor::read_counters(AddressFamily family) {
  FamilyState& state = get_state(family);
  state.read_time = io::read_host_time();
  if (const auto counters = reader_.read_counters(family)) {
    state.counters = *counters;
    state.history.add_reading(state.read_time, *counters);
  }
}

void FirewallMonitor::update_history(AddressFamily family, TimePoint time) {
  const FamilyState& state = get_state(family);
  // After an earlier call for `time` has given up, all readings are repetitions.
  const std::size_t min_count = state.read_time > time ? 0 : kMinReadingCount;
  for (std::size_t count = 0; count < kMaxReadingCount && state.history.get_decided_time() <= time;
       ++count) {
    if (count >= min_count &&
        !repetition_limiter_.take_token(io::read_host_time(), kRepetitionLimit)) {
      return;
    }
    read_counters(family);
  }
}

bool FirewallMonitor::allow_check(TimePoint now, AddressFamily family, bool is_important) {
  return check_limiter_.take_token(now, kCheckLimit) ||
         ((is_important || get_history(family).has_recent_discards()) &&
          extra_check_limiter_.take_token(now, kExtraCheckLimit));
}

void FirewallMonitor::start_check(AddressFamily family) {
  const FamilyState& state = get_state(family);
  const TimePoint previous_time = state.read_time;
  read_counters(family);
  if (state.history.get_decided_time() < previous_time) {
    read_counters(family);  // More would delay the datagram.
  }
  initial_read_count_ = state.counters.udp_read_count;
}

ArrivalEvidence FirewallMonitor::finish_check(AddressFamily family, TimePoint send_time) {
  const FamilyState& state = get_state(family);
  const InputCounters before = state.counters;
  update_history(family, send_time);
  if (state.counters.delivered_count == before.delivered_count) {
    return {ArrivalEvidence::Kind::missing};
  }
  return {state.history.excludes_discards(send_time, send_time) ? ArrivalEvidence::Kind::proven
                                                                : ArrivalEvidence::Kind::doubtful,
          state.counters.udp_error_count != before.udp_error_count};
}

}  // namespace mpdgram::daemon
