#pragma once

// Which paths can carry a datagram, and whether they have capacity for a whole batch.

#include "core/path/path.h"
#include "core/send/scheduler/scheduler.h"

namespace mpdgram::transfer {

/// Returns why no connection could send `batch` with `options`, if so.
[[nodiscard]] std::optional<RefusalReason> validate_batch(TimePoint now, Batch batch,
                                                          const SendOptions& options);

[[nodiscard]] scheduler::Candidate make_candidate(TimePoint now, const Path& path,
                                                  const scheduler::Demand& demand);

/// Appends the paths that could carry `demand` on time to `candidates`, or returns why none can.
[[nodiscard]] std::optional<RefusalReason> collect_candidates(TimePoint now,
                                                              const PeerClock& peer_clock,
                                                              const Paths& paths,
                                                              const scheduler::Demand& demand,
                                                              scheduler::Candidates& candidates);

/// Returns true if `candidates` can take a batch of `batch_bytes` behind `queued_bytes`: their
/// congestion controllers admit it, and their links can transmit it before its deadline.
[[nodiscard]] bool has_capacity(const scheduler::Candidates& candidates,
                                const scheduler::Demand& demand, double queued_bytes,
                                double batch_bytes);

}  // namespace mpdgram::transfer
