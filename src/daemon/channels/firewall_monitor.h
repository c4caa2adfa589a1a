#pragma once

// Proves that a datagram which the loopback device has sent was not discarded before it reached
// UDP. Neither the sender nor the receiving socket sees such a loss.
//
// The proof is that the network namespace discarded no packet between a reading of its counters
// before the send and one after it. A firewall also discards other traffic, so a checked send has
// readings of its own. If there are too many sends to check each, a discarded packet leaves those
// between two checks without a proof (journal/egress-confirmation.md).

#include <array>
#include <deque>
#include <memory>

#include "base/duration_math.h"
#include "base/rate_limiter.h"
#include "daemon/channels/discard_history.h"
#include "daemon/channels/proof.h"
#include "daemon/channels/reading_budget.h"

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
};

/// The results of the checked sends to one application socket.
class SocketChecks {
 public:
  void add_result(TimePoint now, ArrivalEvidence::Kind kind);
  /// Returns true if a checked send near `send_time`, or a later one, has not reached IP. The
  /// counters do not show what a device's ingress filter discards.
  [[nodiscard]] bool has_missing_send(TimePoint send_time) const;
  /// Returns true if several consecutive checks have succeeded between the latest missing send and
  /// `send_time`, unless sends have been missing intermittently.
  [[nodiscard]] bool has_recovered(TimePoint send_time) const {
    return recovery_time_ <= send_time;
  }
  /// Returns true if several checked sends near `send_time`, or later ones, were diverted. A single
  /// one may have had a reader that was preempted within its receive call.
  [[nodiscard]] bool has_diverted_sends(TimePoint send_time) const;
  /// Returns true if a checked send near `send_time`, or a later one, has arrived.
  [[nodiscard]] bool has_proven_send(TimePoint send_time) const;
  /// Returns true if nearly all checks near `send_time`, or later ones, have failed, and no queue
  /// has grown between them.
  [[nodiscard]] bool has_failing_checks(TimePoint send_time) const;
  /// Returns true if the latest checks suggest that an unchecked send arrives.
  [[nodiscard]] bool predicts_arrival() const;

  /// A queue on the address has grown by `now`.
  void add_growth(TimePoint now);
  /// Some socket was read during a checked send at `now`.
  void add_read(TimePoint now);
  /// Returns the time of the latest of those signs that datagrams enter the socket, or `now` if
  /// that is within `check_interval`. A single read counts for no longer.
  [[nodiscard]] TimePoint get_entry_time(TimePoint now, Duration check_interval) const {
    return now <= std::max(entry_time_, read_time_) + check_interval ? now : entry_time_;
  }
  /// Proves that no rule diverted the sends at `send_time`, when get_entry_time was `entry_time`.
  /// If that is earlier, they wait for a later check.
  [[nodiscard]] Proof prove_no_diversion(TimePoint now, TimePoint send_time,
                                         TimePoint entry_time) const;

 private:
  void add_entry(TimePoint now);

  double failure_ratio_ = 0;
  std::uint16_t failure_bits_ = 0;  ///< Of the latest checks since a growth.
  TimePoint failing_time_ = kDistantPast;
  std::uint64_t success_count_ = 0;  ///< Since a check last failed.
  TimePoint recovery_time_ = kDistantPast;
  bool is_intermittent_ = false;  ///< A send was missing again soon after a recovery.
  TimePoint missing_time_ = kDistantPast;
  TimePoint diversion_time_ = kDistantPast;
  TimePoint repeated_diversion_time_ = kDistantPast;
  TimePoint proven_time_ = kDistantPast;
  TimePoint entry_time_ = kDistantPast;
  TimePoint read_time_ = kDistantPast;
  int read_count_ = 0;           ///< Since the latest diversion or growth.
  int doubtful_read_count_ = 0;  ///< This many reads are no sign of an entry.
};

/// Each has tokens that the lower ones cannot use up.
enum class CheckPriority : std::uint8_t { normal, high, highest };

/// The counters of the network namespace, as one worker has read them.
class FirewallMonitor {
 public:
  FirewallMonitor(InputCounterReader reader, std::shared_ptr<ReadingBudget> budget);

  /// Reads the counters until they show what was discarded up to `time`, if they do so soon.
  /// The readings that end a check (`is_check`) do not depend on the ReadingBudget.
  void update_history(AddressFamily family, TimePoint time, bool is_check = false);
  /// Returns true if the workers have used up the ReadingBudget.
  [[nodiscard]] bool is_overloaded(TimePoint now) const { return !budget_->allows_check(now); }
  /// Returns true if the worker has time to check the next send. While packets are discarded,
  /// `priority` is at least high.
  [[nodiscard]] bool allow_check(TimePoint now, AddressFamily family, CheckPriority priority);
  /// Returns true if `count` sends of `priority`, which is above normal, can be checked now.
  [[nodiscard]] bool has_checks(TimePoint now, CheckPriority priority, std::size_t count) const;
  /// These two precede and follow a checked send.
  void start_check(AddressFamily family);
  [[nodiscard]] ArrivalEvidence finish_check(AddressFamily family, TimePoint send_time);
  /// Returns true if any UDP socket was read between start_check and the latest reading.
  [[nodiscard]] bool has_reads_since_check(AddressFamily family) {
    return get_state(family).counters.udp_read_count != get_state(family).initial_read_count;
  }
  void read_counters(AddressFamily family);
  /// Returns true if the readings show that no UDP socket dropped a datagram from `start_time` to
  /// `end_time`.
  [[nodiscard]] bool excludes_overflow(AddressFamily family, TimePoint start_time,
                                       TimePoint end_time);

  [[nodiscard]] const DiscardHistory& get_history(AddressFamily family) {
    return get_state(family).history;
  }

 private:
  struct Interval {
    TimePoint start_time;
    TimePoint end_time;
  };
  struct FamilyState {
    TimePoint read_time = kDistantPast;
    InputCounters counters;
    DiscardHistory history;
    // The start of the current measurement of the packet rate, and the previous one's result.
    TimePoint rate_start_time = kDistantPast;
    std::int64_t rate_start_count = 0;
    bool is_busy = false;
    std::int64_t initial_read_count = 0;  ///< At start_check.
    /// Those in which a UDP socket may have dropped a datagram, up to `read_time`.
    std::deque<Interval> overflow_intervals;
  };

  [[nodiscard]] FamilyState& get_state(AddressFamily family) {
    return states_[family == AddressFamily::ipv6 ? 1 : 0];
  }

  InputCounterReader reader_;
  std::shared_ptr<ReadingBudget> budget_;  ///< Only readings of a busy namespace count.
  RateLimiter check_limiter_;
  RateLimiter extra_check_limiter_;
  RateLimiter repetition_limiter_;
  std::array<FamilyState, 2> states_;
};

}  // namespace mpdgram::daemon
