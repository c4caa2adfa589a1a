// Feeds length-prefixed messages, as a robot can send them, to everything that mpdgramsrc parses.

#include <algorithm>
#include <cstdlib>

#include "bindings/gstreamer/slice_concealment.h"
#include "bindings/gstreamer/stream_caps.h"
#include "bindings/gstreamer/timestamp_mapper.h"
#include "bindings/gstreamer/video_types.h"

namespace mpdgram::gstreamer {
namespace {

void check_round_trip(const FrameMessage& message) {
  const std::vector<std::byte> bytes = encode_frame_message(message);
  const auto copy = decode_frame_message(bytes);
  if (!copy || copy->caps != message.caps || !std::ranges::equal(copy->frame, message.frame) ||
      encode_frame_message(*copy) != bytes) {
    std::abort();
  }
}

void check_timestamps(const FrameMessage& message, Duration send_time, TimestampMapper& mapper) {
  const Duration offset = mapper.update_offset(message, send_time, kDefaultLifetime);
  if (*message.presentation_time + offset < Duration::zero() ||
      message.decode_time.value_or(-offset) + offset < Duration::zero()) {
    std::abort();
  }
}

void assemble_part(FrameMessage message, video::FrameAssembler& assembler) {
  if (!message.part) {
    return;
  }
  if (!assembler.is_empty() && assembler.get_frame_number() != message.frame_number) {
    (void)assembler.finish_frame(conceal_frame);
  }
  message.caps = message.caps.empty() ? "video/x-h264" : message.caps;
  assembler.add_part({}, message, {});
}

void check_messages(Payload input) {
  TimestampMapper mapper;
  video::FrameAssembler assembler;
  for (Duration send_time{}; !input.empty(); send_time += std::chrono::milliseconds{33}) {
    const std::size_t size = std::min(std::to_integer<std::size_t>(input[0]), input.size() - 1);
    if (const auto message = decode_frame_message(input.subspan(1, size))) {
      check_round_trip(*message);
      (void)parse_untrusted_caps(message->caps);
      assemble_part(*message, assembler);
      if (message->presentation_time) {
        check_timestamps(*message, send_time, mapper);
      }
    }
    input = input.subspan(1 + size);
  }
}

}  // namespace
}  // namespace mpdgram::gstreamer

extern "C" int LLVMFuzzerInitialize(int* /*argc*/, char*** /*argv*/) {
  g_setenv("GST_REGISTRY_DISABLE", "yes", TRUE);
  gst_init(nullptr, nullptr);
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace mpdgram::gstreamer;
  // GStreamer's parser gives the fuzzer no coverage, so a valid start takes it to the values.
  const std::string_view text{reinterpret_cast<const char*>(data), size};
  for (const char* start : {"", "video/x-h264,field=", "video/x-h264,field=(buffer)<"}) {
    (void)parse_untrusted_caps(start + std::string{text});
  }
  check_messages(std::as_bytes(std::span{data, size}));
  return 0;
}
