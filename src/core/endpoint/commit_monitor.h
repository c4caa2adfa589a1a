#pragma once

#include <algorithm>
#include <cstdint>

#include "mpdgram/clock.h"

namespace mpdgram::endpoint {

/// Notices when an endpoint's log commits fail, or do not complete.
class CommitMonitor {
 public:
  void handle_submission(TimePoint now, std::uint64_t batch_id) {
    latest_batch_id_ = batch_id;
    wait_start_ = std::min(wait_start_, now);
  }
  void handle_commit(TimePoint now, std::uint64_t batch_id, bool is_durable) {
    wait_start_ = batch_id == latest_batch_id_ ? kNever : now;
    has_failed_ = !is_durable;
  }
  [[nodiscard]] bool is_failing(TimePoint now) const {
    return has_failed_ || wait_start_ <= now - kCommitTimeout;
  }

 private:
  static constexpr Duration kCommitTimeout = std::chrono::milliseconds{1500};

  std::uint64_t latest_batch_id_ = 0;
  TimePoint wait_start_ = kNever;
  bool has_failed_ = false;
};

}  // namespace mpdgram::endpoint
