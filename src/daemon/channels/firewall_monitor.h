#pragma once

// Proves that a datagram which the loopback device has sent was not discarded before it reached
// UDP. Neither the sender nor the receiving socket sees such a loss.
//
// The proof is that the network namespace discarded no packet between a reading of its counters
// before the send and one after it. A firewall also discards other traffic, so a checked send has
// readings of its own. If there are too many sends to check each, a discarded packet leaves those
// between two checks without a proof (journal/egress-confirmation.md).

#include <array>

#include "base/duration_math.h"
#include "base/rate_limiter.h"
#include "daemon/channels/discard_history.h"

namespace mpdgram::daemon {

/// What was known of a datagram's arrival at the end of its send call.
struct ArrivalEvidence {
  enum class Kind : std::uint8_t {
    diverted,   ///< The send was checked, and neither entered the socket nor counts as discarded.
    missing,    ///< The send was checked, and no packet reached IP.
    doubtful,   ///< A packet may have been discarded during the send, or other checks have failed.
    predicted,  ///< The send was not checked, and other checks have succeeded.
    proven,     ///< The send was checked, and no packet was discarded during it.
    queued,     ///< The socket's queue grew during the send.
  };

  Kind kind = Kind::doubtful;
  bool may_have_overflowed = true;  ///< False if no socket dropped a datagram during the send.
};

/// The results of the checked sends to one application socket.
class SocketChecks {
 public:
  void add_result(TimePoint now, ArrivalEvidence::Kind kind);
  /// Returns true if a checked send near `send_time`, or a later one, has not reached IP. The
  /// counters do not show what a device's ingress filter discards.
  [[nodiscard]] bool has_missing_send(TimePoint send_time) const;
  /// Returns true if several checked sends near `send_time`, or later ones, were diverted. A single
  /// one may have had a reader that was preempted within its receive call.
  [[nodiscard]] bool has_diverted_sends(TimePoint send_time) const;
  /// Returns true if a checked send near `send_time`, or a later one, has arrived.
  [[nodiscard]] bool has_proven_send(TimePoint send_time) const;
  /// Returns true if the latest checks suggest that an unchecked send arrives.
  [[nodiscard]] bool predicts_arrival() const;

 private:
  double failure_ratio_ = 0;
  TimePoint missing_time_ = kDistantPast;
  TimePoint diversion_time_ = kDistantPast;
  TimePoint repeated_diversion_time_ = kDistantPast;
  TimePoint proven_time_ = kDistantPast;
};

/// The counters of the network namespace, as one worker has read them.
class FirewallMonitor {
 public:
  explicit FirewallMonitor(InputCounterReader reader);

  /// Reads the counters until they show what was discarded up to `time`, if they do so soon.
  void update_history(AddressFamily family, TimePoint time);
  /// Returns true if the worker has time to check the next send. It spends more while packets are
  /// discarded, and on a send that `is_important`.
  [[nodiscard]] bool allow_check(TimePoint now, AddressFamily family, bool is_important);
  /// These two precede and follow a checked send.
  void start_check(AddressFamily family);
  [[nodiscard]] ArrivalEvidence finish_check(AddressFamily family, TimePoint send_time);
  /// Returns true if any UDP socket was read between start_check and the latest reading.
  [[nodiscard]] bool has_reads_since_check(AddressFamily family) {
    return get_state(family).counters.udp_read_count != initial_read_count_;
  }
  void read_counters(AddressFamily family);

  [[nodiscard]] const DiscardHistory& get_history(AddressFamily family) {
    return get_state(family).history;
  }

 private:
  struct FamilyState {
    TimePoint read_time = kDistantPast;
    InputCounters counters;
    DiscardHistory history;
  };

  [[nodiscard]] FamilyState& get_state(AddressFamily family) {
    return states_[family == AddressFamily::ipv6 ? 1 : 0];
  }

  InputCounterReader reader_;
  std::int64_t initial_read_count_ = 0;  ///< At start_check.
  RateLimiter check_limiter_;
  RateLimiter extra_check_limiter_;
  RateLimiter repetition_limiter_;
  std::array<FamilyState, 2> states_;
};

}  // namespace mpdgram::daemon
