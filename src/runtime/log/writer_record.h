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
  friend bool operator==(const WriterRecord&, const WriterRecord&) = default;
};

}  // namespace mpdgram::log
