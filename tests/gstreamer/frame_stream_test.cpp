// A FrameStream whose concealment takes time, in virtual time.

#include "video/frame_stream.h"

#include <gtest/gtest.h>

namespace mpdgram::video {
namespace {

using namespace std::chrono_literals;

class FrameStreamTest : public testing::Test, public FrameStream {
 protected:
  FrameStreamTest() : FrameStream(0, conceal_slowly) {}

  /// Receives two of a keyframe's three parts, which have `remaining_lifetime` of 150 ms, and
  /// finishes the frame after `wait_duration`.
  std::optional<DecodableFrame> receive_partial_keyframe(Duration remaining_lifetime,
                                                         Duration wait_duration) {
    ++frame_number_;
    for (const std::uint16_t index : {0, 1}) {
      const std::vector<std::byte> payload = encode_frame_message(
          {.frame_number = frame_number_, .part = PartPosition{.index = index, .count = 3}});
      EXPECT_FALSE(handle_datagram({.age_bound = 150ms - remaining_lifetime,
                                    .remaining_lifetime = remaining_lifetime,
                                    .payload = payload}));
    }
    current_time += wait_duration;
    return finish_assembly();
  }

  // A Concealer is a plain function, so its state is static.
  static inline TimePoint current_time{1h};
  static inline Duration concealment_duration{};

 private:
  static std::optional<std::vector<std::byte>> conceal_slowly(
      std::string_view /*caps*/, Payload /*keyframe_start*/, std::span<const FramePart> /*parts*/) {
    current_time += concealment_duration;
    return std::vector<std::byte>(1);
  }

  [[nodiscard]] TimePoint get_time() const override { return current_time; }
  void send_request(Payload /*payload*/, const SendOptions& /*options*/) override {}
  [[nodiscard]] bool accept_caps(std::string_view /*caps*/) override { return true; }

  std::uint64_t frame_number_ = 0;
};

TEST_F(FrameStreamTest, ConcealmentThatEndsOnTimeReturnsFrameWithItsAge) {
  concealment_duration = 2ms;
  const auto frame = receive_partial_keyframe(6ms, 3ms);
  ASSERT_TRUE(frame);
  EXPECT_TRUE(frame->is_concealed);
  EXPECT_EQ(frame->age_bound, 149ms);
}

TEST_F(FrameStreamTest, ConcealmentThatEndsAfterDeadlineReturnsNoFrame) {
  concealment_duration = 4ms;
  EXPECT_FALSE(receive_partial_keyframe(6ms, 3ms));
}

}  // namespace
}  // namespace mpdgram::video
