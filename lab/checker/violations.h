#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "lab/checker/lifecycle.h"
#include "lab/checker/promise_windows.h"
#include "lab/checker/robot_history.h"

namespace mpdgram::checker {

/// The kinds from `second_driver` on apply to robots with an operator. Their datagrams are checked
/// end to end, except for silent resets, resends and the logs of commands.
enum class Violation : std::uint8_t {
  duplicate,        ///< A further delivery.
  corrupt,          ///< A wrong byte, size or channel.
  unauthenticated,  ///< A datagram that the peer did not offer.
  /// A delivery that does not increase (epoch, sequence number), or that passes an earlier one of
  /// its channel.
  out_of_order,
  late,  ///< A delivery by a receive call that started after the deadline.
  /// A sent sequence number that is not in exactly one delivery or gap, except before a reset; a
  /// gap for something never sent; in `sim`, a gap later than kMaxGapDelay.
  unreported_gap,
  /// `delivered` without a delivery or a durable record; `refused` with a delivery; a second
  /// outcome; a log that disagrees with its application.
  outcome_contradiction,
  missing_outcome,  ///< An accepted datagram without an outcome.
  /// A connection that ran for kMaxResetDelay, without pauses, after the other end's reset or exit.
  silent_reset,
  resent,            ///< A datagram, or a byte of a message, that entered the network twice.
  missing_writable,  ///< A `would_block` without `Writable` before the reset or within 4 s.
  /// A command that a robot obeys while another operator, not preempted, believes that it holds the
  /// lease.
  second_driver,
  preemption_undone,   ///< A command from an earlier operator after another has held the lease.
  abandoned_takeover,  ///< An operator that gives up a lease which nobody else has taken.
  /// In `sim`, a miss or a needless refusal around a planned move, on lossless links.
  planned_move_loss,
  /// An operator's datagram or event outside its `Connected` and `Reset`; an epoch that is not new;
  /// a planned `Reset` before the next `Connected`.
  event_order,
  wrong_batch_flags,  ///< A wrong `starts_batch` or `ends_batch`.
  interrupted_batch,  ///< A datagram inside another batch of its priority.
};

/// Indexed by Violation.
inline constexpr auto kViolationNames = std::to_array<std::string_view>(
    {"duplicate", "corrupt", "unauthenticated", "out_of_order", "late", "unreported_gap",
     "outcome_contradiction", "missing_outcome", "silent_reset", "resent", "missing_writable",
     "second_driver", "preemption_undone", "abandoned_takeover", "planned_move_loss", "event_order",
     "wrong_batch_flags", "interrupted_batch"});

/// How long a running application may stay unaware that the other end has ended a connection.
inline constexpr Duration kMaxResetDelay = std::chrono::seconds{5};
/// How long after its deadline a lost datagram may stay unreported while a good path exists.
inline constexpr Duration kMaxGapDelay = std::chrono::seconds{2};

struct Violations {
  struct Entry {
    std::uint64_t count = 0;
    std::string first_example;
  };
  std::array<Entry, kViolationNames.size()> entries;  ///< Indexed by Violation.

  /// Adds `other`, which was found after the violations in this object.
  void merge_with(const Violations& other);
};

/// Returns the broken guarantees in `history`. A delivery is late if its age exceeds the lifetime
/// of its flow in `scenario` by more than `clock_error`. `outages` is the result of find_outages
/// for the robot. Without `promise`, gaps have no time limit.
[[nodiscard]] Violations find_violations(const RobotHistory& history, const Lifecycle& lifecycle,
                                         std::span<const TimeSpan> outages,
                                         const PromiseWindows* promise,
                                         const scenario::Scenario& scenario, Duration clock_error);

}  // namespace mpdgram::checker
