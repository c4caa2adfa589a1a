#include "video/stall_cause.h"

namespace mpdgram::video {

StallCause get_stall_cause(RefusalReason reason) {
  switch (reason) {
    case RefusalReason::would_block:
      return StallCause::insufficient_capacity;
    case RefusalReason::no_usable_path:
      return StallCause::no_usable_path;
    case RefusalReason::paths_too_slow:
      return StallCause::paths_too_slow;
    case RefusalReason::expired:
      return StallCause::frames_expired;
    case RefusalReason::too_large:
      return StallCause::frames_too_large;
    case RefusalReason::not_lease_holder:
      return StallCause::not_lease_holder;
    default:
      return StallCause::not_connected;
  }
}

const char* describe_stall(StallCause cause) {
  switch (cause) {
    case StallCause::not_connected:
      return "The daemon has no connection for this stream. `mpdgram status` shows why.";
    case StallCause::no_usable_path:
      return "Every path is down or silent. `mpdgram status` shows the paths.";
    case StallCause::not_lease_holder:
      return "The sending daemon does not hold the robot's lease.";
    case StallCause::no_input:
      return "mpdgramsink gets no frames from its camera or encoder.";
    case StallCause::paths_too_slow:
      return "The round-trip time is too long to prove that a frame is on time. Raise the sink's "
             "`lifetime`, or set `clock_error_ms` on the daemons.";
    case StallCause::frames_expired:
      return "Frames expire before they are sent, because the sending pipeline or daemon runs "
             "behind. Lower the load of that host, or raise the sink's `lifetime`.";
    case StallCause::frames_too_large:
      return "Keyframes exceed 256 KiB. Lower the bit rate or the resolution.";
    case StallCause::insufficient_capacity:
      return "The paths cannot carry a keyframe within the lifetime. Lower the resolution or the "
             "size of keyframes, or raise the sink's `lifetime`.";
    case StallCause::keyframes_lost:
      return "Keyframes are sent, but are lost or late. Lower the resolution or the size of "
             "keyframes, or raise the sink's `lifetime`.";
    case StallCause::no_keyframe:
      return "The encoder does not answer requests for a keyframe. Turn off intra refresh and open "
             "GOPs, or shorten its keyframe interval.";
    case StallCause::invalid_caps:
      return "The sender's caps are malformed, not fixed, nested, or larger than 16 KiB.";
    case StallCause::undecodable_frames:
      return "Frames arrive, but no keyframe does.";
    case StallCause::unrecognized_datagrams:
      return "The channel carries datagrams that mpdgramsink did not send.";
    case StallCause::datagrams_lost:
      return "No frame arrives, and datagrams of the connection are lost or late.";
    case StallCause::no_sender:
      break;
  }
  return "Nothing arrives on the channel. Check that an mpdgramsink runs with the same `channel`.";
}

}  // namespace mpdgram::video
