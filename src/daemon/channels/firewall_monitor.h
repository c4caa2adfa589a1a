#pragma once

// Proves that a datagram which the loopback device has sent was not discarded before it reached
// UDP. Neither the sender nor the receiving socket sees such a loss.
//
// The proof is that the network namespace discarded no packet between a reading of its counters
// before the send and one after it. A firewall also discards other traffic, so a checked send has
// readings of its own. If there are too many sends to check each, those that are checked stand for
// the others (journal/egress-confirmation.md).

#include <array>

#include "base/duration_math.h"
#include "base/rate_limiter.h"
#include "daemon/channels/input_counters.h"
#include "daemon/channels/proof.h"

namespace mpdgram::daemon {

/// The checked sends of one flow.
struct FlowChecks {
  TimePoint check_time = kDistantPast;
  std::uint64_t failure_count = 0;  ///< Since the latest success.
};

/// Selects the sends to one application socket that are checked, and sums their results.
class SocketChecks {
 public:
  /// Returns true if the next send of `flow` must be checked.
  [[nodiscard]] bool select_send(TimePoint now, const FlowChecks& flow);
  void add_result(TimePoint now, FlowChecks& flow, bool has_arrived);
  /// Returns when failures were last more frequent than other traffic explains.
  [[nodiscard]] TimePoint get_loss_time() const { return loss_time_; }
  /// Returns true if the latest checks suggest that an unchecked send of `flow` arrives.
  [[nodiscard]] bool predicts_arrival(const FlowChecks& flow) const;

 private:
  RateLimiter limiter_;
  double failure_ratio_ = 0;
  TimePoint loss_time_ = kDistantPast;
};

/// What was known of a datagram's arrival at the end of its send call.
struct ArrivalEvidence {
  enum class Kind : std::uint8_t {
    missing,    ///< The send was checked, and no packet reached IP.
    doubtful,   ///< A packet was discarded during the send, or other checks have failed.
    predicted,  ///< The send was not checked, and other checks have succeeded.
    proven,
  };

  Kind kind = Kind::doubtful;
  std::int64_t discarded_count = 0;  ///< Before the send.
};

/// The counters of the network namespace, as one worker has read them.
class FirewallMonitor {
 public:
  explicit FirewallMonitor(InputCounterReader reader) : reader_(std::move(reader)) {}

  /// Reads the counters. Returns what they show of a datagram sent since the previous call.
  ArrivalEvidence::Kind update_counters(AddressFamily family);
  [[nodiscard]] std::int64_t get_discarded_count(AddressFamily family) {
    return get_reading(family).counters.discarded_count;
  }
  [[nodiscard]] Proof prove_arrival(TimePoint now, TimePoint send_time, AddressFamily family,
                                    const ArrivalEvidence& evidence, const SocketChecks& checks);

 private:
  struct Reading {
    TimePoint time = kDistantPast;
    InputCounters counters;
  };

  [[nodiscard]] Reading& get_reading(AddressFamily family) {
    return readings_[family == AddressFamily::ipv6 ? 1 : 0];
  }

  InputCounterReader reader_;
  std::array<Reading, 2> readings_;
};

}  // namespace mpdgram::daemon
