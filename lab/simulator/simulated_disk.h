#pragma once

#include <cstdint>
#include <vector>

#include "base/log_record.h"
#include "lab/emulation/random_stream.h"
#include "lab/history/log_tap.h"

namespace mpdgram::lab {

/// The log of one simulated host. A batch becomes durable, and visible to the checker, only when
/// its commit completes.
class SimulatedDisk {
 public:
  SimulatedDisk(emulation::RandomStream latency_stream, const KeyIndex& key_index,
                Recorder& recorder)
      : latency_stream_(latency_stream), tap_(key_index, recorder) {}

  void submit_batch(TrueTime now, const LogBatch& batch);
  /// Returns when the oldest pending commit completes, or kEndOfTime.
  [[nodiscard]] TrueTime get_next_commit_time() const { return next_commit_time_; }
  /// Makes the oldest pending batch durable, and returns its `batch_id`.
  std::uint64_t complete_commit();
  /// Loses the pending batches, as a crash does.
  void discard_pending_batches();

 private:
  void start_commit(TrueTime now);

  emulation::RandomStream latency_stream_;
  TrueTime next_commit_time_ = kEndOfTime;
  std::vector<LogBatch> pending_batches_;
  LogTap tap_;
};

}  // namespace mpdgram::lab
