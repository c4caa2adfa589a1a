#include "daemon/channels/firewall_monitor.h"

#include <algorithm>

#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

/// Covers every command of a robot, and costs a worker about 3% of a core for each busy socket.
constexpr RateLimit kCheckLimit{.events_per_second = 400, .burst_size = 8};
/// A firewall rule may concern one source address, so no flow goes unchecked for longer.
constexpr Duration kMaxCheckInterval = 1s;
/// Three consecutive failures exceed the limit.
constexpr double kFailureRatioGain = 1.0 / 16;
constexpr double kMaxFailureRatio = 1.0 / 8;
/// How long a datagram waits for the results of later checks, and for the packets that other cores
/// were processing.
constexpr Duration kArrivalTimeout = 50ms;
constexpr int kMaxCounterReadCount = 3;

}  // namespace

bool SocketChecks::select_send(TimePoint now, const FlowChecks& flow) {
  // A single failure is usually that of another packet, so it is checked again at once.
  return limiter_.take_token(now, kCheckLimit) || flow.failure_count == 1 ||
         now >= flow.check_time + kMaxCheckInterval;
}

void SocketChecks::add_result(TimePoint now, FlowChecks& flow, bool has_arrived) {
  flow = {now, has_arrived ? 0 : flow.failure_count + 1};
  failure_ratio_ += kFailureRatioGain * ((has_arrived ? 0 : 1) - failure_ratio_);
  if (failure_ratio_ > kMaxFailureRatio) {
    loss_time_ = now;
    failure_ratio_ = std::min(failure_ratio_, 2 * kMaxFailureRatio);  // Bounds the recovery.
  }
}

bool SocketChecks::predicts_arrival(const FlowChecks& flow) const {
  return flow.failure_count == 0 && failure_ratio_ <= kMaxFailureRatio;
}

ArrivalEvidence::Kind FirewallMonitor::update_counters(AddressFamily family) {
  Reading& reading = get_reading(family);
  const InputCounters previous = reading.counters;
  // An increase that a repeated reading no longer has was a packet on another core.
  for (int count = 0; count < kMaxCounterReadCount; ++count) {
    const TimePoint now = io::read_host_time();
    const auto counters = reader_.read_counters(family);
    if (!counters) {
      break;
    }
    reading = {now, *counters};
    if (counters->discarded_count <= previous.discarded_count) {
      return counters->delivered_count > previous.delivered_count ? ArrivalEvidence::Kind::proven
                                                                  : ArrivalEvidence::Kind::missing;
    }
  }
  return ArrivalEvidence::Kind::doubtful;
}

Proof FirewallMonitor::prove_arrival(TimePoint now, TimePoint send_time, AddressFamily family,
                                     const ArrivalEvidence& evidence, const SocketChecks& checks) {
  if (evidence.kind == ArrivalEvidence::Kind::missing || checks.get_loss_time() >= send_time) {
    return Proof::failed;
  }
  if (evidence.kind == ArrivalEvidence::Kind::proven) {
    return Proof::complete;
  }
  const Reading& reading = get_reading(family);
  if (reading.time < now) {
    update_counters(family);
  }
  if (reading.time > send_time && reading.counters.discarded_count <= evidence.discarded_count) {
    return Proof::complete;
  }
  if (now < send_time + kArrivalTimeout) {
    return Proof::pending;
  }
  return evidence.kind == ArrivalEvidence::Kind::predicted ? Proof::complete : Proof::failed;
}

}  // namespace mpdgram::daemon
