#pragma once

#include <cstdint>

#include "mpdgram/datagram.h"

namespace mpdgram::video {

/// Why a viewer gets no picture. Of several, the first explains the others. Stall reports carry the
/// values, so they must not change.
enum class StallCause : std::uint8_t {
  not_connected,
  no_usable_path,
  not_lease_holder,
  no_input,
  paths_too_slow,
  frames_expired,
  frames_too_large,
  insufficient_capacity,
  keyframes_lost,
  no_keyframe,
  invalid_caps,
  undecodable_frames,
  unrecognized_datagrams,
  datagrams_lost,
  no_sender,
};
inline constexpr std::size_t kStallCauseCount = 15;

[[nodiscard]] StallCause get_stall_cause(RefusalReason reason);
/// Returns sentences that state `cause` and its remedy.
[[nodiscard]] const char* describe_stall(StallCause cause);

}  // namespace mpdgram::video
