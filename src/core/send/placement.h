#pragma once

// Paces a batch packet by packet, and spreads it over the paths that can take it.

#include "core/send/scheduler.h"
#include "core/send/send_queue.h"

namespace mpdgram::send {

/// A datagram with more time left waits at the receiver for every path that the scheduler uses.
inline constexpr Duration kMaxUrgentLifetime = kDefaultLifetime - 10ms;

/// Returns for how long the datagrams with the `shortest` lifetime can wait on `path`, which is one
/// of `estimates`. Returns kMaxLifetime if they do not use it.
[[nodiscard]] Duration compute_least_slack(TimePoint now, const ShortestLifetime& shortest,
                                           const path::PathEstimate& path,
                                           const PathEstimates& estimates);

/// Sets PathEstimate::may_be_overtaken where the receiver would not wait for a packet, once a later
/// one with the `shortest` lifetime has arrived on a faster path. That includes a path that a move
/// congests.
void mark_overtaken_paths(TimePoint now, const ShortestLifetime& shortest, ReorderKind reorder,
                          PathEstimates& estimates);

/// For a receiver without a reorder buffer. If the traffic fills the best of `estimates`, keeps
/// only the path on which the next packet arrives first, so that packets arrive in order.
void keep_interleaved_path(PathEstimates& estimates);

/// Returns for how long `batch`, which has not started, waits for a rise of the delay on all
/// `estimates` to end, or nothing if it must be refused. After a false alarm the batch is still on
/// time, and in overload it never enters the queue that it would share with control traffic.
[[nodiscard]] std::optional<Duration> compute_deferral(TimePoint now, const QueuedBatch& batch,
                                                       const PathEstimates& estimates);

/// Keeps the `estimates` that may take the next packet of `batch` now, among which the scheduler
/// chooses. Returns for how long the packet must wait if there is none, or nothing if it would be
/// late on all of them.
///
/// A packet waits for a policer's tokens, and while a link's backlog exceeds the queue budget of
/// its priority, so that higher priorities can overtake it. Another path takes it instead if it
/// would arrive there before the busy paths have finished the queue (earliest completion first).
[[nodiscard]] std::optional<Duration> keep_ready_paths(TimePoint now, const QueuedBatch& batch,
                                                       const SendQueue& queue,
                                                       PathEstimates& estimates);

}  // namespace mpdgram::send
