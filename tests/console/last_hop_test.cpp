#include "console/session/last_hop.h"

#include <functional>

#include <gmock/gmock.h>

namespace mpdgram::console {
namespace {

/// A camera that offers 3 Mbit/s, or the hop's limit if `adapts`, to a link of 30 ms RTT.
class LastHopTest : public testing::Test {
 protected:
  static constexpr double kCameraRate = 3e6;

  void advance_time(Duration duration) {
    offered_count = timely_count = 0;
    min_limit = UINT64_MAX;
    for (const Duration end_time = time + duration; time < end_time; time += 1ms) {
      const TimePoint now{time};
      for (; !arrivals_.empty() && arrivals_.front() <= time; arrivals_.pop_front()) {
        ASSERT_TRUE(hop.handle_acknowledgement(now));
      }
      const std::uint64_t limit = hop.get_rate_limit();
      min_limit = limit != 0 ? std::min(min_limit, limit) : min_limit;
      if (time % 20ms == 0ms) {
        offer_frame(now, adapts && limit != 0 ? std::min<double>(limit, kCameraRate) : kCameraRate);
      }
    }
  }

  LastHop hop;
  Duration time{};
  bool adapts = true;
  double link_rate = 100e6;
  std::function<Duration()> get_extra_delay = [] { return 0ms; };
  int offered_count = 0;
  int timely_count = 0;
  std::uint64_t min_limit = 0;

 private:
  void offer_frame(TimePoint now, double bits_per_second) {
    const auto size = static_cast<std::size_t>(bits_per_second / 8 / 50);
    ++offered_count;
    if (hop.admit_bytes(now, size, 70ms)) {
      hop.record_message(now, size);
      busy_end_time_ = std::max(busy_end_time_, time) + from_seconds(8.0 * size / link_rate);
      arrivals_.push_back(std::max(busy_end_time_ + 30ms + get_extra_delay(),
                                   arrivals_.empty() ? time : arrivals_.back()));
      timely_count += arrivals_.back() - time <= 150ms ? 1 : 0;
    }
  }

  Duration busy_end_time_{};
  std::deque<Duration> arrivals_;
};

TEST_F(LastHopTest, EncoderFollowsASlowLinkAndRecovers) {
  advance_time(2s);
  link_rate = 1e6;
  advance_time(3s);
  advance_time(30s);
  EXPECT_EQ(timely_count, offered_count);
  EXPECT_GT(min_limit, 0.6 * link_rate);
  link_rate = 100e6;
  advance_time(6s);
  EXPECT_GT(hop.get_rate_limit(), kCameraRate);
}

TEST_F(LastHopTest, SenderThatDoesNotAdaptBuildsNoLongQueue) {
  adapts = false;
  advance_time(2s);
  link_rate = 1.5e6;
  advance_time(3s);
  advance_time(30s);
  EXPECT_GT(timely_count, 0.4 * offered_count);
}

TEST_F(LastHopTest, StallsLowerNoRate) {
  get_extra_delay = [this] { return std::max<Duration>(400ms - (time + 1s) % 4010ms, 0ms); };
  advance_time(100s);
  EXPECT_EQ(min_limit, UINT64_MAX);
}

TEST_F(LastHopTest, RetransmissionsLowerNoRate) {
  get_extra_delay = [this] { return time % 260ms == 0ms ? 70ms : 0ms; };
  advance_time(30s);
  EXPECT_EQ(min_limit, UINT64_MAX);
  EXPECT_EQ(timely_count, offered_count);
}

TEST_F(LastHopTest, LongerRouteLowersNoRate) {
  get_extra_delay = [this] { return time > 5s ? 50ms : 0ms; };
  advance_time(30s);
  EXPECT_EQ(min_limit, UINT64_MAX);
}

}  // namespace
}  // namespace mpdgram::console
