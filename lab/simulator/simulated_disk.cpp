#include "lab/simulator/simulated_disk.h"

#include "lab/application/keyed_draw.h"

namespace mpdgram::simulator {
namespace {

constexpr scenario::Interval<std::uint32_t> kCommitLatencyMicroseconds{1000, 10000};

}  // namespace

void SimulatedDisk::submit_batch(history::TrueTime now, const LogBatch& batch) {
  pending_batches_.push_back(batch);
  if (pending_batches_.size() == 1) {
    start_commit(now);
  }
}

std::uint64_t SimulatedDisk::complete_commit(bool is_durable) {
  const std::uint64_t batch_id = pending_batches_.front().batch_id;
  // After a failure, the real log repeats the first record of each connection.
  tap_.observe_batch(is_durable ? pending_batches_.front()
                                : LogBatch{.opened = pending_batches_.front().opened});
  pending_batches_.erase(pending_batches_.begin());
  if (pending_batches_.empty()) {
    next_commit_time_ = history::kEndOfTime;
  } else {
    start_commit(next_commit_time_);
  }
  return batch_id;
}

void SimulatedDisk::discard_pending_batches() {
  pending_batches_.clear();
  next_commit_time_ = history::kEndOfTime;
}

void SimulatedDisk::start_commit(history::TrueTime now) {
  next_commit_time_ = now + std::chrono::microseconds{application::draw_value(
                                latency_stream_, kCommitLatencyMicroseconds)};
}

}  // namespace mpdgram::simulator
