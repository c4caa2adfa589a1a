#pragma once

// The parts of src/video, which the console shares, under this namespace's names.

#include "video/frame_parts.h"
#include "video/stall_cause.h"

namespace mpdgram::gstreamer {

// NOLINTBEGIN(misc-unused-using-decls)
using video::decode_frame_message;
using video::encode_frame_message;
using video::FrameMessage;
using video::FramePart;
using video::get_stall_cause;
using video::kEndOfPicture;
using video::kMaxSliceSize;
using video::kStallCauseCount;
using video::MessageType;
using video::SliceLayout;
using video::StallCause;
// NOLINTEND(misc-unused-using-decls)

}  // namespace mpdgram::gstreamer
