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

/// docs/internals/testing.md defines each kind.
enum class Violation : std::uint8_t {
  duplicate,
  corrupt,
  unauthenticated,
  out_of_order,
  late,
  unreported_gap,
  outcome_contradiction,
  missing_outcome,
  silent_reset,
  resent,
  missing_writable,
  second_driver,
  preemption_undone,
  abandoned_takeover,
  planned_move_loss,
  event_order,
  wrong_batch_flags,
  interrupted_batch,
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
