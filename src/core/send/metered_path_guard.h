#pragma once

#include "core/path/path.h"
#include "core/send/path_gate.h"
#include "core/send/scheduler.h"
#include "core/send/send_queue.h"

namespace mpdgram::send {

/// Keeps a stall of either host from moving traffic to a metered backup, which is a metered path
/// of less than the highest priority.
///
/// A stall and the death of all other paths both begin with overdue feedback. The peer tells them
/// apart: if it has sent any packet since that feedback was due, it was running, so the paths have
/// failed. Until such a packet arrives, a batch waits for as long as the backup can still deliver
/// it on time. If the backup is silent too, the batch stays off it (journal/metered-backup.md).
class MeteredPathGuard {
 public:
  MeteredPathGuard(const path::ConnectionContext& context, const path::Paths& paths,
                   const PathGate& gate)
      : context_(context), paths_(paths), gate_(gate) {}

  /// Must be called after feedback, and before each decision.
  void update_state(TimePoint now);

  /// While a stall is possible, removes the backups on which the peer is silent from `estimates`,
  /// and marks the other paths as overdue.
  void apply_state(TimePoint now, PathEstimates& estimates) const;
  /// Returns until when `channel` of `queue` waits before it may take a backup among `estimates`.
  [[nodiscard]] TimePoint compute_hold_end(TimePoint now, ChannelQueue& channel,
                                           const SendQueue& queue,
                                           const PathEstimates& estimates) const;

 private:
  [[nodiscard]] bool is_backup(const path::Path& path) const {
    return path.properties.is_metered && path.properties.priority < max_priority_;
  }
  [[nodiscard]] bool is_silent(TimePoint now, const path::Path& path) const;
  /// Returns when the overdue feedback must have arrived on a working path, or kNever if the peer
  /// has sent nothing since it was due.
  [[nodiscard]] TimePoint compute_failure_time(TimePoint now) const;

  const path::ConnectionContext& context_;
  const path::Paths& paths_;
  const PathGate& gate_;
  std::uint8_t max_priority_ = 0;
  /// When this end noticed that all paths but the backups are overdue, or kNever.
  TimePoint notice_time_ = kNever;
  TimePoint arrival_time_ = kDistantPast;  ///< Of the latest packet on those paths.
  TimePoint failure_time_ = kDistantPast;  ///< Until then, a stall is possible.
};

}  // namespace mpdgram::send
