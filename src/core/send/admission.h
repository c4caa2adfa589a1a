#pragma once

// Which paths can carry a datagram, and whether they have room for a whole batch.

#include "core/path/path.h"
#include "core/send/scheduler/scheduler.h"

namespace mpdgram::transfer {

/// Returns why no connection could send `batch` with `options`, if so.
[[nodiscard]] std::optional<RefusalReason> validate_batch(TimePoint now, Batch batch,
                                                          const SendOptions& options);

[[nodiscard]] scheduler::Candidate make_candidate(TimePoint now, const PeerClock& peer_clock,
                                                  const Path& path,
                                                  const scheduler::Demand& demand);

/// Returns why no path is predicted to deliver on time. The predictions mean nothing while every
/// path is silent, so the reason is then no_usable_path instead of paths_too_slow.
[[nodiscard]] RefusalReason get_lateness_reason(TimePoint now, const Paths& paths);

/// Appends the paths that could carry `demand` on time to `candidates`, or returns why none can.
[[nodiscard]] std::optional<RefusalReason> collect_candidates(TimePoint now,
                                                              const PeerClock& peer_clock,
                                                              const Paths& paths,
                                                              const scheduler::Demand& demand,
                                                              scheduler::Candidates& candidates);

/// How many bytes a set of paths can take now.
struct Room {
  double window_bytes = 0;   ///< Within the congestion windows.
  double on_time_bytes = 0;  ///< Such that the last one is predicted to arrive on time.
};

[[nodiscard]] Room measure_room(const scheduler::Candidates& candidates,
                                const scheduler::Demand& demand);

}  // namespace mpdgram::transfer
