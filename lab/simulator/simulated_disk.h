#pragma once

#include <cstdint>
#include <vector>

#include "base/log_record.h"
#include "lab/emulation/random_stream.h"
#include "lab/history/log_tap.h"

namespace mpdgram::simulator {

/// The log of one simulated host. A batch becomes durable, and visible to the checker, only when
/// its commit completes.
class SimulatedDisk {
 public:
  SimulatedDisk(emulation::RandomStream latency_stream, const history::KeyIndex& key_index,
                history::Recorder& recorder)
      : latency_stream_(latency_stream), tap_(key_index, recorder) {}

  void submit_batch(history::TrueTime now, const LogBatch& batch);
  /// Returns when the oldest pending commit completes, or kEndOfTime.
  [[nodiscard]] history::TrueTime get_next_commit_time() const { return next_commit_time_; }
  /// Makes the oldest pending batch durable or loses it, and returns its `batch_id`.
  std::uint64_t complete_commit(bool is_durable = true);
  /// Loses the pending batches, as a crash does.
  void discard_pending_batches();

 private:
  void start_commit(history::TrueTime now);

  emulation::RandomStream latency_stream_;
  history::TrueTime next_commit_time_ = history::kEndOfTime;
  std::vector<LogBatch> pending_batches_;
  history::LogTap tap_;
};

}  // namespace mpdgram::simulator
