#pragma once

#include <cstdint>
#include <vector>

#include "mpdgram/keys.h"

namespace mpdgram::log {

/// The random identifier of a Run. 0 stands for none.
enum class RunId : std::uint64_t {};

/// What a segment states about its origin, in its first frame.
struct WriterRecord {
  RunId run_id{};
  /// The run that directly preceded this one in its state directory, if that has crashed.
  RunId crashed_run_id{};
  /// The previous segment of this worker or link in this run, or 0.
  std::uint64_t previous_segment_id = 0;
  bool is_operator = false;
  std::vector<PublicKey> keys;  ///< The endpoint's key, and then a gateway's previous ones.
  /// Runs before the preceding one that have crashed, if no segment may have stated that.
  std::vector<RunId> earlier_crashed_run_ids;

  /// Returns every run whose crash the record states, the oldest first.
  [[nodiscard]] std::vector<RunId> list_crashes() const {
    std::vector<RunId> run_ids = earlier_crashed_run_ids;
    if (crashed_run_id != RunId{}) {
      run_ids.push_back(crashed_run_id);
    }
    return run_ids;
  }
  friend bool operator==(const WriterRecord&, const WriterRecord&) = default;
};

}  // namespace mpdgram::log
