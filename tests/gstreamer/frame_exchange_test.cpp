// A FrameSender and a FrameReceiver, with a scripted transport between them.

#include <gmock/gmock.h>

#include "bindings/gstreamer/frame_receiver.h"
#include "bindings/gstreamer/frame_sender.h"
#include "gstreamer/gstreamer_test.h"

namespace mpdgram::gstreamer {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class ScriptedClient final : public Client {
 public:
  explicit ScriptedClient(const TimePoint& now) : now_(now) {}

  SendResult send_batch(PeerId /*peer*/, Batch batch, const SendOptions& options) override {
    lifetime = options.lifetime;
    EXPECT_LE(batch[0].size(), kMaxMessageSize);
    const SendId send_id = next_send_id++;
    if (refusal_reason) {
      return tl::unexpected{Refusal{*refusal_reason, send_id}};
    }
    if (!is_lossy) {
      peer->inbox_.emplace_back(batch[0].begin(), batch[0].end());
    }
    return send_id;
  }
  std::optional<Datagram> receive() override {
    if (inbox_.empty()) {
      return std::nullopt;
    }
    payload_ = std::move(inbox_.front());
    inbox_.pop_front();
    return Datagram{.remaining_lifetime = received_lifetime, .payload = payload_};
  }
  std::optional<Event> poll_event() override { return std::exchange(event, std::nullopt); }
  SendRate request_rate_share(PeerId /*peer*/, std::uint64_t max_rate) override {
    return {std::min(rate, max_rate), false};
  }
  Result<PeerId> acquire_lease(std::string_view /*robot_name*/) override { return {}; }
  Result<void> release_lease(std::string_view /*robot_name*/) override { return {}; }
  Result<PeerId> observe_robot(std::string_view /*robot_name*/) override { return {}; }
  Result<void> unobserve_robot(std::string_view /*robot_name*/) override { return {}; }
  Result<void> set_path_priority(std::string_view /*path_name*/, unsigned /*priority*/,
                                 Duration /*lifetime*/) override {
    return {};
  }
  Result<void> set_path_available(std::string_view /*path_name*/, bool /*is_available*/,
                                  Duration /*lifetime*/) override {
    return {};
  }
  Result<void> report_path_queue(std::string_view /*path_name*/,
                                 std::size_t /*queued_bytes*/) override {
    return {};
  }
  [[nodiscard]] TimePoint get_time() const override { return now_; }
  [[nodiscard]] Statistics get_statistics() const override { return {.connections = {{}}}; }

  [[nodiscard]] Result<void> check_attachment() const override { return {}; }
  [[nodiscard]] bool is_gateway_client() const override { return false; }
  [[nodiscard]] std::optional<PeerId> find_peer(std::string_view /*name*/) const override {
    return std::nullopt;
  }
  [[nodiscard]] int get_descriptor() const override { return -1; }
  [[nodiscard]] TimePoint get_next_timeout() const override { return kNever; }
  [[nodiscard]] const Peer* get_peer(PeerId /*peer*/) const override { return nullptr; }
  [[nodiscard]] bool is_closed() const override { return false; }
  void process() override {}
  void close() override {}

  ScriptedClient* peer = nullptr;
  SendId next_send_id = 0;
  std::optional<RefusalReason> refusal_reason;
  bool is_lossy = false;
  Duration lifetime{};  ///< Of the latest send.
  Duration received_lifetime{};
  std::optional<Event> event;
  std::uint64_t rate = 10'000'000;

 private:
  const TimePoint& now_;
  std::deque<std::vector<std::byte>> inbox_;
  std::vector<std::byte> payload_;
};

class FrameExchangeTest : public GstreamerTest {
 protected:
  FrameExchangeTest() {
    robot_.peer = &viewer_;
    viewer_.peer = &robot_;
    sender_.start_rate_control({100'000, 1'000'000, false});
    send_frame({.type = MessageType::keyframe});
  }

  /// Runs both ends until the next frame is due.
  void send_frame(FrameMessage message = {.type = MessageType::delta_frame}) {
    sender_.send_frame(message, 0s);
    is_keyframe_due_ = false;
    for (int step = 0; step < 3; ++step) {
      now_ += 11ms;
      is_keyframe_due_ |= sender_.process_feedback().is_keyframe_due;
      while (const auto frame = receiver_.receive_frame()) {
        received_numbers_.push_back(frame->message.frame_number);
      }
    }
  }

  /// Sends for `duration` as an encoder that answers each request, and returns the keyframe count.
  int run_encoder(Duration duration) {
    int keyframe_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      keyframe_count += is_keyframe_due_ ? 1 : 0;
      send_frame({.type = is_keyframe_due_ ? MessageType::keyframe : MessageType::delta_frame});
    }
    return keyframe_count;
  }

  TimePoint now_{1h};
  ScriptedClient robot_{now_};
  ScriptedClient viewer_{now_};
  FrameSender sender_{robot_, {{}, Priority::low, 150ms, 100ms}, 1};
  FrameReceiver receiver_{viewer_, {}};
  std::vector<std::uint64_t> received_numbers_;
  bool is_keyframe_due_ = false;
};

TEST_F(FrameExchangeTest, LostNonReferenceFrameCostsOnlyItself) {
  robot_.is_lossy = true;
  robot_.event = Event{.detail = LossHint{.first_send_id = 1, .count = 1}};
  send_frame({.type = MessageType::delta_frame, .is_reference = false});
  robot_.is_lossy = false;

  EXPECT_EQ(run_encoder(60ms), 0);
  EXPECT_THAT(received_numbers_, ElementsAre(1, 3, 4));
}

TEST_F(FrameExchangeTest, LostReferenceFrameFreezesUntilRequestedKeyframe) {
  robot_.is_lossy = true;
  send_frame();
  robot_.is_lossy = false;

  EXPECT_EQ(run_encoder(90ms), 1);
  EXPECT_THAT(received_numbers_, ElementsAre(1, 4, 5));
}

TEST_F(FrameExchangeTest, LeadingFramesOfAnOpenGopAreDroppedOnlyAfterALoss) {
  for (const bool is_lossy : {false, true}) {
    robot_.is_lossy = is_lossy;
    send_frame();
    robot_.is_lossy = false;
    send_frame({.type = MessageType::keyframe, .presentation_time = 2s});
    send_frame({.type = MessageType::delta_frame, .presentation_time = 1s});
    send_frame({.type = MessageType::delta_frame, .presentation_time = 3s});
  }
  EXPECT_THAT(received_numbers_, ElementsAre(1, 2, 3, 4, 5, 7, 9));
}

TEST_F(FrameExchangeTest, LargestKeyframeArrivesWithItsCaps) {
  const std::vector<std::byte> bytes(std::size_t{256} * 1024);
  sender_.send_frame({.caps = "video/x-raw,format=GRAY8,width=512,height=512", .frame = bytes}, 0s);
  const ReceivedFrame frame = receiver_.receive_frame().value_or(ReceivedFrame{});
  EXPECT_EQ(frame.message.frame.size(), bytes.size());
  EXPECT_NE(frame.new_caps, nullptr);
}

TEST_F(FrameExchangeTest, KeyframeRequestHasTheLifetimeOfTheFrames) {
  viewer_.received_lifetime = 600ms;
  robot_.is_lossy = true;
  send_frame();
  robot_.is_lossy = false;
  send_frame();
  EXPECT_EQ(viewer_.lifetime, 600ms);
}

TEST_F(FrameExchangeTest, ReadersOfAPreviousConnectionSuspendNothing) {
  FrameSender sender{robot_, {{}, Priority::low, 150ms, 100ms, true}, 100};
  for (const Event& event :
       {Event{{}, 0, ReadChannels{}}, Event{{}, 1, Connected{}}, Event{{}, 0, ReadChannels{}}}) {
    robot_.event = event;
    sender.send_frame({}, 0s);
  }
  send_frame({.type = MessageType::keyframe});
  EXPECT_THAT(received_numbers_, ElementsAre(1, 101, 102, 2));
}

TEST_F(FrameExchangeTest, BrieflyBlockedFrameIsSentLaterAndInputIsSkipped) {
  robot_.refusal_reason = RefusalReason::would_block;
  send_frame();
  EXPECT_GT(sender_.get_skip_duration(), 0s);
  robot_.refusal_reason.reset();

  EXPECT_EQ(run_encoder(30ms), 0);
  EXPECT_THAT(received_numbers_, ElementsAre(1, 2, 3));
  EXPECT_LE(sender_.get_skip_duration(), 0s);
}

TEST_F(FrameExchangeTest, SkipsInputOnlyWhileOutputExceedsALimitedShare) {
  const std::vector<std::byte> frame(10'000);
  send_frame({.type = MessageType::delta_frame, .frame = frame});
  EXPECT_LE(sender_.get_skip_duration(), 0s);

  robot_.rate = 500'000;
  send_frame({.type = MessageType::delta_frame, .frame = frame});
  EXPECT_LE(sender_.get_skip_duration(), 0s);  // The bit rate follows first.
  run_encoder(2s);
  send_frame({.type = MessageType::delta_frame, .frame = frame});
  EXPECT_GT(sender_.get_skip_duration(), 33ms);
}

TEST_F(FrameExchangeTest, OutageCausesFewKeyframesAndIsNamed) {
  robot_.refusal_reason = RefusalReason::no_usable_path;
  EXPECT_LE(run_encoder(5s), 14);
  EXPECT_EQ(sender_.get_stall_cause(), StallCause::no_usable_path);

  robot_.refusal_reason.reset();
  EXPECT_EQ(run_encoder(2s), 1);
  EXPECT_EQ(sender_.get_stall_cause(), std::nullopt);
}

TEST_F(FrameExchangeTest, KeyframesThatVanishWithoutAHintAreNamedAtBothEnds) {
  for (int index = 0; index < 100; ++index) {
    robot_.is_lossy = index % 30 == 0;
    send_frame({.type = robot_.is_lossy ? MessageType::keyframe : MessageType::delta_frame});
  }
  EXPECT_EQ(sender_.get_stall_cause(), StallCause::keyframes_lost);
  EXPECT_EQ(receiver_.find_stall_cause(), StallCause::keyframes_lost);
}

}  // namespace
}  // namespace mpdgram::gstreamer
