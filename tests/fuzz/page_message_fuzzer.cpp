// Feeds a page's messages and a robot's video messages to the console's decoder and to a session.

#include <cstdlib>

#include "console/fake_page_host.h"

namespace mpdgram::console {
namespace {

std::uint8_t draw_index(wire::ByteReader& input, std::size_t count) {
  return input.read_integer<std::uint8_t>() % count;
}

bool draw_flag(wire::ByteReader& input) { return draw_index(input, 2) == 1; }

const char* draw_text(wire::ByteReader& input, const std::vector<const char*>& texts) {
  return texts[draw_index(input, texts.size())];
}

std::string read_text(wire::ByteReader& input, std::size_t size_limit) {
  const Payload bytes = input.read_bytes(draw_index(input, size_limit));
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// The fuzzer would rarely find a valid header by itself, so it replaces members of this one.
Json make_header(wire::ByteReader& input, double session_time) {
  Json header{{"type", draw_text(input, {"acknowledgement", "receipts", "access", "subscription",
                                         "keyframeRequest", "command", "proof"})},
              {"robot", draw_text(input, {"sf-1", "sf-2", "la-1", ""})},
              {"action", draw_text(input, {"acquire", "release", "observe", "unobserve"})},
              {"mode", draw_text(input, {"none", "datagrams", "video", "concealedVideo"})},
              {"channel", draw_flag(input) ? 1 : 2},
              {"delivered", Json::array({input.read_integer<std::uint8_t>()})},
              {"missed", Json::array({input.read_integer<std::uint8_t>()})},
              {"request", 0},
              {"priority", "low"},
              {"lifetime", 150},
              {"pageTime", 0},
              {"sendTime", session_time},
              {"captureTime", session_time}};
  if (draw_flag(input)) {
    const Json value = Json::parse(read_text(input, 32), nullptr, false);
    *std::next(header.begin(), draw_index(input, header.size())) =
        value.is_discarded() ? Json{} : value;
  }
  return header;
}

void deliver_video_message(wire::ByteReader& input, FakePageHost& host) {
  const std::string text = read_text(input, 8);
  video::FrameMessage message{.type = static_cast<video::MessageType>(1 + draw_index(input, 5)),
                              .frame_number = draw_index(input, 8),
                              .is_reference = draw_flag(input),
                              .has_separate_header = draw_flag(input),
                              .caps = text};
  if (draw_flag(input)) {
    message.part = {draw_index(input, 3), 3};
  }
  host.deliver_datagram(draw_flag(input) ? "sf-1" : "sf-2", draw_flag(input) ? 1 : 2,
                        encode_frame_message(message));
}

void run_session(wire::ByteReader& input) {
  FakePageHost host;
  PageSession& session = *host.session;
  while (input.get_remaining_size() > 0) {
    const int action = draw_index(input, 4);
    if (action == 0) {
      session.handle_message(frame_record(
          make_header(input, to_milliseconds(host.now - FakePageHost::kStartTime)).dump()));
    } else if (action == 1) {
      deliver_video_message(input, host);
    } else if (action == 2) {
      host.now += input.read_integer<std::uint8_t>() * 2ms;
      session.handle_tick();
    } else {
      (void)parse_records(session.poll_message());
    }
  }
  session.close({});
  if (host.dispositions.size() != host.next_sequence) {
    std::abort();  // A datagram without a disposition would block all later outcomes.
  }
}

}  // namespace
}  // namespace mpdgram::console

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace mpdgram::console;
  (void)decode_page_message(std::as_bytes(std::span{data, size}));
  (void)decode_page_message(frame_record({reinterpret_cast<const char*>(data), size}));
  mpdgram::wire::ByteReader input{std::as_bytes(std::span{data, size})};
  run_session(input);
  return 0;
}
